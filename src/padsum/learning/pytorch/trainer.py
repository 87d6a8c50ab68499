"""A TorchModel as a GradientTrainer."""

import copy
import importlib.util
import io
import math
import secrets
import warnings
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any, Final, TypeVar

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn
from torch.func import vmap

from padsum.learning.head import COUNT_WEIGHT, FEATURE_WEIGHT
from padsum.learning.plugins.row_failures import isolate_row_failures
from padsum.learning.pytorch.checks import check_normalization_layers, check_row_independence
from padsum.learning.pytorch.gradients import GradientClipper, Tensors
from padsum.learning.pytorch.network import Network, TorchModel
from padsum.learning.trainer import ClipSettings, FloatArray, Inputs, ModelDescription, TrainerContext, TrainerError

MAX_CACHE_BYTES: Final = 4 * 2**30
_MAX_BATCH_SIZE: Final = 2048
_BATCH_INPUT_COUNT: Final = 2**20
_BATCH_GRADIENT_COUNT: Final = 2**24
_PROBE_ROW_COUNT: Final = 5
_ONNX_OPSET_VERSION: Final = 18
_BOUNDED_VECTOR_SCALE: Final = (
    0.5  # The gradient of a bias mostly reflects prevalences, and would use up the norm bound.
)

Result = TypeVar("Result")


