"""Input as users save or type it gives the same result as clean input, or names the ambiguity."""

import numpy as np
import pytest
import safetensors.numpy

from fedpace.deployment.enrollment import read_device_ids
from fedpace.deployment.layout import Layout
from fedpace.errors import InputError
from fedpace.simulation.scenario import TaskSpec
from fedpace.simulation.tasks.readings import ReadingsOptions, read_readings
from fedpace.simulation.tasks.registry import create_task, load_task_weights


def test_absolute_host_name_gives_the_same_member():
    assert Layout(hosts=["a.example."]).plan_members() == Layout(hosts=["a.example"]).plan_members()


def test_safetensors_file_in_name_order_gives_the_same_weights(tmp_path):
    task = create_task(TaskSpec("autoencoder"))
    weights, path = task.create_weights(), tmp_path / "model.safetensors"
    safetensors.numpy.save_file(task.schema.split_vector(weights), path)
    assert np.array_equal(load_task_weights(task, path), weights)


def test_two_line_cell_is_accepted_unless_a_row_could_start_in_it(tmp_path):
    path = tmp_path / "meters.csv"
    path.write_text('device_id,address\nM1,"Flat 2, Rose Cottage\nWoodmere"\nM2,1 High St\n')
    assert read_device_ids(path) == ["M1", "M2"]
    path.write_text('device_id,address\nM1,"\nM2,"\n')
    with pytest.raises(InputError, match="may be rows"):
        read_device_ids(path)


@pytest.mark.parametrize("names", ["Energy (kvarh),Energy (kWh)", "kwh,kwh"])
def test_value_columns_that_differ_only_in_their_unit_are_refused(tmp_path, names):
    (path := tmp_path / "readings.csv").write_text(
        f"meter_id,time,{names}\na,2026-03-02 00:00,1,2\n"
    )
    with pytest.raises(InputError, match=r"all match .* set value_column"):
        read_readings(ReadingsOptions(str(path)))
