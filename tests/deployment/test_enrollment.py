"""Bulk enrollment from CSV files as people save them."""

import contextlib
import csv
import json
import stat

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedpace.deployment.connection import load_connection
from fedpace.deployment.enrollment import read_device_ids, read_device_labels, write_tokens
from fedpace.errors import InputError
from fedpace.protocol.messages import validate_device_id
from tests.support.installations import create_test_installation, run_fedpace


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("installation")
    create_test_installation(directory)
    return directory


def read_content(directory, content, column=None):
    (path := directory / "devices.csv").write_bytes(content)
    return read_device_ids(path, column)


@pytest.mark.parametrize(
    "content",
    [
        "device_id\n007\nZähler 2\n",
        "\ufeffdevice_id,site\r\n007,a\r\nZähler 2,b\r\n",
        "Site;Device ID\n\n1,5;007\n;\n2,5; Zähler 2 \n\n",
        'Meter export, January\n\n"METER_ID"\t"site"\n"007"\t"a"\n"Zähler 2"\t"b"',
        "```csv\ndevice_id,site\n007,a\nZähler 2,b\n```\n",
        "id,device_id\n1,007\n2,Zähler 2\n3,007\n",
        "device_id,rating\n007,1\nZähler 2,2\nTotal,3\n",
        "device_id,rating\n007,1\nZähler 2,2\nSum,3\n",
        "site,device_id\na,007\nb,Zähler 2\nTotal,2\n",
        "site,device_id\na,007\nb,Zähler 2\nGrand total:,2\n",
        "device_id,rating\n007,1\nZähler 2,2\nGrand total,3\n",
        "site,device_id,kwh\na,007,1\nTotal,Zähler 2,1\nGrand total:,,2\n",
        "device_id,site\n007,a\ndevice_id,site\nZähler 2,b\n",
        "id,type,register\n007,meter,total\nZähler 2,meter,total\n",
    ],
)
def test_saved_variants_give_the_same_identifiers(tmp_path, content):
    assert read_content(tmp_path, content.encode()) == ["007", "Zähler 2"]


def test_value_that_is_also_a_column_name_is_no_header(tmp_path):
    content = b"device_id,type,interface\nalpha,meter,serial\nbeta,device,radio\n"
    assert read_content(tmp_path, content) == ["alpha", "beta"]


@pytest.mark.parametrize(
    ("content", "value"), [("site,id\na,17\nb,18\nTotal,2", "2"), ("id\n17\n18\nSum", "Sum")]
)
def test_skipped_total_that_could_name_a_device_is_reported(directory, tmp_path, content, value):
    (path := tmp_path / "in.csv").write_text(content)
    result = run_fedpace("enroll", directory, path, tmp_path / "out.csv")
    assert f"line 4: skipped as a total; if {value!r} is a device_id" in result.stderr
    assert "tokens of 2 devices" in result.stdout


def test_column_option_selects_another_column(tmp_path):
    assert read_content(tmp_path, b"id,Asset Tag\n1,x\n", "asset tag") == ["x"]


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        (b"meter-1\nmeter-2\n", "no header row has a column named device_id .*; set --column"),
        (b"device_id\n", "no rows"),
        (b"site,id\na,17\nb,18\nb Total,1\n", "line 4: '1' could be a total or a device_id"),
        (b"site,id\na,17\nb,18\nBuilding A total,2\n", "line 4: '2' could be a total or a"),
        (b"site,id\na,17\nTotal,1\nb,18\n", "line 3: '1' could be a total or a device_id"),
        (b"Device,E450\nsite,asset tag\nElm,17\n", "both line 2 and an earlier"),
        (b"Device,Landis\nsite,meter\nElm,17\n", "both line 2 and an earlier"),
        (b"Device,E450\n\nsite,serial\nElm,17\n", "both line 3 and an earlier .* set --column"),
        (b"device_id,site\na,1\n,2\n", "line 3: device_id must have 1 to 128 bytes, got 0"),
        (b"device_id\n" + b"x" * 129, "line 2: .* got 129"),
        (b"device_id\n1.23457E+15\n", "line 2: .* spreadsheet has rounded"),
        (b"device_id\n1200345.0\n", "line 2: .* rounded or reformatted"),
        (b'device_id\n"1,200,345"\n', "line 2: .* rounded or reformatted"),
        (b"device_id\na\n#REF!\n", "line 3: device_id='#REF!' is a spreadsheet's formula error"),
        ("device_id\nä\n".encode("cp1252"), "not UTF-8"),
    ],
)
def test_invalid_file_names_the_cause(tmp_path, content, expected):
    with pytest.raises(InputError, match=expected):
        read_content(tmp_path, content)


@pytest.mark.parametrize(
    "content",
    [
        "device_id,region,firmware\n007,north east,2.10\n008,süd,\n",
        "\ufeffMeters\r\nFirmware;Device ID; REGION\r\n2.10;007;North  East\r\n;008;SU\u0308D\r\n",
        "id,region,,firmware,token\n007,north east,x,2.10,a\n008,süd\n008,\uff33üd\nTotal,2\n",
    ],
)
def test_saved_variants_give_the_same_labels(tmp_path, content):
    (path := tmp_path / "devices.csv").write_text(content)
    assert read_device_labels(path, None, None).changes == {
        "007": ("firmware=2.10", "region=north east"),
        "008": ("firmware=", "region=süd"),
    }


