# G7, K4 and G8: forbids that never match, and which forbid is named

**Fixed,** but for the case at the end.

**G7 and K4.** A rule that named a key by anything but its id in lower case, or a host or a path that no call can have, was saved in silence. It now gets a warning, which never repeats the key.
No answer changes. The test is `TestAKeyHostOrPathThatNoCallHasIsWarnedOf`.

**G8.** When the quick budget ran out, a gate kept whichever forbid it had found, and gates try rules in different orders. Such a call now takes the slow path, as one with no forbid did.
The test is `TestEveryGateNamesTheFirstRuleThatForbids`.

**Cost.** A forbidden call among thousands of rules that no index tells apart now waits its turn with the costly calls, and under a flood may get 503 in place of 403.

**What is still open.** If the slow budget of two million steps runs out too, a forbid that has been found still stands, and may not be the first. A gate that has found none by then answers 503. The other choice is to answer 503 for good to a call that is known to be forbidden.
`TestEveryGateNamesTheFirstRuleThatForbidsAmongRulesThatTakeTooLong` shows it, and is expected to fail. Trying rules in the order of their ids would end it, and needs every bucket of the index to be sorted and merged.
