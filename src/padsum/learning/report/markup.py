"""Elements of the report. ElementTree escapes all text, so names from users and coordinators stay text."""

from collections.abc import Iterable, Sequence
from xml.etree.ElementTree import Element, SubElement

from padsum.formatting import replace_control_characters


def add_element(parent: Element, tag: str, text: object = None, **attributes: object) -> Element:
    """An underscore in an attribute's name becomes a hyphen, and a trailing one is dropped."""
    element = SubElement(
        parent, tag, {key.rstrip("_").replace("_", "-"): str(item) for key, item in attributes.items()}
    )
    element.text = None if text is None else replace_control_characters(str(text))
    return element


def add_table(parent: Element, headings: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    table = add_element(add_element(parent, "div", class_="table"), "table")
    for index, cells in enumerate([headings, *rows]):
        row = add_element(table, "tr")
        for cell in cells:
            add_element(row, "td" if index else "th", cell)
