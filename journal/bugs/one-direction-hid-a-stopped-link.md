# One site's hung disk stopped all rounds on key devices

**Found** by the simulation of small federations, which a model extended with key devices and hung disks. No round opened until the site's leftover key had expired.

**Cause.** The site could record no key IDs, so its links got no key, but kept their rate. The leader notices a stock that stops growing below a round's need. It
looked at the sum of both directions, and key that was left in one hid that the other was empty.

**Fix.** It looks at the smaller direction. That alone left three gaps of 12 s, as the links ran empty one by one; the site now also reports such links as failed after 5 s.

**Cost.** A link whose one direction has less than an eighth of its rate may count as full, and is then used but not awaited.

**Test.** `test_key_that_is_left_in_one_direction_does_not_hide_that_the_other_has_stopped`.
