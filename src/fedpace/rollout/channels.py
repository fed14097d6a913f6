"""What devices are served, after whichever gate is in force has accepted a version.

A version moves from `accepted` through the stages of the canary channel to the stable channel.
Without stages, and unless promotion is manual, it does so at once. A pin makes promotion manual.
Training continues throughout, and the gate compares its candidates with the stable weights.

No device gets a lower version, even without any state of its own, because:

1. Each channel's version only increases, and the canary's is above the stable one.
2. A release only gains stages, and a device whose labels change keeps its place in it.
3. A release ends only with a stable version that is at least its own. An abort therefore
   republishes the stable weights under a new number.
"""

import msgspec

from fedpace.detection import returns
from fedpace.errors import InputError
from fedpace.ledger.records import ChannelRecord, StoredWeights, VersionEntry
from fedpace.ledger.settings import Settings
from fedpace.ledger.state import LedgerState, Metadata
from fedpace.protocol.labels import parse_selector
from fedpace.protocol.rollout_status import ChannelRequest
from fedpace.rollout import approvals, stage_trials
from fedpace.rollout.settings import MAX_STAGE_COUNT
from fedpace.rollout.state import Abort, Channels, Offer, Pin, Release
from fedpace.rollout.withdrawals import record_withdrawal
from fedpace.serving.groups import reset_accepted_changes
from fedpace.serving.hook_review import exceeds_lowered_limit, find_accepted_scores
from fedpace.serving.regressions import copy_regressions, derive_regressions

FORMAT_MESSAGE = "pins and channels need format_version=4, so every member must run this release"
_MAX_REACHED_COUNT = 4 * MAX_STAGE_COUNT
_MAX_RELEASE_TAG = 2**16 - 1  # A repeated tag only adds a device to the canary from the start.


def supports_channels(metadata: Metadata) -> bool:
    return metadata.format_version >= 4


def is_promotion_manual(metadata: Metadata) -> bool:
    return metadata.pin is not None or metadata.settings.rollout.promotion == "manual"


def is_staged(metadata: Metadata) -> bool:
    """Return whether an accepted version needs a ChannelRecord to be served."""
    has_canary = bool(metadata.settings.rollout.stages or metadata.channels.release)
    return has_canary or is_promotion_manual(metadata)


def serve_candidate(
    metadata: Metadata, version: int, weights: StoredWeights, scores: dict[str, float]
) -> bool:
    """Take weights that the gate has accepted. Return whether they are now the stable ones."""
    if version == metadata.inference_version:  # The hook has scored them again.
        metadata.inference, metadata.inference_scores = weights, scores
        return True
    offer = Offer(version, weights, scores)
    if metadata.format_version >= 5:
        metadata.channels.accepted_digest = weights.digest
    if not is_staged(metadata):
        set_stable_version(metadata, offer)
        return True
    release = metadata.channels.release
    if (approval := approvals.build_approval(metadata)) is not None:
        offer = Offer(version, weights, scores, approval, copy_regressions(metadata.serving))
        if release is not None and version <= release.offer.version:  # An operator was faster.
            return False
    metadata.channels.accepted = offer
    return False


def set_pin(metadata: Metadata, time_seconds: float, *, is_pinned: bool) -> None:
    metadata.pin = Pin(max(metadata.time_seconds, time_seconds)) if is_pinned else None


def set_stable_version(metadata: Metadata, offer: Offer) -> None:
    """Every change of the stable version ends here.

    Unless the gate itself has made it, the caller restarts the gate, whose evidence compares with
    the previous stable weights.
    """
    has_new_weights = offer.weights.digest != metadata.inference.digest
    metadata.inference_version, metadata.inference = offer.version, offer.weights
    metadata.inference_scores, channels = offer.scores, metadata.channels
    channels.accepted = None
    if (release := channels.release) is not None and release.offer.version > offer.version:
        release.trial = stage_trials.create_trial(metadata, release.trial.stage)
        if has_new_weights and metadata.format_version >= 5:
            _replace_offers(channels, approval=approvals.NO_APPROVAL)
    else:
        channels.release = None


