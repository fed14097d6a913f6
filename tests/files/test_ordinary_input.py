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


@pytest.mark.parametrize(
    "names",
    [
        "Energy (kvarh),Energy (kWh)",
        "kwh,kwh",
        "Reading (kvarh),Energy (kWh)",
        "Energy (export),Import",
    ],
)
def test_ambiguous_value_column_is_refused(tmp_path, names):
    (path := tmp_path / "readings.csv").write_text(
        f"meter_id,time,{names}\na,2026-03-02 00:00,1,2\n"
    )
    with pytest.raises(InputError, match="set value_column"):
        read_readings(ReadingsOptions(str(path)))


def read_two_days(path, first_name, second_name, value="1"):
    header = ";".join(["meter_id", *(f"V{number}" for number in range(8))])
    rows = [f"{name};{value};2;1;2;1;2;1;2" for name in (first_name, second_name)]
    path.write_text("\n".join([header, *rows]))
    return read_readings(ReadingsOptions(str(path), readings_per_day=8))


def test_spellings_of_one_meter_are_joined_or_refused(tmp_path):
    meters = read_two_days(tmp_path / "a.csv", "Z\u00e4hler", "Za\u0308hler")
    assert {name: len(days) for name, days in meters.items()} == {"Z\u00e4hler": 2}
    with pytest.raises(InputError, match="line 3: the meters 'm1' and 'M1' differ only in"):
        read_two_days(tmp_path / "b.csv", "m1", "M1")


@pytest.mark.parametrize("space", " \u00a0\u202f")
def test_spaces_can_separate_thousands(tmp_path, space):
    assert read_two_days(tmp_path / "a.csv", "a", "b", f"1{space}210,25")["a"][0, 0] == 1210.25
