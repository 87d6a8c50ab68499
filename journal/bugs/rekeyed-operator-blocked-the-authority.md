# An operator's new key cut the authority off from the cluster

**Found** by an independent test of the operator's tools, by a model. After `member replace-key operator-ada --request`, the
revocation was not published, and every later command on that directory failed, although `operator-admin` was valid.

**Cause.** The bundle then holds the new certificate beside the old private key. Commands chose the first bundle that had any key file.

**Fix.** They prefer a bundle whose private key matches its certificate, and one whose certificate has not expired. It costs nothing.

**Test.** `test_operator_whose_key_was_replaced_by_request_is_not_chosen`.
