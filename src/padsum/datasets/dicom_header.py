"""What the header of a DICOM file says about its content. See journal/decisions/dicom-pipeline.md."""

import re
from datetime import date
from pathlib import Path
from typing import Final

import pydicom
from pydicom.filereader import read_partial
from pydicom.tag import BaseTag, Tag

from padsum.datasets.ages import contradicts_zero_age, parse_age
from padsum.datasets.dataset import UNKNOWN_ATTRIBUTE
from padsum.datasets.dicom_elements import get_code
from padsum.datasets.dicom_size import describe_size_conflict
from padsum.datasets.filters import normalize_view, parse_code_meaning
from padsum.datasets.pixels import ImageHeader
from padsum.datasets.policy import normalize_modality

# For files without Modality. Each key occurs in the names of that modality's SOP classes (PS3.4 B.5).
_MODALITIES_BY_CLASS_NAME: Final = {
    "CT Image": "CT",
    "MR Image": "MR",
    "Ultrasound": "US",
    "Mammography": "MG",
    "Nuclear Medicine": "NM",
    "Positron Emission": "PT",
    "Angiographic": "XA",
    "Radiofluoroscopic": "RF",
}
_DOCUMENT_MODALITIES: Final = ("SR", "PR", "KO", "DOC")  # Reports, presentation states, key objects and documents.
_DOCUMENT_CONVERSION_TYPES: Final = ("SD", "DRW")  # Scanned documents and drawings (PS3.3 C.8.6.1). Film is DF.
_CAPTURE_PATTERN: Final = re.compile(
    r"SCREEN[ _-]?(SAVE|SHOT|CAPTURE)|(EXAM|PATIENT)[ _-]PROTOCOL"
    r"|DOSE[ _-]?(REPORT|SCREEN(?!ING)|INFO|RECORD|SUMMARY|SHEET)"
)
_PIXEL_DATA_TAGS: Final = tuple(map(Tag, ("PixelData", "FloatPixelData", "DoubleFloatPixelData")))
# PS3.16 CID 4010, as SNOMED CT codes and their predecessors. The CodeMeaning beside them is free text.
_VIEWS_BY_CODE: Final = {
    **dict.fromkeys(("399033003", "R-10202"), "frontal"),
    **dict.fromkeys(("399348003", "R-10206"), "ap"),
    **dict.fromkeys(("272479007", "R-10214", "R-40888"), "pa"),
    **dict.fromkeys(("399067008", "R-102CD", "399173006", "R-10236", "399198007", "R-10232"), "lateral"),
}


def read_dicom_header(path: Path) -> ImageHeader:
    dicom, pixel_data_length = _read_until_pixels(path)
    class_name = getattr(dicom.get("SOPClassUID"), "name", "")
    class_modality = next((modality for name, modality in _MODALITIES_BY_CLASS_NAME.items() if name in class_name), "")
    presentation = get_code(dicom, "PhotometricInterpretation"), get_code(dicom, "PresentationLUTShape")
    return ImageHeader(
        modality=normalize_modality(get_code(dicom, "Modality")) or class_modality,
        view=_read_view(dicom),
        other_content=_describe_other_content(dicom, class_name),
        has_polarity_conflict=presentation == ("MONOCHROME1", "IDENTITY"),
        study_uid=get_code(dicom, "StudyInstanceUID"),
        accession_number=get_code(dicom, "AccessionNumber"),
        sex=get_code(dicom, "PatientSex"),
        age=_read_age(dicom),
        size_conflict=describe_size_conflict(dicom, pixel_data_length),
    )


def _read_until_pixels(path: Path) -> tuple[pydicom.Dataset, int]:
    """Return the elements before the pixels, and the length that PixelData states, or 0."""
    lengths: dict[BaseTag, int] = {}

    def is_at_pixels(tag: BaseTag, _: str | None, length: int) -> bool:
        lengths[tag] = length
        return tag in _PIXEL_DATA_TAGS

    with path.open("rb") as file:
        return read_partial(file, is_at_pixels), lengths.get(Tag("PixelData"), 0)


def _read_view(dicom: pydicom.Dataset) -> str:
    """Digital radiographs may state their view only as a code (PS3.3 C.8.11.5)."""
    if normalize_view(view := get_code(dicom, "ViewPosition")) or not (items := dicom.get("ViewCodeSequence")):
        return view
    return _VIEWS_BY_CODE.get(get_code(items[0], "CodeValue")) or parse_code_meaning(get_code(items[0], "CodeMeaning"))


def _read_age(dicom: pydicom.Dataset) -> str:
    """Anonymizers write 000Y, 000D and 19000101 in place of the real values."""
    if (stated_age := parse_age(text := get_code(dicom, "PatientAge"))) not in (UNKNOWN_ATTRIBUTE, 0):
        return text
    try:
        born, imaged = (date.fromisoformat(get_code(dicom, name)) for name in ("PatientBirthDate", "StudyDate"))
    except ValueError:
        return text
    if not date(1901, 1, 1) < born <= imaged:
        return text
    years = imaged.year - born.year - ((imaged.month, imaged.day) < (born.month, born.day))
    if stated_age == UNKNOWN_ATTRIBUTE:
        return str(years)
    return "" if contradicts_zero_age(years) else text


def _describe_other_content(dicom: pydicom.Dataset, class_name: str) -> str:
    """Converted and derived radiographs are Secondary Captures or DERIVED too, so neither fact excludes a file."""
    if "Storage" in class_name and "Image" not in class_name:
        return f"no image ({class_name})"
    if (modality := get_code(dicom, "Modality")) in _DOCUMENT_MODALITIES:
        return f"a document (Modality={modality})"
    if (conversion_type := get_code(dicom, "ConversionType")) in _DOCUMENT_CONVERSION_TYPES:
        return f"a document (ConversionType={conversion_type})"
    if "For Processing" in class_name or get_code(dicom, "PresentationIntentType") == "FOR PROCESSING":
        return "raw detector values (FOR PROCESSING)"
    # A description is free text, so it cannot overrule the SOP class of a radiograph.
    for keyword in ("ImageType", "SeriesDescription") if "Secondary Capture" in class_name else ("ImageType",):
        if match := _CAPTURE_PATTERN.search(get_code(dicom, keyword)):
            return f"a screen capture ({keyword} has {match[0]})"
    return ""
