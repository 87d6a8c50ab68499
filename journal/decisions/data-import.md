# Data import

## Problem

A hospital imports up to 100,000 radiographs from files that people have assembled by hand. The import must not pair an
image with the wrong label, drop anything silently, or need memory in proportion to the pixels.

## Threads or processes

Wrong guess: Pillow and NumPy release the interpreter lock, so threads would scale and share one copy of the model.
On 96-pixel images the calls are too short. Whole command, 32 AMD EPYC cores, mostly idle, one run each:

| Source | 32 threads | 32 processes |
|---|---|---|
| 5,856 images in an `.npz` | 8.5 s (4.9 s of system time) | 2.0 s |
| 3,000 PNG files | 6.7 s | 1.3 s |

One thread embeds about 1,500 images/s, so 32 threads were slower than one. Workers now come from a fork server, load the
backbone only at their first cache miss, and are limited by free memory, because one with PyTorch takes 890 MiB. The
parent is the only writer of the cache.

A native decoder that crashes takes the whole pool down without naming the file, and a second run would crash again. The
batches in progress are therefore repeated one item at a time, and the culprit becomes an ordinary problem line.

## Scale

Built-in backbone, 96-pixel PNG files, 14 labels, 32 workers on a machine with a load average of 100 from other work:

| Images | Wall time | CPU time | Peak RSS, parent | Peak RSS, worker |
|---|---|---|---|---|
| 25,000 | 4.2 s | 30 s | 68 MiB | 43 MiB |
| 100,000 | 25.0 s | 126 s | 85 MiB | 44 MiB |
| 100,000, all cached | 6.4 s | 18 s | 81 MiB | 41 MiB |

What grows is the index of names, about 240 bytes per image. At real sizes decoding dominates. One worker takes about
13 ms for a 1024-pixel PNG, 9 ms for a 2500-pixel JPEG (decoded at reduced scale) and 60 ms for a 2500-pixel 12-bit DICOM
file (148 MiB peak), against 0.6 ms for the backbone. That is 100 CPU minutes for 100,000 DICOM files of 12.5 MB, where
reading the 1.25 TB takes longer on most storage, so it was not optimized further.

## With patients, kept images and a pretrained backbone

100,000 PNG files of 96 pixels, 14 labels, built-in backbone, 4 workers, AMD EPYC at a load average of 30 to 70 on 32 cores.
One run each, so differences in wall time are mostly noise:

| Command | Before: wall, parent CPU, parent RSS | After |
|---|---|---|
| Import | 67 s, 10.1 s, 87 MiB | 56 s, 13.7 s, 135 MiB |
| Import, all cached | 11 s, 6.5 s, 81 MiB | 19 s, 7.5 s, 129 MiB |
| The same with `--keep-images` | | 58 s, 15.6 s, 139 MiB; 1.4 GB on disk |
| `data split` of that, 40 hospitals | | 6.6 s, 3.0 s, 1 GiB of mapped pages |
| `predict` | 40 s, 9.9 s, 62 MiB | 26 s, 10.0 s, 71 MiB |

Readers and attributes cost 500 bytes per image. None of this is the bottleneck: real data needs ResNet-18 and large DICOM files,
which took about 60 and 75 ms per image, or nearly four CPU hours for 100,000. CPU ms per image, alternating runs:

| Change | Before | After |
|---|---|---|
| ResNet-18 at 224 pixels: channels-last weights, batches of 4 instead of 32 | 47, 60, 67 | 47, 44, 33 |
| The same within one process, at a lower load | 49, 63, 63 | 35, 33, 31 |
| The same at 96 pixels | 10.1, 9.0, 10.1 | 7.7, 6.8, 7.7 |
| 2500-pixel DICOM: lookup and box reduction per strip, without a whole float32 image | 100, 77, 68 | 38, 42, 31 |
| The same with a padding value, which needs a second pass | 70, 56, 57 | 47, 47, 37 |

PNG and JPEG did not change (about 20 ms). In one exploratory run, from 63 ms, small batches alone gave 45, channels-last alone 32,
both 26 and ONNX Runtime 24; the alternating runs did not repeat the 26. A quarter of the old time was system time.
ONNX Runtime was rejected because every import would depend on PyTorch's exporter.

Kept images go to an unnamed temporary file and are copied from there in patient order. Caching them would permanently double
5 GB (100,000 at 224 pixels); a second pass would decode everything twice. The price is that a repeated import decodes again.

## Interruption

`data split` replaced one hospital after another, so a full disk left parts of two different splits. All arrays and manifests are
now on disk before the first rename. A kill between two renames still mixes splits, each part usable, until the command is repeated.

## Cache key

Path, size and modification time would avoid reading cached files, but go stale when a file is replaced with its time
preserved, and miss after a move. A content digest is never wrong and also finds duplicates across splits. It costs one
read per file and run.

## Splits

A seeded shuffle gives exact fractions, but moves patients from `train` to `test` whenever an image is added. A hash of the
patient ID does not; the price is that a very small site can get an empty validation split. IDs are compared without
leading zeros and a trailing ".0", which spreadsheets add and remove. Anonymizers often write one ID into every file,
which would put a whole site into one split, and one time in five leave it nothing to train on. Common placeholders
therefore count as no ID, and any ID that covers most of the images is reported.

## Label files

173 mechanically altered copies of a plain, an NIH and a CheXpert file (separators, line ends, title rows, number formats, dirty
cells) gave no silent misreading. Two ordinary forms were rejected and are now read: `0E+00`, and an extra column of
free text. A column is a label only if it contains a 1 or a 0; others are named in a note. The price: a label
column in which every cell is dirty ("1.0 kg") is left out with that note, not refused.

The dangerous files are valid ones with another convention: -1 or an empty cell for negative. Read as "missing", they train
on positives only. A column with 1 and one of those, but no 0, is therefore refused as ambiguous.

Of the DICOM files that pydicom ships as samples, the lossless JPEG and JPEG-LS ones failed with Pillow alone. Archives
use those encodings widely, hence the `dicom` extra.
