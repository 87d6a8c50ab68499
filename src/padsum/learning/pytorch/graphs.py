"""A module's computations on batches of one size, traced for one device."""

import copy
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any, Self

import torch
from torch import Tensor
from torch.func import vmap

from padsum.learning.pytorch.gpu_checks import check_assertions, check_row_independence
from padsum.learning.pytorch.gradients import GradientClipper, Tensors
from padsum.learning.pytorch.network import Network
from padsum.learning.pytorch.tracing import Function, trace_function
from padsum.learning.trainer import TrainerError


@contextmanager
def load_for_inference(network: Network, tensors: Tensors) -> Iterator[None]:
    network.load_state_dict(tensors, strict=False)
    with torch.no_grad(), network.use_evaluation_mode():
        yield


class BatchGraphs:
    """Arguments and results are on `device`. The two inference graphs follow `load_for_inference(self.network)`.

    `draw_tensors` returns random trained tensors, `input_shape` is that of a batch, `stem_shape` of its stem output.
    """

    def __init__(
        self,
        clipper: GradientClipper,
        draw_tensors: Callable[[], Tensors],
        input_shape: tuple[int, ...],
        stem_shape: tuple[int, ...],
        label_count: int,
    ) -> None:
        self.network = network = clipper.network
        self.device = network.center.device
        self._clipper, self._draw_tensors, self._label_count = clipper, draw_tensors, label_count
        self._input_shape, self._stem_shape = input_shape, stem_shape
        self._graphs: list[torch.fx.Graph] = []
        with torch.no_grad():
            self.compute_gradients = self._trace(clipper.compute_gradients, self._draw_gradient_arguments)
            self.run_stem = self._trace(
                vmap(lambda row: network.run_stem(row[None])[0]), lambda: (torch.rand(input_shape, device=self.device),)
            )
            with network.use_evaluation_mode():
                self.compute_features = self._trace_inference(network.compute_unit_features)
                self.compute_logits = self._trace_inference(network)

    def copy_to_device(self, device: torch.device) -> Self:
        """Raise TrainerError, or PyTorch's own error, unless a row's results on `device` depend on that row alone."""
        self._check_assertions()
        clipper = copy.deepcopy(self._clipper)
        clipper.move_to_device(device)
        result = type(self)(clipper, self._draw_tensors, self._input_shape, self._stem_shape, self._label_count)
        result._check_assertions()
        tensors, rows, labels = result._draw_gradient_arguments()
        images = torch.rand(self._input_shape, device=device)
        check_row_independence(lambda batch: result.compute_gradients(tensors, batch, labels), rows)
        check_row_independence(result.run_stem, images)
        check_row_independence(result.compute_logits, rows)
        expected = self.compute_logits(self.run_stem(images.cpu().clone()))
        if not torch.allclose(
            result.compute_logits(result.run_stem(images)).cpu(), expected, 1e-2, 1e-2, equal_nan=True
        ):
            raise TrainerError("its logits differ from those on the CPU")
        return result

    def _check_assertions(self) -> None:
        for graph in self._graphs:
            check_assertions(graph)

    def _draw_gradient_arguments(self) -> tuple[Tensors, Tensor, Tensor]:
        tensors = {name: tensor.to(self.device) for name, tensor in self._draw_tensors().items()}
        labels = torch.randint(-1, 2, (self._input_shape[0], self._label_count), device=self.device).float()
        return tensors, torch.rand(self._stem_shape, device=self.device), labels

    def _trace_inference(self, function: Callable[[Tensor], Tensor]) -> Callable[[Tensor], Tensor]:
        compute_rows: Callable[[Tensor], Tensor] = vmap(lambda row: function(row[None])[0], randomness="different")
        return self._trace(compute_rows, lambda: (torch.rand(self._stem_shape, device=self.device),))

    def _trace(self, function: Function, create_arguments: Callable[[], tuple[Any, ...]]) -> Function:
        traced, graph = trace_function(function, create_arguments)
        self._graphs.append(graph)
        return traced
