"""Format 2, which release 0.2.0 reads and writes. The table in this module never changes.

A field that it does not list was added later. Its default must mean what 0.2.0 did. The device
table has the same columns in formats 2 and 3.
"""

import numpy as np

from fedpace.released.formats import format_1
from fedpace.released.formats.conversion import ReleasedFormat

UPDATE_DTYPE = np.dtype([*format_1.UPDATE_DTYPE.descr, ("work_fraction", "<f4")])
DEVICE_DTYPE = np.dtype(
    [*format_1.DEVICE_DTYPE.descr, ("uploaded_kibibytes", "<u4"), ("downloaded_kibibytes", "<u4")]
)

FIELD_NAMES = format_1.FIELD_NAMES | {
    "StartRecord": "node event_time_seconds",
    "UpdateHeader": (
        "device_id base_version digest sample_count training_loss norm encoding offset "
        "work_fraction downloaded_bytes"
    ),
    "BatchRecord": "node incarnation time_seconds extents header_counts device_ids headers",
    "ClaimRecord": "node previous_publisher event_time_seconds",
    "PublicationRecord": (
        "node incarnation parent_version control_epoch entry first_update resolutions "
        "is_policy_reset decisions"
    ),
    "StoredWeights": "digest extent compact",
    "CompactForm": "encoding digest",
    "Pace": (
        "buffer_size minimum_interval_seconds maximum_interval_seconds minimum_gap_seconds "
        "admission_share max_delay_seconds is_model_held job_rate_per_second deadline_seconds"
    ),
    "Decision": (
        "trial time_seconds candidate_version served_version reason group report_count "
        "served_loss candidate_loss standard_error"
    ),
    "SettingsRecord": "control_epoch settings initial_pace event_time_seconds",
    "Settings": (
        "policy max_staleness max_update_norm minimum_interval_seconds maximum_interval_seconds "
        "payload_deadline_seconds seal_bytes retention evaluation scheduling validation"
    ),
    "RetentionSettings": "archive_url prune_after_versions erase_after_days",
    "SchedulingSettings": (
        "deadline_seconds job_rate_per_second minimum_sample_count compact_transfers "
        "upload_encoding inference_interval_seconds monthly_data_cap_bytes"
    ),
    "ValidationSettings": (
        "mode max_regression_ratio max_reports_per_hour report_timeout_seconds "
        "maximum_interval_seconds validator_timeout_seconds"
    ),
    "UpgradeRecord": "control_epoch settings initial_pace event_time_seconds format_version",
    "PauseRecord": "control_epoch is_paused event_time_seconds",
    "MemberRecord": "control_epoch name member event_time_seconds",
    "CredentialsRecord": "current_key_id minimum_key_id minimum_generations event_time_seconds",
    "ValidationRequestRecord": "time_seconds device_id cohort",
    "ValidationReportRecord": (
        "time_seconds trial device_id served_loss candidate_loss sample_count"
    ),
    "RefusalRecord": "node incarnation time_seconds first_incarnation reason_counts delay_counts",
    "Seal": (
        "previous_sequence sequence version update_count base_version_range records receipts "
        "index versions snapshot snapshot_metadata policy_state pages spans device_blocks"
    ),
    "ErasureClockRecord": "time_seconds",
    "EraseRecord": "sequence version version_time_seconds",
    "ArchiveErasureRecord": "url sequence deferred_objects",
    "RestoreRecord": (
        "time_seconds members version has_new_credentials keeps_policy_state prunes_history"
    ),
    "Metadata": (
        "installation_id model_name schema settings members versions inference_version inference "
        "time_seconds sequence version minimum_base_version control_epoch is_paused publisher "
        "incarnations segments seals outcome_counts current_key_id minimum_key_id "
        "minimum_generations evaluations inference_scores closed_file_numbers archived_sequences "
        "archive_urls pruned_sequence pruned_version format_version validation erasure_clock "
        "erased_sequence archive_erasures timeline"
    ),
    "Gate": (
        "is_active has_reports is_validated silence_start_seconds offer_time_seconds gain_credit "
        "candidate trials trial_count decisions decision_count logged_decision_count summaries "
        "overall_trend trends recent_validators lost_share first_trial_seconds age_start_seconds "
        "next_trial_seconds budget_time_seconds"
    ),
    "Candidate": "version weights scores",
    "Trial": (
        "number candidate served_version start_time_seconds request_limit requests report_count "
        "decision is_sampling awaited_cohorts review_report_count review_time_seconds"
    ),
    "Request": "time_seconds cohort_group report repeat_count",
    "Report": "served_loss candidate_loss speed_class",
    "TrialSummary": "decision request_count overall groups",
    "Estimate": (
        "report_count served_loss candidate_loss standard_error median_difference worse_count"
    ),
    "Trend": "changes time_seconds",
    "ErasureClock": "time_seconds skipped_periods",
    "Timeline": (
        "periods events restart_version suspects recent_losses recent_norms peak_norm norm_spread "
        "decision_counts refusal_counts refusal_records"
    ),
    "Period": (
        "start_seconds end_seconds first_version last_version restart_version speeds "
        "staleness_counts abnormal_count validation_loss validation_gain hook_loss withheld_loss"
    ),
    "SpeedTotals": "applied_count rejected_count refused_count weight training_loss",
    "LossSum": "count weight total square_total",
    "Event": "time_seconds version kind description restored_version",
    "Suspect": "segment offset version norm_ratio weight abnormal_count applied_count",
    "StoredPolicy": "spec arrays is_rolled_back",
    "History": (
        "seals records version policy_state pruned_sequence has_payloads missing_extent_count"
    ),
}
FORMAT = ReleasedFormat(FIELD_NAMES, (*format_1.FORMAT.policy_names, "fedpace-2"))
