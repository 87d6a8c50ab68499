# JPEG data with padding before its end marker was refused

**Found** by an independent test of the [strict decoder](damaged-jpeg.md), by a model. 0.3.0 read such files.

**Cause.** libjpeg warns of unread bytes before a marker, and damage that makes it finish early leaves those too.

**A wrong guess** was that no decoder can tell the two apart. But padding is zeros, while the unread rest of a damaged stream is not, and a stream whose end was zeroed is too short without its zeros.

**Fix.** A refused stream that ends in bytes of 0 or 255 is decoded again, strictly, with none to four of them, since its last codes may look alike. The first fix always kept two zeros;
an independent test found that it still refused a quarter of the padded files, because the decoder reads ahead by a varying amount.

**Cost.** Up to five more decodings of such files. Padding with other bytes than 0 and 255 cannot be told from damage.

**Tests.** `test_jpeg_with_padding_before_its_end_marker_is_read`, `test_padding_is_read_whatever_the_last_codes_of_a_jpeg_stream` and `test_padding_hides_no_zeroed_jpeg_data`.
