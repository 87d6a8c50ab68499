# A flipped bit gave a read-only operator full access

**Found by** an independent test of durability, by a model. With one bit flipped in the word `read-only` of
`authority/tls/issued/operator-ada.pem`, `certificate renew` succeeded, and that operator stopped the job.

**Cause.** A renewal and `replace-key` copied the access and the key from the record without verifying it.

**Fix.** Every read of an issued certificate verifies the authority's signature. The error names the file and the copy
in the member's bundle that can replace it. The format is unchanged.

**Test.** `test_damaged_record_of_a_read_only_operator_grants_no_access`.
