import pytest

from padsum.learning import admission
from padsum.learning.job import JobSpec
from padsum.learning.model import GlobalModel, compute_parameter_digest, create_model


def test_first_version_is_hashed_once_and_other_parameters_are_still_refused(monkeypatch):
    model, verifier, hashed = create_model(JobSpec(parameter_count=1000)), admission.JobVerifier(None), []
    monkeypatch.setattr(
        admission, "compute_parameter_digest", lambda array: hashed.append(array) or compute_parameter_digest(array)
    )
    for _ in range(3):
        verifier.verify_model(model)
    assert len(hashed) == 1
    with pytest.raises(admission.JobRefusedError, match="initial parameters differ"):
        verifier.verify_model(GlobalModel(model.progress, {"parameters": model.parameters + 1}))
