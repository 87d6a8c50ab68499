"""The arguments and options that several commands share."""

from pathlib import Path
from typing import Annotated

import typer

FederationArgument = Annotated[Path, typer.Argument(metavar="DIR", help="The output directory of `padsum init`.")]
BundleArgument = Annotated[Path, typer.Argument(metavar="BUNDLE", help="The node's directory from `padsum init`.")]
OperatorArgument = Annotated[
    Path, typer.Argument(metavar="DIR", help="An operator's bundle, or the output directory of init, demo or bench.")
]
WorkersOption = Annotated[
    int | None, typer.Option("--workers", min=1, max=1024, help="Processes. Default: one per core.")
]
YesOption = Annotated[bool, typer.Option("--yes", help="Do not ask for confirmation.")]
PrevalenceOption = Annotated[
    list[str] | None,
    typer.Option(
        "--prevalence",
        help="The share of positives to assume: NUMBER, LABEL=NUMBER or an imported data set. Repeatable.",
    ),
]
TrustDicomSizeOption = Annotated[
    bool, typer.Option("--trust-dicom-size", help="Take zeros after a DICOM image's Rows and Columns for padding.")
]
TrustMonochromeOption = Annotated[
    bool, typer.Option("--trust-monochrome1", help="Invert MONOCHROME1 images despite PresentationLUTShape=IDENTITY.")
]
