# Some valid settings could not be signed or sent

**Found by** an independent test of the researchers' clients, by a model. A Latin-1 name and a 128-bit option ended in a traceback. Settings of 2.2 MB were accepted, and the job never got a round.

**Cause.** Validation knew nothing of the encoding, and only a receiving hospital checked the size of a job's description.

**Fix.** Signing, through which every start and update passes, names the key that has no encoding, or the largest key of a statement that would not fit. Stored jobs are not checked again.

**Tests.** `test_setting_without_an_encoding_is_named`, `test_every_signed_job_fits_the_message_that_offers_it`.
