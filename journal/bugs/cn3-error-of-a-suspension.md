# CN3: the console wipes the error of a failed suspension

**Fixed.**

**Found by** an outside test in a browser.

**How it showed.** The error was gone within seconds. Cancel also stayed live during the save, and then showed a suspended tenant as active.

**Cause.** `watchHeading` in tenant.js draws over the error at its next poll.

**Fix.** The heading has named states, and a poll changes none of them. A failure stays, with Try again, which repeats the same request. There is no button while it saves.

**Test.** `TestAFailedSuspensionStaysOnThePage`, in internal/keeper/console. It covers the error, and not Cancel.
