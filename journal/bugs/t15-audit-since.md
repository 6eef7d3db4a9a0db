# T15: `audit --since TIME` left out recent edits

**Fixed, and from format 9 exactly.** A record is dated no earlier than the log's time, and has the latest time of all records so far, by which the search ends. The rule below remains for older records.
The log's time alone would not do: it is early after an outage, and can be put back.

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** One region's links were slow. An edit reached its keeper just before some time, and a revocation reached another just after and was saved first. `audit --since` that time lacked the revocation in three runs of three. With no fault and 38 edits a second, one list in ten lacked four records.

**The cause.** The trail is in the order of versions, but a record's time is when its keeper was asked. The command stopped at the first record that was too old.

**The fix.** It skips such records, and stops only when 100 in a row are each over a minute too old. No request waits that long, and the count gets past a few records from a keeper with a wrong clock.
`TestAnOlderRecordDoesNotHideRecentOnesBehindIt` shows 1 of its 3 recent records if the search stops as it did. `--since VERSION` was always exact.

**The cost.** The command reads a further minute of the trail, and 100 records more.
