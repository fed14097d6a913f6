"""Prints the progress and the result of a fleet run."""

from typing import TYPE_CHECKING

import typer

if TYPE_CHECKING:
    from fedpace.simulation.fleet.reports import FleetResult, Sample

_MAX_ROW_COUNT = 20
# A run whose devices were this late did not follow its scenario.
_LAG_WARNING_SECONDS = 5.0


class FleetDisplay:
    """Prints a row per twentieth of the run. With --json, standard output has only the JSON."""

    def __init__(self, duration_seconds: float, use_stderr: bool) -> None:
        self._row_seconds, self._use_stderr = duration_seconds / _MAX_ROW_COUNT, use_stderr
        self._row_index = -1
        self._max_staleness: int | None = None

    def show_message(self, message: str) -> None:
        typer.echo(message, err=self._use_stderr)

    def show_sample(self, sample: "Sample") -> None:
        if sample.max_staleness is not None:
            self._max_staleness = max(self._max_staleness or 0, sample.max_staleness)
        if (row_index := int(sample.time_seconds / self._row_seconds + 1e-9)) == self._row_index:
            return
        if self._row_index < 0:
            header = (
                "  fleet time  version   served   updates  staleness (median/max)"
                "      loss  worst class"
            )
            self.show_message(typer.style(header, bold=True))
        hours, minutes = divmod(int(sample.time_seconds / 60), 60)
        median = "-" if sample.median_staleness is None else sample.median_staleness
        staleness = f"{median} / {'-' if self._max_staleness is None else self._max_staleness}"
        self.show_message(
            f"{hours:9}:{minutes:02}{sample.version:9,}{sample.inference_version:9,}"
            f"{sample.acknowledged_count:10,}{staleness:>24}{sample.evaluation.loss:10.4f}"
            f"{sample.evaluation.worst_class_loss:13.4f}"
        )
        self._row_index, self._max_staleness = row_index, None

    def show_result(self, result: "FleetResult") -> None:
        refusals = [f"{count:,} {reason}" for reason, count in result.refusal_counts.items()]
        self.show_message(
            f"\nUpdates:  {result.acknowledged_count:,} acknowledged = {result.applied_count:,} "
            f"applied + {result.rejected_count:,} rejected + {result.pending_count:,} pending; "
            f"{result.lost_count:,} lost\n"
            f"Requests: {result.retry_count:,} retried; refused: {', '.join(refusals) or 'none'}\n"
            f"Devices:  {result.validation_count:,} validation reports; "
            f"{result.shortened_job_count:,} jobs ended by a deadline; "
            f"{result.downloaded_bytes / 1e6:,.0f} MB down, "
            f"{result.uploaded_bytes / 1e6:,.0f} MB up\n"
            f"Loss:     {result.initial_loss:.4f} to {result.final_loss:.4f} on held-out data\n"
            f"Fleet:    {result.mean_process_memory_mib:.0f} MiB of private memory per process"
        )
        if recalls := result.samples[-1].evaluation.class_recalls:
            first_recalls = result.samples[0].evaluation.class_recalls
            self.show_message(
                f"Recall:   {sum(first_recalls) / len(recalls):.0%} to "
                f"{sum(recalls) / len(recalls):.0%}, as the mean over {len(recalls)} classes"
            )
        if result.max_lag_seconds > _LAG_WARNING_SECONDS:
            self.show_message(
                f"Warning:  devices ran up to {result.max_lag_seconds:.0f} s late and skipped "
                f"check-ins; time_scale={result.time_scale:g} is too high for this machine"
            )
