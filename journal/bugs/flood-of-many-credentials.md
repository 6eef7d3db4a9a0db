# A flood with very many credentials gets other tenants `overloaded`

**Open.**

**Found by** the design of [shedding](../decisions/shedding.md).

**How it shows.** One tenant sends three times what a listener can decide. With 500 keys no other tenant loses a call, and with a million they do.

**The cause.** A listener knows a flood by the credentials that it remembers, and has room for 32,768.

**The fix.** None was tried.

**The test.** `TestAFloodWithVeryManyKeysCostsOtherTenantsNothing`, in `internal/gate/front/overload`, is expected to fail. Its control passes.
