# G7, K4 and G8: forbids that never match, and which forbid is named

**Fixed,** but for G8 among over 16,384 rules.

**G7 and K4.** A rule that named a key by anything but its id in lower case, or a host or a path that no call can have, was saved in silence. It now gets a warning, which never repeats the key.
No answer changes. The test is `TestAKeyHostOrPathThatNoCallHasIsWarnedOf`.

**G8.** When the quick budget ran out, a gate kept whichever forbid it had found, and gates try rules in different orders. Such a call now takes the slow path, as one with no forbid did.
The test is `TestEveryGateNamesTheFirstRuleThatForbids`.

**Cost.** A forbidden call among thousands of rules that no index tells apart now waits its turn with the costly calls, and under a flood may get 503 in place of 403.

**When the slow budget runs out too.** A forbid that had been found still stood, and might not be the first, while a gate that had found none answered 503.
The slow path now sorts the rules that the index gives it, and tries the forbids and then the permits by id (`Search.JudgeInOrder`). The first that matches is the answer, and no other order takes fewer steps.
The test is `TestEveryGateNamesTheFirstRuleThatForbidsAmongRulesThatTakeTooLong`.

That costs a sort on the slow path. Over 16,384 rules are not sorted, since that could take as long as running them. A search that gives up names no rule, so no gate names the wrong one of that set, though it may go on to name a forbid for all tenants.
But a call that is too costly may still get 503 at one gate and its 403 at another, and one whose forbid sorts behind two million steps now always gets 503.
`TestEveryGateGivesOneAnswerAmongTooManyRulesToSort` shows the two answers, and is expected to fail.

**A second reader** tried some twenty hosts and paths for a false warning, and found none.
