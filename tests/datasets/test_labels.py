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
        "\tfilename\tlung_opacity\tmass\t\n0\ta.png\t1E+00\t0E-01\t\n1\tb.png\t0\t\n",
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


PADCHEST = (
    ",ImageID,ImageDir,PatientID,Projection,Pediatric,Checked,Labels\n"
    "0,0.png,0,7,PA,No,1,['normal']\n"
    "1,1.png,1,8,PA,No,0,\"['pleural effusion', ' cardiomegaly']\"\n"
    "2,2.png,0,9,L,No,1,[]\n"
    "3,3.png,0,9,PA,No,1,nan\n"
)


def test_list_cells_are_preferred_to_other_columns(parse_labels):
    assert parse_labels(PADCHEST) == {"cardiomegaly": [0, 1, 0, -1], "pleural_effusion": [0, 1, 0, -1]}


@pytest.mark.parametrize(
    ("content", "label_names", "message"),
    [
        (PADCHEST, ("effusion",), "'effusion' never occurs in .* cardiomegaly, pleural_effusion"),
        ("file,label,effusion\na,1,0\n", ("efusion",), "'efusion' never occurs"),
        ("Image Index,Finding Labels\na,Mass\n", ("masses",), "'masses' never occurs"),
        ("file,finding\na,Mass\nb,Nodule/Mass\n", ("mass",), "nodule_mass, which may or may not mean 'mass'"),
        ("file,finding\na,pneumonia\nb,pnuemonia\n", ("pneumonia",), "pnuemonia, which may"),
        ("file,diagnosis,smoker\na,Edema,1\n", (), "ambiguous: names of findings are in diagnosis.* in smoker"),
        ("file,findings,label\na,clear lungs,normal\n", (), "ambiguous: names of findings are in findings, label"),
        ("file,finding,value\na,edema,0\nb,edema,1\n", ("edema",), "give each finding its own column"),
        ("file,finding,seen\na,edema,0\na,mass,1\n", ("edema",), "give each finding its own column"),
        ('file,labels\na,"[0, 1]"\n', (), "line 2: column 'labels' has the value '0', which is not the name"),
        ("file,edema,mass\na,1,1 (yes)\n", (), r"line 2: column 'mass' has the value '1 \(yes\)'"),
        ("file,label\na,\n", (), "has 0 labels"),
        ("file,class\na,2\nb,3\n", (), "'2', which is not the name"),
        ("file,finding\na,edema (-)\n", (), "whose sign is ambiguous"),
    ],
)
def test_table_with_a_plausible_wrong_reading_is_refused(parse_labels, content, label_names, message):
    with pytest.raises(DataError, match=message):
        parse_labels(content, label_names=label_names)


def test_options_resolve_an_ambiguous_table(parse_labels):
    content = "file,diagnosis,smoker\na,Edema,1\nb,edema?,0\n"
    assert parse_labels(content, findings_column="Diagnosis") == {"edema": [1, -1]}
    assert parse_labels(content, label_names=("smoker",)) == {"smoker": [1, 0]}


@pytest.mark.parametrize("content", ["file,finding\na,edema\n", "file,edema\na,1\n"])
@pytest.mark.parametrize(("absent", "expected"), [("negative", 0), ("missing", -1)])
def test_absent_label_has_the_declared_value(parse_labels, content, absent, expected):
    assert parse_labels(content, label_names=("edema", "mass"), absent=absent) == {"edema": [1], "mass": [expected]}


@pytest.mark.parametrize(
    "content",
    [
        "file,findings\na,Nodule|Tube\nb,Lung Mass\nc,No Finding\nd,Nodule?\n",
        "file,nodule,LungMass,tube\na,1,-1,1\nb,0,1,0\nc,0,0,0\nd,-1,0,0\n",
    ],
)
def test_label_map_gives_the_same_labels_for_different_tables(parse_labels, tmp_path, content):
    (tmp_path / "map.csv").write_text("Source;Label\nnodule;Lesion\nlung mass;lesion\ntube;\ngranuloma;lesion\n")
    assert parse_labels(content, label_map_path=tmp_path / "map.csv") == {"lesion": [1, 1, 0, -1]}


