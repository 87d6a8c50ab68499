"""Runs one call of a plug-in in a fork of the worker, so that nothing but its result outlives the call."""

import gc
import importlib
import os
import random
import re
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import cache
from typing import Any
from unittest import mock
from weakref import WeakValueDictionary

import numpy as np
import psutil

from padsum.learning.plugins.module_cache import pinned_sources
from padsum.learning.trainer import TrainerError

# `torch.Generator.seed` takes 64 bits from the operating system, and cannot be patched. So such a seed counts as none
# only if the plug-in's source has that call. The highest values are negative seeds.
_TORCH_SYSTEM_SEEDS = range(2**48, 2**64 - 2**48)
_SEED_CALL_PATTERN = re.compile(rb"\.seed\(\s*\)")

# By `id`, since a subclass may be unhashable.
_unseeded_python_generators: WeakValueDictionary[int, random.Random] = WeakValueDictionary()
# What `secrets.randbits` has returned, from which NumPy takes the entropy of a generator without a seed.
_system_seeds: set[int] = set()


@contextmanager
def record_unseeded_generators() -> Iterator[None]:
    """Record each `random.Random` and NumPy seed from the operating system. No generator's state shows that."""
    set_seed, set_state = random.Random.seed, random.Random.setstate

    def read_and_record(size: int) -> bytes:
        _system_seeds.add(int.from_bytes(content := os.urandom(size)))
        return content

    def seed_and_record(generator: random.Random, a: Any = None, version: int = 2) -> None:
        set_seed(generator, a, version)
        _unseeded_python_generators.pop(id(generator), None)
        if a is None:
            _unseeded_python_generators[id(generator)] = generator

    def set_state_and_record(generator: random.Random, state: Any) -> None:
        set_state(generator, state)  # A copy is created without a seed, and then gets its state.
        _unseeded_python_generators.pop(id(generator), None)

    with (
        mock.patch.multiple(random.Random, seed=seed_and_record, setstate=set_state_and_record),
        mock.patch("random._urandom", read_and_record),
    ):
        yield


def preload_libraries() -> None:
    """Import what PyTorch would import for the first optimizer of every fork, which takes over a second."""
    if "torch" in sys.modules:
        with suppress(ImportError):
            importlib.import_module("torch._dynamo")


def is_fork_safe() -> bool:
    """Return whether this process has no thread that a fork would lack, such as those of CUDA, OpenMP or a pool."""
    _run_child(lambda: None)  # OpenBLAS stops its threads before a fork, and restarts them on demand.
    return psutil.Process().num_threads() == 1


def run_forked(compute: Callable[[], bytes]) -> bytes:
    """Return the result of `compute` in a child process. Raise TrainerError if that ends without one."""
    random_state = random.getstate()
    _find_unseeded_generators()  # The child freezes its objects, and would find none.
    _find_unseeded_torch_generators()
    # Unlike a pipe, a file needs no end-of-file, which the descendants of a crashed child would withhold.
    with open(os.memfd_create("result"), "w+b") as file:

        def write_result() -> None:
            random.setstate(random_state)  # Python reseeds a fork, which would undo the plug-in's own seed.
            file.write(compute())
            file.flush()
            gc.collect()  # Finalizers flush the client's files and delete its temporary ones.
            for process in psutil.Process().children(recursive=True):
                with suppress(psutil.NoSuchProcess):
                    process.terminate()

        exit_status = _run_child(write_result)
        file.seek(0)
        if exit_status or not (result := file.read()):
            raise TrainerError(f"the process ended with status {exit_status}")
        return result


def seed_global_generators(seed: int) -> None:
    """Every fork inherits the same generator states, and would repeat one order of batches and one dropout mask."""
    random.seed(seed)
    np.random.seed(seed)
    if torch := sys.modules.get("torch"):
        torch.manual_seed(seed)
    for generator in _find_unseeded_generators():
        generator.state = type(generator)().state
    for python_generator in list(_unseeded_python_generators.values()):
        random.Random.seed(python_generator)
    for torch_generator in _find_unseeded_torch_generators():
        torch_generator.seed()


@cache
def _find_unseeded_generators() -> list[np.random.BitGenerator]:
    """Return the NumPy generators that imports have created without a seed. In Flower, no two calls share draws."""
    # Unlike `isinstance`, `type` runs no code of a proxy or a lazy module.
    generators = (item for item in gc.get_objects() if issubclass(type(item), np.random.BitGenerator))
    return [
        item
        for item in generators
        if isinstance(entropy := getattr(item.seed_seq, "entropy", None), int) and entropy in _system_seeds
    ]


@cache
def _find_unseeded_torch_generators() -> list[Any]:
    """Return the `torch.Generator` objects of the imports that have the default seed, or one from `seed()`."""
    if not (torch := sys.modules.get("torch")):
        return []
    generators: dict[int, Any] = {}
    containers = gc.get_objects()
    while containers:
        # The collector tracks neither a generator, nor a tuple or dict that holds only such objects.
        items = [item for item in gc.get_referents(*containers) if not gc.is_tracked(item)]
        generators |= {id(item): item for item in items if type(item) is torch.Generator}
        containers = list({id(item): item for item in items if type(item) is dict or type(item) is tuple}.values())
    generators.pop(id(torch.default_generator), None)
    default_seed = torch.Generator().initial_seed()
    seeds = ((item, item.initial_seed()) for item in generators.values())
    calls_seed = any(map(_SEED_CALL_PATTERN.search, pinned_sources.values()))
    return [item for item, seed in seeds if seed == default_seed or (calls_seed and seed in _TORCH_SYSTEM_SEEDS)]


def _run_child(function: Callable[[], None]) -> int:
    """Return the exit status of a child process that calls `function`."""
    if process_id := os.fork():
        return os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
    try:
        gc.freeze()  # A collection would copy the parent's pages, and finalize its garbage.
        function()
        os._exit(0)
    finally:
        os._exit(1)
