# What an import verifies about an image's pixels

## Problem

The importer guessed a DICOM image's true width from pixel statistics, with exceptions for stripes and diagonal patterns, and decoded Huffman codes in Python
for JPEG data that TurboJPEG does not support. Neither could converge: noise still hid a wrong width, and the guess refused valid files (8 below). Commit b19eb48 removes both.

## Rule

A file is refused if a strict decoder or an exact comparison of sizes contradicts it. A valid file of another image is imported, and the manual lists those cases.

| Question | Options | Choice |
|---|---|---|
| Excess pixel data | Refuse any, or allow zero bytes | Zero bytes, since intact files are padded; [since 0.6.0](../bugs/dicom-width-beside-a-black-border.md) only less than a row or column. RLE codes a black border as runs, so it differs from padding without a second decoding. Swapped `Rows` and `Columns` are imported again |
| Unusual subsampling | Refuse it; trust Pillow; rewrite the header for TurboJPEG; ask Pillow how far it reads | The last. Refusal loses intact files, Pillow ignores damage, and no supported layout has the same sequence of blocks. Other bytes after each restart interval must change no pixel, and other bytes in place of the last 16 must |
| Stream precision | Require `BitsStored`; check the samples | The samples. Files with a precision above or below `BitsStored` are read correctly, so equality would refuse them |

## Measured against 0.4.0

**Intact files.** Seven images were encoded by `cjpeg` (14 subsamplings; progressive, arithmetic, restart markers, padding and trailing bytes), Pillow (also CMYK and PNG),
DCMTK (all of its transfer syntaxes) and imagecodecs (JPEG 2000, lossless JPEG), and pydicom's bundled files were added. Of 8,075 files, 0.4.0 read 7,271. All of those give the same
values, bit for bit, at 96 and 224 pixels. So do the sample data sets. Eight padded images of noise that the guess refused are now read.

**Damaged JPEG data with unusual subsampling,** as files and inside DICOM. No process crashed.

| Damage | Files | Refused by the Huffman decoder | By the length check |
|---|---|---|---|
| 512 bytes removed | 192 | 192 | 191 |
| 512 bytes zeroed | 192 | 181 | 177 |
| One bit of the scan | 192 | 36 | 30 |
| One bit of the first 620 bytes | 192 | 74 | 68 |

A first version tested only the end of the scan, and missed 16 of the 120 removed or zeroed ranges in files with restart markers; now none.

**Precision.** Ten combinations of precision, `BitsStored` and `BitsAllocated` got each precision from 6 to 17.

| Stream | 0.4.0 | Now |
|---|---|---|
| Lossless JPEG | 64 wrong images | 9. A wrong precision shifts all samples, mostly out of the range of one bit count |
| JPEG-LS | The decoder refuses a wrong one, but 17 killed the process | Refused |
| JPEG 2000 | 46 wrong images | 40. The decoder clips to the stated precision, so the samples prove nothing |

Wrong guess: that pydicom's `correct_unused_bits=False` returns the unmasked samples. GDCM masks them itself, so the check passes it the larger bit count.
A precision equal to `BitsAllocated` is not checked: such encoders keep the unused bits, whatever they hold.
