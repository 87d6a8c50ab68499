# The DICOM display pipeline

## Problem

Seven valid or common files showed the same radiograph. With pydicom's `apply_modality_lut` and `apply_voi_lut`, three were
silently inverted or scrambled (`MONOCHROME2` with `PresentationLUTShape=INVERSE`, a negative slope with a window, a VOI LUT
from 12 to 8 bits), one with pixel padding lost its contrast, and two were refused (empty rescale elements, a window of
width 0). A CT slice was classified without a word. Our tests had compared the decoder with our own formulas only.

## Options

| Option | Result |
|---|---|
| Keep pydicom's functions and correct each case | Four of the six failures arise inside those calls, so the corrections would be longer than the pipeline |
| Render with DCMTK | A program outside of pip, and a process per image |
| Write the three transforms, and test against DCMTK | Chosen: about 80 lines. pydicom still parses and decompresses |

Each VOI transform maps onto [0, 1], so no later step depends on the slope's sign or the table's width. The six files now differ
from the plain one by at most 0.003, except the padded one (0.054 inside its border, whose pixels no longer enter the stretch).

The test renders 288 generated files with `dcm2pnm`: 6 storage formats, 6 modality transforms and 8 VOI transforms, with 6
polarities and 3 transfer syntaxes in rotation. All agree within 0.02. Padding, `HighBit`, `LINEAR_EXACT` and functional groups are
tested against formulas only.

Wrong guess: that a `PresentationLUTSequence` in an image must apply. DCMTK ignored it in every variant, so it was removed.
`MONOCHROME1` with the shape `IDENTITY` contradicts itself; we first followed DCMTK, which lets the shape decide.
Real radiographs have this error, and were imported as negatives without a word. Either guess can be wrong, so such a file is now
refused unless `--trust-monochrome1` is given. The cache stores the conflict, so a later import without the option refuses it too.

Files with one irregular element often failed with Python's own error text. Those with one meaning are now read: a decimal
comma, a missing `BitsStored`, `SamplesPerPixel` or transfer syntax, an empty lookup table. The others name the element.

## Padding and modality

Padding takes the darkest value of the other pixels. Mapping it to the darkest possible value would still cost contrast when a
12-bit image lies in the middle of 16 bits.

A file without `Modality`, or with `OT`, is accepted, because anonymizers and converters produce those; its SOP class still
reveals CT, MR and the like. The modality is cached with the features, so a second import refuses the same files.
Caches of the old pipeline are dropped whole.

## Which files are radiographs

Filters ran on decoded images. So `--modality DX` could not leave out a report, which has no pixels, and nothing stopped a dose screen
or a raw detector image with `Modality=DX` from taking its study's labels.

| Option | Result |
|---|---|
| Refuse Secondary Captures or `DERIVED` images | Converted and post-processed radiographs are both |
| Refuse such files as problems | Most exports have some, and `--skip-invalid` would skip damaged radiographs with them |
| Read the header in each worker | Parallel, but a file without a row, and a table by `StudyInstanceUID`, need it earlier |
| Read all headers first, and leave out other content | Chosen. One process takes 1.0 to 1.6 ms for a CT header, on a busy 32-core machine. Excluded views are no longer decoded and embedded |

A row whose files are all left out is a problem, so no labelled study vanishes. The cache no longer holds the modality, view or polarity,
and earlier caches stay valid. A study's directory precedes its headers, as before; if the two share no file, neither is used, since a disc's
directory `0001` equals the accession number 1 by chance.

pydicom offers High-Throughput JPEG 2000 only to a plug-in that no extra installs, but Pillow's OpenJPEG decodes it. 147 files from OpenJPH, of 8 to 16 bits,
signed and in color, equal their uncompressed forms.