def test_label_map_assigns_columns_to_readers(parse_labels, tmp_path):
    (tmp_path / "map.csv").write_text("source,label,reader\nm1,mass,1\nm2,mass,2\nm3,mass,3\n")
    content = "file,m1,m2,m3\na,1,0,0\nb,1,1,0\nc,1,,0\n"
    assert parse_labels(content, label_map_path=tmp_path / "map.csv", vote="majority") == {"mass": [0, 1, -1]}
    with pytest.raises(DataError, match="several readers for label 'mass'; pass --vote"):
        parse_labels(content, label_map_path=tmp_path / "map.csv")


@pytest.mark.parametrize(
    ("map_content", "message"),
    [
        ("nodule,lesion\n", "no header row with the columns source and label"),
        ("source,label\n", "no rows"),
        ("source,label\nnodule,granulom?\n", r"has 'granulom\?', but the labels are granuloma"),
        ("source,label\nnodule,not assessed\nnodule,\n", "line 3: contradicts"),
        ("source,label\nnodule,lesion\nnodule,\n", "line 3: contradicts"),
        ("source,label\nnodule,lesion|opacity\n", "line 2: a cell holds several names"),
        ("source,label\nnodule,lesion\ngranulom,lesion\n", "granuloma, which may or may not mean 'granulom'"),
    ],
)
def test_wrong_label_map_is_refused_with_its_cause(parse_labels, tmp_path, map_content, message):
    (tmp_path / "map.csv").write_text(map_content)
    with pytest.raises(DataError, match=message):
        parse_labels("file,finding\na,nodule\nb,granuloma\n", label_map_path=tmp_path / "map.csv")


@pytest.fixture
def write_map(tmp_path):
    def write_rows(rows):
        (path := tmp_path / "map.csv").write_text(f"source,label\n{rows}")
        return path

    return write_rows


SUBTYPES = "file,finding\na,Pneumonia\nb,Pneumonia/Viral\nc,No Finding\n"


@pytest.mark.parametrize("label_names", [(), ("pneumonia",), ("pneumonia_viral",), ("pneumonia", "pneumonia_viral")])
def test_subtype_and_its_parent_are_not_negative_for_each_other(parse_labels, write_map, label_names):
    with pytest.raises(DataError, match=r"may or may not mean 'pneumonia.*--label-map"):
        parse_labels(SUBTYPES, label_names=label_names)
    path = write_map(
        "pneumonia_viral,pneumonia\npneumonia_viral,pneumonia_viral\npneumonia,pneumonia_viral?\npneumonia,pneumonia\n"
    )
    expected = {"pneumonia": [1, 1, 0], "pneumonia_viral": [-1, 1, 0]}
    labels = parse_labels(SUBTYPES, label_names=label_names, label_map_path=path)
    assert labels == {name: expected[name] for name in label_names or expected}


def test_misspelled_finding_is_no_label_of_its_own(parse_labels):
    with pytest.raises(DataError, match="pnuemonia, which may or may not mean 'pneumonia'"):
        parse_labels("file,finding\na,pneumonia\nb,pnuemonia\n")


@pytest.mark.parametrize("names", [("covid", "non_covid"), ("severity_1", "severity_10")])
def test_similar_classes_that_exclude_each_other_are_labels(parse_labels, names):
    assert parse_labels("file,class\na,{}\nb,{}\n".format(*names)) == {names[0]: [1, 0], names[1]: [0, 1]}


def test_subtype_that_is_listed_with_its_parent_needs_no_map(parse_labels):
    assert parse_labels("file,findings\na,mass|lung mass\nb,normal\n", label_names=("mass",)) == {"mass": [1, 0]}


@pytest.mark.parametrize(("cell", "value"), [("YES", 1), ("NO", 0)])
def test_label_column_that_contradicts_the_findings_is_refused_without_a_selection(parse_labels, cell, value):
    content = f"Image Index,Finding Labels,Pneumothorax\na,No Finding,{cell}\nb,Pneumothorax,{cell}\n"
    with pytest.raises(DataError, match=r"--label pneumothorax;.*--findings-column finding_labels"):
        parse_labels(content)
    assert parse_labels(content, label_names=("pneumothorax",)) == {"pneumothorax": [value, value]}
    assert parse_labels(content, findings_column="finding_labels")["pneumothorax"] == [0, 1]


