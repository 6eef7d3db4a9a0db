# EV23: an example in the manual breaks zsh

**Fixed.**

**Found by** an outside test of everyday use.

**How it shows.** The first `check` of callers.md said `command not found: curl`, and no later command was found either.

**Cause.** The function sets `path`, which zsh ties to `PATH`.

**Fix.** The variable is `uri`.

**Test.** `TestNoExampleSetsTheVariableThatZshSearchesForCommands`, in the root package, failed first. It reads the pages, and does not run zsh.
