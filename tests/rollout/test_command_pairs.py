"""Every pair of commands, during a trial and during a release.

Training is harmful at first. Unless an operator chooses it or no gate is in force, no device may
get a worse model. Then the operator undoes each hold, and a far better model must reach every
device. Each pair runs in one order, one kind of trial and one kind of release. FEDPACE_ALL_PAIRS=1
runs both orders in all four, and replays every history.
"""

import functools
import itertools
import os

import pytest

from fedpace.ledger import records
from fedpace.ledger.devices import compute_device_key
from fedpace.ledger.snapshot import are_states_equal
from fedpace.rollout.membership import find_release
from tests.ledger.test_random_histories import discard_old_versions, replay_history
from tests.support.operated_fleet import DEVICE_IDS, OperatedFleet

IS_EXHAUSTIVE = bool(os.environ.get("FEDPACE_ALL_PAIRS"))
PLAN = ["rollout.stages=['region=north', 'region=south']", "rollout.stage_seconds=200"]
FEDBUFF = "policy.name=fedbuff"
# The settings, and whether devices validate.
SCENARIOS = {
    "validation": ([], True),
    "probes": ([], False),
    "release": (PLAN, True),
    "ungated release": ([*PLAN, FEDBUFF, "rollout.report_count=0"], False),
}


def switch_policy(fleet):
    is_default = fleet.state.settings.policy.name != "fedbuff"
    fleet.change_settings(FEDBUFF if is_default else "policy.name=fedpace")


def promote_version(fleet):
    offers = fleet.state.metadata.channels.list_offers()
    version = offers[-1].version if offers else fleet.state.version
    fleet.change_channels("promote", version=version, is_pinned=fleet.state.pin is not None)


COMMANDS = {
    "upgrade": OperatedFleet.upgrade_format,
    "restart": OperatedFleet.restart_node,
    "pause": lambda fleet: fleet.set_paused(True),
    "pin": lambda fleet: fleet.change_channels("pin", is_pinned=True),
    "rollback": OperatedFleet.roll_back,
    "abort": lambda fleet: fleet.change_channels("abort"),
    "promotion": promote_version,
    "exclusion": lambda fleet: fleet.change_settings("jobs.excluded=['region=south']"),
    "relabelling": OperatedFleet.relabel_devices,
    "hook": lambda fleet: fleet.change_settings(
        "evaluation.hook=tests.support.hooks:measure_distance"
    ),
    "mode off": lambda fleet: fleet.change_settings("validation.mode=off"),
    "mode required": lambda fleet: fleet.change_settings("validation.mode=required"),
    "policy": switch_policy,
}


class CheckedFleet(OperatedFleet):
    """It checks what each device is served after every record that changes that."""

    def __init__(self, *arguments, **options):
        self.offers, self.digests, self.chosen_versions = {}, {}, {}
        self.valid_records, self._channel_key = [], None
        super().__init__(*arguments, **options)

    def describe_gate(self):
        """Return the checks that the settings promise, without asking the gate."""
        settings = self.state.settings
        mode = settings.validation.mode
        checks = {
            "hook": settings.evaluation.hook,
            "validation": mode == "required" or (mode == "auto" and self.has_validators),
            "default policy": settings.policy.name != "fedbuff",
        }
        return {name for name, is_in_force in checks.items() if is_in_force}

    def apply_record(self, record):
        is_valid, metadata = super().apply_record(record), self.state.metadata
        if is_valid:
            self.valid_records.append((len(self.log), record))
        is_channel = isinstance(record, records.ChannelRecord)
        if is_valid and is_channel and record.action == "promote" and not record.cause:
            self.chosen_versions[record.version] = self.describe_gate()
        key = metadata.inference_version, metadata.control_epoch, metadata.labels.revision
        if key != self._channel_key:
            self._channel_key = key
            # A withdrawal returns to the stable weights, and new labels are the operator's choice.
            self._check_offers(
                isinstance(record, (records.RollbackRecord, records.LabelRecord))
                or (is_channel and record.action == "abort")
            )
        return is_valid

    def _check_offers(self, may_get_worse):
        metadata = self.state.metadata
        for name in DEVICE_IDS:
            release = find_release(self.state, compute_device_key(name))
            version = release.offer.version if release else metadata.inference_version
            weights = release.offer.weights if release else metadata.inference
            previous_version, previous = self.offers.get(name, (version, weights))
            self.offers[name] = version, weights
            assert previous_version <= version <= metadata.version
            assert self.digests.setdefault(version, weights.digest) == weights.digest
            is_chosen = self.describe_gate() <= self.chosen_versions.get(version, set())
            if version != previous_version and not (may_get_worse or is_chosen):
                assert self.compute_loss(weights) <= 1.05 * self.compute_loss(previous)


@functools.cache
def prepare_fleet(scenario, format_version):
    """Return a fleet whose training has become harmful, during a trial or a release."""
    assignments, has_validators = SCENARIOS[scenario]
    fleet = CheckedFleet(assignments, format_version, has_validators=has_validators)
    state, channels = fleet.state, fleet.state.metadata.channels
    assert fleet.run_until(lambda: fleet.compute_loss(state.inference) < 0.8, 200)
    if scenario == "release":
        assert fleet.run_until(lambda: channels.release is None, 50)
        assert fleet.run_until(lambda: channels.release is not None, 50)
    fleet.target = 0.0

    def is_harmful(offer):
        return offer and fleet.compute_loss(offer.weights) > 1.2 * fleet.compute_loss(
            state.inference
        )

    predicates = {
        "release": lambda: channels.release and channels.release.trial.request_times,
        "ungated release": lambda: (
            channels.release and channels.accepted and is_harmful(channels.release.offer)
        ),
    }
    assert fleet.run_until(
        predicates.get(scenario)
        or (
            lambda: (
                (trial := state.gate.trial) and trial.invitations and is_harmful(trial.candidate)
            )
        ),
        200,
    )
    return fleet


def list_cases():
    if IS_EXHAUSTIVE:
        return list(itertools.product(SCENARIOS, COMMANDS, COMMANDS))
    return [
        (scenario, *pair[:: 1 if index % 4 < 2 else -1])
        for index, pair in enumerate(itertools.combinations_with_replacement(COMMANDS, 2))
        for scenario in list(SCENARIOS)[index % 2 :: 2]
    ]


@pytest.mark.parametrize(("scenario", "first", "second"), list_cases())
async def test_pair_serves_no_worse_model_and_stalls_nothing(scenario, first, second):
    format_version = records.FORMAT_VERSION - ("upgrade" in (first, second))
    fleet = prepare_fleet(scenario, format_version).copy_fleet()
    COMMANDS[first](fleet)
    if second != "upgrade":  # The earlier format has its known bugs.
        fleet.run_round()
    COMMANDS[second](fleet)
    fleet.run_until(lambda: False, 3)
    fleet.set_paused(False)
    if fleet.state.pin is not None:
        fleet.change_channels("unpin")
    fleet.run_until(lambda: False, 8)

    fleet.target = fleet.optimum
    if fleet.state.settings.jobs.excluded:
        fleet.change_settings("jobs.excluded=[]")
    if fleet.state.settings.validation.mode == "required":
        fleet.has_validators = True
    assert fleet.run_until(lambda: fleet.compute_loss(fleet.state.inference) < 0.3, 300)

    if IS_EXHAUSTIVE or first == second:
        discard_old_versions(fleet.state)
        assert are_states_equal(await replay_history(fleet, fleet.valid_records), fleet.state)