@pytest.mark.parametrize("label_names", [(), ("mass",)])
@pytest.mark.parametrize(
    "cell", ["todo", "To do", "Not yet read", "['exclude']", "['unchanged']", "['']", "['pending']"]
)
def test_cell_without_a_reading_is_missing(parse_labels, cell, label_names):
    assert parse_labels(f"file,labels\na,mass\nb,normal\nc,{cell}\n", label_names=label_names) == {"mass": [1, 0, -1]}


@pytest.mark.parametrize(
    "content",
    [
        "file,findings\na,offen\nb,offen|mass\nc,edema\n",
        "file,findings,offen\na,normal,1\nb,mass,1\nc,edema,0\n",
        "file,edema,mass,offen\na,0,0,1\nb,0,1,yes\nc,1,0,\n",
    ],
)
def test_label_map_marks_a_finding_or_column_as_not_assessed(parse_labels, write_map, content):
    labels = parse_labels(content, label_map_path=write_map("Offen,Not assessed\n"))
    assert labels == {"edema": [-1, -1, 1], "mass": [-1, 1, 0]}


def test_every_finding_that_counts_as_negative_is_listed(tmp_path, write_map):
    names = [f"device_{index:02}" for index in range(50)]
    (path := tmp_path / "labels.csv").write_text(f"file,findings\na,mass\nb,todo\nc,tube\nd,tube|{'|'.join(names)}\n")
    options = SourceOptions(label_names=("mass",), label_map_path=write_map("tube,\n"), other_findings="negative")
    (note,) = read_labels(open_label_table(path, None), options).notes
    assert note.partition(": ")[2] == "".join(f"{name} (1), " for name in names) + "tube (2)."


@pytest.mark.parametrize("absent", [None, "negative"])
def test_table_of_which_no_cell_is_read_gives_no_negatives(parse_labels, absent):
    with pytest.raises(DataError, match="has the columns encodedpixels") as error:
        parse_labels("ImageId,EncodedPixels\na,-1\nb,40 3 29 5\n", label_names=("pneumothorax",), absent=absent)
    assert "--absent" not in str(error.value)


@pytest.mark.parametrize("content", ["file,finding\na,edema\nb,normal\nc,\n", "file,edema\na,1\nb,0\nc,\n"])
def test_absent_label_is_negative_only_in_rows_with_a_reading(parse_labels, content):
    assert parse_labels(content, label_names=("edema", "mass"), absent="negative")["mass"] == [0, 0, -1]


@pytest.mark.parametrize("label_names", [(), ("mass", "edema")])
def test_mapped_column_is_not_dropped_for_its_invalid_cells(parse_labels, write_map, label_names):
    options = {"label_names": label_names, "label_map_path": write_map("tumor,mass\n"), "absent": "negative"}
    with pytest.raises(DataError, match="column 'tumor' has the value 'left'"):
        parse_labels("file,mass,tumor\na,0,left\nb,1,\n", **options)


def test_uncertain_negation_is_no_negative(parse_labels):
    content = "file,finding\na.png,mass\nb.png,no mass\nc.png,no mass?\n"
    assert parse_labels(content, label_names=("mass",)) == {"mass": [1, 0, -1]}


@pytest.mark.parametrize(
    "template",
    [
        "file,label,label_name\na.png,{},covid\nb.png,{},normal\n",
        "file,target,category\na.png,{},COVID-19\nb.png,{},Normal\n",
        "file,class,category\na.png,{},covid\nb.png,{},other\n",
        "path,label\ntrain/covid/a.png,{}\ntest\\no_covid\\b.png,{}\n",
    ],
)
def test_class_indices_must_agree_with_the_names_beside_them(parse_labels, template):
    assert parse_labels(template.format(1, 0), label_names=("covid",)) == {"covid": [1, 0]}
    with pytest.raises(DataError, match=r"may number the classes.*--label-map"):
        parse_labels(template.format(0, 1), label_names=("covid",))


def test_text_that_does_not_follow_the_class_index_contradicts_nothing(parse_labels):
    content = "file,label,indication\na.png,0,covid\nb.png,1,covid\nc.png,1,normal\n"
    assert parse_labels(content, label_names=("covid",)) == {"covid": [0, 1, 1]}


