# On a slow or full link, another node answered offset 0 for an interrupted upload

**Found by** an independent tester (a model), overload. On idle links of 25 Mbit/s, a second node found none of an upload's 7 MB in three queries. On overloaded links, up to 23 of 119 uploads of 205 KB started over.

**Cause.** The call that fetches the bytes had 1 s, plus the payload at 10 MB/s. A timeout counted as "no bytes", and skipped that node for other devices too.

**Fix.** The call continues for up to 15 s, while a tenth of the payload arrives every 4 s. If the node's link has just been congested, the answer also gets 4 s more to begin.

**The first fix** accepted 8 KB every 4 s, without a bound. Another independent tester (a model), links, showed that a holder on 1 Mbit/s then blocked a resumption on healthy nodes for 122 s, against 2.2 s before. Its script now takes 4.3 s.

**Cost.** A holder's slow link can delay an offset query by 15 s, and bytes that need longer are sent again. On a congested link, the first offset queries after a node has fallen silent wait 5 s instead of 1.

**Tests.** `test_fetch_of_earlier_bytes_outlasts_its_timeout_while_they_move` and `test_slow_holder_delays_a_resumed_upload_for_a_bounded_time`. The first tester's script now finds all 7 MB in three queries.
