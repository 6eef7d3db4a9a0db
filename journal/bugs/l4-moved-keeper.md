# L4: `member add` did not move a keeper that the configs list

Fixed. The log records that a keeper was moved, and the others then try its new address and the one in their configs in turn.

**Found by** the outside readers of bea300c.

**How it showed.** The move was saved, and the others went on dialling the old address. **Cause.** The config always overrode the log, so that keepers behind a translation of addresses can reach each other.

**Why not try both for every keeper.** The log's addresses are the founder's names for the others, and may be of no use elsewhere. To try them would slow every return from a cut.

**Tests.** `move_test.go` in `replog`.

**Cost.** `Member.moved` is new in format 8. Until the upgrade is finished, such a move is refused, with what to do. While a moved keeper has two addresses, a link to it may take 4 s longer to come back.
A keeper that was removed and then added at a new address [was missed at first](keeper-added-again.md).

A second reader checked by reading that `Member.moved` is written only in format 8, and found nothing.
