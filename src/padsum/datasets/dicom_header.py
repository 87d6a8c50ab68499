"""What the header of a DICOM file says about its content. See journal/decisions/dicom-pipeline.md."""

import re
from datetime import date
from pathlib import Path
from typing import Final

import pydicom

from padsum.datasets.ages import contradicts_zero_age, parse_age
from padsum.datasets.dataset import UNKNOWN_ATTRIBUTE
from padsum.datasets.dicom_elements import get_code
from padsum.datasets.dicom_size import describe_size_conflict
from padsum.datasets.filters import normalize_view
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
_MAX_LOADED_VALUE_BYTES: Final = 1024  # Of longer values, such as the pixels, only the length is read.


def read_dicom_header(path: Path) -> ImageHeader:
    dicom = pydicom.dcmread(path, defer_size=_MAX_LOADED_VALUE_BYTES)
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
        size_conflict=describe_size_conflict(dicom),
    )


def _read_view(dicom: pydicom.Dataset) -> str:
    """Digital radiographs may state their view only as a code (PS3.3 C.8.11.5)."""
    if normalize_view(view := get_code(dicom, "ViewPosition")) or not (items := dicom.get("ViewCodeSequence")):
        return view
    return get_code(items[0], "CodeMeaning")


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
