"""The steps of `padsum demo`, and what it tells the user about each."""

import asyncio
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from padsum.config.federation import Federation
from padsum.config.nodes import CLUSTER_DIRECTORY_NAME
from padsum.config.toml import Table
from padsum.coordinator.status import FederationStatus
from padsum.dashboard.server import format_dashboard_urls
from padsum.datasets.dataset import Dataset, is_dataset
from padsum.datasets.partition import partition_dataset
from padsum.datasets.preparation import PATIENT_ASSUMPTION, assume_views, prepare_dataset
from padsum.datasets.writer import save_dataset
from padsum.errors import ConfigError
from padsum.launcher.cluster import LocalCluster
from padsum.launcher.demo.display import Display
from padsum.launcher.demo.report import (
    MODEL_FILE_NAME,
    PAGE_FILE_NAME,
    REPORT_FILE_NAME,
    DemoReport,
    build_report,
    write_results,
)
from padsum.launcher.demo.setup import build_federation
from padsum.launcher.demo.training import STALL_TIMEOUT_S, Dropouts, Training, count_connected_hospitals, describe_wait
from padsum.learning.job import JobSpec
from padsum.learning.model import GlobalModel
from padsum.learning.plugins.prediction import open_plugin
from padsum.learning.report.page import build_job_report
from padsum.learning.trainer import TrainerError
from padsum.operations.client import OperatorClient
from padsum.operations.results import JobResults, fetch_job_results
from padsum.replication.etcd.installation import provide_etcd

DATA_DIRECTORY_NAME = "data"


@dataclass(frozen=True)
class DemoOptions:
    output_directory: Path
    source_path: Path | None
    backbone_name: str
    hospital_count: int
    round_count: int
    dropout_count: int
    seed: int
    overrides: Table

    @property
    def import_directory(self) -> Path:
        return self.output_directory / DATA_DIRECTORY_NAME / "all"

    @property
    def hospital_data_directories(self) -> list[Path]:
        directory = self.output_directory / DATA_DIRECTORY_NAME
        return [directory / f"hospital-{hospital_id}" for hospital_id in range(self.hospital_count)]


def run_demo(options: DemoOptions) -> DemoReport:
    display = Display()
    _check_options(options)
    _check_output_directory(options)
    provide_etcd(display.print_line)
    dataset = _prepare_data(options, _find_image_size(options), display)
    federation = build_federation(
        options.hospital_count, options.round_count, options.overrides, options.hospital_data_directories, dataset
    )
    job = _get_job(federation)
    with LocalCluster(options.output_directory / CLUSTER_DIRECTORY_NAME) as cluster:
        federation = cluster.provision_federation(replace(federation, job=None))
        cluster.start()
        _describe_federation(federation, job, display)
        display.print_line(format_dashboard_urls(cluster.load_operator_config()))
        stall_timeout_s = STALL_TIMEOUT_S + federation.rounds.interval_s + (job.training_s or 0)
        status, model, training_s = asyncio.run(_train_model(cluster, job, options, stall_timeout_s, display))
        job_results = asyncio.run(_fetch_job_results(cluster))
    report = build_report(
        status,
        model,
        dataset.test,
        is_synthetic=options.source_path is None,
        initial_key_age_s=federation.key.initial_age_s,
        training_s=training_s,
    )
    write_results(options.output_directory, report, build_job_report(*job_results), model)
    _describe_report(report, options.output_directory, display)
    display.print_line(f"The cluster has stopped. To see its dashboard again: padsum up {options.output_directory}")
    return report


def _get_job(federation: Federation) -> JobSpec:
    if federation.job is None or not federation.job.has_data:
        raise ConfigError("job.backbone: the demo trains on its own data; use `padsum up` and `padsum job start`")
    return federation.job


def _check_options(options: DemoOptions) -> None:
    federation = build_federation(options.hospital_count, options.round_count, options.overrides)
    _get_job(federation)
    if federation.get_hospital_count() != options.hospital_count or federation.hospitals:
        raise ConfigError("--set cannot change the hospitals; use --hospitals")
    min_participants = federation.get_policy().min_participants
    if options.hospital_count - options.dropout_count < min_participants:
        raise ConfigError(
            f"--dropouts {options.dropout_count} leaves fewer than policy.min_participants={min_participants} "
            f"of the {options.hospital_count} hospitals"
        )
    if options.source_path is not None and not options.source_path.exists():
        raise ConfigError(f"--data {options.source_path} does not exist")


def _check_output_directory(options: DemoOptions) -> None:
    """Refuse to replace a result or a data set. An interrupted import is no data set yet, and is resumed."""
    directory = options.output_directory
    paths = [directory / name for name in (CLUSTER_DIRECTORY_NAME, REPORT_FILE_NAME, PAGE_FILE_NAME, MODEL_FILE_NAME)]
    paths += filter(is_dataset, options.hospital_data_directories)
    needs_import = options.source_path is None or not is_dataset(options.source_path)
    if needs_import and is_dataset(options.import_directory):
        paths.append(options.import_directory)
    for path in paths:
        if path.exists():
            raise ConfigError(
                f"--output {directory} already holds {path.relative_to(directory)}; choose a new directory"
            )


