"""What a module must satisfy to run on a GPU. No check reads a record. See journal/decisions/gpu.md."""

import re
from collections.abc import Callable
from typing import Any, Final

import torch
from torch import Tensor, fx
from torch.utils import _pytree as pytree

from padsum.learning.trainer import TrainerError

# A failed assertion in a CUDA kernel fails every later call of the process, so one record would cost all others.
_ASSERTS_ON_INDICES: Final = re.compile(
    r"index|gather|scatter|embedding|take|put|one_hot|unpool|repeat_interleave|bincount|nll_loss|margin_loss|ctc_loss"
)
_ASSERTS_ON_VALUES: Final = re.compile(
    r"assert|binary_cross_entropy(_backward)?\.|bernoulli_?\.(default|Tensor)|multinomial|poisson|binomial|\.normal\.|linalg_(?!vector_norm)"
)


def check_assertions(graph: fx.Graph) -> None:
    """Raise TrainerError if an argument of `graph` reaches an operand that a CUDA kernel asserts on."""
    dependent_nodes: set[fx.Node] = set()
    for node in graph.nodes:
        operands = dependent_nodes.intersection(node.all_input_nodes)
        if operands or node.op == "placeholder":
            dependent_nodes.add(node)
        if operands and node.op == "call_function" and hasattr(node.target, "namespace"):
            values = pytree.tree_leaves([item.meta.get("val") for item in operands])
            has_indices = not all(isinstance(item, Tensor) and item.is_floating_point() for item in values)
            name = str(node.target)
            if _ASSERTS_ON_VALUES.search(name) or (has_indices and _ASSERTS_ON_INDICES.search(name)):
                raise TrainerError(f"one record could fail an assertion in {name}")


def check_row_independence(compute_batch: Callable[[Tensor], Any], batch: Tensor) -> None:
    """Raise TrainerError if a bit of a row's results changes with the other rows, or between two calls."""

    def compute_results(rows: Tensor) -> list[Tensor]:
        with torch.random.fork_rng([batch.device] if batch.is_cuda else []):
            torch.manual_seed(0)
            return list(pytree.tree_leaves(compute_batch(rows.clone())))

    expected_results = compute_results(batch)
    for start, factor in ((0, 1e3), (1, 1e3), (0, torch.nan)):
        rows = batch.clone()
        rows[1 - start :: 2] *= factor
        for actual, expected in zip(compute_results(rows), expected_results, strict=True):
            if not torch.allclose(actual[start::2], expected[start::2], 0, 0, equal_nan=True):
                raise TrainerError("a row's result depends on the other rows of its batch")
