import pytest

from padsum.learning import admission
from padsum.learning.job import JobSpec
from padsum.learning.model import GlobalModel, create_model


def test_first_version_is_compared_once_and_other_parameters_are_still_refused(monkeypatch):
    model, verifier, comparisons = create_model(JobSpec(parameter_count=1000)), admission.JobVerifier(None), []
    compare = admission._has_signed_parameters
    monkeypatch.setattr(admission, "_has_signed_parameters", lambda *args: comparisons.append(args) or compare(*args))
    for _ in range(3):
        verifier.verify_model(model)
    assert len(comparisons) == 1
    with pytest.raises(admission.JobRefusedError, match="initial parameters differ"):
        verifier.verify_model(GlobalModel(model.progress, {"parameters": model.parameters + 1}))
