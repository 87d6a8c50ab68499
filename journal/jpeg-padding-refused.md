# JPEG data with padding before its end marker was refused

**Found** by an independent test of the [strict decoder](damaged-jpeg.md), by a model. 0.3.0 read such files.

**Cause.** libjpeg warns of unread bytes before a marker, and damage that makes it finish early leaves those too.

**A wrong guess** was that no decoder can tell the two apart. But padding is zeros, while the unread rest of a damaged stream is not, and a stream whose end was zeroed is too short without its zeros.

**Fix.** A refused stream that ends in zeros is decoded again, strictly, with two of them. Cutting them at once would refuse intact streams whose last codes are zeros.

**Cost.** A second decoding of such files. Padding with other bytes than 0 and 255 cannot be told from damage.

**Tests.** `test_jpeg_with_padding_before_its_end_marker_is_read` and `test_padding_hides_no_zeroed_jpeg_data`.