class ModuleTrainer:
    """Loading runs the model on random inputs, so that a defect is reported before any record is read."""

    def __init__(self, create_model: Callable[[TrainerContext], Any], context: TrainerContext) -> None:
        torch.manual_seed(0)  # Random frozen tensors must be equal at every site.
        model = create_model(context)
        torch.manual_seed(secrets.randbits(63))
        model = model if isinstance(model, TorchModel) else TorchModel(model)
        self._network = network = Network(model, context.feature_count)
        self._label_count = len(context.label_names)
        check_normalization_layers(network)
        network.shrink_linear_head()
        row_shape = (1, model.image_size, model.image_size) if model.image_size else (context.feature_count,)
        self._probe = torch.rand(_PROBE_ROW_COUNT, *row_shape)
        try:
            with torch.no_grad():
                stem_probe = vmap(self._run_stem)(self._probe)
                network.center = torch.zeros(network.compute_unit_features(stem_probe).shape[1])
                if (shape := tuple(network(stem_probe).shape)) != (_PROBE_ROW_COUNT, self._label_count):
                    raise TrainerError(
                        f"the head returns shape={shape}; expected {_PROBE_ROW_COUNT, self._label_count}"
                    )
            check_row_independence(network, lambda rows: network(network.run_stem(rows)), self._probe)
            layouts = network.build_layouts(self._label_count)
            if [(item.name, item.shape) for item in context.tensors] == [(item.name, item.shape) for item in layouts]:
                layouts = context.tensors  # A measured scale can differ between machines.
            scales = {layout.name: layout.scale for layout in layouts[1:]}
            self._clipper = GradientClipper(network, _sum_over_labels(model.loss), scales, stem_probe)
        except (IndexError, RuntimeError, TypeError, ValueError) as error:
            raise TrainerError(
                f"the model fails under torch.func on random rows of shape={row_shape}: {error}"
            ) from error
        self._description = ModelDescription(layouts, len(network.center), model.image_size)
        self._parameter_count = sum(layout.size for layout in layouts)
        self._batch_size = min(max(_BATCH_INPUT_COUNT // math.prod(row_shape), 1), _MAX_BATCH_SIZE)
        # By the ID of the images, which the entry keeps alive, and the range of rows.
        self._stem_outputs: dict[tuple[int, int, int], tuple[Inputs, Tensor]] = {}
        self._free_cache_bytes = MAX_CACHE_BYTES if network.has_stem and context.hospital_id is not None else 0

    def describe_model(self) -> ModelDescription:
        return self._description

    def get_initial_parameters(self) -> FloatArray:
        state = self._network.state_dict()
        return np.concatenate([state[item.name].numpy().ravel() / item.scale for item in self._description.tensors])

    def sum_features(self, parameters: FloatArray, inputs: Inputs, weights: FloatArray) -> FloatArray:
        total = torch.zeros(self._description.feature_count)
        with self._load_for_inference(parameters):
            compute_rows = vmap(lambda row: self._network.compute_unit_features(row[None])[0], randomness="different")
            for rows, features in self._map_batches(inputs, lambda batch, _: compute_rows(batch)):
                total += torch.tensor(weights[rows]) @ features.where(features.isfinite().all(1, keepdim=True), 0)
        return np.append(total.numpy() * FEATURE_WEIGHT, weights.sum() * np.float32(COUNT_WEIGHT))

    def sum_gradients(
        self, parameters: FloatArray, inputs: Inputs, labels: NDArray[np.int8], weights: FloatArray, clip: ClipSettings
    ) -> FloatArray:
        tensors = self._restore_tensors(parameters)
        chunk_size = max(_BATCH_GRADIENT_COUNT // max(self._clipper.values_per_image, 1), 1)

        def sum_batch(batch: Tensor, rows: slice) -> Tensors:
            columns = batch, torch.tensor(labels[rows], dtype=torch.float32), torch.tensor(weights[rows])
            chunks = zip(*(torch.split(column, chunk_size) for column in columns), strict=True)
            return _add_tensors(self._clipper.sum_batch(tensors, x, y, w, clip.clip_norm) for x, y, w in chunks)

        with torch.no_grad():
            sums = _add_tensors(result for _, result in self._map_batches(inputs, sum_batch))
        if not sums:
            raise TrainerError("the gradient of every image has failed")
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

    def predict(self, parameters: FloatArray, features: Inputs) -> NDArray[np.float64]:
        """Return NaN for a row on which the model fails."""
        scores = np.full((len(features), self._label_count), np.nan)
        with self._load_for_inference(parameters):
            compute_rows = vmap(lambda row: self._network(row[None])[0], randomness="different")
            for rows, logits in self._map_batches(features, lambda batch, _: compute_rows(batch)):
                scores[rows] = logits.double().sigmoid().numpy()
        return scores

    def serialize_onnx(self, parameters: FloatArray) -> bytes:
        module, probe = _WholeNetwork(self._network), (self._probe,)
        with self._load_for_inference(parameters), warnings.catch_warnings(action="ignore"):
            module.eval()
            if importlib.util.find_spec("onnxscript"):
                program = torch.onnx.export(module, probe, dynamo=True, dynamic_shapes=({0: "batch"},), verbose=False)
                assert program is not None
                return bytes(program.model_proto.SerializeToString())
            file: Any = io.BytesIO()
            options: dict[str, Any] = {"input_names": ["inputs"], "dynamic_axes": {"inputs": {0: "batch"}}}
            torch.onnx.export(module, probe, file, dynamo=False, opset_version=_ONNX_OPSET_VERSION, **options)
            return bytes(file.getvalue())

    def _restore_tensors(self, parameters: FloatArray) -> Tensors:
        if len(parameters) != self._parameter_count:
            raise TrainerError(f"the job has {len(parameters)} parameters, but this model has {self._parameter_count}")
        layouts = self._description.tensors
        parts = torch.split(torch.tensor(parameters), [layout.size for layout in layouts])
        return {item.name: part.view(item.shape) * item.scale for item, part in zip(layouts, parts, strict=True)}

    @contextmanager
    def _load_for_inference(self, parameters: FloatArray) -> Iterator[None]:
        self._network.load_state_dict(self._restore_tensors(parameters), strict=False)
        modes = {layer: layer.training for layer in self._network.modules()}
        self._network.eval()
        try:
            with torch.no_grad():
                yield
        finally:
            for layer, is_training in modes.items():
                layer.training = is_training

    def _map_batches(
        self, inputs: Inputs, compute_batch: Callable[[Tensor, slice], Result]
    ) -> Iterator[tuple[slice, Result]]:
        for start in range(0, len(inputs), self._batch_size):
            yield from isolate_row_failures(
                lambda rows: compute_batch(self._read_batch(inputs, rows), rows),
                slice(start, min(start + self._batch_size, len(inputs))),
            )

    def _read_batch(self, inputs: Inputs, rows: slice) -> Tensor:
        """Return the features of `rows`, or the stem's output for their images."""
        if self._description.image_size is None:
            return torch.tensor(inputs[rows])
        if entry := self._stem_outputs.get(key := (id(inputs), rows.start, rows.stop)):
            return entry[1].clone()  # The next layer may work in place.
        outputs: Tensor = vmap(self._run_stem)(torch.tensor(inputs[rows])[:, None] / 255)
        if outputs.nbytes <= self._free_cache_bytes:
            self._free_cache_bytes -= outputs.nbytes
            self._stem_outputs[key] = inputs, outputs.clone()
        return outputs

    def _run_stem(self, row: Tensor) -> Tensor:
        return self._network.run_stem(row[None])[0]


class _WholeNetwork(nn.Module):  # type: ignore[misc, unused-ignore]
    def __init__(self, network: Network) -> None:
        super().__init__()
        self.network = network

    def forward(self, inputs: Tensor) -> Any:
        return self.network(self.network.run_stem(inputs))


def _sum_over_labels(loss: Any) -> Any:
    """A mean over the labels would shrink the gradients far below `clip_norm`, while the noise stays the same."""
    if getattr(loss, "reduction", None) == "mean":
        loss = copy.copy(loss)
        loss.reduction = "sum"
    return loss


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
