# The upgrade voided every site's approval of the running job

**Found** by an independent test of the upgrade, by a model, before 0.4.0 was released. After the changelog's steps, all sites
with `require_approval` awaited approval, and `site review` showed no change.

**Cause.** The signed statement had gained an optional field with the default `None`. The upgrade's `job update` encoded it as one
more key, which changed the approval code.

**Fix.** The field is gone, since the ledgers no longer need it. A later field of a statement or job must default to `UNSET`.

**Test.** `test_new_signature_of_a_released_job_keeps_its_approval_code`, which fails with that field.
