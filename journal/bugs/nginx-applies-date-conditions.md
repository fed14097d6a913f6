# nginx applied date conditions that a node ignores

**Found by:** a lead of an independent tester (a model), model and clients; reproduced by a developer (a model).

**How it showed.** For cached weights, a matching `If-None-Match` got the whole body if `If-Modified-Since` accompanied it. `If-Unmodified-Since` got 412.

**Cause.** Weights have no `Last-Modified`, which nginx takes as modified.

**Fix.** A request with either field bypasses the cache.

**Cost.** A node serves those requests. The shipped clients send neither field. Copies of `deploy/nginx.conf` need the changed `map`.

**Test.** `test_date_condition_is_ignored_as_by_a_node` in `tests/deployment/test_nginx.py`.
