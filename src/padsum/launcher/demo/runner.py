"""The steps of `padsum demo`, and what it tells the user about each."""

import asyncio
import time
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from padsum.config.federation import Federation
from padsum.config.nodes import CLUSTER_DIRECTORY_NAME
from padsum.config.toml import Table
from padsum.coordinator.requests import MAX_ROUND_COUNT, JobInfo, RoundInfo
from padsum.coordinator.status import FederationStatus
from padsum.dashboard.server import format_dashboard_urls
from padsum.datasets.dataset import Dataset, is_dataset
from padsum.datasets.partition import partition_dataset
from padsum.datasets.preparation import PATIENT_ASSUMPTION, assume_views, prepare_dataset
from padsum.datasets.writer import save_dataset
from padsum.errors import ConfigError
from padsum.formatting import format_ids
from padsum.launcher.cluster import LocalCluster
from padsum.launcher.demo.display import Display
from padsum.launcher.demo.report import (
    MODEL_FILE_NAME,
    PAGE_FILE_NAME,
    REPORT_FILE_NAME,
    DemoReport,
    JobReports,
    build_report,
    write_report,
    write_results,
)
from padsum.launcher.demo.setup import MAX_HOSPITAL_COUNT, build_federation, build_jobs
from padsum.launcher.demo.training import STALL_TIMEOUT_S, Dropouts, Training, count_connected_hospitals, describe_wait
from padsum.learning.job import JobSpec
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
    job_count: int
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

    @property
    def result_directories(self) -> list[Path]:
        numbers = range(1, self.job_count + 1)
        return [self.output_directory / (f"job-{number}" if self.job_count > 1 else "") for number in numbers]

    def build_federation(self, dataset: Dataset | None = None) -> Federation:
        directories = () if dataset is None else self.hospital_data_directories
        counts = self.hospital_count, self.round_count, self.job_count
        return build_federation(*counts, self.overrides, directories, dataset)


def run_demo(options: DemoOptions) -> None:
    display = Display()
    _check_options(options)
    _check_output_directory(options)
    provide_etcd(display.print_line)
    dataset = _prepare_data(options, _find_image_size(options), display)
    federation = options.build_federation(dataset)
    job, min_cohort_size = _get_job(federation), federation.get_policy().min_participants + options.dropout_count
    jobs = build_jobs(job, options.job_count, options.hospital_count, min_cohort_size, options.seed)
    with LocalCluster(options.output_directory / CLUSTER_DIRECTORY_NAME) as cluster:
        federation = cluster.provision_federation(replace(federation, job=None))
        cluster.start()
        _describe_federation(federation, jobs, display)
        display.print_line(format_dashboard_urls(cluster.load_operator_config()))
        stall_timeout_s = STALL_TIMEOUT_S + federation.rounds.interval_s + (job.training_s or 0)
        job_ids, training_s = asyncio.run(_train_models(cluster, jobs, options, stall_timeout_s, display))
        status, results = asyncio.run(_fetch_results(cluster, job_ids))
    reports = []
    for (job_results, rounds), directory in zip(results, options.result_directories, strict=True):
        report = build_report(
            status,
            job_results.model,
            rounds,
            dataset.test,
            is_synthetic=options.source_path is None,
            initial_key_age_s=federation.key.initial_age_s,
            training_s=training_s,
        )
        write_results(directory, report, build_job_report(*job_results), job_results.model)
        _describe_report(report, directory, f"{report.job.name}: " * (len(jobs) > 1), display)
        reports.append(report)
    if len(reports) > 1:
        write_report(options.output_directory, JobReports(jobs=reports))
    display.print_line(f"The cluster has stopped. To see its dashboard again: padsum up {options.output_directory}")


def _get_job(federation: Federation) -> JobSpec:
    if federation.job is None or not federation.job.has_data:
        raise ConfigError("job.backbone: the demo trains on its own data; use `padsum up` and `padsum job start`")
    return federation.job


