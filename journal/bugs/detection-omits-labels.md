# A version's metrics silently omitted labels beyond 64

**Found** by an independent tester (a model), recorded histories, from an earlier tester's lead.

**Symptom.** With 100 feeders as labels, `fedpace detection DIR VERSION` showed 64, with no notice, and the same ones in every version.

**Cause.** A model kept the sums of 64 labels, to bound its histograms.

**Fix.** From format 5 on, every label has its metrics, and only the histograms keep that limit. Labels that the fleet no longer has are dropped once a model has over 1,000.

**Cost.** With 1,000 labels and 4,000 reports, a model's result grew from 57 to 210 kB, and storing it took 101 to 102 ms of CPU time against 67 to 87 (three alternating runs). The last four models and the live ones have that detail.

**Test.** `test_every_label_with_a_report_has_its_metrics_until_the_fleet_drops_it` in `tests/detection/test_trials.py`. The test of the bounds now counts the labels with histograms.
