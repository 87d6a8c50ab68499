# A job's key share was wrong for minutes

**Found by** an independent test of the dashboard in a browser, by a model.

**How it showed.** One of three equal jobs had 2% after a pause, and 16% a minute later. A starved job could have the largest share.

**Cause.** The share compared totals that decayed over 900 s, and a resumed job's total began at zero.

**Fix.** It compares rates, each over the job's rounds of the last minute, and at least two. A rate falls once its job's next round is overdue.

**Test.** `tests/scheduling/test_key_share.py`.