def observe_settings(state: LedgerState, previous: Settings) -> None:
    metadata, channels = state.metadata, state.metadata.channels
    if metadata.format_version >= 5:
        _convert_offers(metadata)
        returns.observe_settings(state, previous)
        if approvals.are_limits_stricter(metadata.settings, previous):
            channels.accepted = None
        if (release := channels.release) and exceeds_lowered_limit(
            metadata, previous, release.offer.scores
        ):
            approval = release.offer.approval or approvals.NO_APPROVAL
            _replace_offers(channels, approval=msgspec.structs.replace(approval, hook=""))
        ratio = metadata.settings.validation.max_regression_ratio
        if ratio != previous.validation.max_regression_ratio:  # The gate has reset its sums too.
            _replace_offers(channels, regressions=None)
        if metadata.settings.evaluation.hook != previous.evaluation.hook:
            _replace_offers(channels, scores={})
    if not is_staged(metadata):
        channels.accepted = None
    stage_trials.update_trial(state)


def discard_unapproved_offer(metadata: Metadata) -> None:
    """Call it after each record that invalidates a running step, which may read the offer."""
    accepted = metadata.channels.accepted
    if accepted is not None and not approvals.is_approved(metadata, accepted):
        metadata.channels.accepted = None


def find_offer(metadata: Metadata, record: ChannelRecord) -> Offer | None:
    """Return what `record` gives to further devices, if anything."""
    if record.action == "abort" or record.version is None:
        return None
    weights = record.weights or metadata.list_live_inference()[record.version]
    offers = {item.version: item for item in metadata.channels.list_offers()}
    offer = offers.get(record.version, Offer(record.version, weights))
    if record.version not in offers and metadata.format_version >= 5:
        sums = derive_regressions(metadata.serving, record.version, metadata.inference_version)
        scores = find_accepted_scores(metadata, record.version)
        offer = Offer(record.version, weights, scores, regressions=sums)
    # An operator overrules the gate in force, and the coordinator does not.
    approval = offer.approval if record.cause else approvals.build_approval(metadata)
    return msgspec.structs.replace(offer, weights=weights, approval=approval)


def get_default_stage(metadata: Metadata, version: int | None) -> str:
    """The stages that another version's release has reached do not count for `version`."""
    release, stages = metadata.channels.release, metadata.settings.rollout.stages
    if release is not None and stages and version not in (None, release.offer.version):
        return stages[0]
    return stage_trials.get_next_stage(metadata)


def build_record(
    metadata: Metadata, request: ChannelRequest, node: str, incarnation: int, now_seconds: float
) -> ChannelRecord:
    """Resolve the request's defaults, or raise InputError. The caller may add `weights`."""
    if not supports_channels(metadata):
        raise InputError(FORMAT_MESSAGE)
    action, version, stage = request.action, request.version, ""
    if action in ("pin", "unpin") and request.is_pinned != (action == "pin"):
        raise InputError(f"action={action!r} contradicts is_pinned={request.is_pinned}")
    if (action == "unpin" and version is not None) or (action != "promote" and request.stage):
        raise InputError(f"action={action!r} takes no {'stage' if request.stage else 'version'}")
    if version is None and action in ("promote", "abort"):
        version = next((item.version for item in metadata.channels.list_offers()[::-1]), None)
    if action == "promote":
        if version is None:
            raise InputError(
                "no version waits for its release; "
                + (
                    "the gate has accepted none since the last one"
                    if is_staged(metadata)
                    else "without `fedpace rollout plan`, each accepted version is served at once"
                )
            )
        stage = get_default_stage(metadata, version) if request.stage is None else request.stage
        stage = stage and str(parse_selector(stage))
    record = ChannelRecord(
        node,
        incarnation,
        now_seconds,
        request.control_epoch,
        action,
        request.is_pinned,
        version,
        stage=stage,
    )
    _validate_versions(metadata, record)
    return record


def is_valid_record(metadata: Metadata, record: ChannelRecord) -> bool:
    """The caller checks `control_epoch`, and that pruning has kept `version`."""
    try:
        _validate_versions(metadata, record)
    except InputError:
        return False
    return record.weights is not None or record.version in (None, *metadata.list_live_inference())


def _validate_versions(metadata: Metadata, record: ChannelRecord) -> None:
    release, version = metadata.channels.release, record.version
    if record.action == "abort":
        if release is None or release.offer.version != version:
            raise InputError(
                "no release is in progress; `fedpace rollback` replaces the stable version"
                if release is None
                else f"the release has version={release.offer.version}, got {version}"
            )
    elif version is not None:
        if version < metadata.inference_version:
            raise InputError(
                f"version={version} precedes the served version={metadata.inference_version}, and "
                "devices never get a lower one; `fedpace rollback` republishes its weights "
                "under a new number, and pins that"
            )
        if record.action == "promote" and version == metadata.inference_version:
            raise InputError(f"version={version} is already the stable one")
        if record.stage and release is not None and version != release.offer.version:
            raise InputError(
                f"version={release.offer.version} is being released; promote or abort it first"
            )
        if record.stage and release is not None and len(release.stages) >= _MAX_REACHED_COUNT:
            raise InputError(
                f"a release can reach {_MAX_REACHED_COUNT} stages; promote it to stable or abort it"
            )


