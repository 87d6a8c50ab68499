"""The benchmark harness: runs a scenario on real processes, injects faults, records the history and reports."""
