# A pause used several times a device's monthly data cap

**Found by** an independent tester (a model), model and clients.

**Symptom.** The C firmware held an update through 11 hours of `fedpace pause`. It made about 900 connections and used 800 KB, under a cap of 200 KB.

**Cause.** The cap raised the waits of check-ins only. `paused` always asked for a retry after 10 to 60 s.

**Fix.** Under a cap, the refusal adds three times the pause's duration so far, from a twentieth of a check-in's wait up to all of it. Without that floor, the first retries exceed a small cap's reserve, and the tester's script, which speeds up only the device, still failed. The full wait from the start would delay every update by 3 hours after a pause of a minute, at a cap of 10 MB.

**Elsewhere.** `unavailable`, `overloaded` and `disk_full` keep their short waits, because another node may succeed. The [clients bound those](outage-exhausts-data-cap.md).

**Cost.** Under a cap, an update can arrive up to three times the pause's duration after its end, or 10 minutes at a cap of 10 MB.

**Test.** `tests/server/test_paused_uploads.py`.
