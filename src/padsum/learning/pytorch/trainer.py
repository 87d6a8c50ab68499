"""A TorchModel as a GradientTrainer."""

import copy
import importlib.util
import io
import logging
import math
import secrets
import warnings
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from itertools import islice
from typing import Any, Final, TypeVar

import numpy as np
import torch
from msgspec import UNSET
from msgspec.structs import replace
from numpy.typing import NDArray
from torch import Tensor, nn
from torch.func import vmap

from padsum.datasets.devices import CPU, open_device
from padsum.errors import ConfigError
from padsum.learning.feature_statistic.estimate import STATISTIC_NAME, read_statistic
from padsum.learning.feature_statistic.values import COUNT_WEIGHT, FEATURE_WEIGHT
from padsum.learning.job import TensorLayout, find_whitened_tensor
from padsum.learning.pytorch.batches import PADDING, RowIndices, assign_batches, compute_batches
from padsum.learning.pytorch.checks import check_network, check_normalization_layers, explain_failure
from padsum.learning.pytorch.fingerprint import (
    check_encoder_fingerprint,
    check_fingerprint,
    check_loss_fingerprint,
    check_output_fingerprint,
    compute_encoder_fingerprint,
    compute_fingerprint,
    compute_loss_fingerprint,
    compute_output_fingerprint,
    list_tensors,
)
from padsum.learning.pytorch.gradients import SUMMED_WEIGHT_NAME, GradientClipper, Tensors
from padsum.learning.pytorch.graphs import BatchGraphs, load_for_inference
from padsum.learning.pytorch.network import Network, TorchModel, record_default_weights
from padsum.learning.trainer import (
    ClipSettings,
    FloatArray,
    Inputs,
    ModelDescription,
    PluginSetupError,
    TrainerContext,
    TrainerError,
)
from padsum.learning.whitening import Whitening

MAX_CACHE_BYTES: Final = 4 * 2**30
# Larger batches need more padding, and smaller ones more calls (journal/decisions/patient-independence.md).
_MAX_BATCH_SIZE: Final = 128
_BATCH_INPUT_COUNT: Final = 2**18
_CACHED_INPUTS_COUNT: Final = 3  # One per split.
_BATCH_GRADIENT_COUNT: Final = 2**24
_SUMMED_GRADIENT_COUNT: Final = 2**19
_PROBE_ROW_COUNT: Final = 5
_ONNX_OPSET_VERSION: Final = 18
_BOUNDED_VECTOR_SCALE: Final = (
    0.5  # The gradient of a bias mostly reflects prevalences, and would use up the norm bound.
)

Result = TypeVar("Result")

logger = logging.getLogger(__name__)


@dataclass
class _BatchedInputs:
    """`inputs` is kept alive, because its ID is the key of this entry."""

    inputs: Inputs
    batches: NDArray[np.intp]
    stem_outputs: dict[bytes, Tensor] = field(default_factory=dict)


