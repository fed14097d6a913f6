/* A reference trainer for dense networks: SGD on the mean squared error, one sample per step.
 *
 * The first layers are frozen. They are read from flash for each sample, so only the other layers
 * need RAM. Every layer but the last is followed by a leaky ReLU with a slope of 0.01.
 */
#ifndef FEDPACE_TRAINER_H
#define FEDPACE_TRAINER_H

#include "fedpace.h"

#ifdef __cplusplus
extern "C" {
#endif

typedef struct {
    uint32_t input_count;
    uint32_t output_count;
    /* Indexes in fedpace_layout.tensors. The weight's shape is [output_count, input_count]. */
    uint32_t weight_tensor_index;
    uint32_t bias_tensor_index;
} fedpace_layer;

typedef struct {
    const fedpace_layout *layout;
    const fedpace_layer *layers;
    uint32_t layer_count;
    uint32_t frozen_layer_count; /* Equal to layer_count for inference without weights in RAM. */
} fedpace_network;

/* The fields are private. After a failure, every call returns it until the next load. */
typedef struct {
    fedpace_network network;
    fedpace_model model;
    const fedpace_storage *storage;
    float *activations; /* Each layer's outputs. A step replaces them with their gradients. */
    float *parameters;  /* For each trainable layer, the weight and then the bias. */
    float *gradients;   /* Of one layer's inputs. */
    fedpace_status status;
} fedpace_trainer;

/* Returns the floats that a trainer needs: one for each trainable value, one for each layer's
 * output, and one for each input of the widest trainable layer. */
uint32_t fedpace_get_workspace_count(const fedpace_network *network);

/* Copies the trainable layers of the downloaded `model` to `workspace`. `storage` and `workspace`
 * must stay unchanged while `trainer` is in use.
 * FEDPACE_INVALID_ARGUMENT: workspace_count is too low, or the layers do not match the layout. */
fedpace_status fedpace_load_trainer(fedpace_trainer *trainer, const fedpace_network *network,
                                    const fedpace_model *model, const fedpace_storage *storage,
                                    float *workspace, uint32_t workspace_count);

/* Sets *outputs to the last layer's values, which are valid until the next call. */
fedpace_status fedpace_predict_sample(fedpace_trainer *trainer, const float *inputs,
                                      const float **outputs);

/* Sets *loss to the mean squared error. For an autoencoder, that is the anomaly score. */
fedpace_status fedpace_score_sample(fedpace_trainer *trainer, const float *inputs,
                                    const float *targets, float *loss);

fedpace_status fedpace_train_sample(fedpace_trainer *trainer, const float *inputs,
                                    const float *targets, float learning_rate);

/* As fedpace_write_update(). The delta of every value outside the trainable layers is zero. */
fedpace_status fedpace_write_trained_update(fedpace_trainer *trainer,
                                            const fedpace_storage *payload_storage,
                                            fedpace_update *update);

#ifdef __cplusplus
}
#endif

#endif
