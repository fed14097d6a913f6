# nginx served erased and pruned versions

Found by an independent tester (a model), leads.

## Symptom

A node answered 410 for an erased version, but nginx served it from its cache.

## Cause

Its authorization subrequest checked only the token.

## Fix

The subrequest passes `?version=`, and a node refuses one that was pruned or erased. The download itself makes the same check, since the node has caches too. Earlier releases ignore the query. A refused request never touches the cached file, so nginx deletes that after an hour.

## Cost

None. The operator must install the new `deploy/nginx.conf`.

## Test

`test_cache_does_not_serve_a_pruned_version` in `tests/deployment/test_nginx.py`
