# `site review` did not mark changed `views` or `label_map`

**Found by** an independent test of the clients, by a model. After a `padsum job update` of both, the review listed the new values without "CHANGED", and a removed value not at all. The job did need a new approval.

**Cause.** `consent.json` omits both, so that 0.3.0 can read it. The review copied the new values into the approved job before comparing.

**Fix.** `decisions.json` stores them by approval code.

**Cost.** If that file is lost, the approved job counts as one without either.

**Test.** `test_review_marks_changed_views_and_label_maps`.
