# A new gate is ready before it will hold a call

**Open.** It costs refusals that say to retry, and no wrong allow.

**How it showed.** `lab/recorder -light -faults rolls -seed 5102 -for 3m` restarts one gate at a time, each as soon as the last is ready. Three first bursts of 80, on limits of 100 with a wait of 800 ms, had 22, 40 and 41 calls refused with `quota_unavailable`.
All 406 such answers of that run came from a gate that had started in the last 4 s. One was for a call whose tenant had five a minute, when the region's other gate had already stopped listening.

**The cause.** A gate is ready once it can borrow from its neighbours, which is about 3 s before it is dealt a share. A gate that is dealt nothing holds no call, and says `quota_unavailable` for `share_empty`, so that a proxy tries another.
That suits a gate which was cut off. In a quick deploy there may be no other, and Envoy does not retry a 503.

**Options, neither tried.** To be ready only once dealt would add 3 s to every start. To hold calls at a gate that is new needs other regions to send units for it, which we have not checked.

`TestAGateThatIsReadyHoldsACallForItsWait` is expected to fail. The recorder counts these refusals apart, as known.
