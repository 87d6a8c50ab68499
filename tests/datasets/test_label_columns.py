from dataclasses import replace

import msgspec
import pytest

from padsum.datasets.dataset import DataError, get_job_fields
from padsum.datasets.label_table import open_label_table
from padsum.datasets.labels import read_labels
from padsum.datasets.policy import Selection
from padsum.datasets.source import SourceOptions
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


@pytest.mark.xfail(reason="a job records neither views nor label maps", raises=pytest.fail.Exception, strict=True)
def test_hospital_with_other_views_refuses_the_job():
    frontal, lateral = (replace(build_dataset(10), selection=Selection(views=(view,))) for view in ("pa", "lateral"))
    job = msgspec.convert(msgspec.to_builtins(build_job()) | get_job_fields(frontal), JobSpec)
    with pytest.raises(JobRefusedError):
        check_compatibility(job, LearningSettings(), lateral, None)
