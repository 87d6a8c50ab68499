"""Whether an opaque plug-in is installed, decided without running any of its code.

That code may read records, even at its import. So only this check may tell the coordinators why a private job fails.
"""

import ast
import contextlib
import hashlib
import importlib
import importlib.util
import sys
from functools import cache
from importlib.machinery import ModuleSpec, PathFinder
from pathlib import Path
from typing import Final

from padsum.formatting import format_missing_extra
from padsum.learning.job import FLOWER_PREFIX
from padsum.learning.plugins.loading import get_module_name
from padsum.learning.trainer import PluginSetupError

# padsum and the libraries of its extras. Any other package may extend `sys.path` when it is imported.
_LIBRARY_NAMES: Final = sys.stdlib_module_names | {
    *("padsum", "numpy", "scipy", "PIL", "pydicom", "safetensors"),
    *("torch", "torchvision", "timm", "transformers", "flwr", "onnx", "onnxruntime"),
}


def check_installation(import_path: str) -> None:
    """Raise PluginSetupError if the plug-in's module is missing, or one that its file imports at its start."""
    importlib.invalidate_caches()
    if import_path.startswith(FLOWER_PREFIX) and import_path.count(":") > 1 and _find_spec("flwr", []) is None:
        raise PluginSetupError(format_missing_extra(ModuleNotFoundError(name="flwr"), "flower"))
    if (module_name := get_module_name(import_path)).endswith(".py"):
        path = Path(module_name).expanduser().resolve()
        if not path.is_file():
            raise PluginSetupError(f"trainer {import_path!r} is not installed: {path} does not exist")
        directories = [Path.cwd(), *path.parents]
    else:
        package_name, *names = module_name.split(".")
        if (spec := _find_spec(package_name, directories := [Path.cwd()])) is None:
            raise PluginSetupError(f"trainer {import_path!r} is not installed: no module is named {package_name!r}")
        if names or not spec.has_location:
            return  # A package's own code runs before its modules are searched.
        path = Path(str(spec.origin))
    for name in _list_leading_imports(path):
        if _find_spec(name, directories) is None:
            raise PluginSetupError(f"trainer {import_path!r} imports the module {name!r}, which is not installed")
        if name not in _LIBRARY_NAMES:
            return


def hash_worker_code() -> bytes:
    """Return a digest of the installed files of `padsum.learning`, from which each plug-in's process starts."""
    digest = hashlib.sha256()
    for path in sorted(Path(__file__).parents[1].rglob("*.py")):
        with contextlib.suppress(FileNotFoundError):  # An installation is under way.
            digest.update(path.read_bytes())
    return digest.digest()


@cache
def get_initial_code_hash() -> bytes:
    """Return `hash_worker_code` as of this process's first call."""
    return hash_worker_code()


def _find_spec(name: str, directories: list[Path]) -> ModuleSpec | None:
    """`name` is that of a top-level module, whose search imports nothing."""
    try:
        return PathFinder.find_spec(name, list(map(str, directories))) or importlib.util.find_spec(name)
    except ValueError:  # A loaded module need not have a spec.
        return ModuleSpec(name, None) if name else None


def _list_leading_imports(path: Path) -> list[str]:
    """Return the top-level modules up to the first other kind of statement, which could extend `sys.path`."""
    names: list[str] = []
    if path.name != "__init__.py" and path.with_name("__init__.py").exists():
        return names  # That file runs first.
    with contextlib.suppress(SyntaxError, ValueError):  # The module is compiled, or its loading will fail.
        for statement in ast.parse(path.read_bytes()).body:
            match statement:
                case ast.Import(aliases):
                    names += (alias.name for alias in aliases)
                case ast.ImportFrom(module=str(module), level=0):
                    names.append(module)
                case ast.Expr(ast.Constant()):
                    pass
                case _:
                    break
    return [name.partition(".")[0] for name in names]
