"""Applies seeded sums to models of every earlier format and of many settings.

`python -m tests.released.replays FORMAT...` records the first versions and the last digests: of formats 1 to 5 with
release 0.4.0 on PYTHONPATH, and of format 6 with release 0.5.0.
"""

import itertools
import lzma
import sys
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from padsum.learning.job import JobSpec
from padsum.learning.model import GlobalModel, create_model, load_model
from padsum.protocol.model import RoundSummary

RECORDING_PATH = Path(__file__).with_name("replays.msgpack.xz")
BASE_SETTINGS = {"rounds": 24, "backbone": "test", "feature_count": 6, "parameter_count": 42, "evaluation_interval": 5}
TENSORS = [{"name": "weight", "shape": [42]}]
SETTINGS = {
    "default": {},
    "three-labels": {"labels": ["a", "b", "c"]},
    "level-off": {"privacy": {"hospital_level": "off"}},
    "level-vector": {"privacy": {"hospital_level": "vector"}},
    "no-privacy": {"privacy": {"enabled": False}},
    "adam-blocks": {"optimizer": "adam", "coordinate_fraction": 0.5},
    "control-variates": {"control_variates": True, "privacy": {"enabled": False}},
    "four-bits": {"bits": 4},
    "module": {"trainer": "torch:model.py:create", "tensors": TENSORS},
    "flower": {"trainer": "flower:client.py:create", "optimizer": "fedavg", "tensors": TENSORS},
    "plugin": {"trainer": "plugin.py:create", "optimizer": "adam", "privacy": {"enabled": False}},
}


def build_total(length, period, is_alternating, seed):
    """Return `period` values, repeated with little scatter. Without a period, return a training sum."""
    generator = np.random.RandomState(seed)
    total = generator.randint(-1, 2, length, np.int32)
    if period:
        values = generator.randint(1, 4, period, np.int32)
        total += np.resize([values, -values if is_alternating else values], length)
    else:
        total[-3:] *= not is_alternating
    return total * 1000 if seed == 7 else total  # One sum is implausible.


def record_replay(settings, format_version):
    from padsum.learning.encoding import build_statistic_layout

    job = msgspec.convert(BASE_SETTINGS | settings, JobSpec)
    job = replace(job, tensors=()) if format_version == 4 else job  # 0.4.0 cannot serialize them in this format.
    model = create_model(job, None if job.has_builtin_head else np.ones(42, np.float32))
    signed_job = model.progress.signed_job if format_version > 1 else None
    arrays = {name: array for name, array in model._arrays.items() if name != "training_sum" or format_version > 3}
    model = GlobalModel(replace(model.progress, format_version=format_version, signed_job=signed_job), arrays)
    content, rounds = model.serialize(), []
    model = load_model(content)
    while not model.is_finished:
        index, is_training = len(rounds), model.progress.kind == "training"
        period = 0 if is_training else build_statistic_layout(model.progress).value_count
        summary = {
            "round_id": 1 + index + index // 3,
            "participant_count": 14,
            "closed_round_count": 1 + index + index // 6,
            "encoding": model.plan_encoding(10, 1.0 if index else 0.0) if format_version > 2 else b"",
            "participant_ids": tuple(range(index % 2, 14 + index % 2)),
            "abandoned_round_count": index // 6,
        }
        arguments = model.task.length, period, format_version > 4, index
        model = model.apply_aggregate(build_total(*arguments), RoundSummary(**summary))
        rounds.append((arguments, summary))
    return {"model": content, "rounds": rounds, "digest": model.digest}


if __name__ == "__main__":
    cases = itertools.product(SETTINGS, map(int, sys.argv[1:]))
    replays = msgspec.msgpack.decode(lzma.decompress(RECORDING_PATH.read_bytes()))
    replays |= {f"{name}-{version}": record_replay(SETTINGS[name], version) for name, version in cases}
    RECORDING_PATH.write_bytes(lzma.compress(msgspec.msgpack.encode(replays)))
