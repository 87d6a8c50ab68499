"""Parses the options of `padsum plan` that name rates and sets of hospitals."""

import re
from collections.abc import Sequence

from padsum.config.link_table import parse_rate
from padsum.errors import ConfigError
from padsum.scheduling.capacity import SharedCapacity, Trunk


def parse_rate_option(option: str, text: str) -> float:
    try:
        return parse_rate(text)
    except ValueError as error:
        raise ConfigError(f"{option}: {error}") from None


def parse_hospitals(option: str, text: str, names: Sequence[str]) -> tuple[int, ...]:
    """Return the sorted indexes in `names` of a list such as `0-8,12,North`."""
    indexes_by_name = {name.casefold(): index for index, name in enumerate(names)}
    indexes = set()
    for item in (part.strip() for part in text.split(",")):
        ends = None if item.casefold() in indexes_by_name else re.fullmatch(r"([0-9]{1,4})\s*-\s*([0-9]{1,4})", item)
        numbers = range(int(ends[1]), int(ends[2]) + 1) if ends else range(0)
        for name in map(str, numbers or [item]):
            if name.casefold() not in indexes_by_name:
                raise ConfigError(
                    f"{option}: {name!r} is none of the {len(names)} hospitals; write a list such as 0-8,12"
                )
            indexes.add(indexes_by_name[name.casefold()])
    return tuple(sorted(indexes))


def parse_capacity(site_rate_text: str | None, trunk_texts: Sequence[str], names: Sequence[str]) -> SharedCapacity:
    trunks = []
    for text in trunk_texts:
        if (parts := re.fullmatch(r"([^:=]+):([^:=]+)=(.+)", text)) is None:
            raise ConfigError(
                f"--trunk={text!r} is not two lists of hospitals and a rate, such as '0-30:31-39=35 KB/s'"
            )
        side_a, side_b = (parse_hospitals("--trunk", side, names) for side in (parts[1], parts[2]))
        trunks.append(Trunk(side_a, side_b, _parse_group_rate("--trunk", parts[3])))
    site_rate = None if site_rate_text is None else _parse_group_rate("--site-rate", site_rate_text)
    return SharedCapacity(site_rate, tuple(trunks))


def _parse_group_rate(option: str, text: str) -> float:
    if not (rate := parse_rate_option(option, text)):
        raise ConfigError(f"{option}: rate {text!r} is not above 0")
    return rate
