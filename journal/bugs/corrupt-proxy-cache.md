# One corrupt nginx cache file stopped the fleet

Found by an independent tester (a model), clients.

## Symptom

With the tail of the current version's cache file zeroed, eleven devices made no update in 45 s, against 484.

## Cause

nginx kept the file unverified for a day, and both clients asked for it again after each digest mismatch. Without updates, no new version replaced it.

## Fix

After a mismatch both clients send `Cache-Control: no-cache`, on which nginx fetches and stores the weights again. The C client sends it with every retry that made no progress. Files expire after a minute, which covers released clients.

## Cost

A node sends each version in use once a minute, instead of once.

## Test

`test_client_can_replace_a_corrupt_cache_file`, and `test_download_bypasses_caches_after_corrupt_bytes` for each client.
