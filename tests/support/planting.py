"""Plants a bug by wrapping a function of the product. A bug depends on its name and signature, not on its text."""

import pkgutil


def plant_wrappers(monkeypatch, wrappers):
    """`wrappers` maps names below `padsum` to functions that get the original function, then its arguments."""
    for name, wrapper in wrappers.items():
        monkeypatch.setattr(f"padsum.{name}", _bind_wrapper(wrapper, pkgutil.resolve_name(f"padsum.{name}")))


def return_constant(value):
    return lambda *arguments, **options: value


def _bind_wrapper(wrapper, function):
    return lambda *arguments, **options: wrapper(function, *arguments, **options)
