"""Runs the leader's and the hospitals' state machines in one process, and reports their CPU time and control traffic.

OPENBLAS_NUM_THREADS=1 python -m benchmarks.control_scale [--hospitals 1000] [--parameters 2000] [--profile leader]

Hospitals link only to the hubs, some links are dead, and every sum is checked. There is no I/O.
"""

import argparse
import cProfile
import hashlib
import pstats
import time
from collections import Counter

import msgspec
import numpy as np

from padsum.masking.policy import create_policy
from padsum.masking.task import Task
from padsum.protocol import log, messages
from padsum.protocol.leader.effects import DecodeSum, Send
from padsum.protocol.messages import StockReport
from padsum.scheduling.stock import LinkStock
from tests.protocol.scripting import Encoder, Script, TrainingModel

WARMUP_ROUND_COUNT = 2


def create_model_type(task):
    class Model(TrainingModel):
        """Its one step has only the digest of the last sum."""

        def can_overlap(self, pending_count):
            return False

        def apply_aggregate(self, total, summary):
            return Model((hashlib.sha256(total.astype(np.int32)).digest(),))

    Model.task = task
    return Model


class SmallEncoder(Encoder):
    def compute(self, model):
        return np.random.default_rng(self._generator.getrandbits(32)).integers(-2, 3, model.task.length, np.int8)


class Meter:
    """Adds up CPU time by role and step, and the bytes of the leader's messages by type."""

    def __init__(self, profiled_role):
        self.durations_s, self.sent_bytes = Counter(), Counter()
        self.profile, self._profiled_role = cProfile.Profile(), profiled_role

    def wrap_function(self, role, name, function):
        def call(*arguments):
            message = next((item for item in arguments if isinstance(item, msgspec.Struct)), None)
            started_at = time.process_time()
            result = self.profile.runcall(function, *arguments) if role == self._profiled_role else function(*arguments)
            step = name if message is None else type(message).__name__
            self.durations_s[role, step] += time.process_time() - started_at
            return result

        return call

    def wrap_machine(self, role, machine):
        for name in dir(machine):
            if name.startswith("handle_") or name == "poll":
                setattr(machine, name, self.wrap_function(role, name, getattr(machine, name)))

    def wrap_leader(self, leader):
        self.wrap_machine("leader", leader)
        poll, encode = leader.poll, self.wrap_function("leader", "encode", messages.encode_message)

        def poll_and_measure(now):
            effects = poll(now)
            for index, effect in enumerate(effects):
                if isinstance(effect, DecodeSum):
                    compute = self.wrap_function("leader", "decode the sum", effect.compute)
                    effects[index] = DecodeSum(effect.round_id, effect.value_count, compute)
                elif isinstance(effect, Send):
                    size = len(encode(effect.message)) - len(getattr(effect.message, "aggregate", b""))
                    self.sent_bytes[type(effect.message).__name__] += size * len(effect.hospital_ids)
            return effects

        leader.poll = poll_and_measure


def create_script(options):
    task, generator = Task("train", options.parameters, 127), np.random.default_rng(0)
    is_alive = generator.random((options.hubs, options.hospitals)) >= options.dead_fraction

    class ScaleScript(Script):
        hospital_count, hub_count, policy = options.hospitals, options.hubs, create_policy(options.hospitals)
        model_type = create_model_type(task)
        encoder_type = SmallEncoder

        def load_model(self, data):
            return self.model_type(msgspec.msgpack.decode(data, type=tuple))

        def read_stock(self, hospital_id, peer_ids):
            is_usable = is_alive[hospital_id, list(peer_ids)] if peer_ids else np.zeros(0)
            return LinkStock(1e8 * is_usable, 1e7 * is_usable)

    script = ScaleScript()
    script.delay_messages(StockReport)
    script.run_until(lambda: all(hospital.session.is_accepted for hospital in script.hospitals))
    script.run_for(0.5)
    script.delay_messages()
    return script


def run_round(script):
    """Run until the next sum is saved, check it, and return its participant count."""
    saved_count = script.state.saved_round_count
    script.run_until(lambda: script.state.saved_round_count > saved_count, timeout_s=600)
    body = script.job_state.version_entry.body
    total = sum(script.updates[body.round_id, key].astype(np.int32) for key in body.participant_ids)
    if hashlib.sha256(total).digest() != script.job_coordinator.history.model.steps[0]:
        raise SystemExit(f"the sum of round_id={body.round_id} is wrong")
    script.updates.clear()
    script.events.clear()
    return len(body.participant_ids)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hospitals", type=int, default=1000)
    parser.add_argument("--hubs", type=int, default=64)
    parser.add_argument("--parameters", type=int, default=2000)
    parser.add_argument("--dead-fraction", type=float, default=0.03, help="of the links")
    parser.add_argument("--rounds", type=int, default=2)
    parser.add_argument("--profile", choices=["leader", "holder", "contributor"])
    options = parser.parse_args()
    script, meter = create_script(options), Meter(options.profile)
    for _ in range(WARMUP_ROUND_COUNT):
        run_round(script)
    layout = list(script.get_bodies(log.RoundClosed).values())[-1].plan.layout
    meter.wrap_leader(script.leader)
    meter.wrap_machine("holder", script.hospitals[layout.holder_ids[0]])
    meter.wrap_machine("contributor", script.hospitals[-1])
    entry_count = len(script.entries)
    counts = [run_round(script) for _ in range(options.rounds)]
    entry_bytes = sum(len(messages.encode_message(entry)) for entry in script.entries[entry_count:])
    print(f"participants {counts}, holders {len(layout.holder_ids)}, skip_limit {layout.skip_limit}")
    for role in ("leader", "holder", "contributor"):
        steps = {step: 1000 * value / options.rounds for (key, step), value in meter.durations_s.items() if key == role}
        details = ", ".join(f"{step} {value:.1f}" for step, value in Counter(steps).most_common(8))
        print(f"{role}: {sum(steps.values()):.1f} ms per round ({details})")
    details = ", ".join(f"{name} {size / options.rounds / 1e6:.2f}" for name, size in meter.sent_bytes.most_common())
    print(f"control traffic: {meter.sent_bytes.total() / options.rounds / 1e6:.2f} MB per round ({details})")
    print(f"log entries: {entry_bytes / options.rounds:.0f} bytes per round")
    if options.profile:
        pstats.Stats(meter.profile).strip_dirs().sort_stats("cumulative").print_stats(45)


if __name__ == "__main__":
    main()
