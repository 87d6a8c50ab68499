"""The meaning of one cell of a label file."""

import re
from functools import lru_cache
from typing import Final

from padsum.datasets.dataset import MISSING_LABEL

NEGATIVE, POSITIVE, UNCERTAIN, BLANK, UNKNOWN = 0, 1, 2, 3, MISSING_LABEL
_CODES_BY_NUMBER: Final = {1.0: POSITIVE, 0.0: NEGATIVE, -1.0: UNCERTAIN}
_CODES_BY_WORD: Final = {
    **dict.fromkeys(("true", "yes", "y", "positive", "present"), POSITIVE),
    **dict.fromkeys(("false", "no", "n", "negative", "absent"), NEGATIVE),
    "uncertain": UNCERTAIN,
    **dict.fromkeys(("", "nan", "na", "n/a", "#n/a", "null"), BLANK),
    **dict.fromkeys(("missing", "unknown"), UNKNOWN),
}
# A normalized name that rules out no finding: nobody has read the image, or the report gives no complete reading.
UNASSESSED_PATTERN: Final = re.compile(
    r"(un|not_(yet_)?|to_be_)(read|(assess|evaluat|labell?|annotat|report|review)ed)(_yet)?|(pending|awaiting)(_.+)?"
    r"|.+_pending|to_?do|tbd|no_report|excluded?|un(readable|interpretable|changed)|non_?diagnostic|suboptimal(_study)?"
)
# A normalized phrase that names no finding, but denies the one beside it.
NEGATION_PATTERN: Final = re.compile(
    r"absent|excluded|ruled?_out|resolved|unlikely|none|nil|neg|negative(_for)?|no_evidence(_of)?"
    r"|no(t|ne)_(seen|present|found|visible|evident|detected|identified|observed|confirmed|assessed|evaluated)"
)
_LIST_ITEM_PATTERN: Final = re.compile(r"""'([^']*)'|"([^"]*)"|([^\s,;|][^,;|]*)""")


@lru_cache(maxsize=256)
def parse_code(cell: str) -> int | None:
    """Return one of this module's codes, or None for any other text."""
    text = cell.casefold().replace("\N{MINUS SIGN}", "-")
    if re.fullmatch(r"[+-]?\d([.,]0*)?(e[+-]?0*\d)?", text):
        return _CODES_BY_NUMBER.get(float(text.replace(",", ".")))
    return _CODES_BY_WORD.get(text)


def is_list_literal(cell: str) -> bool:
    return cell.startswith("[") and cell.endswith("]")


def split_findings(cell: str) -> list[str]:
    """Split a Python or JSON list, as in PadChest, or names between bars, semicolons, commas or line breaks."""
    items = map("".join, _LIST_ITEM_PATTERN.findall(cell[1:-1])) if is_list_literal(cell) else re.split("[|;,\n]", cell)
    return [text for item in items if (text := item.strip())]
