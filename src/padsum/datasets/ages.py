"""An age in whole years, from a cell and the unit that it or its column's name states."""

import re
import unicodedata
from functools import lru_cache
from typing import Final

from padsum.datasets.dataset import MAX_AGE, UNKNOWN_ATTRIBUTE
from padsum.datasets.names import normalize_name
from padsum.datasets.policy import UNKNOWN_NAMES

UNITS_PER_YEAR: Final = {"years": 1, "months": 12, "weeks": 365.25 / 7, "days": 365.25, "hours": 365.25 * 24}
_SPELLINGS_BY_UNIT: Final = {
    "years": "year y a yo yr yrs jahr jahre jahren an ans année années año años anos anni jaar",
    "months": "month m mo mos mon mons mth mths mnth mnths monat monate monaten mois mes meses mesi maanden",
    "weeks": "week w wk wks woche wochen semaine semaines semana semanas settimane weken",
    "days": "day d dys tag tage tagen jour jours día días dia dias giorni dagen",
    "hours": "hour h hr hrs stunden heures horas",
}
UNITS_BY_WORD: Final = {word: unit for unit, words in _SPELLINGS_BY_UNIT.items() for word in (unit, *words.split())}
_MAX_PLAUSIBLE_AGE: Final = 120
_AGE_PATTERN: Final = re.compile(r"([0-9]{1,7}(?:[.,][0-9]*)?(?:e[-+]?[0-9]{1,2})?) *(?:([^\W\d_]+)\.?(?: old)?)?")
# As de-identified exports write it.
_HIGHEST_AGE_PATTERN: Final = re.compile(r"(> *89|(>=?|≥) *90|90 *\+)( years| y)?")
# Anonymizers write DICOM's Age String 000Y, and statistics programs a negative number or 999.
_PLACEHOLDER_PATTERN: Final = re.compile(r"000( *y| years)?|00 *y|(-\d+|9{3,})([.,]0*)?( *[^\W\d_]+)?")
_SCIENTIFIC_NUMBER_PATTERN: Final = re.compile(r"^-?[0-9](?:[.,][0-9]*)?e\+?0?[0-9](?![0-9])")
_GROUPED_NUMBER_PATTERN: Final = re.compile(r"[1-9]\d{0,2}[.,]\d{3}")
# In a longer name, as "age on day of exam", these need not be the unit.
_DOUBTFUL_UNIT_PATTERN: Final = re.compile(r".|an|year|month|week|day|hour")
_FILLER_WORDS: Final = frozenset({"age", "ages", "patient", "in", "of", "old"})


@lru_cache(maxsize=2**16)
def parse_age(text: str) -> int | None:
    """Return whole years, UNKNOWN_ATTRIBUTE for a placeholder, or None. DICOM's 057Y and 006M are among the forms."""
    text = unicodedata.normalize("NFKC", text).strip().casefold().replace("\N{MINUS SIGN}", "-")
    decimal_text = _SCIENTIFIC_NUMBER_PATTERN.sub(lambda match: str(float(match[0].replace(",", "."))), text)
    if normalize_name(text) in UNKNOWN_NAMES or _PLACEHOLDER_PATTERN.fullmatch(decimal_text):
        return UNKNOWN_ATTRIBUTE
    if _HIGHEST_AGE_PATTERN.fullmatch(text):
        return MAX_AGE
    if (match := _AGE_PATTERN.fullmatch(text)) is None or (unit := UNITS_BY_WORD.get(match[2] or "years")) is None:
        return None
    years = float(match[1].replace(",", ".")) / UNITS_PER_YEAR[unit]
    if _GROUPED_NUMBER_PATTERN.fullmatch(match[1]) and 1000 * years <= _MAX_PLAUSIBLE_AGE:
        return None  # "12,345" days may have a decimal mark or a thousands separator.
    return min(int(years), MAX_AGE) if years <= _MAX_PLAUSIBLE_AGE else None


def contradicts_zero_age(age: int) -> bool:
    """Return whether another source's `age` shows that an age of 0 may be a placeholder. An infant's may round to 1."""
    return age > 1


def find_age_unit(column_name: str) -> str | None:
    """Return the key of UNITS_PER_YEAR that `column_name` states, "" if it states none, or None if it is ambiguous."""
    name = normalize_name(re.sub(r"(?<=[a-z])(?=[A-Z])", " ", column_name))
    words = set(re.sub(r"^(patient)?age(in)?", "", name).split("_")) - _FILLER_WORDS - {""}
    if match := re.search(r"[(\[] *(?:in +)?(\w+)\.? *[)\]]", column_name.casefold()):
        words = {word for word in words if not _DOUBTFUL_UNIT_PATTERN.fullmatch(word)}
        units = {UNITS_BY_WORD[word] for word in (*words, normalize_name(match[1])) if word in UNITS_BY_WORD}
        return units.pop() if len(units) == 1 else None
    unit_words = words & UNITS_BY_WORD.keys()
    units = {UNITS_BY_WORD[word] for word in unit_words}
    is_doubtful = len(words) > 1 and all(map(_DOUBTFUL_UNIT_PATTERN.fullmatch, unit_words))
    if len(units) > 1 or (is_doubtful and units - {"years"}):
        return None
    if not units and any(unit in name for unit in UNITS_PER_YEAR if unit != "years"):
        return None  # A name without separators, such as AGEATEXAMMONTHS.
    return units.pop() if units else ""
