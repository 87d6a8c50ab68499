# An ONNX export's recipe for preprocessing was wrong for large JPEG files

An independent test of the researcher's tools, by a model, followed the recipe in the file's metadata. Probabilities differed from `predict` by up to 0.002,
because padsum decodes a JPEG file at a reduced scale, which neither the metadata nor the manual said.

Decoding at full scale was rejected: it would change the features of data sets that import correctly, and so the inputs of their trained models. The recipe now
includes that step. Test: `test_preprocessing_in_the_metadata_covers_a_large_jpeg_file`.
