"""`padsum data`: import, check, split and draw data sets."""

import dataclasses
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from padsum.cli.arguments import TrustDicomSizeOption, TrustMonochromeOption, WorkersOption
from padsum.cli.progress import show_progress
from padsum.errors import ConfigError, PadsumError

if TYPE_CHECKING:
    from padsum.datasets.report import SourceReport
    from padsum.datasets.source import SourceOptions

app = typer.Typer(help="Import and check images and labels.")

SourceArgument = Annotated[
    Path,
    typer.Argument(help="A directory of DICOM, PNG or JPEG files, or an .npz file of images or embeddings."),
]
LabelsOption = Annotated[
    Path | None, typer.Option("--labels", help="The label CSV file. Default: the only one in the directory.")
]
LabelOption = Annotated[
    list[str] | None, typer.Option("--label", help="A label to use; repeat it, in the job's order. Default: all.")
]
FileColumnOption = Annotated[str | None, typer.Option(help="The column of file names, if it has an unusual name.")]
PatientColumnOption = Annotated[str | None, typer.Option(help="The column of patient IDs, if it has an unusual name.")]
PatientPatternOption = Annotated[
    str | None, typer.Option(help="A regular expression that finds the patient ID in a file name.")
]
UncertainOption = Annotated[
    Literal["missing", "negative", "positive"] | None, typer.Option(help="The meaning of -1. Default: missing.")
]
BlankOption = Annotated[
    Literal["missing", "negative"] | None,
    typer.Option(help="The meaning of an empty cell. Default: negative for CheXpert, otherwise missing."),
]
LabelMapOption = Annotated[
    Path | None, typer.Option("--label-map", help="A CSV file with the columns source and label that translates names.")
]
AbsentOption = Annotated[
    Literal["missing", "negative"] | None,
    typer.Option(
        help="The value of a label that never occurs in the table. Without --label, negative declares that each cell "
        "names all findings."
    ),
]
OtherFindingsOption = Annotated[
    Literal["missing", "negative"] | None,
    typer.Option(
        help="What a finding that is neither a label nor in --label-map means for the labels. Without --label, "
        "those are a job's labels."
    ),
]
FindingsColumnOption = Annotated[str | None, typer.Option(help="The column that names the findings that are present.")]
VoteOption = Annotated[
    Literal["none", "majority", "any", "all", "unanimous"], typer.Option(help="How to combine the readers of an image.")
]
ReaderColumnOption = Annotated[str | None, typer.Option(help="The column of readers, if it has an unusual name.")]
ViewOption = Annotated[
    list[str] | None, typer.Option("--view", help="Use only frontal, pa, ap or lateral images. Repeatable.")
]
AssumeViewOption = Annotated[
    Literal["frontal", "pa", "ap", "lateral"] | None,
    typer.Option(help="Declare the view of images that state none. It is also the default of --view."),
]
ViewColumnOption = Annotated[str | None, typer.Option(help="The column of views, if it has an unusual name.")]
SexColumnOption = Annotated[str | None, typer.Option(help="The column of sexes, if it has an unusual name.")]
AgeColumnOption = Annotated[str | None, typer.Option(help="The column of ages, if it has an unusual name.")]
AgeUnitOption = Annotated[
    Literal["years", "months", "weeks", "days", "hours"] | None,
    typer.Option(help="The unit of a table's ages. Default: the one in the column's name, otherwise years."),
]
ModalityOption = Annotated[
    list[str] | None,
    typer.Option("--modality", help="Use only this one: X-ray, DX, CR... Repeatable. Default: refuse all but X-rays."),
]
MetadataOption = Annotated[
    list[Path] | None, typer.Option("--metadata", help="Another CSV file with patients, views or splits. Repeatable.")
]
OneImagePerPatientOption = Annotated[
    bool, typer.Option("--one-image-per-patient", help="Declare that images without an ID are of different patients.")
]
ValidationFractionOption = Annotated[float, typer.Option(help="The share of patients for validation.")]
TestFractionOption = Annotated[float, typer.Option(help="The share of patients for the test split.")]


