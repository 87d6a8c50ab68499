# Export to ONNX

## Problem

An export was one flat tensor that only padsum could run.

## Options

Rewriting the built-in backbone and head in PyTorch would give one exporter for all, but require PyTorch for a model that does
not use it. They are about 40 ONNX operators, so they are written directly. ONNX backbones are inlined, and timm backbones go
through PyTorch's exporter first.

- An inlined graph dictates the operator set. `ReduceMean` changed its signature in version 18, so means use `ReduceSum`, which is
  stable from 13. Older graphs are converted to 13.
- Many ONNX files have a fixed batch size. Renaming that axis breaks constant shapes inside, so such a graph runs in a `Scan`.
- Resizing and the stretch to [0, 1] stay outside: the input has the backbone's size.
- The forward pass now exists twice. Every export therefore runs its graph on three synthetic images and is refused if it differs
  from `predict` by more than 1e-4.

Safetensors files keep `parameters` beside the named tensors. That doubles a file of 0.6 MB, and leaves the format version, and
every existing reader, unchanged.
