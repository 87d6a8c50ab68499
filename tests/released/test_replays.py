"""Models of formats 1 to 5 replay bit for bit, and are never trained further."""

import lzma

import msgspec
import pytest

from padsum.errors import ConfigError
from padsum.learning.admission import JobRefusedError
from padsum.learning.model import ModelError, load_model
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


def test_export_of_a_format_1_job_claims_no_hospital_level():
    assert get_weights(load_model(REPLAYS["default-1"]["model"])).job.hospital_level == "off"


def test_earlier_model_without_an_array_is_refused():
    fields = msgspec.msgpack.decode(REPLAYS["default-5"]["model"])
    del fields["arrays"]["training_sum"]
    with pytest.raises(ModelError, match="training_sum"):
        load_model(msgspec.msgpack.encode(fields))
