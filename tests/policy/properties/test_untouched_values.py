"""M1: a value that no update changes stays as it is, and equal tensors stay equal."""

import numpy as np

from fedpace.model.schema import TensorSpec
from fedpace.protocol.messages import Feature
from tests.policy.properties.fleets import create_cohort, simulate_fleet
from tests.policy.properties.quadratic_task import QuadraticTask, draw_tensors, for_each_seed


def record_weights(task, seed):
    """Return the inference weights at each sample, and the training weights of each job."""
    rows, train = [], task.train

    def record_jobs(jobs):
        rows.extend(job.weights for job in jobs[:1])
        return train(jobs)

    task.train = record_jobs
    # A compact download rounds every value, whether or not the policy has changed it.
    cohorts = (create_cohort(features=tuple(set(Feature) - {Feature.COMPACT})),)
    result = simulate_fleet(
        task, seed, 2, cohorts=cohorts, observer=lambda _, weights: rows.append(weights)
    )
    return np.array(rows), result.get_losses()


@for_each_seed
def test_values_without_updates_keep_their_bits(seed, reporting):
    tensors = [TensorSpec("embedding", (30, 6)), TensorSpec("pruned", (9, 7)), *draw_tensors(seed)]
    task, generator = QuadraticTask(seed, reporting, tensors=tensors), np.random.default_rng(seed)
    is_unused = task.get_tensor_mask("embedding")
    is_unused[is_unused] = np.repeat(generator.random(30) < 0.5, 6)
    is_pruned = task.get_tensor_mask("pruned") & (generator.random(task.schema.size) < 0.6)
    task.start[is_pruned] = 0
    is_fixed = is_unused | is_pruned | task.get_tensor_mask("first.weight")  # Its bias is trained.
    task.masks = ~is_fixed[None]
    weights, losses = record_weights(task, seed)
    assert losses[-1] < 0.9 * losses[0]
    is_changed = weights.view(np.uint32) != task.start.view(np.uint32)
    assert np.count_nonzero(is_changed.any(0) & is_fixed) == 0


@for_each_seed
def test_equal_tensors_with_equal_updates_stay_equal(seed, reporting):
    tensors = draw_tensors(seed)
    # Only the first copy is followed by a bias.
    tensors.append(TensorSpec("tied.weight", tensors[0].shape))

    def copy_tensor(vector):
        vector[is_second] = vector[is_first]
        return vector

    task = QuadraticTask(
        seed, reporting, tensors=tensors, change_delta=lambda _, delta: copy_tensor(delta)
    )
    is_first, is_second = map(task.get_tensor_mask, ("first.weight", "tied.weight"))
    copy_tensor(task.start)
    task.masks = ~is_second[None]
    weights, losses = record_weights(task, seed)
    assert losses[-1] < 0.9 * losses[0]
    np.testing.assert_array_equal(weights[:, is_first], weights[:, is_second])
