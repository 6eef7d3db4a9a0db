# T6: a TypeScript import that lost its keeper said that nothing had changed

**Fixed.**

**Found by** a tester of the clients, on real processes.

**How it showed.** A keeper was killed or stopped during `admin.import`, which then failed with `Code.Canceled` in three tries of three. Any code but `Unavailable` means that nothing changed (D59), yet 40 keys were saved, and in two tries only 30 had been acknowledged.
Every later `backup` on that client failed too, though its second keeper was healthy.

**The cause.** Streams went straight to the current keeper. They had neither the mapping of errors that other calls have, nor the turn to the next keeper.

**The fix.** A stream that fails with anything but a keeper's refusal now fails with `Code.Unavailable`, and the next call goes to the next keeper. The test "an import whose keeper dies has an unknown outcome, and the next stream goes to another" failed before.

A second tester found that a stream still waited for a keeper that was paused. A read now finds a keeper that is current before a stream begins, which "a stream passes a keeper that hangs" shows. A stream whose keeper hangs in the middle waits for its own `timeoutMs`. That also bounds the read, which a third tester found that it did not at first.

**The cost.** Each stream takes one more round trip between regions.
