# A shadow that was enforced and then raised passed its limit by one call

**Closed by the change of design to [banks](../decisions/banks.md).** The last commit that has this code is e73d2632.

**Open, and not traced.** We tried no fix, and have not seen it on real processes.

**Found by** fresh seeds of the simulation: plot `shadows`, seed 52000028. It fails in the same way on bb151d3f. Another 600 seeds of that plot passed.

**How it shows.** A shadow of 700 allowed 240 calls. Within 0.4 s of its being put, one gate stopped and another was killed. It was enforced at 100, and 4 s later raised to 1,500, as that gate was killed again. The window then allowed 1,261 more, which makes 1,501.

**What we know.** One of the shadow's calls seems to be in no count. Tracing the fences of short windows printed nothing for that account, so the broker's count of a long window is the place to look.

**Test.** `TestAShadowThatIsEnforcedAndRaisedAmidCrashesKeepsItsBound` plays that seed, and is expected to fail.
