# An expired operator certificate still signed jobs

**Found by** a model that read the journal for admitted weaknesses. Honest coordinators refuse an expired certificate in
the TLS handshake. A lying one could pass a job signed with it to the hospitals, so a former operator's key stayed usable
unless somebody revoked it.

**Cause.** Hospitals ignored the validity period, because a job outlasts a certificate.

| Option | Verdict |
|---|---|
| A signing time in the statement | The holder of the key chooses it. |
| Refuse every job whose signer's certificate has expired | A renewal does not change the certificate inside a running job, so every job would stop on that day. |
| Refuse it unless the ledger shows that this hospital has accepted the same statement | **Chosen.** |

**Cost.** After the expiry, a hospital that is new to the job or has lost its ledger waits for `padsum job update`, and
says so. The check relies on the hospital's clock, as TLS does.

**Test.** `test_expired_certificate_continues_an_accepted_job_and_signs_no_other`.
