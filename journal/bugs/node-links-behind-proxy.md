# Behind a proxy, the dashboard's node links were dead

**Found by:** independent tester (a model), model.

**How it showed.** All three links were HTTPS to a plain HTTP port.

**Cause.** They inherited the scheme of the page.

**Fix.** With `tls = "proxy"` they name HTTP.

**Cost.** None. They work only from a network that may reach the nodes.

**Test.** `test_node_links_do_not_inherit_the_scheme_of_a_proxy` in `tests/server/test_monitoring_commands.py`.
