# CL12: the TypeScript client never ends a backup that its reader leaves

**Fixed.**

**Found by** an outside test of the clients.

**How it shows.** A program left its loop over `admin.backup` early, and did not exit for two minutes. After two such tries, the keeper was too busy for another backup.

**Cause.** `stream` in admin.ts never cancels a stream that is not read to its end.

**Fix.** `backup` and `import` are wrapped, so that leaving the loop aborts the call. That alone passed our test, but a real program still hung, since Node keeps a cancelled stream with unread data. Draining it did not help. So each stream has its own connection, which ends with it, at the cost of a handshake.

**Test.** A part of `TestTheTypeScriptAdminClient`, in e2e, failed first.
