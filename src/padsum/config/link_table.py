"""Key rates as planners write them: one rate with a unit, or a CSV table with one row per link."""

import re
import unicodedata
from collections.abc import Container
from dataclasses import dataclass
from itertools import islice
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from padsum.datasets.dataset import DataError
from padsum.datasets.label_table import SEPARATORS, iterate_csv_rows
from padsum.errors import ConfigError

MAX_PLANNED_HOSPITALS = 1000
MAX_TABLE_BYTES = 50_000_000
MAX_RATE_BYTES_PER_S = 1e12
_MAX_TITLE_ROWS = 50
_PREFIX_FACTORS = {"": 1.0, "k": 1e3, "m": 1e6, "g": 1e9, "ki": 2.0**10, "mi": 2.0**20, "gi": 2.0**30}
_UNIT = r"(?P<prefix>[kmg]i?|)(?P<base>bits?|bytes?|b)(?P<per>(?:/|[ _]per[ _])s(?:ec(?:ond)?)?|ps)"
_UNIT_PATTERN = re.compile(rf"(?:(?<![a-z])|(?<=rate)){_UNIT}(?![a-z])", re.IGNORECASE)
_RATE_PATTERN = re.compile(rf"\+?(?P<number>[\d.,][\d.,'’\s]*(?:e[+-]?\d+)?)\s*(?:{_UNIT})?", re.IGNORECASE)  # noqa: RUF001
_GROUPED_PATTERNS = {
    ".": re.compile(r"[1-9]\d{0,2}(,\d{3})+(\.\d*)?"),
    ",": re.compile(r"[1-9]\d{0,2}(\.\d{3})+(,\d*)?"),
}
_END_COLUMN_PATTERN = re.compile(
    r"(hospital|site|node|end|from|to|source|target|destination|peer)[\W_]*(id|name)?[\W_]*[ab12]?|[ab]"
)
_Row = tuple[int, list[str]]


@dataclass(frozen=True)
class LinkRates:
    """`rates` is the symmetric matrix of key bytes per second between the hospitals in `names`."""

    names: tuple[str, ...]
    rates: NDArray[np.float64]


def create_uniform_rates(hospital_count: int, rate: float, hub_count: int | None = None) -> LinkRates:
    rates = rate * (1 - np.eye(hospital_count))
    if hub_count is not None:
        rates[hub_count:, hub_count:] = 0
    return LinkRates(tuple(map(str, range(hospital_count))), rates)


def _get_unit_factor(match: re.Match[str] | None, default: float) -> float:
    if match is None or match["base"] is None:
        return default
    base = match["base"]
    is_bits = base.lower().startswith("bit") or base == "b"
    return _PREFIX_FACTORS[match["prefix"].lower()] / (8 if is_bits else 1)


def parse_rate(text: str, decimal_mark: str = ".", unit_factor: float = 1.0) -> float:
    """Return the bytes per second in `text`, such as `10000`, `10 KB/s` or `80 kbit/s`. Raise ValueError."""
    match = _RATE_PATTERN.fullmatch(unicodedata.normalize("NFKC", text).strip())
    try:
        number = re.sub(r"[^\d.,eE+-]", "", match["number"] if match else "")
        if _GROUPED_PATTERNS[decimal_mark].fullmatch(number):
            number = number.replace("," if decimal_mark == "." else ".", "")
        if decimal_mark == "," and "." in number:
            raise ValueError(number)
        rate = float(number.replace(decimal_mark, ".")) * _get_unit_factor(match, unit_factor)
    except ValueError:
        raise ValueError(f"rate {text!r} is not a number of at least 0, such as 10000, 10 KB/s or 80 kbit/s") from None
    if rate > MAX_RATE_BYTES_PER_S:
        raise ValueError(f"rate {text!r} exceeds {MAX_RATE_BYTES_PER_S:g} B/s")
    return rate


def _find_header(path: Path) -> tuple[str, int, list[str], list[int]]:
    """Return the separator, the header's line number and cells, and the columns of both ends and the rate."""
    for separator in SEPARATORS:
        for line_number, cells in islice(iterate_csv_rows(path, separator), _MAX_TITLE_ROWS):
            end_columns = [index for index, cell in enumerate(cells) if _END_COLUMN_PATTERN.fullmatch(cell.lower())]
            rate_columns = [
                index
                for index, cell in enumerate(cells)
                if re.search(r"(?<![a-z])(key)?rate", cell.lower()) or _UNIT_PATTERN.search(cell)
            ]
            if len(end_columns) == 2 and len(rate_columns) == 1:
                return separator, line_number, cells, end_columns + rate_columns
    raise ConfigError(f"{path} has no header row with the columns hospital_a, hospital_b and exactly one rate")


def _choose_decimal_mark(path: Path, separator: str, rows: list[_Row]) -> str:
    """Return the decimal mark under which every rate is a number. Refuse an ambiguous table."""

    def read_rate(text: str, decimal_mark: str) -> float | None:
        try:
            return parse_rate(text, decimal_mark)
        except ValueError:
            return None

    ambiguous_row = None
    for line_number, (_, _, text) in rows:
        with_point, with_comma = read_rate(text, "."), read_rate(text, ",")
        if (with_point is None) != (with_comma is None):
            return "," if with_point is None else "."
        if with_point != with_comma:
            ambiguous_row = ambiguous_row or (line_number, text)
    if ambiguous_row and separator != ",":
        raise ConfigError(
            f"{path} line {ambiguous_row[0]}: rate {ambiguous_row[1]!r} is ambiguous; "
            "write the rates without thousands separators and with fewer than three decimals"
        )
    return "."


