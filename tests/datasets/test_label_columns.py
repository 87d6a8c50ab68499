import tomllib
from dataclasses import replace

import msgspec
import pytest

from padsum.datasets.dataset import DataError, get_job_fields
from padsum.datasets.label_table import open_label_table
from padsum.datasets.labels import read_labels
from padsum.datasets.policy import Selection
from padsum.datasets.source import SourceOptions
from padsum.datasets.summary import describe_dataset
from padsum.learning.admission import JobRefusedError, check_compatibility
from padsum.learning.job import JobSpec
from padsum.learning.settings import LearningSettings
from tests.support.learning import build_dataset, build_job


def test_column_of_a_known_finding_is_not_dropped_for_its_invalid_cells(tmp_path):
    (path := tmp_path / "labels.csv").write_text("file,mass,Pneumonia,scanner\na,1,pos,x\nb,0,neg,y\n")
    table = open_label_table(path, None)
    with pytest.raises(DataError, match=r"line 2.*pos"):
        read_labels(table, SourceOptions())
    assert read_labels(table, SourceOptions(label_names=("mass",))).names == ("mass",)


def check_selection(selection, job_selection):
    dataset, job_dataset = (replace(build_dataset(10), selection=item) for item in (selection, job_selection))
    table = msgspec.to_builtins(build_job())
    job = msgspec.convert(table | get_job_fields(job_dataset), JobSpec)
    printed_fields = tomllib.loads(describe_dataset(job_dataset).partition("\n\n")[0])
    assert msgspec.convert(table | printed_fields, JobSpec) == job
    check_compatibility(job, LearningSettings().privacy, [job.trainer], dataset, None)


@pytest.mark.parametrize(("view", "job_view"), [("lateral", "pa"), ("frontal", "lateral"), ("ap", "pa")])
def test_hospital_with_other_views_refuses_the_job(view, job_view):
    with pytest.raises(JobRefusedError, match=f"{view}.*job.views.*{job_view}"):
        check_selection(Selection(views=(view,)), Selection(views=(job_view,)))


def test_hospital_whose_label_map_gives_a_finding_another_label_refuses_the_job():
    label_names = build_dataset(10).label_names
    with pytest.raises(JobRefusedError, match="lung_opacity"):
        check_selection(Selection({"lung_opacity": ()}), Selection({"lungopacity": label_names[:1]}))


@pytest.mark.parametrize(
    ("views", "job_view"), [((), "frontal"), (("frontal", "lateral"), "frontal"), (("frontal",), "pa")]
)
def test_hospital_with_unknown_or_further_views_refuses_the_job(views, job_view):
    with pytest.raises(JobRefusedError, match=f"import it again with --view {job_view}, or with --assume-view"):
        check_selection(Selection(views=views), Selection(views=(job_view,)))


@pytest.mark.parametrize(
    ("views", "job_views"), [((), ()), (("lateral",), ()), (("pa",), ("frontal",)), (("frontal",), ("ap", "pa"))]
)
def test_hospital_whose_views_the_job_allows_accepts_it(views, job_views):
    check_selection(Selection(views=views), Selection(views=job_views))


def test_hospital_with_its_own_findings_accepts_the_job():
    label_names = build_dataset(10).label_names[:1]
    job_selection = Selection({"opacity": label_names, "tube": ("device",)})
    for selection in Selection(), Selection({"infiltrat": label_names, "opacity": label_names, "tube": ()}):
        check_selection(selection, job_selection)
        check_selection(job_selection, selection)
