/* Histograms of scores and named counters, for a validation report. */
#include "internal.h"

#define BIN_SHIFT 12
#define SIGN_BIT UINT32_C(0x80000000)
#define INFINITY_BITS UINT32_C(0x7f800000)

/* NaN exceeds no threshold, so it counts as -inf. */
uint32_t fedpace_compute_bin(float score) {
    uint32_t bits;
    fedpace_copy_bytes(&bits, &score, sizeof bits);
    if ((bits & ~SIGN_BIT) > INFINITY_BITS) bits = SIGN_BIT | INFINITY_BITS;
    return (bits > SIGN_BIT ? ~bits : bits | SIGN_BIT) >> BIN_SHIFT;
}

/* Joins the two neighbours whose count is the smallest share of the scores above them. */
static void merge_ranges(fedpace_histogram *histogram) {
    fedpace_range *ranges = histogram->ranges;
    uint32_t best_index = 0, best_count = 1, best_above_count = 0, above_count = 0;
    for (uint32_t index = histogram->range_count - 1; index > 0; index--) {
        const uint32_t count = ranges[index - 1].count + ranges[index].count;
        if ((uint64_t)count * best_above_count < (uint64_t)best_count * above_count) {
            best_index = index - 1;
            best_count = count;
            best_above_count = above_count;
        }
        above_count += ranges[index].count;
    }
    ranges[best_index].last_bin = ranges[best_index + 1].last_bin;
    ranges[best_index].count = best_count;
    histogram->range_count--;
    for (uint32_t index = best_index + 1; index < histogram->range_count; index++) {
        fedpace_copy_bytes(&ranges[index], &ranges[index + 1], sizeof *ranges);
    }
}

bool fedpace_add_score(fedpace_histogram *histogram, float score) {
    fedpace_range *ranges = histogram->ranges;
    const uint32_t bin = fedpace_compute_bin(score);
    uint32_t index = 0;
    if (histogram->score_count >= FEDPACE_MAX_SCORE_COUNT) return false;
    histogram->score_count++;
    while (index < histogram->range_count && ranges[index].last_bin < bin) index++;
    if (index < histogram->range_count && ranges[index].first_bin <= bin) {
        ranges[index].count++;
        return true;
    }
    for (uint32_t target = histogram->range_count++; target > index; target--) {
        fedpace_copy_bytes(&ranges[target], &ranges[target - 1], sizeof *ranges);
    }
    ranges[index] = (fedpace_range){bin, bin, 1};
    if (histogram->range_count > FEDPACE_MAX_RANGE_COUNT) merge_ranges(histogram);
    return true;
}

static void start_header(fedpace_client *client, const char *model_name, const char *suffix) {
    fedpace_write_text(client, "\r\nfedpace-");
    fedpace_write_text(client, model_name);
    fedpace_write_text(client, suffix);
}

static void write_histogram(fedpace_client *client, const char *model_name, const char *suffix,
                            const fedpace_histogram *histogram) {
    for (uint32_t index = 0; index < histogram->range_count; index++) {
        const fedpace_range *range = &histogram->ranges[index];
        if (index) fedpace_write_text(client, ",");
        if (!index) start_header(client, model_name, suffix);
        fedpace_write_integer(client, range->first_bin);
        if (range->last_bin != range->first_bin) {
            fedpace_write_text(client, "-");
            fedpace_write_integer(client, range->last_bin);
        }
        fedpace_write_text(client, ":");
        fedpace_write_integer(client, range->count);
    }
}

void fedpace_write_metrics(fedpace_client *client, const char *model_name,
                           const fedpace_metrics *metrics) {
    if (!metrics) return;
    write_histogram(client, model_name, "-normal-scores: ", &metrics->normal_scores);
    write_histogram(client, model_name, "-anomaly-scores: ", &metrics->anomaly_scores);
    for (size_t index = 0; index < FEDPACE_MAX_COUNTER_COUNT; index++) {
        const fedpace_counter *counter = &metrics->counters[index];
        if (!counter->name) return;
        if (index) fedpace_write_text(client, ",");
        if (!index) start_header(client, model_name, "-counters: ");
        /* The encoding keeps any name inside its header, and the node refuses an invalid one. */
        fedpace_write_path_segment(client, counter->name);
        fedpace_write_text(client, "=");
        fedpace_write_integer(client, counter->count);
    }
}
