"""Turns a user's module into a graph of PyTorch's own operators, so that none of the user's code runs on a record.

Such a graph keeps no state between records, and a record cannot make it hang or exit.
"""

from collections.abc import Callable
from typing import Any, Final, TypeVar, cast

import torch
from torch.fx.experimental.proxy_tensor import make_fx
from torch.utils import _pytree as pytree

from padsum.learning.trainer import TrainerError

_TRUSTED_NAMESPACES: Final = ("aten", "prims", "torchvision")

Function = TypeVar("Function", bound=Callable[..., Any])


def trace_function(
    function: Function, create_arguments: Callable[[], tuple[Any, ...]]
) -> tuple[Function, torch.fx.Graph]:
    """Return `function` as a graph, for the shapes of `create_arguments()`, whose values must differ between calls."""
    module = make_fx(lambda *arguments: function(*arguments))(*create_arguments())
    for node in module.graph.nodes:
        if getattr(node.target, "namespace", "aten") not in _TRUSTED_NAMESPACES:
            raise TrainerError(f"the model calls the custom operator {node.target}; use only PyTorch's own")
    graph = torch.inference_mode()(module.forward)
    arguments, results = create_arguments(), []
    for candidate in (function, graph):
        with torch.random.fork_rng():
            torch.manual_seed(0)
            results.append(pytree.tree_leaves(candidate(*pytree.tree_map(torch.clone, arguments))))
    for expected, actual in zip(*results, strict=True):
        if (actual - expected).nan_to_num().norm() > 1e-3 * expected.nan_to_num().norm() + 1e-6:
            raise TrainerError("the model computes outside of PyTorch's operators, or keeps state between calls")
    return cast(Function, graph), module.graph
