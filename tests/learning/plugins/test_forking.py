"""Each call of a Flower `client_fn` has a process of its own."""

import random
import tempfile
from contextlib import ExitStack, closing

import numpy as np
import pytest

from padsum.learning.job import JobSpec
from padsum.learning.plugins.hosting import PluginHost
from padsum.learning.plugins.isolation import IsolatedTrainer
from padsum.learning.progress import JobProgress
from padsum.learning.settings import LearningSettings
from padsum.learning.trainer import Examples, TrainerContext, TrainerError
from tests.support.known_issues import KnownIssueError, mark_known_issue
from tests.support.learning import NO_PRIVACY

pytest.importorskip("flwr")

CLIENT_SOURCE = """
import concurrent.futures, fcntl, multiprocessing, os, tempfile
import numpy as np
from flwr.client import NumPyClient
from flwr.common import ConfigRecord

CACHE = tempfile.TemporaryDirectory(prefix="module-cache-")
POOL = concurrent.futures.ThreadPoolExecutor(1)
np.random.seed(0)
{statement}

class Client(NumPyClient):
    def __init__(self, context):
        multiprocessing.set_start_method("spawn")  # This works once per process.
        self.lock_file, self.step, self.state = open(__file__ + ".lock", "w"), 1.0, context.state
        fcntl.flock(self.lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        self.cache, self.cycle = tempfile.TemporaryDirectory(prefix="client-cache-"), self

    def get_parameters(self, config):
        return [np.zeros(4)]

    def fit(self, arrays, config):
        self.step /= POOL.submit(int, 2).result()
        self.state["calls"] = ConfigRecord(dict(count=self.state.get("calls", dict(count=0))["count"] + 1))
        if arrays[0].any():
            os.kill(os.getpid(), 9)
        return [np.array([self.step, self.state["calls"]["count"], config["server_round"], np.random.rand()])], 1, {{}}
"""
SEEDED_CLIENT_STATEMENT = """
import random
random.seed(42)

class SeededClient(NumPyClient):
    def __init__(self, context):
        self.split_value = random.random()

    def get_parameters(self, config):
        return [np.zeros(4)]

    def fit(self, arrays, config):
        return [np.array([self.split_value, random.random(), 0, 0])], 1, {}
"""
GENERATOR_CLIENT_STATEMENT = """
class GeneratorClient(NumPyClient):
    def __init__(self, context):
        pass

    def get_parameters(self, config):
        return [np.zeros(4)]

    def fit(self, arrays, config):
        return [np.array([generator.random() for generator in generators])], 1, {}
"""
EXAMPLES = Examples(np.empty((0, 0), np.float32), np.empty((0, 0), np.int8))


@pytest.fixture
def open_trainer(tmp_path):
    def open_trainer(statement="", name="Client"):
        (path := tmp_path / "client.py").write_text(CLIENT_SOURCE.format(statement=statement))
        context = TrainerContext(0, (), hospital_id=0, parameter_count=4)
        return stack.enter_context(closing(IsolatedTrainer(f"flower:{path}:{name}", context, 60)))

    with ExitStack() as stack:
        yield open_trainer


def train_round(trainer, round_number):
    trainer.start_round(round_number)
    return trainer.train(np.zeros(4, np.float32), EXAMPLES, round_number).tolist()


@pytest.mark.parametrize("statement", ["", "POOL.submit(int).result()"], ids=["fork", "thread at import"])
def test_each_fit_has_a_new_client_and_the_state_of_the_last_successful_one(open_trainer, statement):
    trainer = open_trainer(statement)
    assert [train_round(trainer, number)[:3] for number in (5, 6)] == [[0.5, 1, 5], [0.5, 2, 6]]
    with pytest.raises(TrainerError, match="ended with status -9"):
        trainer.train(np.ones(4, np.float32), EXAMPLES, 0)
    assert train_round(trainer, 7)[:3] == [0.5, 3, 7]


def test_forks_do_not_repeat_random_numbers(open_trainer):
    trainer = open_trainer()
    assert train_round(trainer, 1)[3] != train_round(trainer, 2)[3]


