# TI5: in an upgrade, a saved edit's repeat was refused as a lowering

**Fixed.**

**Found by** an outside test of upgrades and restores.

**How it showed.** A large edit was saved, one of its limits was raised, and the edit was retried under its id. It got `failed_precondition`.

**Cause.** The check for lowerings did not ask whether the edit was a repeat.

**Fix.** [CO2's fix](co2-saved-edit-called-rejected.md) has every such check ask that.

**Test.** That of CO2, and the tester's script.
