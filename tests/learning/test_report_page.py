"""What a report's page shows of its chart, and on a phone."""

from xml.etree import ElementTree

from padsum.learning.curve import build_curve
from padsum.learning.evaluation import Evaluation, LabelResult
from padsum.learning.job import JobSpec
from padsum.learning.progress import JobProgress
from padsum.learning.report.page import Report, render_page
from tests.support.browser import open_page


def test_chart_marks_the_evaluations_that_are_too_noisy():
    evaluations = tuple(Evaluation(1, 1, 12, 0.0, (LabelResult(0.939, error, 50, 50),)) for error in (0.01, 0.8, 0.8))
    chart = ElementTree.tostring(build_curve(JobProgress(JobSpec(), "0" * 32, 1.0, evaluations=evaluations)), "unicode")
    assert "2 of 3 evaluations without an AUC" in chart
    assert chart.count("<circle") == 1


def test_report_of_an_evaluation_fits_a_phone(tmp_path):
    job = JobSpec(kind="evaluation", rounds=2, name="a_name_without_spaces" * 3)
    (path := tmp_path / "report.html").write_bytes(render_page(Report(job, 1, parameter_digest="0" * 64)))
    with open_page(path.as_uri(), viewport={"width": 360, "height": 640}) as page:
        assert page.evaluate("document.documentElement.scrollWidth") <= 360
