import msgspec
import numpy as np
import pytest

from fedpace.aggregation.replay import replay_publication, select_logged_updates
from fedpace.errors import CorruptionError, InputError
from fedpace.ledger.records import CompactForm
from fedpace.ledger.settings import Settings
from fedpace.ledger.updates import Outcome
from fedpace.model.encoding import Encoding
from fedpace.model.schema import ModelSchema, TensorSpec
from fedpace.policy.interface import PolicySpec
from fedpace.policy.registry import create_policy
from tests.support.core import MEAN_POLICY, MemoryCoordinator


def create_coordinator(gain, **options):
    policy = PolicySpec(MEAN_POLICY.name, {"gain": gain})
    return MemoryCoordinator(Settings(policy=policy), **options)


def test_stale_update_is_applied_with_its_logged_weight():
    coordinator = MemoryCoordinator()
    coordinator.upload_updates(("fast", 0, 1.0))
    coordinator.publish_version()
    coordinator.upload_updates(("fast", 1, 2.0), ("slow", 0, 8.0))
    coordinator.publish_version()
    # 1 + (2 / 1 + 8 / 2) / 2
    assert coordinator.read_checkpoint().training.tolist() == [4.0] * 4
    assert coordinator.get_update("slow", 0)["weight"] == 0.25


def test_non_finite_step_rejects_the_buffer_and_advances_the_version():
    coordinator = create_coordinator(1e38)
    coordinator.upload_updates(("a", 0, 100.0))
    coordinator.publish_version()
    assert coordinator.get_outcome("a", 0) is Outcome.STEP_FAILED
    assert coordinator.state.metadata.version == 1
    assert coordinator.read_checkpoint().training.tolist() == [0.0] * 4


def test_policy_that_cannot_be_imported_rejects_nothing():
    coordinator = MemoryCoordinator(Settings(policy=PolicySpec("missing_module:Policy")))
    coordinator.upload_updates(("a", 0, 1.0))
    with pytest.raises(InputError, match="missing_module"):
        coordinator.prepare_publication()


def test_class_without_the_policy_methods_is_refused():
    with pytest.raises(InputError, match="lacks a method"):
        create_policy(PolicySpec("builtins:object"))


@pytest.mark.parametrize(
    ("name", "option"), [("os:mkdir", "path"), ("logging:FileHandler", "filename")]
)
def test_attribute_that_is_not_a_policy_class_is_never_called(tmp_path, name, option):
    with pytest.raises(InputError, match=r"not a class|lacks a method"):
        create_policy(PolicySpec(name, {option: str(tmp_path / "created")}))
    assert list(tmp_path.iterdir()) == []


def test_statistics_and_constants_bypass_the_policy():
    roles = ["constant", "parameter", "statistic", "variance"]
    schema = ModelSchema(tuple(TensorSpec(role, (1,), role) for role in roles))
    coordinator = create_coordinator(10.0, schema=schema, weights=np.ones(4, np.float32))
    coordinator.upload_updates(("a", 0, [5.0, 1.0, -3.0, -3.0]))
    coordinator.publish_version()
    assert coordinator.read_checkpoint().training.tolist() == [1.0, 11.0, -2.0, 0.0]


def test_one_faulty_update_has_a_bounded_effect_on_statistics():
    schema = ModelSchema((TensorSpec("weight", (1,)), TensorSpec("mean", (1,), "statistic")))
    coordinator = create_coordinator(1.0, schema=schema)
    coordinator.upload_updates(
        *((name, 0, [0.0, 1.0]) for name in "abc"), ("faulty", 0, [0.0, 1e5])
    )
    coordinator.publish_version()
    # The faulty update counts as ten times the median norm of 1.
    assert coordinator.read_checkpoint().training[1] == pytest.approx((3 + 10) / 4)


@pytest.mark.parametrize("change", ["payload", "weight", "compact form"])
async def test_replay_detects_a_changed_history(change):
    coordinator = MemoryCoordinator()
    segment = coordinator.prepare_segment([("a", 0, 1.0)])
    coordinator.apply_record(segment)
    record = coordinator.prepare_publication()
    if change == "payload":
        coordinator.contents[segment.extent] = np.float32([1, 1, 1, 0.5]).tobytes()
    elif change == "compact form":
        compact = CompactForm(Encoding.FLOAT16, bytes(32))
        training = msgspec.structs.replace(record.entry.training, compact=compact)
        entry = msgspec.structs.replace(record.entry, training=training)
        record = msgspec.structs.replace(record, entry=entry)
    else:
        resolutions = record.resolutions[:-4] + np.float32(0.5).tobytes()
        record = msgspec.structs.replace(record, resolutions=resolutions)

    async def compute_totals(plan):
        return coordinator.compute_totals(plan)

    with pytest.raises(CorruptionError, match="weights" if change == "weight" else "digest"):
        await replay_publication(
            select_logged_updates(coordinator.state, record),
            record,
            coordinator.read_checkpoint(),
            compute_totals,
        )
