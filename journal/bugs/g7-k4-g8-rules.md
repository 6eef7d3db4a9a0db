# G7, K4 and G8: forbids that never match, and which forbid is named

**Fixed.**

**Found by** the outside readers of bea300c (G7, G8), and before them by [the attacks of the first audit](../audits/audit-1-attacks.md) (K4).

**G7 and K4.** A rule that named a key by anything but its id in lower case, or a host or a path that no call can have, was saved in silence. It now gets a warning, which never repeats the key.
No answer changes. The test is `TestAKeyHostOrPathThatNoCallHasIsWarnedOf`.

**G8.** When the quick budget ran out, a gate kept whichever forbid it had found, and gates try rules in different orders. Such a call now takes the slow path, as one with no forbid did.
The test is `TestEveryGateNamesTheFirstRuleThatForbids`.

**Cost.** A forbidden call among thousands of rules that no index tells apart now waits its turn with the costly calls, and under a flood may get 503 in place of 403.

**When the slow budget runs out too.** A forbid that had been found still stood, and might not be the first, while a gate that had found none answered 503.
The slow path now sorts the rules that the index gives it, and tries the forbids and then the permits by id (`Search.JudgeInOrder`). The first that matches is the answer, and no other order takes fewer steps.
The test is `TestEveryGateNamesTheFirstRuleThatForbidsAmongRulesThatTakeTooLong`.

That costs a sort on the slow path, and a call whose forbid sorts behind two million steps now always gets 503.

**Two more causes of 403 at one gate and 503 at another.** Over 16,384 rules were not sorted. And with any number, a gate files a rule under whichever of its guards is least crowded,
so a costly rule could be ruled out by one gate's index and run by another. `rules/order.go` now counts steps in a way that depends only on the rules and the call.
A rule with a choice of guards keeps all of them as a formula, and counts only if the call meets that. Among over 16,384 rules a gate first tries them unsorted, which gives the same answer if it ends, and sorts only if it does not.
The tests are `TestEveryGateGivesOneAnswerAmongTooManyRulesToSort`, `TestACostlyRuleGivesOneAnswerHoweverItWasFiled` and `TestSetsOfTheSameRulesGiveUpOnTheSameCalls`. Each failed before.

A rule with a choice takes about 10 more bytes for each guard. A call that is too costly among 100,000 rules took 40 to 60 ms of its turn on a busy machine, where it had taken up to 5 ms.
So fewer flooding tenants can keep another's costly calls from a turn. Calls that are decided at once do not wait for those turns.

**A second reader** tried some twenty hosts and paths for a false warning, and found none.

**Another reader** judged 120,000 random calls, each by four sets of the same rules that were filed in different ways. Every answer was cedar-go's and bea300c's, and all four sets gave up at the same step. No call took more steps than at bea300c.
The slowest last try that it could build took 68 ms, among 100,000 rules with ids of 250 bytes.
