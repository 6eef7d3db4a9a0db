# C20: `limit_reached` went by a limit of a later version

**What was left of it [is fixed](../decisions/rows-and-seats.md#wrong-answers-that-were-mended-with-these),** unless a call is held up between its decision and its charge for as long as a raise takes to be drawn and sold. The last commit that has the code below is e73d2632.

**Fixed.** A 429 said `limit_reached`, and named a version whose limit was 4,590, when 3,533 had been spent. The next version lowered the limit to 2,550.

**Found by** [the seventh audit](../audits/audit-7.md).

**Cause.** A gate applies an entry to its table first, and then to its policy. A call in between was refused by the new limit, and its answer named the old one.

**Fix** (`gate/charge.go`). If the table's limit for a window is below that of the answer's version, the refusal is `share_empty`. Its retry has the new version.
`TestAWindowIsNotCalledSpentByALimitOfALaterVersion` failed first. It costs one comparison for each limit of a call.

**A second reader** found the same fault for an edit of a call's cost, and by reading for one of a token bucket, since the answer's version has neither to compare. A gate now notes the version of each limit's last edit,
and says `share_empty` if that is later than the answer's. `TestACallIsNotToldLimitReachedByTermsOfALaterVersion` failed first. That costs 8 bytes for each account.

In the same moment of a raise, a call can be allowed by the new limit and name the old one. That raise is saved by then, so the call passes no limit that is in force.

A call is now held to its own version's limit too, by all that the gate knows to be spent (`grant.Item.Limit`), and otherwise gets `share_empty`. `TestAnAllowNamesAVersionWhoseLimitHasRoom`, in `internal/gate`, failed first.

**What is left.** The old limit may have been spent at other gates that have yet to say so, and a charge that is sent to another gate names no limit. A gate could rule out the first only by asking every other, or by refusing all calls while a raise reaches its policy.

**The test of what is open.** `TestAnAllowNamesNoVersionWhoseLimitWasSpentElsewhere`, in `internal/gate`, is expected to fail.
