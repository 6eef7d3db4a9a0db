# `member add` took a port that cannot be dialled

**Fixed.**

**Found by** an outside test.

**How it showed.** A keeper was added at port 0, where no other can reach it. An empty port, -1 and 65536 were taken too.

**Cause.** `AddMember` checked only that the address splits into a host and a port.

**Fix.** The port must be a number from 1 to 65535. Anything else is refused before the log or the audit trail hears of it.

**Test.** `TestAKeeperIsNotAddedAtAPortThatCannotBeDialled` failed before.

**Cost.** A service's name no longer stands for a port, as it never could in a config.
