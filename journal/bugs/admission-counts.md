# Admission depended on the spread over the nodes, and forgot its count

**Found by** a review of the failures that this journal had recorded, and by a developer (a model).

**Symptom.** With one of three nodes down, two thirds of the job rate were admitted; with all devices on one node, a third. A restarted node admitted every check-in until it had counted them again.

**Cause.** Each node multiplied its own count by the number of members, and kept it only in memory.

**Fix** (format 3). While check-ins may be limited, a node adds its count to the record of its refusals, every 10 s. The others read it from the ledger, and a stopped node's count decays while theirs rise. A node starts from its own last count and wait limit.

**Mistake on the way.** At first a node with few check-ins logged nothing, so a busy one admitted the whole rate alone. An independent tester (a model) measured 74 jobs per second instead of 50. Logging from half of the limit still let eight nodes admit 120 instead of 100, as another found. A node now logs while the known counts, times the number of nodes, exceed the limit.

**Rejected, by reasoning only.** A query among the members needs a new call, and does nothing for an embedded node's restart.

**Result.** Three real nodes, 150 check-ins and a job rate of 50 per second, admitted 56 per second while the counts still rose, 50 with one node killed, 48 with all check-ins on one node, and 49 after all had restarted.

**Cost.** One small record per node every 10 s in a fleet whose check-ins approach the job rate. For the first 20 s of such a period, the estimate may lack some nodes.

**Test.** `tests/server/test_admission_counts.py`, and `test_quiet_nodes_of_a_large_cluster_count_toward_the_job_rate` in `tests/policy/test_admission.py`.
