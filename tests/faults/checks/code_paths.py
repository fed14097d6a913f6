"""Evidence that a scenario has reached the code for which it exists."""

from tests.faults.checks.evidence import Evidence, Verdict
from tests.faults.checks.validation import list_decisions


def check_incremental_seals(evidence: Evidence) -> Verdict:
    verdict = Verdict()
    seals = (record.seal for record in evidence.history.records if record.seal)
    count = max((len(seal.device_changes) for seal in seals), default=0)
    verdict.require(count > 1, "no seal needs the changed rows of an earlier one", count)
    return verdict


def check_group_sums(evidence: Evidence) -> Verdict:
    verdict = Verdict()
    verdict.require(evidence.run.group_sum_count, "no holder added the totals of a group")
    return verdict


def check_loss_acceptances(evidence: Evidence) -> Verdict:
    verdict = Verdict()
    kinds = {item.evidence for _, item in list_decisions(evidence) if item.reason == "accepted"}
    verdict.require("losses" in kinds, "reported losses accepted no version", kinds)
    return verdict