def test_label_map_confirms_a_class_index(parse_labels, tmp_path):
    (path := tmp_path / "map.txt").write_text("source,label\nlabel,covid\n")
    content = "path,label\ncovid/a.png,0\nnormal/b.png,1\n"
    assert parse_labels(content, label_names=("covid",), label_map_path=path) == {"covid": [0, 1]}


@pytest.mark.parametrize(
    ("negative_name", "positive_name", "label"),
    [
        ("pneumonia", "normal", "healthy"),
        ("covid", "normal", "non_covid_19"),
        ("abnormal", "healthy", "normal"),
        ("pneumonia absent", "infiltrate", "pneumonia"),
        ("without_pneumonia", "sick", "pneumonia"),
        ("tb_negative", "tuberculosis", "tb"),
        ("noncancerous", "malignant", "cancer"),
        ("Negative for Pneumonia", "Typical Appearance", "pneumonia"),
        ("pneumonia ruled out", "confirmed", "pneumonia"),
        ("normal", "pneumonia not excluded", "pneumonia"),
        ("normal", "non-covid pneumonia", "pneumonia"),
    ],
)
def test_class_name_that_negates_the_label_agrees_with_0(parse_labels, negative_name, positive_name, label):
    content = f"path,label\n{negative_name}/a.png,0\n{positive_name}/b.png,1\n"
    assert parse_labels(content, label_names=(label,)) == {label: [0, 1]}


@pytest.mark.parametrize(
    ("names", "label"),
    [
        (("covid_positive", "covid_negative"), "covid"),
        (("fractured", "not fractured"), "fracture"),
        (("bacterial", "normal"), "non_covid_pneumonia"),
        (("Typical Appearance", "Negative for Pneumonia"), "pneumonia"),
        (("pneumonia confirmed", "pneumonia excluded"), "pneumonia"),
        (("pneumonia not ruled out", "clear"), "pneumonia"),
    ],
)
def test_class_name_that_negates_the_label_contradicts_1(parse_labels, names, label):
    with pytest.raises(DataError, match="may number the classes"):
        parse_labels("path,label\n{}/a.png,0\n{}/b.png,1\n".format(*names), label_names=(label,))


@pytest.mark.parametrize(
    ("content", "column"),
    [
        ("file,effusion,mass\na.png,0,0\nb.png,1\n", "mass"),
        ("file,effusion,mass\na.png,0,0\nb.png,1\nc.png,0\n", "mass"),
        ("file,effusion,mass\na.png,,0\nb.png,1\nc.png,0\nd.png,0,\n", "mass"),
        ("file,effusion,mass,notes\na.png,0,0,blurred\nb.png,1,\n", "mass"),
        ("file;age;mass\na.png;70;0\nb.png;1\n", "mass"),
        ("file,mass,site,patient\na.png,0,A,P1\nb.png,1,P22\n", "patient"),
        ("file,findings,split\na.png,mass,test\nb.png,test\n", "split"),
    ],
)
def test_short_row_whose_last_value_fits_a_later_column_is_refused(parse_labels, content, column):
    with pytest.raises(DataError, match=f"line 3: has . cells, but the header has .*may belong in column '{column}'"):
        parse_labels(content)


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        ("file,mass,notes\na.png,0,blurred\nb.png,1\nc.png\n", [0, 1, -1]),
        ("file,mass,age,,\na.png,0,70,,\nb.png,1\n", [0, 1]),
        ("file,findings,notes\na.png,normal,blurred\nb.png,mass\n", [0, 1]),
        ("file,mass,notes\na.png,0,n/a\nb.png,1\n", [0, 1]),
        ("file,mass,notes\na.png,0,uncertain\nb.png,1\nc.png,0,blurred\nd.png,0,rotated\n", [0, 1, 0, 0]),
        ("file,mass,sex\na.png,0,unknown\nb.png,1\nc.png,0,F\n", [0, 1, 0]),
        ("file,mass,age\na.png,0,1\nb.png,1\nc.png,0,3\nd.png,0,5\n", [0, 1, 0, 0]),
        ("file,effusion,mass\na.png,,0\nb.png,1\nc.png,0\nd.png,0,1\n", [0, -1, -1, 1]),
    ],
)
def test_short_row_may_omit_its_trailing_empty_cells(parse_labels, content, expected):
    assert parse_labels(content)["mass"] == expected
