"""Checks the membership model at one size. The exit status is 1 if a property is violated."""

import argparse
import gc
import sys

from tests.log.membership_model.search import check_model
from tests.log.membership_model.state import Bounds, Rule

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--node-count", type=int, default=4)
parser.add_argument("--change-count", type=int, default=3)
parser.add_argument("--changed-nodes", type=int, nargs="+", default=[2])
parser.add_argument("--added-node-count", type=int, default=0)
parser.add_argument("--provisional-count", type=int, default=1)
parser.add_argument("--disable", choices=list(Rule.__members__))
arguments = parser.parse_args()
rule = Rule[arguments.disable] if arguments.disable else None
gc.disable()  # The states have no cycles, and each collection would visit all of them.
bounds = Bounds(
    arguments.node_count,
    arguments.change_count,
    tuple(arguments.changed_nodes),
    rule,
    arguments.added_node_count,
    arguments.provisional_count,
)
result = check_model(bounds)
print(f"state_count={result.state_count}: {result.violation or 'every property holds'}")
print(*result.schedule)
sys.exit(bool(result.violation))
