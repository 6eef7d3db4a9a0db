# TH8: a TypeScript import that was not read leaked a socket

**Fixed.**

**Found by** an outside test of credentials and the clients.

**How it showed.** Twenty such imports left twenty sockets, and the program did not end.

**Cause.** Only a reader closed a stream's connection.

**Fix.** The client reads all of an import's acknowledgements as they come, and closes the connection after the last.

**Test.** "an import that is not read lets its program end", in `admin.test.ts`.

**Cost.** Acknowledgements stay in memory until they are read.
