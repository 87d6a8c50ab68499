import numpy as np
import pytest
from scipy.special import expit

from padsum.datasets.writer import stream_rows, write_datasets
from padsum.errors import ConfigError
from padsum.learning.assumptions import resolve_prevalences
from padsum.learning.calibration import LabelCalibration, calibrate_logits, convert_to_logits, describe_probabilities
from tests.support.learning import build_dataset

LABELS = ("label0", "label1")


@pytest.mark.parametrize("scale", [0.05, 1, 20])
def test_calibration_keeps_every_order_of_the_scores(scale):
    scores = expit(np.linspace(-60, 33, 500))[:, None]
    probabilities = calibrate_logits(convert_to_logits(scores), [LabelCalibration(scale, 3, (0, 0), 0.5)])
    assert (np.diff(probabilities[:, 0]) > 0).all()
    assert probabilities == pytest.approx(expit(scale * np.linspace(-60, 33, 500)[:, None] + 3), abs=1e-3)


def test_calibration_of_release_0_2_implies_its_prevalence():
    calibration = LabelCalibration(2, np.log(0.25) - 2 * 1.5, (1.5, 0))
    assert calibration.get_prevalence() == pytest.approx(0.2)
    assert calibration.assume_prevalence(0.5).offset == pytest.approx(-3)


def test_description_names_each_assumption():
    calibration = LabelCalibration(1, 0, (0, 0), 0.5)
    assert "a prevalence of 0.5;" in describe_probabilities(LABELS, [calibration, calibration])
    assert "0.02 for 'label1'" in describe_probabilities(LABELS, [calibration, calibration.assume_prevalence(0.02)])
    assert "'label1' are not calibrated" in describe_probabilities(LABELS, [calibration, None])
    assert "not calibrated" in describe_probabilities(LABELS, ())


def test_failed_calibration_is_not_blamed_on_the_choice_of_the_version():
    text = describe_probabilities(LABELS, (None, None))
    assert "not calibrated" in text and "too few" in text and "--best" not in text


def test_later_statements_of_a_prevalence_win(tmp_path):
    dataset = build_dataset(2000, 2)
    write_datasets([stream_rows(tmp_path, dataset, dict.fromkeys(dataset.splits, np.arange(2000)))])
    assert resolve_prevalences(["0.1", "label1=2e-2"], LABELS) == {"label0": 0.1, "label1": 0.02}
    assert resolve_prevalences([tmp_path, {"label1": 0.02}], LABELS) == pytest.approx(
        {"label0": 0.38, "label1": 0.02}, abs=0.02
    )


@pytest.mark.parametrize(
    ("text", "message"),
    [("5", "write 5% as 0.05"), ("nan", "not between"), ("0", "not between"), ("5%", "not a number"), ("x=0.1", "'x'")],
)
def test_invalid_prevalence_is_refused(text, message):
    with pytest.raises(ConfigError, match=message):
        resolve_prevalences([text], LABELS)
