"""A model of the largest size fits every limit on its way. Its arrays are zero, and so take no memory."""

import tracemalloc

import numpy as np
import pytest
from msgspec.structs import replace

from padsum.coordinator.requests import MAX_OPERATOR_FRAME_BYTES
from padsum.errors import ConfigError
from padsum.learning.job import MAX_PARAMETER_COUNT, PrivacySettings, create_vector_job
from padsum.learning.model import MAX_OVERLAPPING_VALUE_COUNT, GlobalModel, create_model
from padsum.protocol.aggregate import MAX_VALUE_COUNT
from padsum.protocol.messages import MAX_BLOB_BYTES
from padsum.transport.connection import MAX_FRAME_BYTES
from tests.support.learning import advance_model, advance_to, build_job


def test_largest_model_fits_a_request_a_blob_and_a_frame():
    job = replace(create_vector_job(100_000_000), privacy=PrivacySettings(enabled=False))
    model = create_model(replace(job, optimizer="adam", control_variates=True))
    assert model.size_bytes < MAX_OPERATOR_FRAME_BYTES and model.task.length <= MAX_VALUE_COUNT
    model = GlobalModel(model.progress, model._arrays | {"best_parameters": model.parameters})
    assert 2e9 < model.size_bytes < MAX_BLOB_BYTES
    assert model.size_bytes + 3 * model.task.length < MAX_FRAME_BYTES
    with pytest.raises(ConfigError, match="parameter_count"):
        create_vector_job(MAX_PARAMETER_COUNT + 1)


@pytest.mark.parametrize(("extra_count", "can_overlap"), [(-1000, True), (1, False)])
def test_rounds_of_a_very_large_model_do_not_overlap(extra_count, can_overlap):
    model = create_model(create_vector_job(MAX_OVERLAPPING_VALUE_COUNT + extra_count))
    assert model.can_overlap(0) and model.can_overlap(1) == can_overlap


def test_size_is_that_of_the_serialized_model():
    model = create_model(create_vector_job(100_000))
    assert model.size_bytes == len(model.serialize())


@pytest.mark.parametrize("hospital_level", ["label", "off"])
def test_step_of_the_builtin_head_allocates_only_two_arrays_of_its_size(hospital_level):
    job = build_job(4, parameter_count=4_000_000, privacy=PrivacySettings(hospital_level=hospital_level))
    model = advance_to(create_model(job), "training")
    total = np.zeros(model.task.length, np.int8)
    tracemalloc.start()
    try:
        advance_model(model, total)
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert peak_bytes < 2.5 * model.parameters.nbytes
