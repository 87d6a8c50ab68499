"""Construction of one ONNX graph from operators and whole models."""

import copy
from collections.abc import Iterable
from typing import Any, Final

import numpy as np
import onnx
from numpy.typing import ArrayLike
from onnx import helper, numpy_helper

# From this version on, the signatures of the operators that this package uses do not change.
_MIN_OPSET_VERSION: Final = 13


class GraphBuilder:
    """A string names a tensor of the graph. Any other operand becomes a float32 or int64 constant."""

    def __init__(self, models: Iterable[onnx.ModelProto] = ()) -> None:
        """`models` are those that will be added. All are converted to the highest of their operator set versions."""
        versions = [opset.version for model in models for opset in model.opset_import if _is_default(opset)]
        self._nodes: list[onnx.NodeProto] = []
        self._initializers: list[onnx.TensorProto] = []
        self._functions: list[onnx.FunctionProto] = []
        self._opset_versions = {"": max([_MIN_OPSET_VERSION, *versions])}
        self._ir_version = 8

    def add_node(self, operator: str, *operands: str | ArrayLike, **attributes: Any) -> str:
        """Return the name of the operator's output."""
        inputs = [operand if isinstance(operand, str) else self._add_constant(operand) for operand in operands]
        output = f"{operator}_{len(self._nodes)}"
        self._nodes.append(helper.make_node(operator, inputs, [output], output, **attributes))
        return output

    def add_model(
        self, model: onnx.ModelProto, operand: str, row_shape: tuple[int, ...], may_mix_rows: bool = False
    ) -> str:
        """Apply a foreign model to `operand` (batch, *row_shape). Return its flattened first output as float32."""
        model = _remove_domain_alias(model)
        if any(not opset.domain and opset.version < self._opset_versions[""] for opset in model.opset_import):
            model = onnx.version_converter.convert_version(model, self._opset_versions[""])
        output = f"model_{len(self._nodes)}"
        model = onnx.compose.add_prefix(model, f"{output}/")
        self._opset_versions |= {opset.domain: opset.version for opset in model.opset_import}
        self._ir_version = max(self._ir_version, model.ir_version)
        self._functions += model.functions
        weight_names = {tensor.name for tensor in model.graph.initializer}
        (model_input,) = (value for value in model.graph.input if value.name not in weight_names)
        nodes = [
            *model.graph.node,
            helper.make_node("Flatten", [model.graph.output[0].name], [f"{output}_flat"]),
            helper.make_node("Cast", [f"{output}_flat"], [output], to=onnx.TensorProto.FLOAT),
        ]
        batch_size = model_input.type.tensor_type.shape.dim[0].dim_value
        if batch_size <= 0 and not may_mix_rows:
            self._initializers += model.graph.initializer
            self._nodes += [helper.make_node("Identity", [operand], [model_input.name]), *nodes]
            return output
        # As in an import, each row fills a batch of its own.
        batches = self.add_node("Reshape", operand, [-1, 1, *row_shape])
        batches = self.add_node("Tile", batches, [1, max(batch_size, 1), *[1] * len(row_shape)])
        # onnxruntime chooses its quantized kernels only if the weights are in the same graph as their nodes.
        outputs = [describe_tensor(output, (None, None))]
        body = helper.make_graph(nodes, "row", [model_input], outputs, model.graph.initializer)
        return self.add_node("Gather", self.add_node("Scan", batches, body=body, num_scan_inputs=1), 0, axis=1)

    def add_mean(self, rows: str, row_length: int) -> str:
        return self.add_node("Div", self.add_node("ReduceSum", rows, [-1]), float(row_length))

    def add_standardization(self, rows: str, row_length: int) -> str:
        """The equivalent of `standardize_rows`."""
        centered = self.add_node("Sub", rows, self.add_mean(rows, row_length))
        deviations = self.add_node("Sqrt", self.add_mean(self.add_node("Mul", centered, centered), row_length))
        return self.add_node("Div", centered, self.add_node("Max", deviations, 1e-6))

    def add_normalization(self, rows: str) -> str:
        """Scale each row to norm 1."""
        norms = self.add_node("Sqrt", self.add_node("ReduceSum", self.add_node("Mul", rows, rows), [-1]))
        return self.add_node("Div", rows, self.add_node("Max", norms, 1e-12))

    def build_model(
        self, graph_input: onnx.ValueInfoProto, result: str, output: onnx.ValueInfoProto
    ) -> onnx.ModelProto:
        nodes = [*self._nodes, helper.make_node("Identity", [result], [output.name])]
        return helper.make_model(
            helper.make_graph(nodes, "padsum", [graph_input], [output], self._initializers),
            opset_imports=[helper.make_opsetid(*item) for item in self._opset_versions.items()],
            functions=self._functions,
            ir_version=self._ir_version,
            producer_name="padsum",
        )

    def _add_constant(self, value: ArrayLike) -> str:
        array = np.asarray(value)
        name = f"constant_{len(self._initializers)}"
        dtype = np.float32 if array.dtype.kind == "f" else np.int64
        self._initializers.append(numpy_helper.from_array(array.astype(dtype), name))
        return name


def describe_tensor(name: str, shape: tuple[int | str | None, ...]) -> onnx.ValueInfoProto:
    return helper.make_tensor_value_info(name, onnx.TensorProto.FLOAT, shape)


def _is_default(item: onnx.OperatorSetIdProto | onnx.NodeProto) -> bool:
    return item.domain in ("", "ai.onnx")


def _remove_domain_alias(model: onnx.ModelProto) -> onnx.ModelProto:
    """The default domain has two names, and a graph with both would get two operator set versions."""
    model = copy.deepcopy(model)
    for item in filter(_is_default, (*model.opset_import, *model.graph.node)):
        item.domain = ""
    return model