def _check_options(options: DemoOptions) -> None:
    federation = options.build_federation()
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
    paths += [path for path in options.result_directories if path != directory]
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
    job = _get_job(options.build_federation())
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
    job = _get_job(options.build_federation())
    parts = partition_dataset(assume_views(dataset, job.selection.views), options.hospital_count, options.seed)
    for part, data_directory in zip(parts, options.hospital_data_directories, strict=True):
        save_dataset(data_directory, part)
    sizes = [len(part.train) for part in parts]
    display.print_line(
        f"Split: {sum(sizes):,} training images, {min(sizes)} to {max(sizes)} per hospital; "
        f"{len(dataset.test):,} test images are held out. Backbone: {dataset.backbone}."
    )
    return dataset


def _describe_federation(federation: Federation, jobs: Sequence[JobSpec], display: Display) -> None:
    policy, supply, job = federation.get_policy(), federation.key, jobs[0]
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
    for job in jobs if len(jobs) > 1 else ():
        cohort = format_ids("hospital", job.hospital_ids, MAX_HOSPITAL_COUNT) if job.hospital_ids else "all hospitals"
        display.print_line(f"Job {job.name}: {cohort}.")


async def _train_models(
    cluster: LocalCluster, jobs: Sequence[JobSpec], options: DemoOptions, stall_timeout_s: float, display: Display
) -> tuple[list[str], float]:
    """Return the job IDs, and the time until all have finished."""
    async with OperatorClient(cluster.load_operator_config()) as client:
        training = Training(cluster, client, stall_timeout_s, display.print_line)
        with display.show_progress("Hospitals connected") as report_progress:
            await training.start_jobs(
                jobs, lambda status, _: report_progress(count_connected_hospitals(status), options.hospital_count)
            )
        started_at, evaluated_round_count = time.monotonic(), 0
        with display.show_progress("Rounds") as report_progress:

            def report_job(status: FederationStatus, _: Sequence[JobInfo]) -> None:
                nonlocal evaluated_round_count
                report_progress(status.job.round_count if status.job else 0, jobs[0].rounds, describe_wait(status))
                for evaluation in status.job.evaluations if status.job else ():
                    if evaluation.round_count > evaluated_round_count:
                        evaluated_round_count = evaluation.round_count
                        auc_text = evaluation.format_mean_auc()
                        display.print_line(f"After round {evaluation.round_count}: validation AUC {auc_text}")

            def report_jobs(_: FederationStatus, infos: Sequence[JobInfo]) -> None:
                detail = "  ".join(f"{info.name} {info.round_count}/{info.planned_round_count}" for info in infos)
                report_progress(sum(info.round_count for info in infos), sum(job.rounds for job in jobs), detail)

            dropouts = Dropouts(cluster, options.dropout_count, options.seed)
            await training.finish_jobs(dropouts, report_jobs if len(jobs) > 1 else report_job)
    return training.job_ids, time.monotonic() - started_at


async def _fetch_results(
    cluster: LocalCluster, job_ids: Sequence[str]
) -> tuple[FederationStatus, list[tuple[JobResults, list[RoundInfo]]]]:
    results = []
    async with OperatorClient(cluster.load_operator_config()) as client:
        for job_id in job_ids:
            job_results, before_index = await fetch_job_results(client, job_id), None
            rounds: list[RoundInfo] = []
            while page := await client.get_rounds(MAX_ROUND_COUNT, before_index, job_results.origin.job_number):
                rounds, before_index = rounds + page, page[-1].entry_index
            results.append((job_results, rounds))
        return await client.get_status(), results


def _describe_report(report: DemoReport, output_directory: Path, prefix: str, display: Display) -> None:
    kind = "synthetic " if report.is_synthetic else ""
    for line in (
        f"Saved {report.saved_rounds} rounds ({report.abandoned_rounds} abandoned) in {report.training_s:.0f} s, with "
        f"{report.mean_participants:.1f} hospitals and {report.key_bytes_per_round / 1e6:.1f} MB of key per round.",
        f"Test AUC on {report.test_examples:,} {kind}images: {_format_auc(report.test_auc)}",
        f"Wrote {output_directory / REPORT_FILE_NAME} and {output_directory / MODEL_FILE_NAME}.",
        f"Metrics and plots: {output_directory / PAGE_FILE_NAME}",
    ):
        display.print_line(prefix + line)


def _format_auc(auc: float | None) -> str:
    return "unavailable" if auc is None else f"{auc:.3f}"
