/* The report of a validation trial. */
#include "internal.h"

static fedpace_status attempt_report(fedpace_client *client, const fedpace_report *report,
                                     const fedpace_metrics *served,
                                     const fedpace_metrics *candidate, bool *is_recorded) {
    fedpace_message message;
    fedpace_start_device_request(client, "PUT", "validations/", report->trial);
    fedpace_write_text(client, "\r\nfedpace-served-loss: ");
    fedpace_write_float(client, report->served_loss);
    fedpace_write_text(client, "\r\nfedpace-candidate-loss: ");
    fedpace_write_float(client, report->candidate_loss);
    fedpace_write_text(client, "\r\nfedpace-sample-count: ");
    fedpace_write_integer(client, report->sample_count);
    fedpace_write_metrics(client, "served", served);
    fedpace_write_metrics(client, "candidate", candidate);
    fedpace_write_text(client, "\r\ncontent-length: 0");
    fedpace_finish_headers(client);
    const fedpace_status status = fedpace_read_json_response(client, &message);
    if (status != FEDPACE_OK) return status;
    if (!fedpace_has_fields(&message, FIELD_BIT(STATUS)) || message.status < STATUS_RECORDED) {
        return FEDPACE_UNAVAILABLE;
    }
    *is_recorded = message.status == STATUS_RECORDED;
    return FEDPACE_OK;
}

fedpace_status fedpace_report_validation(fedpace_client *client, const fedpace_report *report,
                                         bool *is_recorded) {
    return fedpace_report_metrics(client, report, NULL, NULL, is_recorded);
}

fedpace_status fedpace_report_metrics(fedpace_client *client, const fedpace_report *report,
                                      const fedpace_metrics *served,
                                      const fedpace_metrics *candidate, bool *is_recorded) {
    fedpace_status status;
    do status = attempt_report(client, report, served, candidate, is_recorded);
    while (fedpace_continue_call(client, status));
    return status;
}