class ModuleTrainer:
    """Loading runs the model on random inputs, so that a defect is reported before any record is read."""

    def __init__(self, create_model: Callable[[TrainerContext], Any], context: TrainerContext) -> None:
        torch.manual_seed(0)  # Random frozen tensors must be equal at every site.
        with record_default_weights(len(context.label_names)) as default_weights:
            model = create_model(context)
        torch.manual_seed(secrets.randbits(63))
        model = model if isinstance(model, TorchModel) else TorchModel(model)
        tensors = list_tensors(model.head, model.encoder)  # A call may add attributes.
        self._network = network = Network(model, context.feature_count)
        self._label_count = len(context.label_names)
        check_normalization_layers(network)
        network.shrink_linear_head(default_weights)
        row_shape = (1, model.image_size, model.image_size) if model.image_size else (context.feature_count,)
        self._probe = torch.rand(_PROBE_ROW_COUNT, *row_shape, generator=torch.Generator().manual_seed(0))
        try:
            with torch.no_grad():
                stem_probe = vmap(self._run_stem)(self._probe)
                network.center = torch.zeros(network.compute_unit_features(stem_probe).shape[1])
                if (shape := tuple(network(stem_probe).shape)) != (_PROBE_ROW_COUNT, self._label_count):
                    raise TrainerError(
                        f"the head returns shape={shape}; expected {_PROBE_ROW_COUNT, self._label_count}"
                    )
            fingerprint = compute_fingerprint(network, tensors, self._probe)
            if context.tensors and context.tensors[0].frozen_fingerprint is not UNSET:
                check_fingerprint(fingerprint, context.tensors[0].frozen_fingerprint)
            check_network(network, lambda rows: network(network.run_stem(rows)), self._probe)
            layouts = network.build_layouts(self._label_count)
            if [(item.name, item.shape) for item in context.tensors] == [(item.name, item.shape) for item in layouts]:
                layouts = context.tensors  # A measured scale can differ between machines.
            elif model.encoder is not None:
                first = replace(
                    layouts[0],
                    encoder_fingerprint=compute_encoder_fingerprint(network, self._probe),
                    padded_fingerprint=compute_encoder_fingerprint(network, self._probe, is_padded=True),
                )
                layouts = (first, *layouts[1:])
            # A hospital describes a running job as it is. A new job gets a fingerprint, also from an older model file.
            is_running = layouts is context.tensors and context.hospital_id is not None
            if layouts[0].frozen_fingerprint is UNSET and not is_running:
                layouts = (replace(layouts[0], frozen_fingerprint=fingerprint or UNSET), *layouts[1:])
            scales = {layout.name: layout.scale for layout in layouts[1:]}
            loss = _sum_over_labels(model.loss)
            self._clipper = GradientClipper(network, loss, scales, stem_probe)
            layouts = (self._compare_code(layouts, loss, is_running), *layouts[1:])
        except (IndexError, RuntimeError, TypeError, ValueError) as error:
            raise TrainerError(
                f"the model fails under torch.func on random rows of shape={row_shape}: "
                f"{explain_failure(network, self._probe) or error}"
            ) from error
        self._description = ModelDescription(layouts, len(network.center), model.image_size)
        self._parameter_count = sum(layout.size for layout in layouts)
        state = network.state_dict()
        self._initial_parameters = np.concatenate([state[item.name].numpy().ravel() / item.scale for item in layouts])
        gradient_row_count = _BATCH_GRADIENT_COUNT // max(self._clipper.values_per_image, 1)
        self._batch_size = max(min(_BATCH_INPUT_COUNT // math.prod(row_shape), gradient_row_count, _MAX_BATCH_SIZE), 1)
        self._padding_row = self._probe[0].numpy().squeeze(0) * 255 if model.image_size else self._probe[0].numpy()
        self._batched_inputs: dict[int, _BatchedInputs] = {}
        self._free_cache_bytes = MAX_CACHE_BYTES if network.has_stem and context.hospital_id is not None else 0
        self._failed_weight = 0.0
        self._report_progress: Callable[[], None] = lambda: None
        # Tracing refuses a model whose own code would run on records, so it belongs to loading.
        shapes = (self._batch_size, *row_shape), (self._batch_size, *stem_probe.shape[1:])
        network.load_state_dict(self._restore_tensors(self._initial_parameters), strict=False)
        self._graphs = BatchGraphs(self._clipper, self._draw_tensors, *shapes, self._label_count)
        if context.device != CPU:
            self._select_device(context.device)

    @property
    def device(self) -> torch.device:
        return self._graphs.device

    def configure_batches(self, report_progress: Callable[[], None], has_cache: bool) -> None:
        """Call `report_progress` before each batch. Without `has_cache`, no batch leaves a stem's output in memory."""
        self._report_progress = report_progress
        self._free_cache_bytes *= has_cache

    def describe_model(self) -> ModelDescription:
        return self._description

    def get_initial_parameters(self) -> FloatArray:
        return self._initial_parameters.copy()

    def sum_features(self, parameters: FloatArray, inputs: Inputs, weights: FloatArray) -> FloatArray:
        # A site releases one center per fingerprint, so a wrong one would give this encoder a second center.
        first = self._description.tensors[0]
        for is_padded, expected in ((False, first.encoder_fingerprint), (True, first.padded_fingerprint)):
            if expected is not UNSET:
                with load_for_inference(self._network, self._restore_tensors(parameters)):
                    fingerprint = compute_encoder_fingerprint(self._network, self._probe, is_padded=is_padded)
                check_encoder_fingerprint(fingerprint, expected)
        total = torch.zeros(self._description.feature_count)
        with load_for_inference(self._graphs.network, self._restore_tensors(parameters)):
            for rows, features in self._map_batches(
                inputs, lambda batch, _: self._graphs.compute_features(batch).cpu()
            ):
                total += _gather_rows(weights, rows) @ features.where(features.isfinite().all(1, keepdim=True), 0)
        return np.append(total.numpy() * FEATURE_WEIGHT, weights.sum() * np.float32(COUNT_WEIGHT))

    def sum_gradients(
        self, parameters: FloatArray, inputs: Inputs, labels: NDArray[np.int8], weights: FloatArray, clip: ClipSettings
    ) -> FloatArray:
        device = self.device
        tensors = {name: tensor.to(device) for name, tensor in self._restore_tensors(parameters).items()}
        group_length = max(_SUMMED_GRADIENT_COUNT // (self._clipper.values_per_image * self._batch_size), 1)
        results = self._map_batches(
            inputs,
            lambda batch, rows: self._graphs.compute_gradients(tensors, batch, _gather_rows(labels, rows).to(device)),
        )

        whitening = _decode_whitening(clip.statistic, self._description.feature_count)
        whitened = find_whitened_tensor(self._description.tensors)

        def sum_rows(gradients: Tensors, layer_inputs: Tensors, row_weights: Tensor) -> Tensors:
            if whitened is not None:
                rows = layer_inputs if whitened.name in layer_inputs else gradients
                rows[whitened.name] = _whiten_rows(rows[whitened.name], whitening)
            return self._clipper.sum_rows(gradients, layer_inputs, row_weights.to(device), clip.clip_norm)

        def sum_group(group: list[tuple[RowIndices, tuple[Tensors, Tensors]]]) -> Tensors:
            if len(group) == 1:  # Large gradients are not worth a copy without the padding.
                rows, (gradients, layer_inputs) = group[0]
                return sum_rows(gradients, layer_inputs, _gather_rows(weights, rows))
            row_indices = np.concatenate([rows[rows != PADDING] for rows, _ in group])
            indices = [torch.from_numpy(np.flatnonzero(rows != PADDING)).to(device) for rows, _ in group]
            gradients, layer_inputs = (_join_rows([item[side] for _, item in group], indices) for side in (0, 1))
            return sum_rows(gradients, layer_inputs, torch.tensor(weights[row_indices]))

        with torch.no_grad():
            sums = _add_tensors(map(sum_group, iter(lambda: list(islice(results, group_length)), [])))
        sums = {name: value.cpu() for name, value in sums.items()}
        if not sums:
            raise TrainerError("the gradient of every image has failed")
        self._failed_weight = float(weights.sum(dtype=np.float64)) - float(sums[SUMMED_WEIGHT_NAME])
        layouts = self._description.tensors[1:]
        for item in layouts:
            if clip.label_norm is not None and len(item.shape) < 2:
                sums[item.name] *= _BOUNDED_VECTOR_SCALE / self._label_count
        if clip.label_norm is not None and self._label_count > 1:
            self._clipper.center_sums(sums, float(weights.sum()), self._label_count)
            # The rows of the output layer belong to one label each. All other tensors mix the labels.
            output_names = [item.name for item in layouts[-2:] if item.shape[:1] == (self._label_count,)]
            shared_names = [item.name for item in layouts if item.name not in output_names]
            _limit_rows([sums[name].view(self._label_count, -1) for name in output_names], clip.label_norm)
            shared_norm = clip.label_norm * math.sqrt(self._label_count)
            _limit_rows([sums[name].view(1, -1) for name in shared_names], shared_norm)
        return np.concatenate([sums[item.name].numpy().ravel() for item in layouts])

    def get_failed_weight(self) -> float:
        return self._failed_weight

    def predict(self, parameters: FloatArray, features: Inputs) -> NDArray[np.float64]:
        return np.asarray(torch.from_numpy(self.compute_logits(parameters, features)).double().sigmoid().numpy())

    def compute_logits(self, parameters: FloatArray, inputs: Inputs) -> FloatArray:
        """Return NaN for a row on which the model fails."""
        result = np.full((len(inputs), self._label_count), np.nan, np.float32)
        with load_for_inference(self._graphs.network, self._restore_tensors(parameters)):
            for rows, logits in self._map_batches(inputs, lambda batch, _: self._graphs.compute_logits(batch).cpu()):
                result[rows[rows != PADDING]] = logits.float().numpy()[rows != PADDING]
        return result

    def serialize_onnx(self, parameters: FloatArray) -> bytes:
        """Return a graph for one row, as in training. An exporter turns some uses of the batch size into constants."""
        module, probe = _WholeNetwork(self._network), (self._probe[:1],)
        with (
            load_for_inference(self._network, self._restore_tensors(parameters)),
            warnings.catch_warnings(action="ignore"),
            _disable_fused_attention(),
            _fold_parametrizations(module),
        ):
            module.eval()
            if importlib.util.find_spec("onnxscript"):
                program = torch.onnx.export(module, probe, dynamo=True, verbose=False)
                assert program is not None
                return bytes(program.model_proto.SerializeToString())
            file: Any = io.BytesIO()
            torch.onnx.export(module, probe, file, dynamo=False, opset_version=_ONNX_OPSET_VERSION)
            return bytes(file.getvalue())

    def _compare_code(self, layouts: tuple[TensorLayout, ...], loss: Any, is_running: bool) -> TensorLayout:
        """Check the fingerprints of the code in `layouts[0]`, and return that layout, for a new job with both."""
        first = layouts[0]
        output_fingerprint = compute_output_fingerprint(self._network, layouts, self._probe)
        loss_fingerprint = compute_loss_fingerprint(loss, self._label_count)
        if first.output_fingerprint is not UNSET:
            check_output_fingerprint(output_fingerprint, first.output_fingerprint)
        if not is_running:
            output_fingerprint = first.output_fingerprint or output_fingerprint
            return replace(first, output_fingerprint=output_fingerprint, loss_fingerprint=loss_fingerprint)
        if first.loss_fingerprint is not UNSET:
            check_loss_fingerprint(loss_fingerprint, first.loss_fingerprint)
        return first

    def _restore_tensors(self, parameters: FloatArray) -> Tensors:
        if len(parameters) != self._parameter_count:
            raise TrainerError(f"the job has {len(parameters)} parameters, but this model has {self._parameter_count}")
        layouts = self._description.tensors
        parts = torch.split(torch.tensor(parameters), [layout.size for layout in layouts])
        return {item.name: part.view(item.shape) * item.scale for item, part in zip(layouts, parts, strict=True)}

    def _draw_tensors(self) -> Tensors:
        return self._restore_tensors(self._initial_parameters + 0.01 * torch.randn(self._parameter_count).numpy())

    def _select_device(self, name: str) -> None:
        """The device never changes after loading: a record that caused a change would alter every row's rounding."""
        try:
            device = open_device(name)
        except ConfigError as error:
            raise PluginSetupError(f"learning.{error}") from error
        try:
            self._graphs = self._graphs.copy_to_device(device)
        except (RuntimeError, TrainerError, TypeError) as error:
            logger.warning("the module runs on the CPU instead of learning.device=%r: %s", name, error)

    def _map_batches(
        self, inputs: Inputs, compute_batch: Callable[[Tensor, RowIndices], Result]
    ) -> Iterator[tuple[RowIndices, Result]]:
        batched = self._get_batched_inputs(inputs)

        def compute_rows(rows: RowIndices) -> Result:
            self._report_progress()
            return compute_batch(self._read_batch(batched, rows), rows)

        return compute_batches(compute_rows, batched.batches)

    def _get_batched_inputs(self, inputs: Inputs) -> _BatchedInputs:
        """Only a read-only array is cached, since another one may change."""
        batched = self._batched_inputs.get(id(inputs)) or _BatchedInputs(
            inputs, assign_batches(inputs, self._batch_size)
        )
        if not inputs.flags.writeable and len(self._batched_inputs) < _CACHED_INPUTS_COUNT:
            self._batched_inputs[id(inputs)] = batched
        return batched

    def _read_batch(self, batched: _BatchedInputs, rows: RowIndices) -> Tensor:
        """Return the features of `rows`, or the stem's output for their images. Only the cache is on the CPU."""
        if self._description.image_size is None:
            return _gather_rows(batched.inputs, rows, self._padding_row).to(self.device)
        if (outputs := batched.stem_outputs.get(rows.tobytes())) is None:
            outputs = self._graphs.run_stem(
                (_gather_rows(batched.inputs, rows, self._padding_row)[:, None] / 255).to(self.device)
            )
            if outputs.nbytes > self._free_cache_bytes or id(batched.inputs) not in self._batched_inputs:
                return outputs
            self._free_cache_bytes -= outputs.nbytes
            batched.stem_outputs[rows.tobytes()] = outputs.cpu()
        return outputs.to(self.device, copy=True)  # The next layer may work in place.

    def _run_stem(self, row: Tensor) -> Tensor:
        return self._network.run_stem(row[None])[0]


class _WholeNetwork(nn.Module):  # type: ignore[misc, unused-ignore]
    def __init__(self, network: Network) -> None:
        super().__init__()
        self.network = network

    def forward(self, inputs: Tensor) -> Any:
        return self.network(self.network.run_stem(inputs))


@contextmanager
def _disable_fused_attention() -> Iterator[None]:
    """In evaluation mode, PyTorch's transformer layers call fused operators that have no ONNX form."""
    was_enabled = torch.backends.mha.get_fastpath_enabled()
    torch.backends.mha.set_fastpath_enabled(False)
    try:
        yield
    finally:
        torch.backends.mha.set_fastpath_enabled(was_enabled)


@contextmanager
def _fold_parametrizations(module: nn.Module) -> Iterator[None]:
    """Make each parametrized tensor a constant, since operators such as those of `orthogonal` have no ONNX form."""
    with ExitStack() as stack:
        for layer in module.modules():
            if isinstance(layer, nn.utils.parametrize.ParametrizationList):
                vars(layer)["forward"] = layer().detach().clone
                stack.callback(vars(layer).pop, "forward")
        yield


def _decode_whitening(statistic: bytes, feature_count: int) -> Whitening:
    arrays = {STATISTIC_NAME: np.frombuffer(statistic, np.float32)} if statistic else {}
    return Whitening(read_statistic(arrays, feature_count), feature_count)


def _whiten_rows(rows: Tensor, whitening: Whitening) -> Tensor:
    """Each of `rows` is one image's input to a matrix, or its gradient. One that is not finite stays so."""
    with np.errstate(all="ignore"):
        result = whitening.scale_rows(rows.cpu().numpy().reshape(-1, len(whitening.center)), whitening.gains)
    return torch.tensor(result, device=rows.device).view(rows.shape)


def _sum_over_labels(loss: Any) -> Any:
    """A mean over the labels would shrink the gradients far below `clip_norm`, while the noise stays the same."""
    if getattr(loss, "reduction", None) == "mean":
        loss = copy.copy(loss)
        loss.reduction = "sum"
    return loss


def _gather_rows(array: NDArray[Any], rows: RowIndices, padding: FloatArray | float = 0.0) -> Tensor:
    """The result is PyTorch's own allocation, because a kernel's rounding may depend on the alignment too."""
    batch = torch.empty(len(rows), *array.shape[1:])
    values = batch.numpy()
    if array.dtype == values.dtype:
        np.take(np.asarray(array), rows, axis=0, out=values, mode="clip")
    else:
        values[:] = np.asarray(array)[rows]
    values[rows == PADDING] = padding
    return batch


def _join_rows(parts: list[Tensors], indices: list[Tensor]) -> Tensors:
    """Return, by name, the rows `indices[i]` of each `parts[i]`, one after the other."""
    row_counts = [len(item) for item in indices]
    joined = {name: torch.empty(sum(row_counts), rows.shape[1], device=rows.device) for name, rows in parts[0].items()}
    for name, rows in joined.items():
        for part, part_indices, output in zip(parts, indices, torch.split(rows, row_counts), strict=True):
            torch.index_select(part[name], 0, part_indices, out=output)
    return joined


def _add_tensors(terms: Iterator[Tensors]) -> Tensors:
    total = next(terms, {})
    for term in terms:
        for name, value in term.items():
            total[name] += value
    return total


def _limit_rows(matrices: list[Tensor], max_norm: float) -> None:
    """Scale each row of the concatenated `matrices`, in place, to a norm of at most `max_norm`."""
    if matrices:
        norms = torch.stack([matrix.norm(dim=1) for matrix in matrices]).norm(dim=0)
        for matrix in matrices:
            matrix *= (max_norm / norms.clamp(min=max_norm))[:, None]
