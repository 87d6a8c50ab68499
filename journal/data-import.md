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
