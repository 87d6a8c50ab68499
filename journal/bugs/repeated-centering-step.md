# Lost centering rounds multiplied every later step

**Found by** an independent test of untried leads, by a model. With `hospital_level = "off"`, 16 lost centering rounds made the steps 150 times too large.

**Cause.** Each repeat had half the cost of the last. The model took the scaled-down count for the number of patients, which divides each step.

**Fix.** The model divides the count by the weight that the plan's limit implies. With halving costs that would only amplify noise, so the weight of attempt n is now about 2 / n, within the same total cost.

**Cost.** Model format 4. Hospitals with more budget than the limit implies can make the steps up to 1.8 times too small.

**The reproduction** later stopped reaching its 16 attempts in time. In 0.3.0 its broken uploads [moved the leadership](broken-uploads-moved-the-leadership.md), and each new leader began without a back-off; now that grows to 25 s.
With a longer wait, the steps were 0.98 times those of an undisturbed job.

**Test.** `tests/learning/test_repeated_centering.py`.
