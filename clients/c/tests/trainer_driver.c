/* Usage: trainer_driver FROZEN_LAYER_COUNT MISSING_WORKSPACE_COUNT READ_LIMIT
 *
 * Trains the reference firmware's network. Standard input has its weights and then days of
 * readings; standard output gets the first day's loss before training, and then the update. All
 * are float32. Reads of the weights fail after READ_LIMIT. The exit status is a fedpace_status.
 */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "fedpace_trainer.h"

#define VALUE_COUNT 50090
#define READING_COUNT 96

static const fedpace_tensor TENSORS[] = {
    {192, true, ""}, {192 * 96, true, ""}, {80, true, ""}, {80 * 192, true, ""},
    {90, true, ""},  {90 * 80, true, ""},  {96, true, ""}, {96 * 90, true, ""}};
static const fedpace_layout LAYOUT = {TENSORS, 8};
static const fedpace_layer LAYERS[] = {
    {96, 192, 1, 0}, {192, 80, 3, 2}, {80, 90, 5, 4}, {90, 96, 7, 6}};

static uint8_t weights[4 * VALUE_COUNT];
static long remaining_read_count;

static bool read_weights(void *context, uint32_t offset, uint8_t *data, size_t length) {
    (void)context;
    memcpy(data, weights + offset, length);
    return remaining_read_count-- > 0;
}

static bool write_payload(void *context, uint32_t offset, const uint8_t *data, size_t length) {
    (void)context;
    (void)offset;
    return fwrite(data, 1, length, stdout) == length;
}

int main(int argument_count, char **arguments) {
    if (argument_count != 4 || fread(weights, sizeof weights, 1, stdin) != 1) abort();
    const fedpace_network network = {&LAYOUT, LAYERS, 4, (uint32_t)atoi(arguments[1])};
    const fedpace_storage storage = {NULL, read_weights, write_payload};
    const uint32_t count = fedpace_get_workspace_count(&network) - (uint32_t)atoi(arguments[2]);
    /* With its exact size on the heap, AddressSanitizer detects any access outside it. */
    float *workspace = malloc(count * sizeof *workspace), day[READING_COUNT], loss;
    fedpace_update update = {.base = {.length = sizeof weights}, .encoding = FEDPACE_FLOAT32};
    fedpace_trainer trainer;
    remaining_read_count = atol(arguments[3]);
    /* A failure is permanent, so only the last call's status is needed. */
    fedpace_load_trainer(&trainer, &network, &update.base, &storage, workspace, count);
    while (fread(day, sizeof day, 1, stdin)) {
        if (!update.sample_count++ && !fedpace_score_sample(&trainer, day, day, &loss)) {
            fwrite(&loss, sizeof loss, 1, stdout);
        }
        fedpace_train_sample(&trainer, day, day, 0.01f);
    }
    const fedpace_status status = fedpace_write_trained_update(&trainer, &storage, &update);
    free(workspace);
    return (int)status;
}
