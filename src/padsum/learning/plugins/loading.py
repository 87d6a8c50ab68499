"""Loading of a trainer by import path, in the calling process."""

import contextlib
import importlib
import sys
from importlib.machinery import PathFinder
from itertools import takewhile
from pathlib import Path
from types import ModuleType
from typing import Any

import numpy as np

from padsum.formatting import format_missing_extra
from padsum.learning.job import FLOWER_PREFIX, MODULE_PREFIX, is_module_path
from padsum.learning.plugins.module_cache import find_project_file, has_source, resolve_source
from padsum.learning.trainer import Plugin, PluginSetupError, Trainer, TrainerContext, TrainerError


def load_trainer(import_path: str, context: TrainerContext) -> Plugin:
    """Create the trainer that `MODULE:FACTORY` or `FILE.py:FACTORY` names, optionally after `torch:` or `flower:`.

    This runs arbitrary code. `import_path` must come from the local configuration, never from a job or a model file.
    """
    trainer = _create_trainer(import_path, context)
    # The check would create a client in the process that each call forks. Such a trainer checks its arrays in the call.
    needs_process_per_call = getattr(trainer, "needs_process_per_call", False)
    if context.parameter_count is not None and isinstance(trainer, Trainer) and not needs_process_per_call:
        # A hospital needs no initial parameters, and may lack the file that they come from.
        count = context.parameter_count
        with contextlib.suppress(Exception):
            count = np.size(trainer.get_initial_parameters())
        if count != context.parameter_count:
            raise TrainerError(f"the job has {context.parameter_count} parameters, but this trainer has {count}")
    return trainer


def _create_trainer(import_path: str, context: TrainerContext) -> Plugin:
    if import_path.startswith(FLOWER_PREFIX) and import_path.count(":") > 1:
        try:
            from padsum.learning.plugins.flower import create_flower_trainer
        except ModuleNotFoundError as error:
            raise PluginSetupError(format_missing_extra(error, "flower")) from error
        module, target = _import_attribute(import_path.removeprefix(FLOWER_PREFIX))
        source_path = getattr(module, "__file__", None)
        return create_flower_trainer(target, context, Path(source_path) if source_path else None)
    if is_module_path(import_path):
        try:
            from padsum.learning.pytorch.trainer import ModuleTrainer
        except ModuleNotFoundError as error:
            raise PluginSetupError(format_missing_extra(error, "torch")) from error
        return ModuleTrainer(import_object(import_path.removeprefix(MODULE_PREFIX)), context)
    trainer = import_object(import_path)(context)
    if not isinstance(trainer, Trainer):
        raise TrainerError(
            f"the factory returned a {type(trainer).__name__}, which lacks get_initial_parameters, train or predict"
            + (f"; for a torch.nn.Module, write {MODULE_PREFIX}{import_path}" if hasattr(trainer, "forward") else "")
        )
    return trainer


def get_module_name(import_path: str) -> str:
    """Return the MODULE or FILE.py of `import_path`."""
    return import_path.rpartition(":")[0].removeprefix(FLOWER_PREFIX).removeprefix(MODULE_PREFIX)


def import_object(import_path: str) -> Any:
    return _import_attribute(import_path)[1]


def _import_attribute(import_path: str) -> tuple[ModuleType, Any]:
    module_name, _, attribute_name = import_path.rpartition(":")
    if not module_name or not attribute_name.isidentifier():
        raise PluginSetupError("an import path has the form MODULE:NAME or FILE.py:NAME")
    is_file = module_name.endswith(".py")
    module = _import_file(Path(module_name).expanduser()) if is_file else importlib.import_module(module_name)
    if not hasattr(module, attribute_name):
        raise PluginSetupError(f"{module_name} does not define {attribute_name}")
    return module, getattr(module, attribute_name)


def _import_file(path: Path) -> ModuleType:
    """The file can import the modules next to it, as a script can, and its own package, as under Flower."""
    if not has_source(path := resolve_source(path)):
        raise PluginSetupError(f"{path} does not exist")
    packages = list(takewhile(lambda item: item.name.isidentifier() and has_source(item / "__init__.py"), path.parents))
    if packages and PathFinder.find_spec(packages[-1].name, [str(path.parent)]):
        packages = []  # A module next to the file has the package's name.
    sys.path[:0] = map(str, (path.parent, path.parents[len(packages)]))
    # A Flower project's package needs no __init__.py.
    if project_path := find_project_file(path):
        sys.path.append(str(project_path.parent))
    module = importlib.import_module(".".join([*(item.name for item in reversed(packages)), path.stem]))
    if Path(module.__file__ or "") != path:
        raise PluginSetupError(f"{path} has the same name as the module {module.__file__}; rename it")
    return module
