# An old copy went undetected, and one device stopped a moved node

**Found by:** independent tester (a model), leads.

**How it showed.** A restored embedded node kept serving although ten devices held lost versions. A copy that had lost 50 pending updates started beside a current `admin/`. One wrong header stopped a node that had only been moved.

**Cause.** Once the copy had published the lost numbers again, a check-in was no evidence, and a digest counted only after a file copy, since faulty firmware sends wrong ones too. `admin/` recorded only versions. After a file copy, one claim sufficed.

**Fix.** The node remembers which devices have checked in since its start. A device that holds a later version without having done so got it elsewhere; that raises the problem. Three with another digest stop a copied directory. `admin/` also records the sequence number, together with the time of the last import, which answers the objection in `old-copy-detection.md`. A command from an `admin/` on another host sends that position to the node. It names the run, so it stays evidence after the copy has passed its number, until the next restart. No single device stops a node; on a copy it gets 503.

**Failed attempt.** At first, three such devices stopped any node if their digests differed too. The fault scenario `future_clock.embedded` then stopped a healthy node 7 s after its start: its devices share base versions, as behind a gateway, and some send wrong digests. A node cannot tell that from a restored disk snapshot that has reused the numbers, so it only reports both. An independent tester (a model) then showed that wrong digests for offered versions still stopped a moved node, and that a relayed version alone raised the problem. Now a report needs two of three signs (a copy, a version never offered, another digest), and a stop all three. A third tester (a model) stopped a moved node that had restarted between the check-ins and such uploads, which is fixed, and one whose devices had first named a relayed version, which was [fixed later](reused-version-evidence.md). The position file was also first replaced through a temporary file, which made copies of a live `admin/` fail.

**Cost.** 1 MiB of memory, and one more small file write per second. A fleet that relays versions can raise the problem for a day on a healthy node that was moved, or if its digests are wrong too. A copy that lost only start records is refused too, until `node confirm-current`. An old copy with one or two witnesses keeps serving the others, with the problem raised. One case cannot be fixed: a restored directory that includes `admin/` and lost no version has the same bytes as a moved one, and no request of a device differs. The same holds for an `admin/` on another host from which no command ran during the lost time. Proof: the restored files are those that the node left at its stop. A node that simply stayed stopped has the same files, and its devices send the same check-ins and uploads, since a device does not resend an acknowledged update. A query for a lost receipt is also what a device sends after a lost request. Any rule that stopped the first node would stop the second.

**Test.** `test_one_device_reports_an_old_copy_and_three_stop_it` and `test_lost_pending_update_refuses_every_start_until_confirmed` in `tests/server/test_old_copy.py`. The open cases are the expected failures there.
