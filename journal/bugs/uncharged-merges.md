# An operator's edit of many large tenants' rules was not charged for their merges

**Fixed.** A reading found it. Any edit of a tenant's rules can make every gate rewrite up to 4 MiB of them, which took 15 ms for 50,000 rules. A tenant's token was charged for that, and an operator was not.
So one edit of a hundred large tenants was estimated at 5 ms, though its merges could hold up every gate's feed for about a second, and one of more tenants for longer than a lease.

**Found by** a reader who was not recorded.

**Fix.** `mergeCost` charges for each tenant whose rules an edit changes. An operator is spared only the largest, which is under 30 ms, so that a small change of one large tenant's rules still goes at once.
It is only an estimate before the log, so no format changes. The test is `TestAnOperatorsEditOfManyLargeTenantsIsChargedForTheirMerges`, which failed before. It checks the estimate, and times no gate.

**Cost.** An edit of the rules of over some 18 of the largest tenants, or 150 of 1,500 rules each, is refused as too large. `tollgate apply` then sends it in parts.

**A second reader** looked for a tenant learning another's weight from the charge, and for a command that cannot split such an edit. Rights are checked first, and `apply` splits by tenant. An `undo` is not split, so it is refused if the edit's tenants have since grown past that bound.
