# CN3: the console wipes the error of a failed suspension

**Open.**

**Found by** an outside test in a browser.

**How it shows.** The error was gone within seconds. Cancel also stayed live during the save, and then showed a suspended tenant as active.

**Cause.** `watchHeading` in tenant.js draws over the error at its next poll.

**Suggested fix, untried.** Keep the error, with a button to try again, and disable Cancel during the save.

**Test.** `TestAFailedSuspensionStaysOnThePage`, in internal/keeper/console, is expected to fail. It covers the error, and not Cancel.
