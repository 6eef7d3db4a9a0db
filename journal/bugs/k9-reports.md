# K9: a gate reports only for itself, and one command repairs a thief's windows

**Found by** our own attacks. It was already known when the outside readers of bea300c listed it.

**How it showed.** A broker believed any gate of its region about any spender. A window that a thief had reported as spent could be repaired only by renaming the limit.

**Fix.** A broker takes a report only from a link that speaks for that spender's gate ([the other half of K9](k9-stolen-gate-key.md)). Any other gets an answer and changes nothing.

`tollgate limit reopen --from-zero` makes the account anew under the same ID, so the log, the brokers and the gates all forget the forged figures. It shows as a grant of the whole limit. Nodes hear of it
at different times, so a report, an answer or a command counts for that account only if its sender knew a later time of the log.

A forged time of the log in one report also stopped that broker from granting anything, for the rest of its tenure. It now counts only until the thief's spender is closed.

**Tests.** `TestAForgedTimeStopsABrokerOnlyUntilItsSpenderIsClosed` failed first. `TestAGateCannotReportForAnother` fails without the check. `TestAWindowThatAThiefHasSpentCanBeReopenedFromZero` and `TestAMonthThatAThiefReportedAsSpentCanBeRepaired` use the command, and so does the adversary.

**Cost.** New fields in format 8, which the command needs. Calls on a limit that is reopened from zero get 503 for about a second.

**A second reader** found that `--from-zero` could allow more than it showed. A gate that had heard of it reported nothing spent, and a broker that had not lent those units again, to a gate that had not either.
Such a mark now names the new account (`Mark.created`, in format 8), and that broker grants no more (`TestABrokerThatIsBehindDoesNotLendAgainWhatCountsFromZero`, which failed first).
The move had been added to the first adversary, which changed its histories. That adversary has its old moves again, and `TestNoHistoryThatReopensFromZeroOverspendsOrStrands` has the new one.
