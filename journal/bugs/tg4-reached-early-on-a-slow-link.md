# TG4: `limit_reached` with most of a window unspent, while one link was slow

**Fixed.**

**Found by** an outside check of clients' records against the promises.

**How it showed.** A tenant with 41 in 10 s called away from its home, and what the home sent there was delayed by 6 s. It got `limit_reached` at 18.

**Cause.** A window of 5 s or more is called spent once every region has twice said that it is dry. A region does not say so while units that it has sent are unacknowledged.
But only the units of windows of over 10 s were acknowledged. So between 5 and 10 s, units that were late or lost were counted nowhere.

**Fix.** Between regions, those are kept and sent again too (`keepFor`). Gates of 0.2.0 acknowledge any such frame.

**Test.** `TestNoWindowIsCalledSpentWhileItsUnitsAreOnTheirWay` failed first, at 50 of 100.

**Cost.** Each such frame gets an acknowledgement. We did not measure that.