def _find_image_size(options: DemoOptions) -> int | None:
    """Return the size of the images that the import must keep for a model on pixels."""
    job = _get_job(build_federation(options.hospital_count, options.round_count, options.overrides))
    if not job.has_module:
        return None
    # The labels and features are still the defaults here. A real defect is reported when the job starts.
    with suppress(TrainerError), open_plugin(job, job.trainer) as plugin:
        return plugin.describe_model().image_size
    return None


def _prepare_data(options: DemoOptions, image_size: int | None, display: Display) -> Dataset:
    if options.source_path is None:
        display.print_line("Data: SYNTHETIC chest images, drawings without medical meaning. --data takes real ones.")
    else:
        display.print_line(f"Data: {options.source_path}")
        display.print_line(PATIENT_ASSUMPTION)
    with display.show_progress("Embedding") as report_progress:
        dataset = prepare_dataset(
            options.source_path, options.import_directory, options.backbone_name, report_progress, image_size
        )
    job = _get_job(build_federation(options.hospital_count, options.round_count, options.overrides))
    parts = partition_dataset(assume_views(dataset, job.selection.views), options.hospital_count, options.seed)
    for part, data_directory in zip(parts, options.hospital_data_directories, strict=True):
        save_dataset(data_directory, part)
    sizes = [len(part.train) for part in parts]
    display.print_line(
        f"Split: {sum(sizes):,} training images, {min(sizes)} to {max(sizes)} per hospital; "
        f"{len(dataset.test):,} test images are held out. Backbone: {dataset.backbone}."
    )
    return dataset


def _describe_federation(federation: Federation, job: JobSpec, display: Display) -> None:
    policy, supply = federation.get_policy(), federation.key
    display.print_line(
        f"Cluster: {len(federation.hospitals)} hospitals, {len(federation.coordinators)} coordinators with etcd and "
        f"{len(federation.key_servers)} key server(s), each a process with mutual TLS on loopback."
    )
    pool_state = "FULL" if supply.initial_age_s >= supply.lifetime_s else f"with {supply.initial_age_s:g} s of key"
    display.print_line(
        f"Key: {supply.rate_bytes_per_s:,.0f} B/s per link. The pools start {pool_state}"
        + (", so rounds run faster than the links could sustain." if supply.initial_age_s else ".")
    )
    privacy = f"differential privacy at epsilon {job.privacy.epsilon:g}" if job.privacy.enabled else "NO noise"
    display.print_line(
        f"Privacy: collusion threshold {policy.collusion_threshold}, at least {policy.min_participants} hospitals "
        f"per sum, {privacy}."
    )


async def _train_model(
    cluster: LocalCluster, job: JobSpec, options: DemoOptions, stall_timeout_s: float, display: Display
) -> tuple[FederationStatus, GlobalModel, float]:
    operator_config = cluster.load_operator_config()
    async with OperatorClient(operator_config) as client:
        training = Training(cluster, client, stall_timeout_s, display.print_line)
        with display.show_progress("Hospitals connected") as report_progress:
            await training.start_job(
                job, lambda status: report_progress(count_connected_hospitals(status), options.hospital_count)
            )
        started_at, evaluated_round_count = time.monotonic(), 0
        with display.show_progress("Rounds") as report_progress:

            def report_status(status: FederationStatus) -> None:
                nonlocal evaluated_round_count
                report_progress(status.job.round_count if status.job else 0, job.rounds, describe_wait(status))
                for evaluation in status.job.evaluations if status.job else ():
                    if evaluation.round_count > evaluated_round_count:
                        evaluated_round_count = evaluation.round_count
                        auc_text = evaluation.format_mean_auc()
                        display.print_line(f"After round {evaluation.round_count}: validation AUC {auc_text}")

            dropouts = Dropouts(cluster, options.dropout_count, options.seed)
            status, model = await training.finish_job(dropouts, report_status)
    return status, model, time.monotonic() - started_at


async def _fetch_job_results(cluster: LocalCluster) -> JobResults:
    async with OperatorClient(cluster.load_operator_config()) as client:
        return await fetch_job_results(client, None)


def _describe_report(report: DemoReport, output_directory: Path, display: Display) -> None:
    display.print_line(
        f"Saved {report.saved_rounds} rounds ({report.abandoned_rounds} abandoned) in {report.training_s:.0f} s, with "
        f"{report.mean_participants:.1f} hospitals and {report.key_bytes_per_round / 1e6:.1f} MB of key per round."
    )
    kind = "synthetic " if report.is_synthetic else ""
    display.print_line(f"Test AUC on {report.test_examples:,} {kind}images: {_format_auc(report.test_auc)}")
    display.print_line(f"Wrote {output_directory / REPORT_FILE_NAME} and {output_directory / MODEL_FILE_NAME}.")
    display.print_line(f"Metrics and plots: {output_directory / PAGE_FILE_NAME}")


def _format_auc(auc: float | None) -> str:
    return "unavailable" if auc is None else f"{auc:.3f}"
