import os
from pathlib import Path

import pytest

from padsum.datasets.dataset import DataError
from padsum.datasets.label_table import open_label_table
from padsum.datasets.labels import read_labels
from padsum.datasets.source import NIH_LABEL_NAMES, SourceOptions

CHEXPERT = (
    "Path,Sex,Age,Frontal/Lateral,AP/PA,No Finding,Pleural Effusion\n"
    "train/patient1/study1/view1_frontal.jpg,Female,68,Frontal,AP,1.0,\n"
    "train/patient2/study1/view1_frontal.jpg,Male,50,Frontal,AP,,-1.0\n"
    "train/patient2/study1/view2_lateral.jpg,Male,50,Lateral,,,1.0\n"
)


@pytest.fixture
def parse_labels(tmp_path):
    def parse(content, **options):
        path = tmp_path / "labels.csv"
        path.write_bytes(content if isinstance(content, bytes) else content.encode())
        labels = read_labels(open_label_table(path, options.get("file_column")), SourceOptions(**options))
        return dict(zip(labels.names, labels.values.T.tolist(), strict=True))

    return parse


@pytest.mark.parametrize(
    "content",
    [
        "filename,lung_opacity,mass\na.png,1,0\nb.png,0,\n",
        "\ufeffFile Name;Lung Opacity;MASS\r\na.png;1,0;0,00\r\nb.png;0,0;\r\n;;\r\n",
        'sep=;\n"Export, March";;\n\nfilename;mass;lung opacity\n\na.png;FALSE;TRUE\nb.png;N/A;no\n',
        "\tfilename\tlung_opacity\tmass\t\n0\ta.png\t1E+00\t0E-01\t\n1\tb.png\t0\n",
        'filename, lung_opacity, mass, remarks, Age\r a.png , "1", 0, "ok, twice", 1\rb.png,0,,,70\r',
        "filename,lung_opacity,mass\na.png,1,0\nfilename,lung_opacity,mass\nb.png,0,NaN",
    ],
)
def test_spreadsheet_forms_give_the_same_labels(parse_labels, content):
    assert list(parse_labels(content).items()) == [("lung_opacity", [1, 0]), ("mass", [0, -1])]


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({}, [0, -1, 1]),
        ({"uncertain": "positive"}, [0, 1, 1]),
        ({"uncertain": "negative", "blank": "missing"}, [-1, 0, 1]),
    ],
)
def test_chexpert_uncertain_and_blank_labels(parse_labels, options, expected):
    labels = parse_labels(CHEXPERT, **options)
    assert list(labels) == ["no_finding", "pleural_effusion"]
    assert labels["pleural_effusion"] == expected


def test_nih_layout_has_14_labels_even_if_few_occur(parse_labels):
    labels = parse_labels("Image Index,Finding Labels,Follow-up #\na.png,Mass|Pleural_Thickening,0\nb.png,No Finding,1")
    assert labels == {name: [int(name in ("mass", "pleural_thickening")), 0] for name in NIH_LABEL_NAMES}


@pytest.mark.skipif("PADSUM_TEST_DATA" not in os.environ, reason="PADSUM_TEST_DATA is not set")
def test_real_nih_file(parse_labels):
    content = (Path(os.environ["PADSUM_TEST_DATA"]) / "nih_data_entry_first_200.csv").read_bytes()
    counts = {name: sum(values) for name, values in parse_labels(content).items()}
    assert counts == {name: content.lower().count(name.encode()) for name in NIH_LABEL_NAMES}


def test_class_names_become_labels(parse_labels):
    assert parse_labels("image,label\na,NORMAL\nb,PNEUMONIA\nc,\n") == {"pneumonia": [0, 1, -1]}


def test_empty_column_does_not_replace_the_findings(parse_labels):
    assert parse_labels("image,diagnosis,remarks\na,normal,\nb,Edema,\n") == {"edema": [0, 1]}


def test_empty_column_among_label_columns_is_a_missing_label(parse_labels):
    assert parse_labels("image,edema,mass\na,0,\nb,1,\n") == {"edema": [0, 1], "mass": [-1, -1]}


def test_selected_no_finding_label_is_positive_for_a_row_without_findings(parse_labels):
    labels = parse_labels("image,findings\na,No Finding\nb,Edema\nc,\n", label_names=("edema", "No Finding"))
    assert labels == {"edema": [0, 1, -1], "no_finding": [1, 0, -1]}


def test_selected_column_is_preferred_to_a_column_called_label(parse_labels):
    assert parse_labels("file,LungOpacity,label\nx,1,0\n", label_names=("lung opacity",)) == {"lung_opacity": [1]}


def test_unicode_forms_of_a_name_are_one_label(parse_labels):
    content = "image,findings\na,Ode\N{COMBINING GRAVE ACCENT}me\nb,Od\N{LATIN SMALL LETTER E WITH GRAVE}me\n"
    assert parse_labels(content) == {"od\N{LATIN SMALL LETTER E WITH GRAVE}me": [1, 1]}


def test_label_option_selects_orders_and_names(parse_labels):
    assert list(parse_labels("file,a,b,c\nx,1,0,7\n", label_names=("B", "a")).items()) == [("b", [0]), ("a", [1])]
    assert parse_labels("scan,label\nx,1\ny,0\n", label_names=("Edema",), file_column="Scan") == {"edema": [1, 0]}


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("file,mass\na,1\nb,2\n", "line 3: column 'mass' has the value '2'"),
        ("file,mass\na,1\nb,0.5\n", "line 3: column 'mass' has the value '0.5'"),
        ("file,mass\na,1\nb,-1\n", "ambiguous; pass --uncertain"),
        ("file,mass\na,1\nb,\n", "ambiguous; pass --blank"),
        ("file,mass\na,1,0\n", "line 2: has 3 cells"),
        ("file,mass,Mass\na,1,0\n", "'mass' occurs more than once"),
        pytest.param("file,mass" + "," * 20_000 + "\na,1\n", "has 20002 columns; the limit is", id="wide"),
        ("Image Index,Finding Labels\na,Mas\n", "line 2: 'mas' is not one of the 14"),
        ("a.png,1\nb.png,0\n", "--file-column"),
        ("file,mass\na,1\n".encode("utf-16"), "CSV UTF-8"),
    ],
)
def test_wrong_or_ambiguous_file_is_refused_with_its_cause(parse_labels, content, message):
    with pytest.raises(DataError, match=message):
        parse_labels(content)
