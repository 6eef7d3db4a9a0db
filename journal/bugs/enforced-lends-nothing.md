# An enforced long shadow lends nothing, though no gate died with a count

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Partly fixed, in format 10.**

**Found by** the broker's simulation.

**How it shows.** A gate stops just as it is listed, and its disk is not used again. Once enforced, the shadow allows no call until it is reopened. History 1200125 ends in the same way, and its gates had died in earlier windows. Histories 1201500, 1206369, 1221199 and 1251213 now pass, which does not show that their causes are gone.

**The cause.** The log cannot tell that such a gate had counted nothing, so it [holds the whole window back](../superseded/enforced-shadows.md#what-is-left).
In history 1200125 a dead gate was closed in the last 10 s of a month. Its count was noted as lacking in the next month too, which was never a shadow.

**The fix.** A closing notes no lacking count in a window that begins over 5 s later (`recordUse`), since the gate's lease has ended by then. `TestADeathCostsNothingOfAWindowThatWasNeverAShadow` shows that.

**What is left.** A listed gate that says nothing more, and whose disk is not used again, looks just like one that allowed the whole limit and died. So no fix keeps the bound there.
Histories 8801070 and 8805221, of 6,000 fresh ones, also lend nothing after deaths and edits around an edge. We have not traced those.

**The test.** `TestAnEnforcedShadowLendsThoughAGateStoppedAsItStarted`, in `internal/quota/broker`, is expected to fail. Its control passes. `TestAnEnforcedShadowLendsIfNoGateDiedInItsWindow`, in `internal/quota/broker`, plays history 8805221, and is marked as a known failure.