def apply_record(state: LedgerState, record: ChannelRecord) -> None:
    """`is_valid_record` has accepted `record`."""
    metadata, offer = state.metadata, find_offer(state.metadata, record)
    time_seconds = max(metadata.time_seconds, record.time_seconds)
    if record.action == "abort":
        _abort_release(metadata, time_seconds, record.cause)
    elif offer is not None:
        if record.stage:
            _add_stage(metadata, offer, record.stage, time_seconds)
        elif offer.version != metadata.inference_version:
            set_stable_version(metadata, offer)
    if record.action == "unpin":  # Its evidence may be days old.
        metadata.channels.accepted = None
    set_pin(metadata, time_seconds, is_pinned=record.is_pinned)
    stage_trials.update_trial(state)


def describe_record(metadata: Metadata, record: ChannelRecord) -> str:
    """The result is the same before and after `record` is applied."""
    version = metadata.inference_version if record.version is None else record.version
    change = {
        "pin": "pinned",
        "unpin": "unpinned",
        "promote": f"released to {record.stage or 'every device'}",
        "abort": "aborted",
    }[record.action]
    return f"Version {version} was {change}" + (f": {record.cause}" if record.cause else "")


def _convert_offers(metadata: Metadata) -> None:
    """Format 4 did not store which gate accepted an offer, and its sums included unserved ones."""
    channels = metadata.channels
    if all(offer.approval for offer in channels.list_offers()):
        return
    if channels.accepted is not None:
        channels.accepted_digest, channels.accepted = channels.accepted.weights.digest, None
    if channels.release is not None:
        approval = approvals.infer_approval(metadata, channels.release.offer)
        _replace_offers(channels, approval=approval)
    reset_accepted_changes(metadata.serving)


def _replace_offers(channels: Channels, **changes: object) -> None:
    if channels.accepted is not None:
        channels.accepted = msgspec.structs.replace(channels.accepted, **changes)
    if channels.release is not None:
        channels.release.offer = msgspec.structs.replace(channels.release.offer, **changes)


def _add_stage(metadata: Metadata, offer: Offer, stage: str, time_seconds: float) -> None:
    channels = metadata.channels
    if (release := channels.release) is None:
        channels.release_count += 1
        tag = (channels.release_count - 1) % _MAX_RELEASE_TAG + 1
        trial = stage_trials.create_trial(metadata, stage)
        release = channels.release = Release(offer, tag, [], time_seconds, trial)
    release.offer = msgspec.structs.replace(release.offer, approval=offer.approval)
    if channels.accepted is not None and channels.accepted.version <= offer.version:
        channels.accepted = None
    if stage not in release.stages:
        release.stages.append(stage)
        release.stage_time_seconds = time_seconds


def _abort_release(metadata: Metadata, time_seconds: float, cause: str) -> None:
    """Publish two versions: one with the stable weights, and then a copy of the current one.

    A step starts from the latest version's inference weights. With the copy, it finds what it would
    have found without the abort, and each number still has one pair of digests. Both versions keep
    the original's time, which decides when the next version is due and how delays are measured.
    """
    assert metadata.channels.release is not None
    aborted_version, stable_version = (
        metadata.channels.release.offer.version,
        metadata.inference_version,
    )
    version, entry = metadata.version + 1, metadata.versions[metadata.version]

    def add_version(number: int, inference: StoredWeights, restored_version: int | None) -> None:
        copy: VersionEntry = msgspec.structs.replace(entry, version=number, inference=inference)
        metadata.version, metadata.versions[number] = (
            number,
            msgspec.structs.replace(
                copy, applied_count=0, rejected_count=0, restored_version=restored_version
            ),
        )

    add_version(version, metadata.inference, stable_version)
    add_version(version + 1, entry.inference, entry.restored_version)
    if metadata.format_version >= 5:  # See `fedpace.ledger.step_numbers`.
        metadata.channels.copied_versions += [version, version + 1]
    record_withdrawal(metadata, metadata.channels.release, time_seconds, version)
    set_stable_version(metadata, Offer(version, metadata.inference, metadata.inference_scores))
    metadata.channels.last_abort = Abort(
        time_seconds, version, stable_version, aborted_version, cause
    )
