"""Arguments that the commands of an operator share."""

from pathlib import Path
from typing import Annotated

import typer

ResultsArgument = Annotated[
    Path, typer.Argument(metavar="DIR", help="An operator's or hospital's bundle, a backup, or a federation directory.")
]
JobOption = Annotated[
    str | None,
    typer.Option(
        "--job", help="A number, ID or name from `padsum job list`. Default: the only unfinished job, or the latest."
    ),
]
