# A DICOM file with a wrong `Columns` was imported sheared

**Found** as a lead by an independent test of the import, by a model, and confirmed by the test below.

**Cause.** pydicom takes uncompressed pixel data beyond the header's size for padding, and only warns.

**Fix.** Such data is refused unless it is zeros, or the one byte that makes a length even.

**Cost.** A file that pads its pixels with other bytes is refused. Swapped `Rows` and `Columns` cannot be detected.

**Test.** `test_dicom_file_with_more_pixels_than_its_header_states_is_refused`.
