# An enforced long shadow lends nothing, though no gate died with a count

**Open.**

**Found by** the broker's simulation.

**How it shows.** A gate stops just as it is listed, and its disk is not used again. Once enforced, the shadow allows no call until it is reopened. History 1200125 ends in the same way, and its gates had died in earlier windows. Histories 1201500, 1206369, 1221199 and 1251213 now pass, which does not show that their causes are gone.

**The cause.** The log cannot tell that such a gate had counted nothing, so it [holds the whole window back](../decisions/enforced-shadows.md#what-is-left). We have not traced the history.

**The fix.** None is known.

**The test.** `TestAnEnforcedShadowLendsThoughAGateStoppedAsItStarted`, in `internal/quota/broker`, is expected to fail. Its control passes. `TestAnEnforcedShadowLendsIfNoGateDiedInItsWindow`, in `internal/quota/broker`, plays that history, and is marked as a known failure.
