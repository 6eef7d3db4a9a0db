# W2: a broker that was only paused closes the gate that died

**Found by** the outside readers of bea300c.

**How it showed.** A gate was killed, and its broker was paused for a second and so replaced. 49 of 100 were forfeited, for a tenant that had never called that gate.

**Cause.** A broker threw its marks away when it heard of its successor, though nobody else had the dead gate's.

**Fix.** When a broker doubts a spender that it has never heard from, the log names the broker before as that spender's *witness*. Only the witness can have granted it anything, so its marks are final,
and the log takes a closing from it. It waits 3 s first, in case the gate is alive. The new broker gives up on the marks only when the witness's process is known to have ended, or after ten minutes.
The closing goes through the log because a keeper has no link to a gate that is the broker.

**Tests.** `TestABrokerThatWasOnlyPausedStillClosesAGateThatDied` failed first. `TestOnlyTheLastBrokerToHearAGateCanCloseIt` holds the bound.

**What the adversary found in the fix.** With two gates missing, what the witness recorded for one was counted again in the doubt about the other (`Share.Testified`). And a witness closed a living gate while the log had no leader.
What a witness recorded could also leave the region's total in the log too low (`TestWhatAWitnessRecordsAddsToWhatTheLivingGatesHaveSpent`).

**Cost.** A new kind of command in format 8. A replaced broker keeps its marks for up to ten minutes. If a keeper dies with a gate and only the gate returns, a tenant that has used the rest gets `share_empty`
for ten minutes, where it got `limit_reached` at once.

**A second reader** traced who can be a witness through three tenures and the raise of the format, played pauses and cuts among reopenings, and found nothing.
No test failed any longer if a partly recorded gate went on as the same spender, so `TestAGateThatIsPartlyClosedHandsTheRestOverToTheNextBroker` holds that rule.
