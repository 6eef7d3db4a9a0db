# T5: nginx gave up after three silent gates, though a fourth was healthy

**Fixed,** in the shipped config. In a copy that was made earlier, remove both lines with `proxy_next_upstream_timeout`.

**Found by** a tester, with the shipped configs in front of real gates.

**How it showed.** With three of four gates paused, 42 of 200 calls through nginx with affinity got 502 after 9 s. Without affinity, so did two of four calls that were sent one at a time.

**The cause.** The config stopped trying further gates after 7 s, or 13 s for a session. That is enough to get past only two gates that hang.

**The fix.** Both limits are gone. The number of gates still bounds the tries.

**The test.** `TestNginxGetsPastThreeSilentGates` failed before, for a check and for a session.

**The cost.** If every gate hangs, the 502 comes after 3 s for each gate, or 6 s for a session. Affinity can add a second round.
