"""Models of formats 1 to 6 replay bit for bit. Those before 6 are never trained further."""

import lzma
from unittest.mock import patch

import msgspec
import pytest
from msgspec.structs import replace

from padsum.errors import ConfigError
from padsum.learning.admission import JobRefusedError
from padsum.learning.job import JobSpec
from padsum.learning.model import ModelError, create_model, load_model
from padsum.learning.weights import get_weights
from padsum.protocol.model import RoundSummary
from tests.released.replays import RECORDING_PATH, build_total
from tests.support.learning import build_contributor

REPLAYS = msgspec.msgpack.decode(lzma.decompress(RECORDING_PATH.read_bytes()))


@pytest.mark.parametrize("name", REPLAYS)
def test_sums_give_the_digest_that_the_release_computed(name):
    model = load_model(REPLAYS[name]["model"])
    assert model.serialize() == REPLAYS[name]["model"]
    for arguments, summary in REPLAYS[name]["rounds"]:
        model = model.apply_aggregate(build_total(*arguments), msgspec.convert(summary, RoundSummary))
        model = load_model(model.serialize())
    assert model.is_finished
    assert model.digest == REPLAYS[name]["digest"]


def test_earlier_job_is_neither_trained_nor_updated():
    model = load_model(REPLAYS["default-5"]["model"])
    with pytest.raises(JobRefusedError, match="--initial-model"):
        build_contributor().compute(model)
    with pytest.raises(ConfigError, match="--initial-model"):
        model.update_job(model.job)


def test_job_has_the_format_of_0_5_0_until_cluster_version_2():
    released = load_model(REPLAYS["default-6"]["model"])
    with patch("secrets.token_hex", return_value=released.job_id):
        first, second = (create_model(released.job, cluster_version=version) for version in (1, 2))
    assert first.serialize() == released.serialize()
    changed_job = replace(released.job, rounds=50)
    assert [
        load_model(item.update_job(changed_job).serialize()).progress.format_version for item in (first, second)
    ] == [6, 7]


def test_model_is_refused_in_another_format_than_its_signed_one():
    model = create_model(JobSpec(parameter_count=600))
    with pytest.raises(ModelError, match="format_version=6; its job has 7"):
        load_model(model.replace_progress(replace(model.progress, format_version=6)).serialize())


def test_export_of_a_format_1_job_claims_no_hospital_level():
    assert get_weights(load_model(REPLAYS["default-1"]["model"])).job.hospital_level == "off"


def test_earlier_model_without_an_array_is_refused():
    fields = msgspec.msgpack.decode(REPLAYS["default-5"]["model"])
    del fields["arrays"]["training_sum"]
    with pytest.raises(ModelError, match="training_sum"):
        load_model(msgspec.msgpack.encode(fields))
