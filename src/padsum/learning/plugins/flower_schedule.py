"""The values of a Flower app's later rounds that a hospital cannot get from the strategy's `configure_train`.

`job start` finds them, and the job signs them as an option. See journal/decisions/flower-schedules.md.
"""

import json
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from itertools import combinations
from typing import Any, TypeAlias

from padsum.learning.plugins.flower_probe import Probe
from padsum.learning.trainer import ServerSchedule

Configs: TypeAlias = Mapping[str, Mapping[str, Any]]
# By record and key: each round in which the value changes, and the new value, or None if the message lacks it.
Schedule: TypeAlias = Mapping[str, Mapping[str, Sequence[tuple[int, Any]]]]


def apply_schedule(configs: dict[str, dict[str, Any]], schedule: Schedule, round_number: int) -> None:
    for name, record in schedule.items():
        for key, changes in record.items():
            value = next(value for start, value in reversed(changes) if start <= round_number)
            if value is None:
                configs.get(name, {}).pop(key, None)
            else:
                configs.setdefault(name, {})[key] = value


def decode_schedule(text: str) -> Schedule:
    schedule: Schedule = json.loads(text, object_hook=_decode_bytes)
    return schedule


def build_schedule(
    probes: Sequence[Probe], build_configs: Callable[[int], Configs], overridden_keys: Collection[str]
) -> ServerSchedule:
    """`probes` are those of a ProbingGrid, and `build_configs` gives what a hospital would use without a schedule."""
    first, repeated, *others = ([item.configs for item in probe.rounds] for probe in probes)
    longest = max(probes, key=lambda probe: (len(probe.rounds), not probe.failure))  # A server may stop early.
    if len(message_types := sorted({item.message_type for item in longest.rounds})) > 1:
        return ServerSchedule(problem=f"the ServerApp sends the message types {message_types}, but a job has only one")
    # A value such as a time differs between equal probes too.
    differences = {item for pair in combinations((first, *others), 2) for item in _find_differences(*pair)}
    for name, key in sorted(differences - _find_differences(first, repeated)):
        if key not in overridden_keys:
            return ServerSchedule(
                problem=f"the ServerApp derives {key!r} in its record {name!r} from the clients' replies, which secure "
                "aggregation hides from it; let that value depend only on the round"
            )
    sent = [item.configs for item in longest.rounds]
    schedule: dict[str, dict[str, list[tuple[int, Any]]]] = {}
    for name, key in sorted(_find_differences(sent, map(build_configs, range(1, len(sent) + 1)))):
        values = [configs.get(name, {}).get(key) for configs in sent]
        changes = [
            (index + 1, item) for index, item in enumerate(values) if not index or repr(item) != repr(values[index - 1])
        ]
        if key not in overridden_keys:
            schedule.setdefault(name, {})[key] = changes
    text = json.dumps(schedule, separators=(",", ":"), default=lambda value: {"": value.hex()}) if schedule else ""
    return ServerSchedule(text, len(sent), longest.failure)


def _find_differences(rounds: Iterable[Configs], other_rounds: Iterable[Configs]) -> set[tuple[str, str]]:
    """Return the record and key of each value that differs in a round that both have. NaN equals itself."""
    return {
        (name, key)
        for configs, other_configs in zip(rounds, other_rounds, strict=False)
        for name, record in (*configs.items(), *other_configs.items())
        for key in record
        if repr(configs.get(name, {}).get(key)) != repr(other_configs.get(name, {}).get(key))
    }


def _decode_bytes(table: dict[str, Any]) -> Any:
    return bytes.fromhex(table[""]) if isinstance(table.get(""), str) else table
