"""What a simulation or a benchmark replaces in a hospital's daemon."""

import contextlib
import os
import ssl
import threading
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from padsum.config.keys import KeySettings
from padsum.config.nodes import HospitalConfig
from padsum.hospital.ledger_copies import add_former_ids, open_ledger
from padsum.hospital.site import Site
from padsum.journaled_file import FileAppender
from padsum.keys.client import KeyClient
from padsum.learning.contributor import Contributor
from padsum.learning.job import JobSpec
from padsum.learning.model import GlobalModel, load_model
from padsum.learning.site import LearningSite
from padsum.learning.trainer import Plugin
from padsum.protocol.model import Model
from padsum.protocol.signing import Signer
from padsum.storage import FileWriter, append_durably, lock_directory, rewrite_durably
from padsum.transport.tls import Credentials, create_client_context

TrainerSelector = Callable[[JobSpec], Plugin | None]


def open_learning_site(config: HospitalConfig, get_trainer: TrainerSelector) -> LearningSite:
    """Return it without data sets, which a DatasetCatalog loads."""
    settings, ledger = add_former_ids(config), open_ledger(config)
    return LearningSite(settings, config.policy, config.data_directory, config.hospital_id, {}, get_trainer, ledger)


def _start_thread(function: Callable[[], None]) -> None:
    """A daemon thread, unlike an executor's, does not delay the exit of the process."""
    threading.Thread(target=function, name="training", daemon=True).start()


@dataclass(frozen=True)
class HospitalEnvironment:
    """Without `create_site` there is no administrator and no stored data set.

    `get_training_delay` lengthens each computation, but occupies no training worker.
    """

    create_key_client: Callable[[int, KeySettings, Credentials, Path, Signer], KeyClient] = KeyClient
    random_bytes: Callable[[int], bytes] = os.urandom
    start_thread: Callable[[Callable[[], None]], object] = _start_thread
    create_tls_context: Callable[[Credentials], ssl.SSLContext] = create_client_context
    load_model: Callable[[bytes], Model] = load_model
    write_file: FileWriter = rewrite_durably
    append_file: FileAppender = append_durably
    lock_directory: Callable[[Path], contextlib.AbstractContextManager[None]] = lock_directory
    create_site: Callable[[HospitalConfig], Site] | None = None
    create_learning_site: Callable[[HospitalConfig, TrainerSelector], LearningSite] = open_learning_site
    create_contributor: Callable[[LearningSite], Contributor] = Contributor
    get_trainer: TrainerSelector = lambda _: None
    get_training_delay: Callable[[GlobalModel], float] = lambda _: 0.0