def _read_rows(path: Path) -> tuple[list[_Row], str, float]:
    """Return the rows as [hospital, hospital, rate], the decimal mark and the bytes per second of the header's unit."""
    if path.stat().st_size > MAX_TABLE_BYTES:
        raise ConfigError(f"{path} is larger than {MAX_TABLE_BYTES} bytes")
    separator, header_line_number, header, columns = _find_header(path)
    rows = []
    for line_number, cells in iterate_csv_rows(path, separator):
        if line_number <= header_line_number or cells == header:
            continue
        selected = [cells[column] if column < len(cells) else "" for column in columns]
        if not all(selected) or any(cells[len(header) :]):
            raise ConfigError(
                f"{path} line {line_number}: expected two hospitals and a rate in {len(header)} cells, found {cells}"
            )
        rows.append((line_number, selected))
    unit_text = header[columns[2]]
    unit_match = _UNIT_PATTERN.search(unit_text)
    if unit_match is None and re.search(r"[(\[/]|bit|byte|[kmg]i?b|bps", unit_text, re.IGNORECASE):
        raise ConfigError(
            f"{path} line {header_line_number}: the unit of {unit_text!r} is not like B/s, KB/s or kbit/s"
        )
    return rows, _choose_decimal_mark(path, separator, rows), _get_unit_factor(unit_match, 1.0)


def _normalize_name(name: str) -> str:
    """Return the key of a hospital: `7`, `07`, `7.0` and `Hospital-7` are the same one, as are `North.` and `north`."""
    text = unicodedata.normalize("NFKC", unicodedata.normalize("NFKC", name).casefold())
    text = " ".join("".join(character for character in text if unicodedata.category(character) != "Cf").split())
    text = text.rstrip(" .,;:") or text
    match = re.fullmatch(r"(?:hospital[ _-]?)?0*(\d{1,9})(?:[.,]0+)?", text)
    return match[1] if match else text


def _check_spellings(path: Path, names: dict[str, str], links: Container[frozenset[str]]) -> None:
    """Refuse two names that differ only in accents, spaces or punctuation, unless a row links them."""
    keys_by_letters: dict[str, str] = {}
    for key in names:
        other_key = keys_by_letters.setdefault("".join(filter(str.isalnum, unicodedata.normalize("NFKD", key))), key)
        if other_key != key and frozenset((key, other_key)) not in links:
            raise ConfigError(
                f"{path}: {names[other_key]!r} and {names[key]!r} differ only in accents, spaces or punctuation; "
                "spell one hospital in one way or, if they are two, add the link between them"
            )


def read_link_rates(path: Path, hospital_count: int | None, default_rate: float | None) -> LinkRates:
    """Read a table of links. `hospital_count` adds hospitals that it omits, and `default_rate` links that it omits."""
    try:
        rows, decimal_mark, unit_factor = _read_rows(path)
    except (DataError, OSError) as error:
        raise ConfigError(str(error)) from error
    names: dict[str, str] = {}
    links: dict[frozenset[str], tuple[int, float]] = {}
    for line_number, (first, second, text) in rows:
        keys = [_normalize_name(name) for name in (first, second)]
        for key, name in zip(keys, (first, second), strict=True):
            names.setdefault(key, key if key.isdecimal() else name)
        try:
            rate = parse_rate(text, decimal_mark, unit_factor)
        except ValueError as error:
            raise ConfigError(f"{path} line {line_number}: {error}") from None
        if keys[0] == keys[1]:
            raise ConfigError(f"{path} line {line_number}: both ends of the link are {first!r}")
        earlier_line_number, earlier_rate = links.setdefault(frozenset(keys), (line_number, rate))
        if earlier_rate != rate:
            raise ConfigError(
                f"{path} line {line_number}: link {first}-{second} has another rate on line {earlier_line_number}; "
                "give one rate for both directions together"
            )
    if not links:
        raise ConfigError(f"{path} lists no link")
    _check_spellings(path, names, links)
    if len(names) > (hospital_count or MAX_PLANNED_HOSPITALS):
        raise ConfigError(f"{path} names {len(names)} hospitals, more than {hospital_count or MAX_PLANNED_HOSPITALS}")
    unused_keys = [key for key in map(str, range(hospital_count or 0)) if key not in names]
    names |= {key: key for key in unused_keys[: (hospital_count or 0) - len(names)]}

    keys = sorted(names, key=lambda key: (len(key) if key.isdecimal() else np.inf, key))
    indexes = {key: index for index, key in enumerate(keys)}
    rates = np.full((len(keys), len(keys)), np.nan if default_rate is None else default_rate)
    np.fill_diagonal(rates, 0)
    for (first, second), (_, rate) in links.items():
        rates[indexes[first], indexes[second]] = rates[indexes[second], indexes[first]] = rate
    if len(missing := np.argwhere(np.isnan(rates))):
        first, second = (names[keys[index]] for index in missing[0])
        raise ConfigError(
            f"{path} omits {len(missing) // 2} links, such as {first}-{second}; "
            "add them, or give their rate with --rate (0 if they do not exist)"
        )
    return LinkRates(tuple(names[key] for key in keys), rates)
