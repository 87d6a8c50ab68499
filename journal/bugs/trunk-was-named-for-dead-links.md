# A busy trunk was named for hospitals whose links were dead

**Found by** an independent check of the sites' records and the trunks, by a model.

**How it showed.** In the scheduler's simulation, three of four hospitals behind a trunk had only dead links. The job was on time and listed the fourth, but the trunk was named as limiting, at 825 to 925 B/s.

**Cause.** The pads of every omitted hospital counted towards its groups, even if no key of a group could have admitted it.

**Fix.** A hospital with more dead links to the holders than it may skip adds none.

**Test.** `test_busy_trunk_is_not_named_for_hospitals_whose_links_are_dead`.
