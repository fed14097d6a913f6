"""Format 3, which release 0.3.0 reads and writes. The table in this module never changes.

A field that it does not list was added later. Its default must mean what 0.3.0 did.
"""

import numpy as np

from fedpace.released.formats import format_2
from fedpace.released.formats.conversion import ReleasedFormat

UPDATE_DTYPE = np.dtype(
    [*format_2.UPDATE_DTYPE.descr, ("parameter_norm", "<f8"), ("statistic_norm", "<f8")]
)

FIELD_NAMES = format_2.FIELD_NAMES | {
    "StartRecord": "node is_fence event_time_seconds",
    "UpdateHeader": (
        "device_id base_version digest sample_count training_loss norm encoding offset "
        "work_fraction downloaded_bytes role_norms"
    ),
    "BatchRecord": (
        "node incarnation time_seconds extents header_counts device_ids headers role_norms"
    ),
    "Pace": (
        "buffer_size minimum_interval_seconds maximum_interval_seconds minimum_gap_seconds "
        "admission_share max_delay_seconds is_model_held job_rate_per_second deadline_seconds "
        "hold_reason held_seconds"
    ),
    "RetentionSettings": "archive_url prune_after_versions erase_after_days retired_archive_urls",
    "EvaluationStartRecord": "version inference",
    "EvaluationRecord": "version inference scores is_accepted hook",
    "RefusalRecord": (
        "node incarnation time_seconds first_incarnation reason_counts delay_counts check_ins"
    ),
    "CheckInCount": "time_seconds count wait_limit_seconds",
    "ArchiveGapRecord": "sequence file_name url is_filled",
    "ClockJumpRecord": "start_seconds end_seconds",
    "ClockLagRecord": "start_seconds lag_seconds wall_seconds verified_period is_jump_pending",
    "EraseRecord": "sequence version version_time_seconds upload_time_seconds",
    "RestoreRecord": (
        "time_seconds members version has_new_credentials keeps_policy_state prunes_history "
        "replay_start fallback credentials root_key_time_seconds"
    ),
    "Metadata": (
        "installation_id model_name schema settings members versions inference_version inference "
        "time_seconds sequence version minimum_base_version control_epoch is_paused publisher "
        "incarnations segments seals outcome_counts current_key_id minimum_key_id "
        "minimum_generations evaluations inference_scores closed_file_numbers archived_sequences "
        "archive_urls pruned_sequence pruned_version format_version validation erasure_clock "
        "erased_sequence archive_erasures timeline clock_jumps clock_lags erased_upload_seconds "
        "is_erased_upload_kept erased_upload_age_seconds archive_gaps former_archive_urls "
        "root_key_time_seconds"
    ),
    "Gate": (
        "is_active has_reports is_validated silence_start_seconds offer_time_seconds gain_credit "
        "candidate trials trial_count decisions decision_count logged_decision_count summaries "
        "overall_trend trends recent_validators lost_share first_trial_seconds age_start_seconds "
        "next_trial_seconds budget_time_seconds is_gated hook_candidate late_requests "
        "first_request_seconds idle_expiry_count next_activation_seconds unreported_validations "
        "stale_count has_few_validators is_check_starting validator_times "
        "required_validator_count"
    ),
    "Trial": (
        "number candidate served_version start_time_seconds request_limit requests report_count "
        "decision is_sampling awaited_cohorts review_report_count review_time_seconds "
        "format_version"
    ),
    "Trend": "changes time_seconds accepted_change accepted_variance",
    "Timeline": (
        "periods events restart_version suspects recent_losses recent_norms peak_norm norm_spread "
        "decision_counts refusal_counts refusal_records stale_count stale_time_seconds "
        "check_in_counts held_version hold_start_version held_losses"
    ),
    "Period": (
        "start_seconds end_seconds first_version last_version restart_version speeds "
        "staleness_counts abnormal_count validation_loss validation_gain hook_loss withheld_loss "
        "uncut_loss cut_count discarded_count"
    ),
    "ClockLag": "start_seconds lag_seconds end_seconds certain_seconds is_jump_pending",
}
FORMAT = ReleasedFormat(FIELD_NAMES, (*format_2.FORMAT.policy_names, "fedpace-3"))
