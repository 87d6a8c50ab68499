# Patients were merged, or counted twice

An independent test of the researcher's tools, by a model, found two cases:

- `#N/A` from a failed lookup was a patient ID. 40 images formed one patient in `train`, while their real patients were also in other splits.
- An anonymizer had given all DICOM files one ID. An image without an ID in the table joined the last patient with that DICOM ID, and changed
  split as images were added.

Two more were listed as leads, and a test confirmed them: IDs that differ only in Unicode form were two patients, and so were `1234567` in an
integer array and in a float32 array, which NumPy prints as `1.234567e+06`. Above 2^24, float32 also merges neighbouring IDs.

Placeholders are now compared without punctuation, and include spreadsheets' error values and `-1`. A DICOM ID that belongs to several IDs of
the tables identifies nobody. IDs are equal if their canonical forms are: NFKC, without invisible characters or an exponent. A floating-point
array with an ID that its type may have rounded is refused.

Hashing only the canonical form was rejected, because it would move patients between the splits of a data set that spells each ID in one way
and imports correctly. So the canonical form decides the split only of a patient who has several spellings. Such a patient can change split when
the second spelling is added. An ID that was rounded before it was written as text cannot be recognized.

Tests: `tests/datasets/test_patients.py`.
