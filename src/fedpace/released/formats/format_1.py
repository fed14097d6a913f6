"""Format 1, which release 0.1.0 reads and writes. The tables in this module never change.

A field or column that they do not list was added later. Its default must mean what 0.1.0 did:
format 1 omits it while it has that default, and cannot represent any other value.
"""

import numpy as np

from fedpace.ledger.rows import Rows, convert_rows, get_column_default
from fedpace.released.formats.conversion import NotRepresentableError, ReleasedFormat

# By class name. A structure that is absent and is no record, such as a peer message, is not
# converted: stored data can reach it only through an added field.
FIELD_NAMES = {
    "TensorSpec": "name shape role dtype",
    "ModelSchema": "tensors",
    "PolicySpec": "name options",
    "Pace": (
        "buffer_size minimum_interval_seconds maximum_interval_seconds minimum_gap_seconds "
        "admission_share max_delay_seconds is_model_held"
    ),
    "RetentionSettings": "archive_url prune_after_versions",
    "EvaluationSettings": "hook max_regression_ratio",
    "Settings": (
        "policy max_staleness max_update_norm minimum_interval_seconds maximum_interval_seconds "
        "payload_deadline_seconds seal_bytes retention evaluation"
    ),
    "Extent": "file_name offset length checksum holders",
    "Member": "name host port peer_port etcd_client_port etcd_peer_port failure_domain",
    "UpdateHeader": "device_id base_version digest sample_count training_loss norm encoding offset",
    "StoredWeights": "digest extent",
    "VersionEntry": (
        "version time_seconds training inference policy_state pace applied_count rejected_count "
        "restored_version"
    ),
    "Seal": (
        "previous_sequence sequence version update_count base_version_range records receipts "
        "index versions snapshot snapshot_metadata policy_state pages spans"
    ),
    "StartRecord": "node",
    "SegmentRecord": "node incarnation time_seconds extent headers",
    "CloseRecord": "node incarnation file_number",
    "ClaimRecord": "node previous_publisher",
    "PublicationRecord": (
        "node incarnation parent_version control_epoch entry first_update resolutions "
        "is_policy_reset"
    ),
    "RollbackRecord": (
        "node incarnation time_seconds restored_version training inference control_epoch"
    ),
    "SettingsRecord": "control_epoch settings initial_pace",
    "PauseRecord": "control_epoch is_paused",
    "MemberRecord": "control_epoch name member",
    "CredentialsRecord": "current_key_id minimum_key_id minimum_generations",
    "EvaluationRecord": "version inference scores is_accepted",
    "SealRecord": "node incarnation seal",
    "ArchiveRecord": "node sequence url",
    "PruneRecord": "sequence version",
    "RestoreRecord": "time_seconds members version has_new_credentials",
    "Metadata": (
        "installation_id model_name schema settings members versions inference_version inference "
        "time_seconds sequence version minimum_base_version control_epoch is_paused publisher "
        "incarnations segments seals outcome_counts current_key_id minimum_key_id "
        "minimum_generations evaluations inference_scores closed_file_numbers archived_sequences "
        "archive_urls pruned_sequence pruned_version"
    ),
    "SnapshotHeader": "metadata first_update update_count",
    "StoredArray": "dtype shape data",
    "StoredPolicy": "spec arrays",
    "Root": "seal members archive_url",
    "History": "seals records version policy_state pruned_sequence",
    "Span": "file_name offset length holders",
}
DEVICE_DTYPE = np.dtype(
    [
        ("key_high", "<i8"),
        ("key_low", "<i8"),
        ("last_update", "<i8"),
        ("base_version", "<i8"),
        ("base_time_seconds", "<f8"),
        ("arrival_time_seconds", "<f8"),
    ]
)
UPDATE_DTYPE = np.dtype(
    [
        ("device_index", "<u4"),
        ("base_version", "<i8"),
        ("digest", "V32"),
        ("outcome", "u1"),
        ("version", "<i8"),
        ("weight", "<f4"),
        ("previous_base_version", "<i8"),
        ("previous_update", "<i8"),
        ("sample_count", "<u4"),
        ("norm", "<f8"),
        ("training_loss", "<f8"),
        ("arrival_time_seconds", "<f8"),
        ("delay_seconds", "<f8"),
        ("gap_seconds", "<f8"),
        ("segment", "<i8"),
        ("offset", "<i8"),
        ("encoding", "u1"),
    ]
)
FORMAT = ReleasedFormat(FIELD_NAMES, ("fedpace", "fedbuff", "fedasync"))


def remove_added_columns(rows: Rows, dtype: np.dtype[np.void]) -> Rows:
    """Return `rows` with only the columns of `dtype`, which is one of this module's."""
    for name in set(rows.dtype.names or ()) - set(dtype.names or ()):
        if np.any(rows[name] != get_column_default(name)):
            raise NotRepresentableError(f"the column {name}")
    return convert_rows(rows, dtype)
