"""A hospital's plug-in processes, one per job."""

import dataclasses
import logging
import threading
from collections.abc import Collection
from typing import Any, TypeAlias

from msgspec.structs import replace
from numpy.typing import NDArray

from padsum.learning.admission import JobRefusedError
from padsum.learning.job import JobSpec
from padsum.learning.plugins.deadline import DeadlineTrainer
from padsum.learning.plugins.installation import check_installation, get_initial_code_hash, hash_worker_code
from padsum.learning.plugins.isolation import IsolatedTrainer, PluginMemory
from padsum.learning.progress import JobProgress
from padsum.learning.settings import LearningSettings
from padsum.learning.trainer import PluginSetupError, TrainerError, create_context, describe_plugin

HostedPlugin: TypeAlias = IsolatedTrainer | DeadlineTrainer

logger = logging.getLogger(__name__)


class PrivateModuleTrainer(IsolatedTrainer):
    """One process suffices for a module, which runs as a graph on batches of a fixed shape.

    No record can end that process, but the cache grows with their number. If running out of memory gave zeros, one
    patient could decide on the whole sum, so a failed call is repeated without the cache.
    """

    def _call_method(self, method_name: str, *arguments: Any, **options: Any) -> NDArray[Any]:
        try:
            return super()._call_method(method_name, *arguments, **options)
        except TrainerError as error:
            if method_name == "loading" or self._is_closed:
                raise
            logger.warning("%s; repeating the call in a new process without a cache", error)
            self._load_request = replace(self._load_request, has_cache=False)
            return super()._call_method(method_name, *arguments, **options)


class PluginHost:
    """Each job loads the plug-in anew, since its code may have changed. Any thread may call the methods."""

    def __init__(self, settings: LearningSettings, hospital_id: int) -> None:
        self._settings = settings
        self._hospital_id = hospital_id
        self._plugins: dict[str, HostedPlugin] = {}
        self._memories: dict[str, PluginMemory] = {}
        self._retained_ids: Collection[str] | None = None
        self._closing_threads: list[threading.Thread] = []
        self._lock = threading.Lock()
        self._code_hash = get_initial_code_hash()

    def get_fixed_duration(self, job: JobSpec) -> float | None:
        """Return when every computation of `job` counts as finished, or None if that follows from measurements."""
        if not (job.has_opaque_plugin and job.privacy.enabled):
            return None
        return max(job.get_training_s(), self._settings.min_training_s or 0.0)

    def open_plugin(self, progress: JobProgress) -> HostedPlugin:
        """Return the plug-in of a job whose trainer the site permits. No record can cause an error here."""
        try:
            self.check_release()
            return self._open_plugin(progress)
        except TrainerError as error:
            error.summary = str(error)
            raise

    def _open_plugin(self, progress: JobProgress) -> HostedPlugin:
        job = progress.job
        with self._lock:
            if self._retained_ids is not None and progress.job_id not in self._retained_ids:
                raise TrainerError(f"job_id={progress.job_id} has ended")
            memory = self._memories.get(progress.job_id) or PluginMemory()
            if is_new := progress.job_id not in self._plugins:
                if job.has_opaque_plugin and progress.job_id not in self._memories:  # Later, its sources are pinned.
                    check_installation(job.trainer)
                self._plugins[progress.job_id] = self._create_plugin(job, memory)
            plugin = self._plugins[progress.job_id]
        if isinstance(plugin, DeadlineTrainer):
            plugin.duration_s = self.get_fixed_duration(job) or plugin.duration_s
        elif is_new and job.has_module:
            self._check_module(progress, plugin)
        with self._lock:
            # Only now, so that a module that the check has refused can be replaced.
            if is_new and self._plugins.get(progress.job_id) is plugin:
                self._memories[progress.job_id] = memory
        return plugin

    def check_release(self, used_plugin: HostedPlugin | None = None) -> None:
        """Raise PluginSetupError if a new plug-in process would run another release than this process.

        Whether a call needs a new process can depend on the records, so this also applies while one is running.
        After a call of `used_plugin`, the time of the error must not show when that call ended.
        """
        if hash_worker_code() != self._code_hash:
            if isinstance(used_plugin, DeadlineTrainer):
                used_plugin.wait_for_finish()
            message = "padsum's files have changed since this hospital's start; restart it to run jobs with a plug-in"
            raise PluginSetupError(message, summary=message)

    def is_open(self, plugin: HostedPlugin) -> bool:
        with self._lock:
            return plugin in self._plugins.values()

    def retain_jobs(self, job_ids: Collection[str], suspended_ids: Collection[str] = ()) -> None:
        """End the processes and running calls of all other jobs, and start none for them. This does not block.

        A job among `suspended_ids` may go on, as after an approval, and so keeps its PluginMemory.
        """
        with self._lock:
            self._retained_ids = job_ids
            self._memories = {
                key: item for key, item in self._memories.items() if key in job_ids or key in suspended_ids
            }
            self._close_plugins(self._plugins.keys() - job_ids)

    def restart_plugin(self, job_id: str) -> None:
        """Have the job's next call start a new process. This does not block."""
        with self._lock:
            self._close_plugins(self._plugins.keys() & {job_id})

    def close(self) -> None:
        self.retain_jobs(())
        for thread in self._closing_threads:
            thread.join()

    def _close_plugins(self, job_ids: Collection[str]) -> None:
        self._closing_threads = [thread for thread in self._closing_threads if thread.is_alive()]
        for job_id in job_ids:
            self._closing_threads.append(threading.Thread(target=self._plugins.pop(job_id).close))
            self._closing_threads[-1].start()

    def _create_plugin(self, job: JobSpec, memory: PluginMemory) -> HostedPlugin:
        settings = self._settings
        context = dataclasses.replace(create_context(job, self._hospital_id), device=settings.device)
        process_type = PrivateModuleTrainer if job.has_module and job.privacy.enabled else IsolatedTrainer
        process = process_type(
            job.trainer, context, settings.trainer_timeout_s, checks_scores=not job.privacy.enabled, memory=memory
        )
        duration_s = self.get_fixed_duration(job)
        return process if duration_s is None else DeadlineTrainer(process, duration_s)

    def _check_module(self, progress: JobProgress, plugin: HostedPlugin) -> None:
        job = progress.job
        try:
            if describe_plugin(plugin).tensors != job.tensors:
                raise JobRefusedError(f"job.tensors differs from the tensors of this hospital's {job.trainer!r}")
        except (TrainerError, JobRefusedError):
            with self._lock:
                self._plugins.pop(progress.job_id, None)
            plugin.close()
            raise
