"""Times the arithmetic of one striped round on one core, in the worst-case field and in the narrow one.

OPENBLAS_NUM_THREADS=1 python benchmarks/masking_steps.py [--parameters 150000] [--hospitals 40] [--deviation 9.5]
"""

import argparse
import math
import statistics
import time
from collections import defaultdict

import numpy as np

from padsum.masking.checksum import ChecksumContext
from padsum.masking.coder import MaskedSum, RoundCoder
from padsum.masking.layout import Layout, build_scheme, get_pad_bytes
from padsum.masking.pad import Pad, consume_pads
from padsum.masking.policy import create_policy
from padsum.masking.segments import get_pad_format
from padsum.masking.task import Task
from padsum.masking.width import measure_magnitudes, narrow_for_deviation
from padsum.protocol.aggregate import encode_aggregate, verify_aggregate


def run_round(scheme, hospital_ids, deviation, generator, durations_s):
    """Append each step's CPU time to `durations_s`, check the sum, and return the size of the aggregate."""

    def time_call(name, function, *arguments):
        started_at = time.process_time()
        result = function(*arguments)
        durations_s[name].append(time.process_time() - started_at)
        return result

    def convert_pads(role, links):
        pads = [Pad(b"", bytearray(materials[link]), math.inf) for link in links]
        symbols = time_call(f"{role}: pads to symbols", consume_pads, pads, get_pad_format(scheme.segments), 0.0)
        return symbols, time_call(f"{role}: tags", coder.compute_tags, symbols)

    coder = time_call("all: derive the hashes", RoundCoder, scheme, ChecksumContext(generator.bytes(32), 1, 127))
    materials, tags, retained, responses, masked_sum = {}, {}, {}, {}, MaskedSum(coder)
    expected_total, skips = np.zeros(scheme.vector_format.length, np.int32), dict.fromkeys(hospital_ids, ())
    for sender_id in hospital_ids:
        update = generator.normal(0, deviation / len(hospital_ids) ** 0.5, len(expected_total)).round().astype(np.int8)
        expected_total += update
        links = [(sender_id, holder_id) for holder_id in scheme.get_recipient_ids(sender_id, ())]
        materials |= {link: generator.bytes(get_pad_bytes(scheme)) for link in links}
        pads, tags[sender_id] = convert_pads("sender", links)
        payload, retained[sender_id] = time_call("sender: mask", coder.mask_update, sender_id, update, pads, ())
        time_call("leader: verify and add an upload", masked_sum.add_upload, sender_id, (), tags[sender_id], payload)
    response_tags = time_call("leader: response tags", coder.compute_response_tags, skips, tags)
    encoded_sum = time_call("leader: encode the masked sum", masked_sum.encode)
    for holder_id in scheme.holder_ids:
        pads, _ = convert_pads("holder", [(key, holder_id) for key in scheme.get_sender_ids(holder_id, skips)])
        arguments = holder_id, hospital_ids, list(zip(*pads, strict=True)), retained[holder_id]
        payload = time_call("holder: respond", coder.compute_response, *arguments)
        responses |= time_call("leader: verify a response", coder.decode_responses, {holder_id: payload}, response_tags)
    total, checksums = time_call("leader: decode", coder.decode_sum, encoded_sum, hospital_ids, responses)
    aggregate = time_call("leader: encode the aggregate", encode_aggregate, total, coder.context, checksums)
    time_call("leader: measure the range", measure_magnitudes, total)
    total = time_call("all: verify the aggregate", verify_aggregate, aggregate, 1, hospital_ids)
    if not np.array_equal(total, expected_total):
        raise SystemExit("the decoded sum is wrong")
    return len(aggregate)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parameters", type=int, default=150_000)
    parser.add_argument("--hospitals", type=int, default=40)
    parser.add_argument("--deviation", type=float, default=9.5, help="of the sum, in steps")
    parser.add_argument("--rounds", type=int, default=5)
    options = parser.parse_args()
    hospital_ids, task = tuple(range(options.hospitals)), Task("benchmark", options.parameters, 127)
    layout, rows = Layout("striped", hospital_ids, hospital_ids[:64], spare_count=6), defaultdict(list)
    for round_task in (task, narrow_for_deviation(task, options.deviation)):
        scheme, durations_s = build_scheme(layout, round_task, create_policy(options.hospitals)), defaultdict(list)
        for seed in range(options.rounds):
            size = run_round(scheme, hospital_ids, options.deviation, np.random.default_rng(seed), durations_s)
        rows["prime"].append(scheme.vector_format.field.prime)
        rows["key bits per value"].append(8 * get_pad_bytes(scheme) * scheme.stripe_count / task.length)
        rows["stored bits per value"].append(8 * size / task.length)
        for name, values in durations_s.items():
            rows[f"{name} (ms)"].append(1000 * statistics.median(values))
    print(f"{'':40}{'worst case':>12}{'narrow':>12}")
    for name, values in rows.items():
        print(f"{name:40}" + "".join(f"{value:12.2f}" for value in values))


if __name__ == "__main__":
    main()
