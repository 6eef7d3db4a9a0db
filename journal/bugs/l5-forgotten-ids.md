# L5: after a long outage, a change's id was forgotten in half an hour

**Fixed, from format 8.**

**Found by** the outside readers of bea300c.

**How it showed.** A `resumeTenant` that was sent again after 31 minutes took effect twice, and lifted a later suspension.

**Cause.** A generation of receipts began at the settled time, which lags by a whole outage and catches up half an hour later. The generation then looked a day old, and the one before it was dropped.

**Fix.** A generation begins at the log's time. That alone was not enough: the log's time itself lags while it is held, and leaps when an operator confirms it. So a leap of over a minute also moves the
generation's beginning by as much, and only the time for which the cluster has run counts towards the day.

**Tests.** `TestAChangeThatIsSentAgainAfterAnOutageTakesEffectOnce` and `TestAChangeThatIsSavedWhileTheTimeIsHeldIsRememberedForADay`.

**Cost.** A field in the head. Ids are remembered for longer by the length of any outage. In format 7 keepers must agree with the older release, so the bug stays until `upgrade finish`.

**A second reader** sent repeated ids through leaps, a time that is put back and the raising of the format, to keepers that restart. Their answers agreed.
