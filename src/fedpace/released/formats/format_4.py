"""Format 4, which release 0.4.0 reads and writes. The table in this module never changes.

A field that it does not list was added later. Its default must mean what 0.4.0 did.
"""

from fedpace.released.formats import format_3
from fedpace.released.formats.conversion import ReleasedFormat

FIELD_NAMES = format_3.FIELD_NAMES | {
    "StartRecord": "node is_fence run_id event_time_seconds attribution",
    "Attribution": "wall_seconds actor node action description",
    "ClaimRecord": "node previous_publisher event_time_seconds attribution",
    "PublicationRecord": (
        "node incarnation parent_version control_epoch entry first_update resolutions "
        "is_policy_reset decisions sketches probe_slopes class_slopes has_lagging_statistics "
        "is_trial_lost"
    ),
    "VersionEntry": (
        "version time_seconds training inference policy_state pace applied_count rejected_count "
        "restored_version probe"
    ),
    "Probe": "trial arm",
    "Decision": (
        "trial time_seconds candidate_version served_version reason group report_count served_loss "
        "candidate_loss standard_error evidence slope_count slope_score"
    ),
    "RollbackRecord": (
        "node incarnation time_seconds restored_version training inference control_epoch is_pinned "
        "attribution"
    ),
    "ChannelRecord": (
        "node incarnation time_seconds control_epoch action is_pinned version weights stage cause "
        "attribution"
    ),
    "StageRequestRecord": "time_seconds trial device_id",
    "FailureRecord": "node incarnation time_seconds number counts release_version failed_keys",
    "SkipVersionsRecord": "time_seconds control_epoch version cause",
    "SettingsRecord": "control_epoch settings initial_pace event_time_seconds attribution",
    "Settings": (
        "policy max_staleness max_update_norm minimum_interval_seconds maximum_interval_seconds "
        "minimum_device_count payload_deadline_seconds seal_bytes retention evaluation scheduling "
        "validation repair rollout jobs detection"
    ),
    "SchedulingSettings": (
        "deadline_seconds job_rate_per_second minimum_sample_count compact_transfers "
        "upload_encoding inference_encoding inference_interval_seconds monthly_data_cap_bytes"
    ),
    "ValidationSettings": (
        "mode probes max_regression_ratio max_reports_per_hour report_timeout_seconds "
        "maximum_interval_seconds validator_timeout_seconds absence_timeout_seconds"
    ),
    "RepairSettings": "rebuild_after_seconds rebuild_after_stop_seconds",
    "RolloutSettings": "stages promotion stage_seconds report_count max_failure_share",
    "JobSettings": "configuration excluded",
    "DetectionSettings": "false_alarm_rate max_relative_error refresh_seconds minimum maximum",
    "UpgradeRecord": (
        "control_epoch settings initial_pace event_time_seconds attribution format_version"
    ),
    "PauseRecord": "control_epoch is_paused event_time_seconds attribution",
    "MemberRecord": "control_epoch name member event_time_seconds attribution",
    "VoterRecord": "roster_epoch voters event_time_seconds attribution",
    "AbsenceRecord": "node incarnation reason event_time_seconds attribution",
    "DomainLossRecord": "control_epoch domain is_lost event_time_seconds attribution",
    "CredentialsRecord": (
        "current_key_id minimum_key_id minimum_generations event_time_seconds attribution"
    ),
    "LabelRecord": "revision changes rows event_time_seconds attribution",
    "ReadRecord": "attribution",
    "EvaluationRecord": "version inference scores is_accepted hook losses",
    "HookLosses": "served_version served repeated",
    "ValidationReportRecord": (
        "time_seconds trial device_id served_loss candidate_loss sample_count metrics"
    ),
    "ModelMetrics": "normal_scores anomaly_scores counters",
    "JobRecord": "time_seconds device_id base_version cohort can_validate",
    "JobBatchRecord": "jobs",
    "PresenceRecord": "time_seconds keys check_in_count",
    "Seal": (
        "previous_sequence sequence version update_count base_version_range records receipts index "
        "versions snapshot snapshot_metadata policy_state pages spans device_blocks label_blocks "
        "has_attributions device_changes device_block_ages"
    ),
    "ClockRecord": "time_seconds wall_seconds boot_id uptime_seconds follows_downtime",
    "SnapshotHeader": "metadata first_update update_count label_bytes",
    "Metadata": (
        "installation_id model_name schema settings members versions inference_version inference "
        "time_seconds sequence version minimum_base_version control_epoch is_paused publisher "
        "incarnations segments seals outcome_counts current_key_id minimum_key_id "
        "minimum_generations evaluations inference_scores closed_file_numbers archived_sequences "
        "archive_urls pruned_sequence pruned_version format_version validation erasure_clock "
        "erased_sequence archive_erasures timeline clock_jumps clock_lags erased_upload_seconds "
        "is_erased_upload_kept erased_upload_age_seconds archive_gaps former_archive_urls "
        "root_key_time_seconds pin channels failures labels census clock rounding absences "
        "lost_domains roster_epoch runs serving detection"
    ),
    "Gate": (
        "candidate hook_candidate trial_count decisions decision_count logged_decision_count "
        "summaries is_validated is_gated stale_count unreported_validations is_active has_reports "
        "silence_start_seconds offer_time_seconds gain_credit trials overall_trend trends "
        "recent_validators lost_share first_trial_seconds age_start_seconds next_trial_seconds "
        "budget_time_seconds late_requests first_request_seconds idle_expiry_count "
        "next_activation_seconds has_few_validators is_check_starting validator_times "
        "required_validator_count"
    ),
    "Timeline": (
        "periods events restart_version suspects recent_losses recent_norms peak_norm norm_spread "
        "decision_counts refusal_counts refusal_records stale_count stale_time_seconds "
        "check_in_counts held_version hold_start_version held_losses loss_panel"
    ),
    "Period": (
        "start_seconds end_seconds first_version last_version restart_version speeds "
        "staleness_counts abnormal_count validation_loss validation_gain hook_loss withheld_loss "
        "uncut_loss cut_count discarded_count refusal_counts"
    ),
    "LossPanel": "stride rows snapshots report_count",
    "LossSnapshot": "time_seconds version losses",
    "Pin": "time_seconds",
    "Channels": "accepted release last_abort release_count trial_count",
    "Offer": "version weights scores",
    "Release": "offer tag stages stage_time_seconds trial device_count known_count failed_keys",
    "StageTrial": "number stage max_report_count required_count request_times changes is_worse",
    "Abort": "time_seconds version source_version aborted_version cause",
    "JobFailures": "counts last_records",
    "FailureCount": "count time_seconds",
    "LabelCatalog": "revision label_sets device_counts",
    "Census": (
        "rows level cohorts mean_direction sketch_count clusterings unclustered_count "
        "unreviewed_count coverages absence return_seconds check_in_rate"
    ),
    "Clustering": "time_seconds column member_count",
    "Coverage": "bias_score is_biased",
    "Absence": "start_seconds absent_count panel_count cohort speed_class",
    "CheckInRate": "total_count totals drop",
    "RateDrop": "start_seconds reference_rate window_length",
    "ClockHistory": "reading periods uncertain_intervals confirmed_seconds",
    "RoundingTrial": "stage start_version update_count loss norm",
    "RoundingRegression": "mean_rounding mean_value totals",
    "RunHistory": "runs import_time_seconds export_end last_skip",
    "ServingGate": (
        "candidate hook_candidate trial_count decisions decision_count logged_decision_count "
        "summaries is_validated is_gated stale_count unreported_validations trial late_invitations "
        "next_arm should_restore diverged_version next_evidence served_time_seconds baseline "
        "trust_end_seconds queue queued_seconds strictness slope_scale has_gradients pooled_loss "
        "loss_excess loss_concentration mean_loss loss_level median_ratio groups lost_share "
        "recent_losses resolved_count latencies usual_losses first_device_seconds "
        "new_device_seconds device_count silence_seconds has_reports has_found_harm "
        "was_validation_silent publication_seconds has_asked idle_expiry_count probe_credit "
        "update_count age_start_seconds last_trial_seconds next_trial_seconds budget_time_seconds"
    ),
    "Comparison": (
        "number evidence candidate served_version start_time_seconds request_limit "
        "max_request_count start_update_count start_level later_loss_count invitations arm_counts "
        "report_count slow_classes class_slopes probe_version_count wait_cause awaited_gap_seconds "
        "awaited_cohorts awaited_arms review_report_count review_time_seconds metrics "
        "metrics_review is_served_rounded"
    ),
    "Invitation": (
        "device_id time_seconds version gap_seconds is_first_job cohort_group arm usual_loss "
        "is_for_cohort observation is_lost usual_delay_seconds"
    ),
    "Observation": (
        "latency_seconds served_loss candidate_loss slope norm work_fraction training_loss"
    ),
    "QueuedCandidate": "candidate loss_count level_count level_sum",
    "LossLevel": "count mean variance lowest claimed_gain start_seconds reference later_loss_count",
    "GroupHistory": "time_seconds changes accepted_change accepted_variance best_change",
    "Detection": "results",
    "ModelResult": "version is_accepted threshold shortfall sums",
    "Threshold": (
        "score alarm_bin false_alarm_rate relative_error device_count outlier_count time_seconds"
    ),
    "MetricSums": "report_count ratios counters normal_scores anomaly_scores",
}
FORMAT = ReleasedFormat(FIELD_NAMES, (*format_3.FORMAT.policy_names, "fedpace-4"))