@app.command("import")
def import_data(
    context: typer.Context,
    source: SourceArgument,
    output_directory: Annotated[Path, typer.Option("--output", help="The data set directory, for learning.data.")],
    backbone: Annotated[
        str, typer.Option(help="builtin, onnx:FILE[@SIZE], timm:MODEL[@SIZE], hf:MODEL[@SIZE] or embeddings:NAME.")
    ] = "builtin",
    labels_path: LabelsOption = None,
    label_names: LabelOption = None,
    file_column: FileColumnOption = None,
    patient_column: PatientColumnOption = None,
    patient_pattern: PatientPatternOption = None,
    uncertain: UncertainOption = None,
    blank: BlankOption = None,
    label_map_path: LabelMapOption = None,
    absent: AbsentOption = None,
    other_findings: OtherFindingsOption = None,
    findings_column: FindingsColumnOption = None,
    vote: VoteOption = "none",
    reader_column: ReaderColumnOption = None,
    views: ViewOption = None,
    assume_view: AssumeViewOption = None,
    view_column: ViewColumnOption = None,
    sex_column: SexColumnOption = None,
    age_column: AgeColumnOption = None,
    age_unit: AgeUnitOption = None,
    modalities: ModalityOption = None,
    trust_monochrome1: TrustMonochromeOption = False,
    trust_dicom_size: TrustDicomSizeOption = False,
    metadata_paths: MetadataOption = None,
    validation_fraction: ValidationFractionOption = 0.1,
    test_fraction: TestFractionOption = 0.1,
    one_image_per_patient: OneImagePerPatientOption = False,
    # Gives each patient their own lifetime budget. Off because IDs that change between exports would renew it; turn
    # it on if a patient has the same ID in all of them (journal/decisions/patient-budgets.md).
    bundle_directory: Annotated[
        Path | None,
        typer.Option(
            "--stable-patient-ids",
            metavar="BUNDLE",
            help="Declare that a patient has the same ID in all your imports, so that each has their own budget.",
        ),
    ] = None,
    skip_invalid: Annotated[
        bool, typer.Option("--skip-invalid", help="Import the rest when some images or rows cannot be used.")
    ] = False,
    # Lets models on pixels train. Off because it stores size^2 bytes per image, and decodes cached images again;
    # turn it on for such a model (journal/decisions/data-import.md).
    keep_images: Annotated[
        bool, typer.Option("--keep-images", help="Store resized images, for models on pixels.")
    ] = False,
    image_size: Annotated[int | None, typer.Option(help="The side of a kept image. Default: the backbone's.")] = None,
    device: Annotated[str, typer.Option(help="cpu, or for a timm: or hf: backbone cuda or cuda:INDEX.")] = "cpu",
    worker_count: WorkersOption = None,
) -> None:
    """Embed labelled images into a data set. Run it again to resume, or after adding images."""
    from padsum.datasets.importer import PROBLEMS_NAME, import_dataset
    from padsum.datasets.summary import describe_dataset
    from padsum.operations.patient_secret import load_patient_secret

    options = _build_options(context)
    with show_progress("Embedding") as report_progress:
        report = import_dataset(
            source,
            output_directory,
            backbone,
            options,
            skip_invalid=skip_invalid,
            keep_images=keep_images,
            image_size=image_size,
            patient_secret=None if bundle_directory is None else load_patient_secret(bundle_directory),
            device=device,
            worker_count=worker_count,
            report_progress=report_progress,
        )
    print(describe_dataset(report.dataset))
    _print_findings(report.source)
    if report.source.problems:
        print(f"Skipped {len(report.source.problems)} inputs; {output_directory / PROBLEMS_NAME} lists them.")
    example_count, embedded_count = len(report.source.labels), report.source.embedded_count
    print(f"Imported {example_count} examples ({embedded_count} newly embedded) to {output_directory}.")
    if output_directory.stat().st_uid == 0:
        print(f"note: Only root can read it. If the hospital runs as USER, run `chown -R USER: {output_directory}`.")


@app.command("check")
def check_data(
    context: typer.Context,
    source: Annotated[Path, typer.Argument(help="Anything that `import` takes, or an imported data set.")],
    labels_path: LabelsOption = None,
    label_names: LabelOption = None,
    file_column: FileColumnOption = None,
    patient_column: PatientColumnOption = None,
    patient_pattern: PatientPatternOption = None,
    uncertain: UncertainOption = None,
    blank: BlankOption = None,
    label_map_path: LabelMapOption = None,
    absent: AbsentOption = None,
    other_findings: OtherFindingsOption = None,
    findings_column: FindingsColumnOption = None,
    vote: VoteOption = "none",
    reader_column: ReaderColumnOption = None,
    views: ViewOption = None,
    assume_view: AssumeViewOption = None,
    view_column: ViewColumnOption = None,
    sex_column: SexColumnOption = None,
    age_column: AgeColumnOption = None,
    age_unit: AgeUnitOption = None,
    modalities: ModalityOption = None,
    trust_monochrome1: TrustMonochromeOption = False,
    trust_dicom_size: TrustDicomSizeOption = False,
    metadata_paths: MetadataOption = None,
    validation_fraction: ValidationFractionOption = 0.1,
    test_fraction: TestFractionOption = 0.1,
    one_image_per_patient: OneImagePerPatientOption = False,
    worker_count: WorkersOption = None,
) -> None:
    """Decode every image, count the labels and name every problem. Exits with 1 if there is one."""
    from padsum.datasets.dataset import is_dataset, load_dataset
    from padsum.datasets.importer import check_source
    from padsum.datasets.summary import check_dataset, describe_attributes, describe_dataset, describe_labels

    if is_dataset(source) and labels_path is None:
        dataset = load_dataset(source)
        check_dataset(dataset)
        print(describe_dataset(dataset))
        return
    options = _build_options(context)
    with show_progress("Checking") as report_progress:
        report = check_source(source, options, worker_count=worker_count, report_progress=report_progress)
    print(describe_labels(report.label_names, [report.labels[report.split_indices == index] for index in range(3)]))
    print(describe_attributes([report.attributes]))
    _print_findings(report)
    if report.problems:
        raise PadsumError(f"{len(report.problems)} of the inputs cannot be used; the first is {report.problems[0]}")
    if not len(report.labels):
        raise PadsumError(f"{source} has no usable example")
    print(f"All {len(report.labels)} examples can be used.")


