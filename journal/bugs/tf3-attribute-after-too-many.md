# TF3: an unbelieved attribute after 32 others passed a forbid

**Fixed.** Without `trust_facts` such a call got 200, and with it 400. A second test found it too.

**Found by** an outside test of the fixes.

**The cause.** [EV2's fix](ev2-facts-dropped-in-silence.md) read only the first 32, and rules are found by the values that they test.

**The fix.** A call with over 32 attributes is never allowed, whether or not they are believed.

**The test.** `TestAFactThatIsNeededAndNotBelievedRefusesTheCall`. On real processes it now gets 400.

**The cost.** Such a call gets 400 though no rule may need its attributes.
