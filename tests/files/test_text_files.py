import gzip
from pathlib import Path

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedpace.errors import InputError
from fedpace.files import toml_files
from fedpace.files.csv_files import open_csv
from fedpace.files.toml_files import apply_assignments, read_toml


class Section(msgspec.Struct, forbid_unknown_fields=True):
    count: int = 0


class Document(msgspec.Struct, forbid_unknown_fields=True):
    name: str = ""
    sections: list[Section] = []


def read_rows(path: Path) -> list[list[str]]:
    with open_csv(path, ["device_id", "id"]) as table:
        return [table.columns, *(cells for _, cells in table.rows)]


@pytest.mark.parametrize(
    "text",
    [
        "device_id,site\na,north\nb,\n",
        "\ufeffdevice_id,site\r\na,north\r\nb,\r\n",
        "device_id,site\ra,north\rb",
        "Device ID;SITE\n\na;north\n;\nb;\n",
        "Export of 1 March, all sites\n\ndevice_id\tsite\na\tnorth\nb\t\n",
        '"device_id","site"\n"a","north"\n"b",""\n',
        "sep=;\ndevice_id ; site;;\na ; north;;\nb;;;\n",
    ],
)
def test_saved_forms_of_a_csv_file_give_the_same_rows(tmp_path: Path, text: str) -> None:
    (tmp_path / "a.csv").write_bytes(text.encode())
    assert read_rows(tmp_path / "a.csv") == [["device_id", "site"], ["a", "north"], ["b", ""]]


def test_compressed_single_column_file_is_read(tmp_path: Path) -> None:
    (tmp_path / "a.csv.gz").write_bytes(gzip.compress(b"ID\n007\n"))
    assert read_rows(tmp_path / "a.csv.gz") == [["id"], ["007"]]


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (b"serial\n1\n", "no header row has a column named device_id or id"),
        (b"title\nid,site\n\na,b,c\n", "line 4: found 3 cells"),
        (b"id,id\na,b\n", "expected one column named id"),
        ("id\nzürich\n".encode("cp1252"), "save the file as UTF-8"),
        ("id\na\n".encode("utf-16"), "save the file as UTF-8"),
    ],
)
def test_unreadable_csv_file_names_the_cause(tmp_path: Path, content: bytes, message: str) -> None:
    (tmp_path / "a.csv").write_bytes(content)
    with pytest.raises(InputError, match=message):
        read_rows(tmp_path / "a.csv")


def test_caller_errors_inside_the_block_pass_through(tmp_path: Path) -> None:
    (tmp_path / "a.csv").write_text("id\na\n")
    with pytest.raises(PermissionError), open_csv(tmp_path / "a.csv", ["id"]):
        raise PermissionError


def test_toml_with_byte_order_mark_and_crlf_is_read(tmp_path: Path) -> None:
    (tmp_path / "a.toml").write_bytes('\ufeffname = "a"\r\n[[sections]]\r\ncount = 2\r\n'.encode())
    assert read_toml(tmp_path / "a.toml", Document) == Document("a", [Section(2)])


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("[[sections]]\ncuont = 2", r"unknown field `cuont` - at `\$.sections\[0\]`"),
        ("name = ", "invalid TOML"),
        ("", "has no keys"),
        ("name = " + "[" * 5000, "invalid TOML"),
        ("#" * (toml_files.MAX_TOML_CHARACTERS + 1), "characters at most"),
    ],
    ids=["unknown", "syntax", "empty", "nesting", "size"],
)
def test_invalid_toml_names_the_cause(tmp_path: Path, text: str, message: str) -> None:
    (tmp_path / "a.toml").write_text(text)
    with pytest.raises(InputError, match=message):
        read_toml(tmp_path / "a.toml", Document)


def test_assignments_change_nested_values_of_a_copy() -> None:
    original = Document("a", [Section(1)])
    changed = apply_assignments(original, ["name=two words", "sections.0.count = 5"])
    assert (changed, original) == (Document("two words", [Section(5)]), Document("a", [Section(1)]))


@pytest.mark.parametrize("assignment", ["name", "name.x=1", "sections.3.count=1", "x=1", "name=1"])
def test_invalid_assignment_is_quoted_in_the_error(assignment: str) -> None:
    with pytest.raises(InputError, match=assignment):
        apply_assignments(Document(), [assignment])


@settings(derandomize=True, deadline=None, max_examples=300)
@given(st.lists(st.sampled_from(["id", *",;\t|\"' \n\r\0a1=[]"]), max_size=20))
def test_arbitrary_text_raises_only_input_errors(
    tmp_path_factory: pytest.TempPathFactory, tokens: list[str]
) -> None:
    path = tmp_path_factory.getbasetemp() / "arbitrary.txt"
    path.write_text("".join(tokens))
    for read_file in (read_rows, lambda path: read_toml(path, Document)):
        try:
            read_file(path)
        except InputError as error:
            assert str(path) in str(error)


@pytest.mark.parametrize(
    ("text", "line_number"),
    [
        ('id,site\na,x\nb,"Rose Cottage\nc,x\nd,x\n', 3),
        ('id,site\na,x\nb,"\nc,"\nd,x\n', 3),
        ('site,id\nx,a\n",b\n",c\nx,d\n', 3),
        ('id,site,note\na,"\nb,"\nc,x,y\n', 2),
        ('id,site,note\na,"x,y\nb,x,5"\nc,x,y\n', 2),
        ('id,site\na,"Rose\nb,"Mill" Road\n', 2),
        ('id,site\na,"Rose\nb\nc\n', 2),
        ('title\nid\n"a\nb"\n', 3),
        ('id,"site\na,x\nb,x\n', 1),
        ('id,site\na,"x\n' + "b,x\n" * 50_000, 2),
    ],
    ids=range(10),
)
def test_quote_that_hides_rows_is_refused_with_its_line(tmp_path, text, line_number):
    (tmp_path / "a.csv").write_text(text)
    with pytest.raises(InputError, match=f"line {line_number}: a quote opens a cell"):
        read_rows(tmp_path / "a.csv")


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ('id,site\na,"1 High St\nLeeds"\nb,x', [["a", "1 High St\nLeeds"], ["b", "x"]]),
        ('id,site\na,5" pipe\nb,"x" \n', [["a", '5" pipe'], ["b", "x"]]),
        ("device_id;Name, first name;City\na;Li, Bo;x\n", [["a", "Li, Bo", "x"]]),
        ("a, b, c\tid\nx, y\t1\n", [["x, y", "1"]]),
        ('"a;b|c",id\nx,1\n', [["x", "1"]]),
    ],
)
def test_quotes_and_other_delimiters_inside_cells_stay_text(tmp_path, text, expected):
    (tmp_path / "a.csv").write_text(text)
    assert read_rows(tmp_path / "a.csv")[1:] == expected