@pytest.mark.parametrize(
    ("content", "names", "expected"),
    [
        ("id,region\n1,a\n1,b\n", None, "line 3: .* region=b, but an earlier line .* region=a"),
        ("id,region\n1,a\n", ["zone"], "one column named zone, .* are: region"),
        ("id,region,Region\n1,a,b\n", None, "one column named region"),
        ("id\n1\n", None, "1 to 8 columns of labels, got 0"),
        ("id,a,b,c,d,e,f,g,h,i\n1\n", None, "got 9; select some with --labels"),
        ("id,region\n1," + "x" * 65, None, "line 2: the label region must have at most 64 bytes"),
        ("id,kWh/day\n1,2\n", None, "name must have 1 to 32 bytes of letters"),
    ],
)
def test_invalid_labels_name_the_cause(tmp_path, content, names, expected):
    (path := tmp_path / "devices.csv").write_text(content)
    with pytest.raises(InputError, match=expected):
        read_device_labels(path, None, names)


def test_enroll_writes_private_tokens_and_no_formula(directory, tmp_path):
    device_ids = ["=1+1", "@a", "'b", 'c,"d"', "007"]
    with (source := tmp_path / "in.csv").open("w", newline="") as file:
        csv.writer(file).writerows([["device_id"], *([name] for name in device_ids)])
    run_fedpace("enroll", directory, source, output := tmp_path / "out.csv")
    with output.open(newline="") as file:
        rows = list(csv.DictReader(file))
    assert [row["device_id"] for row in rows] == ["'=1+1", "'@a", "''b", 'c,"d"', "007"]
    connection = load_connection(directory)
    assert [row["token"] for row in rows] == list(map(connection.get_device_token, device_ids))
    assert stat.S_IMODE(output.stat().st_mode) == 0o600
    assert "exists" in run_fedpace("enroll", directory, source, source, expected_status=1).stderr


def test_json_lines_hold_exact_identifiers(directory, tmp_path):
    write_tokens(path := tmp_path / "out.jsonl", load_connection(directory).issuer, ["=ä"])
    assert json.loads(path.read_text())["device_id"] == "=ä"


@pytest.mark.parametrize("file_name", ["out.csv", "out.jsonl"])
def test_written_tokens_read_back_as_the_same_identifiers(directory, tmp_path, file_name):
    device_ids = ["+4179", "-1", "=a", "@b", "'c", "'+d", "''", 'e,"f"', "007", "meter", "Total"]
    write_tokens(path := tmp_path / file_name, load_connection(directory).issuer, device_ids)
    assert read_device_ids(path) == device_ids


@settings(derandomize=True, deadline=None, max_examples=300)
@given(
    st.sampled_from([b"", b"device_id", b"device_id\n", b'"id";x\n', b"a,meter\r\n"]),
    st.binary() | st.text(alphabet='a1 ,;|\t"\r\n\0.=é').map(str.encode),
)
def test_arbitrary_file_gives_valid_identifiers_or_input_error(directory, header, body):
    with contextlib.suppress(InputError):
        for device_id in read_content(directory, header + body):
            validate_device_id(device_id)


def test_formula_error_is_no_label(tmp_path):
    path = tmp_path / "devices.csv"
    path.write_text("device_id,region\na,north\nb,#N/A\n")
    with pytest.raises(InputError, match="line 3: region='#N/A' is a spreadsheet's formula error"):
        read_device_labels(path, None, None)


def test_json_lines_keep_identifiers_that_look_like_formatted_numbers(tmp_path):
    path = tmp_path / "devices.jsonl"
    path.write_text('{"device_id": "1200345.0"}\n')
    assert list(read_device_labels(path, None, []).changes) == ["1200345.0"]


@pytest.mark.parametrize("form", ['="{}"', '"=""{}"""', '=T("{}")', "'{}", "'{}'", '"\t{}"'])
def test_marks_of_text_are_no_part_of_an_identifier_or_a_label(tmp_path, form):
    header = '="serial",firmware\n'
    (path := tmp_path / "devices.csv").write_text(
        header + f"{form.format('0012')},{form.format('2.10')}"
    )
    assert read_device_labels(path, None, None).changes == {"0012": ("firmware=2.10",)}


@pytest.mark.parametrize(
    ("rows", "expected_text"),
    [
        ("a,2.10E+00", "firmware='2.10E\\+00' is a number"),
        ("894412345678901000,1\n894412345678902000,1", "only zeros after its first 15 digits"),
    ],
)
def test_numbers_that_a_spreadsheet_has_changed_are_refused(tmp_path, rows, expected_text):
    (path := tmp_path / "devices.csv").write_text(f"serial,firmware\n{rows}")
    with pytest.raises(InputError, match=expected_text):
        read_device_labels(path, None, None)
    path.write_text("serial,firmware\n894412345678901000,1\n894412345678901001,1")
    assert len(read_device_labels(path, None, None).changes) == 2


def test_apostrophe_is_no_part_of_a_hexadecimal_serial(tmp_path):
    (path := tmp_path / "devices.csv").write_text("serial\n'00124B01\n'F4CE3602\n\u20190013\n")
    assert read_device_ids(path) == ["00124B01", "F4CE3602", "0013"]