@app.command("split")
def split_data(
    dataset_directory: Annotated[Path, typer.Argument(help="An imported data set.")],
    output_directory: Annotated[Path, typer.Option("--output", help="Receives hospital-0, hospital-1 and so on.")],
    hospital_count: Annotated[int, typer.Option("--hospitals", min=1, max=100_000)] = 40,
    concentration: Annotated[float, typer.Option(help="Of the Dirichlet shares; lower is more uneven.")] = 0.5,
    seed: Annotated[int, typer.Option(min=0)] = 0,
) -> None:
    """Divide a data set's patients unevenly over simulated hospitals."""
    from padsum.datasets.dataset import is_dataset, load_dataset
    from padsum.datasets.partition import write_partition

    dataset = load_dataset(dataset_directory)
    *directories, next_directory = (output_directory / f"hospital-{index}" for index in range(hospital_count + 1))
    if dataset_directory.resolve() in map(Path.resolve, directories):
        raise ConfigError(f"--output={output_directory} would replace {dataset_directory} with one of its own parts")
    sizes = write_partition(dataset, directories, seed, concentration)
    print(f"Wrote {hospital_count} data sets of {min(sizes)} to {max(sizes)} train examples to {output_directory}.")
    if not dataset.has_patients:
        print("note: The parts have no patient index, so jobs with privacy refuse them; see `padsum data upgrade`.")
    if is_dataset(next_directory):
        print(f"note: {next_directory} is from an earlier split, and may share patients with the new parts.")


@app.command("upgrade")
def upgrade_data(
    dataset_directory: Annotated[Path, typer.Argument(help="A data set that an earlier release has imported.")],
    one_image_per_patient: OneImagePerPatientOption = False,
    uncertain: UncertainOption = None,
    blank: BlankOption = None,
    confirms_negatives: Annotated[
        bool,
        typer.Option("--confirm-negatives", help="Declare that no unread image or subtype has become a negative."),
    ] = False,
) -> None:
    """Add what an earlier release has not recorded for a data set. If you have its source, import that again.

    --uncertain and --blank change no label: they record what its import used.
    """
    from padsum.datasets.dataset import assume_one_image_per_patient, check_patients, load_dataset, read_manifest
    from padsum.datasets.earlier_imports import confirm_negatives
    from padsum.datasets.policy import UNKNOWN_POLICY_MESSAGE, LabelPolicy, format_options
    from padsum.datasets.writer import save_dataset
    from padsum.storage import lock_directory

    manifest = read_manifest(dataset_directory)
    if (policy := manifest.label_policy) is None:
        if uncertain is None or blank is None:
            raise ConfigError(f"{dataset_directory} {UNKNOWN_POLICY_MESSAGE}")
        policy = LabelPolicy(uncertain, blank)
    elif uncertain not in (None, policy.uncertain) or blank not in (None, policy.blank):
        raise ConfigError(f"{dataset_directory} records another label policy; import it again to change that")
    if not manifest.has_patients or manifest.label_policy is None:
        with lock_directory(dataset_directory):
            dataset = dataclasses.replace(load_dataset(dataset_directory), label_policy=policy)
            if not one_image_per_patient:
                check_patients(dataset, dataset_directory)
            save_dataset(dataset_directory, assume_one_image_per_patient(dataset))
    options = format_options({"uncertain": policy.uncertain, "blank": policy.blank})
    print(f"{dataset_directory} has a patient index, and the label policy {options}.")
    if confirms_negatives:
        confirm_negatives(dataset_directory)
        print("Its negatives are confirmed.")


@app.command("synthesize")
def synthesize_data(
    output_directory: Annotated[Path, typer.Argument(help="A new directory for the PNG files and labels.csv.")],
    image_count: Annotated[int, typer.Option("--images", min=1, max=10_000_000)] = 1000,
    label_count: Annotated[int, typer.Option("--label-count", min=1, max=14)] = 1,
    seed: Annotated[int, typer.Option(min=0)] = 0,
) -> None:
    """Draw synthetic chest images, to try padsum without patient data."""
    from padsum.datasets.synthetic import write_synthetic_directory

    with show_progress("Drawing") as report_progress:
        write_synthetic_directory(output_directory, image_count, label_count, seed, report_progress)
    print(f"Wrote {image_count} synthetic images and labels.csv to {output_directory}.")


def _build_options(context: typer.Context) -> "SourceOptions":
    """Each field of SourceOptions is a parameter of the command."""
    from padsum.datasets.source import build_options

    return build_options(context.params)


def _print_findings(report: "SourceReport") -> None:
    for note in report.notes:
        print(f"note: {note}")
    for problem in report.problems:
        print(f"problem: {problem}".encode(errors="backslashreplace").decode())
