#include "fedpace_trainer.h"

#define NEGATIVE_SLOPE 0.01f
/* Frozen weights per read. They are on the stack. */
#define BLOCK_VALUE_COUNT 64

static uint32_t get_weight_count(const fedpace_layer *layer) {
    return layer->input_count * layer->output_count;
}

static uint32_t get_first_index(const fedpace_layout *layout, uint32_t tensor_index) {
    uint32_t first_index = 0;
    while (tensor_index--) first_index += layout->tensors[tensor_index].value_count;
    return first_index;
}

static uint32_t count_activations(const fedpace_network *network) {
    uint32_t count = 0;
    for (uint32_t index = 0; index < network->layer_count; index++) {
        count += network->layers[index].output_count;
    }
    return count;
}

uint32_t fedpace_get_workspace_count(const fedpace_network *network) {
    uint32_t parameter_count = 0, gradient_count = 0;
    for (uint32_t index = network->frozen_layer_count; index < network->layer_count; index++) {
        const fedpace_layer *layer = &network->layers[index];
        parameter_count += get_weight_count(layer) + layer->output_count;
        if (layer->input_count > gradient_count) gradient_count = layer->input_count;
    }
    return count_activations(network) + parameter_count + gradient_count;
}

static bool has_tensor(const fedpace_layout *layout, uint32_t index, uint32_t value_count) {
    return index < layout->tensor_count && layout->tensors[index].value_count == value_count;
}

static bool is_valid_network(const fedpace_network *network) {
    for (uint32_t index = 0; index < network->layer_count; index++) {
        const fedpace_layer *layer = &network->layers[index];
        if (!has_tensor(network->layout, layer->weight_tensor_index, get_weight_count(layer)) ||
            !has_tensor(network->layout, layer->bias_tensor_index, layer->output_count) ||
            (index && layer->input_count != layer[-1].output_count)) {
            return false;
        }
    }
    return network->layer_count && network->frozen_layer_count <= network->layer_count;
}

/* Reads base values of one tensor. The first failure stays in trainer->status. */
static bool read_values(fedpace_trainer *trainer, uint32_t tensor_index, uint32_t index,
                        float *values, uint32_t count) {
    const fedpace_layout *layout = trainer->network.layout;
    if (trainer->status != FEDPACE_OK) return false;
    trainer->status = fedpace_read_weights(layout, &trainer->model, trainer->storage,
                                           get_first_index(layout, tensor_index) + index, values,
                                           count);
    return trainer->status == FEDPACE_OK;
}

fedpace_status fedpace_load_trainer(fedpace_trainer *trainer, const fedpace_network *network,
                                    const fedpace_model *model, const fedpace_storage *storage,
                                    float *workspace, uint32_t workspace_count) {
    *trainer = (fedpace_trainer){.network = *network, .model = *model, .storage = storage};
    if (!is_valid_network(network) || workspace_count < fedpace_get_workspace_count(network)) {
        return trainer->status = FEDPACE_INVALID_ARGUMENT;
    }
    trainer->activations = workspace;
    float *values = trainer->parameters = workspace + count_activations(network);
    for (uint32_t index = network->frozen_layer_count; index < network->layer_count; index++) {
        const fedpace_layer *layer = &network->layers[index];
        read_values(trainer, layer->weight_tensor_index, 0, values, get_weight_count(layer));
        values += get_weight_count(layer);
        read_values(trainer, layer->bias_tensor_index, 0, values, layer->output_count);
        values += layer->output_count;
    }
    trainer->gradients = values;
    return trainer->status;
}

static float compute_dot_product(const float *left, const float *right, uint32_t count) {
    float sum = 0;
    for (uint32_t index = 0; index < count; index++) sum += left[index] * right[index];
    return sum;
}

static void apply_frozen_layer(fedpace_trainer *trainer, const fedpace_layer *layer,
                               const float *inputs, float *outputs) {
    float block[BLOCK_VALUE_COUNT];
    read_values(trainer, layer->bias_tensor_index, 0, outputs, layer->output_count);
    for (uint32_t row = 0; row < layer->output_count; row++) {
        for (uint32_t column = 0; column < layer->input_count; column += BLOCK_VALUE_COUNT) {
            const uint32_t remainder = layer->input_count - column;
            const uint32_t count = remainder < BLOCK_VALUE_COUNT ? remainder : BLOCK_VALUE_COUNT;
            const uint32_t index = row * layer->input_count + column;
            if (!read_values(trainer, layer->weight_tensor_index, index, block, count)) return;
            outputs[row] += compute_dot_product(block, inputs + column, count);
        }
    }
}

static void apply_trainable_layer(const float *parameters, const fedpace_layer *layer,
                                  const float *inputs, float *outputs) {
    const float *biases = parameters + get_weight_count(layer);
    for (uint32_t row = 0; row < layer->output_count; row++) {
        const float *weights = parameters + row * layer->input_count;
        outputs[row] = biases[row] + compute_dot_product(weights, inputs, layer->input_count);
    }
}

