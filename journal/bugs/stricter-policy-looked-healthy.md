# The status was healthy although stricter sites would refuse the round

**Found** by an independent test of the monitoring, by a model. Two of 12 sites raised `policy.collusion_threshold`, a round needed 11, and `/health` answered 200 until it was due.

**Cause.** The leader learned a site's policy only from its refusal of a plan, which also cost that round a holder.

**Fix.** The Hello states the policy. A site whose policy exceeds what the next plan can have is in no plan, and is "left out" with the reason. A higher `min_participants` is compared
with the minimum of a plan for all connected sites, not with the federation's, since such a site takes part while plans are large. The site still checks each plan itself.

**Cost.** One field in the Hello. A plan that is smaller than expected is still refused only when it arrives.

**Test.** `test_hospital_whose_policy_refuses_the_next_plan_is_left_out_and_named`.
