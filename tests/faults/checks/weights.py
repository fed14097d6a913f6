"""Guarantee 9: logged weights follow the logged policy.

`fedpace verify` recomputes weights with the product's own code. The formulas here come from
docs/guides/policies.md and docs/reference/settings.md instead.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Callable

from tests.faults.checks.evidence import Evidence, Verdict
from tests.faults.history import LedgerPolicy, LedgerUpdate

# Weights are logged as float32.
_TOLERANCE = 1e-5


def compute_fedbuff_weights(policy: LedgerPolicy, rows: list[LedgerUpdate]) -> list[float]:
    exponent = float(policy.options.get("exponent", 0.5))
    return [(1 + (row.staleness or 0)) ** -exponent / len(rows) for row in rows]


_FORMULAS: dict[str, Callable[[LedgerPolicy, list[LedgerUpdate]], list[float]]] = {
    "fedbuff": compute_fedbuff_weights,
}


def check_weights(evidence: Evidence) -> Verdict:
    """9. Weights match the logged policy and, other inputs equal, never rise with staleness.

    The first policy, and each in `required_policies`, needs evidence of its own: a formula,
    or two updates of one version that differ only in staleness, and whose weights are not 0.
    An update from a probe only measures a candidate, and must have the weight 0.
    """
    verdict, examined_policies = Verdict(), set()
    first_base_versions: dict[str, int] = {}
    for device_id, base_version in sorted(evidence.rows):
        first_base_versions.setdefault(device_id, base_version)
    for version, applied_rows in evidence.applied_rows.items():
        rows = []
        for row in applied_rows:
            if evidence.probe_flags.get(row.base_version):
                verdict.require(row.weight == 0, "an update from a probe has a weight", row)
            else:
                rows.append(row)
        policy = evidence.versions[version].policy if version in evidence.versions else None
        if policy and (formula := _FORMULAS.get(policy.name)):
            for row, expected in zip(rows, formula(policy, rows), strict=True):
                verdict.require(
                    math.isclose(row.weight or 0, expected, rel_tol=_TOLERANCE),
                    "a weight differs from the policy's formula",
                    row,
                    expected,
                )
            examined_policies.add(policy.name)
        # A policy may also use a device's earlier updates, so only first updates are comparable.
        groups = defaultdict(list)
        for row in rows:
            if first_base_versions[row.device_id] == row.base_version:
                groups[row.sample_count, row.work_fraction, f"{row.norm:.6g}"].append(row)
        for group in groups.values():
            group.sort(key=lambda row: (row.staleness, -(row.weight or 0)))
            for fresher, staler in itertools.pairwise(group):
                verdict.require(
                    0 <= (staler.weight or 0) <= (fresher.weight or 0) * (1 + _TOLERANCE),
                    "a weight increases with staleness",
                    fresher,
                    staler,
                )
                if policy and staler.weight and fresher.staleness != staler.staleness:
                    examined_policies.add(policy.name)
    first_policies = [row.policy.name for row in evidence.history.versions[:1]]
    for name in {*first_policies, *evidence.run.required_policies}:
        verdict.require(
            name in examined_policies,
            "no weight of this policy was examined",
            name,
        )
    return verdict
