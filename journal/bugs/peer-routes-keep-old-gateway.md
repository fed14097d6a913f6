# `peer-routes.sh` kept the old next hop

**Found by:** independent tester (a model), backup and recovery.

**How it showed.** After a change of the gateway, running the script again left the peers' routes at the old one.

**Cause.** `ip route get` answered with the route that the first run had installed.

**Fix.** The script marks its routes with a protocol number, and removes them first. A host route of the operator's keeps its next hop.

**Cost.** A route of the earlier script counts as the operator's until the next boot.

**Test.** `tests/deployment/test_peer_routes.py`, which is skipped without network namespaces.
