"""Search the replica machines' states: `python -m tests.replication.exploration healthy --faults 2`."""

import argparse
import gc
import time

from tests.replication.exploration.process import clear_caches
from tests.replication.exploration.search import FAULT_KINDS, Bound, explore_states
from tests.replication.exploration.starts import STARTS


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("starts", nargs="*", help=f"any of {', '.join(STARTS)}; default: all")
    parser.add_argument("--faults", type=int, default=1)
    parser.add_argument(
        "--kinds", nargs="+", choices=(*FAULT_KINDS, "spare_disk", "damaged_blob", "cancel"), default=FAULT_KINDS
    )
    parser.add_argument("--entries", type=int, default=1)
    parser.add_argument("--unordered", choices=("none", "operations", "all"), default="none")
    arguments = parser.parse_args()
    bound = Bound(arguments.faults, tuple(arguments.kinds), arguments.entries, arguments.unordered)
    gc.disable()
    for name in arguments.starts or STARTS:
        clear_caches()
        started_at = time.process_time()
        state_count = explore_states(STARTS[name](), bound)
        print(f"{name}: {state_count:,} states in {time.process_time() - started_at:.0f} CPU-seconds", flush=True)


if __name__ == "__main__":
    main()
