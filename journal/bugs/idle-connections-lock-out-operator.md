# At the limit of connections, the operator got no answer

**Found by:** independent testers (models), limits and code review.

**How it showed.** With 32,768 connections, even idle ones, neither `fedpace pause` nor `/ready` was answered. A refused request that sent a byte every 4 s kept its connection for weeks, without a token.

**Cause.** At the limit, the server stopped accepting, so its rule for operators never saw their connections. Discarding a refused body had an idle timeout but no deadline.

**Fix.** While a connection waits in the backlog, the server closes those that have had no request for longest, and for at least 5 s. If there are none and the backlog stays blocked for 1.5 s, it accepts 128 more at a time, serves the operators' and refuses the others. Refusing at once would take connections from the other workers, which share the listener. Discarding ends after 60 s plus the body's time at 100 bytes per second.

**Failed attempt.** The first version restarted the 1.5 s whenever a slot became free. A new tester showed that uploads which finish at their normal rate then kept the operator in the backlog. Only an empty backlog restarts it now, and refusals continue for 10 s, so that a command's next connection does not wait again.

**Cost.** Two assignments per request. At the limit, a device whose connection was closed pays another handshake, and one that would have waited in the backlog is refused.

**Test.** `tests/transport/test_connection_limit.py`.
