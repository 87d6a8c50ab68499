"""Arguments that the commands of an operator share."""

from pathlib import Path
from typing import Annotated

import typer

ResultsArgument = Annotated[
    Path, typer.Argument(metavar="DIR", help="An operator's bundle, a backup, or the output of init, demo or bench.")
]
JobOption = Annotated[
    str | None, typer.Option("--job", help="A number, ID or name from `padsum job list`. Default: the latest job.")
]
