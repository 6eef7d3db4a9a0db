# TH7: a stream that failed before its first read ended the Node process

**Fixed.**

**Found by** an outside test of credentials and the clients.

**How it showed.** `admin.backup` was cancelled while its caller opened a file. No `catch` could catch the error.

**Cause.** The call began at once, and nothing handled its promise until the first read.

**Fix.** The client reads ahead, and keeps a failure for the reader.

**Test.** "a failure waits for its reader", in `admin.test.ts`.
