"""`padsum demo`."""

import time
from pathlib import Path
from typing import Annotated

import typer


def run_demo(
    source_path: Annotated[
        Path | None,
        typer.Option(
            "--data", help="An .npz file, a directory of images, or an imported data set. Default: synthetic."
        ),
    ] = None,
    round_count: Annotated[int, typer.Option("--rounds", min=1, help="Saved rounds, evaluations included.")] = 60,
    hospital_count: Annotated[
        int | None, typer.Option("--hospitals", min=1, help="Default: 12 to 40, by cores and memory.")
    ] = None,
    job_count: Annotated[
        int, typer.Option("--jobs", min=1, max=32, help="Jobs that run side by side, each on a cohort of its own.")
    ] = 1,
    output_directory: Annotated[
        Path | None, typer.Option("--output", "-o", metavar="DIR", help="Default: runs/demo-TIME.")
    ] = None,
    backbone_name: Annotated[
        str,
        typer.Option(
            "--backbone",
            help="builtin, onnx:FILE, timm:MODEL, hf:MODEL or embeddings:NAME. An imported data set keeps its own.",
        ),
    ] = "builtin",
    dropout_count: Annotated[
        int, typer.Option("--dropouts", min=0, help="Keep this many hospitals paused, drawn again every second.")
    ] = 0,
    seed: Annotated[int, typer.Option(min=0, help="Of the split, cohorts and dropouts; never of key or noise.")] = 0,
    assignments: Annotated[
        list[str] | None,
        typer.Option(
            "--set", metavar="KEY=VALUE", help="A key of the federation file, such as job.bits=4. Repeatable."
        ),
    ] = None,
) -> None:
    """Start a whole cluster on this machine, train a classifier under one-time pads, and write DIR/report.json."""
    from padsum.config.toml import parse_overrides
    from padsum.launcher.demo import runner
    from padsum.launcher.demo.setup import choose_hospital_count
    from padsum.launcher.supervisor import interrupt_on_termination

    interrupt_on_termination()
    runner.run_demo(
        runner.DemoOptions(
            output_directory=output_directory or Path("runs", time.strftime("demo-%Y%m%d-%H%M%S")),
            source_path=source_path,
            backbone_name=backbone_name,
            hospital_count=hospital_count or choose_hospital_count(),
            round_count=round_count,
            job_count=job_count,
            dropout_count=dropout_count,
            seed=seed,
            overrides=parse_overrides(assignments or ()),
        )
    )