def test_temporary_directories_end_with_their_client_or_process(open_trainer, tmp_path, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    train_round(trainer := open_trainer(), 1)
    assert [path.name.split("-")[0] for path in tmp_path.rglob("*-cache-*")] == ["module"]
    trainer.close()
    assert not list(tmp_path.rglob("*-cache-*"))


def test_python_generator_keeps_its_seed_until_fit(open_trainer):
    trainer = open_trainer(SEEDED_CLIENT_STATEMENT, "SeededClient")
    first, second = train_round(trainer, 1), train_round(trainer, 2)
    assert first[0] == second[0] == np.float32(random.Random(42).random()) and first[1] != second[1]


def test_only_seeded_generators_of_the_import_repeat_their_numbers(open_trainer):
    statement = "from numpy.random import *\ngenerators = default_rng(), default_rng(), RandomState(), default_rng(42)"
    trainer = open_trainer(statement + GENERATOR_CLIENT_STATEMENT, "GeneratorClient")
    first, second = train_round(trainer, 1), train_round(trainer, 2)
    assert len({*first[:3], *second[:3]}) == 6
    assert first[3] == second[3] == np.float32(np.random.default_rng(42).random())


def test_large_fixed_seeds_repeat_their_numbers(open_trainer):
    pytest.importorskip("torch")
    statement = """
import torch, types
def wrap(generator):
    return types.SimpleNamespace(random=lambda: torch.rand(1, generator=generator).item())
generators = [np.random.default_rng(2**127 + 5), *np.random.default_rng(2**100).spawn(1)]
generators += [wrap(torch.Generator().manual_seed(0xDEADBEEFCAFEBABE)), np.random.default_rng().spawn(1)[0]]
"""
    trainer = open_trainer(statement + GENERATOR_CLIENT_STATEMENT, "GeneratorClient")
    assert np.equal(train_round(trainer, 1), train_round(trainer, 2)).tolist() == [True, True, True, False]


def test_only_seeded_python_generators_of_the_import_repeat_their_numbers(open_trainer):
    statement = "from random import *\ngenerators = Random(), Random(None), Random(0), Random()\ngenerators[3].seed(0)"
    trainer = open_trainer(statement + GENERATOR_CLIENT_STATEMENT, "GeneratorClient")
    first, second = train_round(trainer, 1), train_round(trainer, 2)
    assert len({*first[:2], *second[:2]}) == 4
    assert {*first[2:], *second[2:]} == {float(np.float32(random.Random(0).random()))}


def test_copies_of_a_seeded_python_generator_repeat_their_numbers(open_trainer):
    statement = "import copy, random\ngenerators = [copy.deepcopy(random.Random(7)) for _ in range(4)]"
    trainer = open_trainer(statement + GENERATOR_CLIENT_STATEMENT, "GeneratorClient")
    assert {*train_round(trainer, 1), *train_round(trainer, 2)} == {float(np.float32(random.Random(7).random()))}


def test_only_seeded_torch_generators_of_the_import_repeat_their_numbers(open_trainer):
    torch = pytest.importorskip("torch")
    statement = """
import torch
class Source:
    def __init__(self, generator):
        self.generators = {"nested": (generator,)}
    def random(self):
        return torch.rand(1, generator=self.generators["nested"][0]).item()
(random_generator := torch.Generator()).seed()
generators = [Source(torch.Generator()), Source(random_generator)]
generators += [Source(torch.Generator().manual_seed(seed)) for seed in (42, -1)]
__import__("gc").collect()
"""
    trainer = open_trainer(statement + GENERATOR_CLIENT_STATEMENT, "GeneratorClient")
    first, second = train_round(trainer, 1), train_round(trainer, 2)
    assert len({*first[:2], *second[:2]}) == 4
    expected = [torch.rand(1, generator=torch.Generator().manual_seed(seed)).item() for seed in (42, -1)]
    assert list(first[2:]) == list(second[2:]) == expected


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="a fork reseeds only generators without a seed")
def test_generator_that_the_import_seeds_with_entropy_does_not_repeat_its_numbers(open_trainer):
    statement = "generators = [np.random.default_rng(list(os.urandom(16))) for _ in range(4)]"
    trainer = open_trainer(statement + GENERATOR_CLIENT_STATEMENT, "GeneratorClient")
    first, second = train_round(trainer, 1), train_round(trainer, 2)
    with mark_known_issue():
        assert first != second


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="the seed's size is taken for its origin")
def test_large_fixed_torch_seed_repeats_its_numbers_beside_a_call_of_seed(open_trainer):
    pytest.importorskip("torch")
    statement = """
import torch, types
torch.Generator().seed()
generator = torch.Generator().manual_seed(0xDEADBEEFCAFEBABE)
generators = [types.SimpleNamespace(random=lambda: torch.rand(1, generator=generator).item())] * 4
"""
    trainer = open_trainer(statement + GENERATOR_CLIENT_STATEMENT, "GeneratorClient")
    first, second = train_round(trainer, 1), train_round(trainer, 2)
    with mark_known_issue():
        assert first == second


@pytest.mark.parametrize("is_suspended", [False, True], ids=["import", "awaited approval"])
def test_state_and_source_last_until_the_job_ends(tmp_path, is_suspended):
    (path := tmp_path / "client.py").write_text(source := CLIENT_SOURCE.format(statement=""))
    job = JobSpec(backbone="none", trainer=f"flower:{path}:Client", privacy=NO_PRIVACY, parameter_count=4)
    progress = JobProgress(job, "ab", 0)
    with closing(PluginHost(LearningSettings(), 0)) as host:
        assert train_round(host.open_plugin(progress), 1)[:2] == [0.5, 1]
        path.write_text(source.replace("int, 2", "int, 4"))
        if is_suspended:
            host.retain_jobs((), {"ab"})
            host.retain_jobs({"ab"})
        else:
            host.restart_plugin("ab")
        assert train_round(host.open_plugin(progress), 2)[:2] == [0.5, 2]
        for job_ids in ((), {"ab"}):
            host.retain_jobs(job_ids)
        assert train_round(host.open_plugin(progress), 3)[:2] == [0.25, 1]