fedpace_status fedpace_predict_sample(fedpace_trainer *trainer, const float *inputs,
                                      const float **outputs) {
    const fedpace_network *network = &trainer->network;
    const float *parameters = trainer->parameters;
    float *values = trainer->activations;
    for (uint32_t index = 0; index < network->layer_count; index++) {
        const fedpace_layer *layer = &network->layers[index];
        if (trainer->status != FEDPACE_OK) break;
        if (index < network->frozen_layer_count) {
            apply_frozen_layer(trainer, layer, inputs, values);
        } else {
            apply_trainable_layer(parameters, layer, inputs, values);
            parameters += get_weight_count(layer) + layer->output_count;
        }
        for (uint32_t row = 0; row < layer->output_count; row++) {
            if (index + 1 < network->layer_count && values[row] < 0) values[row] *= NEGATIVE_SLOPE;
        }
        *outputs = inputs = values;
        values += layer->output_count;
    }
    return trainer->status;
}

static uint32_t get_output_count(const fedpace_network *network) {
    return network->layers[network->layer_count - 1].output_count;
}

fedpace_status fedpace_score_sample(fedpace_trainer *trainer, const float *inputs,
                                    const float *targets, float *loss) {
    const float *outputs = NULL;
    if (fedpace_predict_sample(trainer, inputs, &outputs) != FEDPACE_OK) return trainer->status;
    const uint32_t count = get_output_count(&trainer->network);
    float sum = 0;
    for (uint32_t index = 0; index < count; index++) {
        sum += (outputs[index] - targets[index]) * (outputs[index] - targets[index]);
    }
    *loss = sum / (float)count;
    return FEDPACE_OK;
}

/* Takes the step, and computes the gradients of the inputs from the weights before it. */
static void update_layer(float *parameters, const fedpace_layer *layer, const float *inputs,
                         const float *output_gradients, float *input_gradients,
                         float learning_rate) {
    float *biases = parameters + get_weight_count(layer);
    for (uint32_t column = 0; column < layer->input_count; column++) input_gradients[column] = 0;
    for (uint32_t row = 0; row < layer->output_count; row++) {
        float *weights = parameters + row * layer->input_count;
        const float step = learning_rate * output_gradients[row];
        for (uint32_t column = 0; column < layer->input_count; column++) {
            input_gradients[column] += weights[column] * output_gradients[row];
            weights[column] -= step * inputs[column];
        }
        biases[row] -= step;
    }
}

fedpace_status fedpace_train_sample(fedpace_trainer *trainer, const float *inputs,
                                    const float *targets, float learning_rate) {
    const fedpace_network *network = &trainer->network;
    const float *outputs = NULL;
    if (fedpace_predict_sample(trainer, inputs, &outputs) != FEDPACE_OK) return trainer->status;
    /* Both pointers move backwards from the end of their section of the workspace. */
    const uint32_t output_count = get_output_count(network);
    float *values = trainer->parameters - output_count;
    float *parameters = trainer->gradients;
    for (uint32_t row = 0; row < output_count; row++) {
        values[row] = 2 * (outputs[row] - targets[row]) / (float)output_count;
    }
    for (uint32_t index = network->layer_count; index-- > network->frozen_layer_count;) {
        const fedpace_layer *layer = &network->layers[index];
        parameters -= get_weight_count(layer) + layer->output_count;
        update_layer(parameters, layer, index ? values - layer->input_count : inputs, values,
                     trainer->gradients, learning_rate);
        if (index == network->frozen_layer_count) break;
        values -= layer->input_count;
        for (uint32_t row = 0; row < layer->input_count; row++) {
            values[row] = trainer->gradients[row] * (values[row] > 0 ? 1 : NEGATIVE_SLOPE);
        }
    }
    return FEDPACE_OK;
}

static float get_delta(void *context, uint32_t flat_index) {
    fedpace_trainer *trainer = context;
    const fedpace_network *network = &trainer->network;
    const fedpace_tensor *tensors = network->layout->tensors;
    const float *parameters = trainer->parameters;
    uint32_t tensor_index = 0, value_index = flat_index;
    while (value_index >= tensors[tensor_index].value_count) {
        value_index -= tensors[tensor_index++].value_count;
    }
    for (uint32_t index = network->frozen_layer_count; index < network->layer_count; index++) {
        const fedpace_layer *layer = &network->layers[index];
        const bool is_bias = tensor_index == layer->bias_tensor_index;
        if (is_bias || tensor_index == layer->weight_tensor_index) {
            float base = 0;
            read_values(trainer, tensor_index, value_index, &base, 1);
            return parameters[(is_bias ? get_weight_count(layer) : 0) + value_index] - base;
        }
        parameters += get_weight_count(layer) + layer->output_count;
    }
    return 0;
}

fedpace_status fedpace_write_trained_update(fedpace_trainer *trainer,
                                            const fedpace_storage *payload_storage,
                                            fedpace_update *update) {
    if (trainer->status != FEDPACE_OK) return trainer->status;
    const fedpace_status status =
        fedpace_write_update(trainer->network.layout, get_delta, trainer, payload_storage, update);
    return trainer->status != FEDPACE_OK ? trainer->status : status;
}
