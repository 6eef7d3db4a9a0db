# U14 and O6: revoking a list of keys

**Fixed.** `key revoke` says which lines named no key, and takes a list of any length.

**Found by** the outside readers of bea300c.

**U14.** It said "revoked 18 keys" and exited with 0 while 15 still worked, because their lines had quotes or were ids. It looked up only the first three.
Once the revocation is saved it now looks up every id, with the new `FindUnknownKeys`, or with `GetKey` at an older keeper. It prints the numbers of the lines, and never an id,
since an imported key may have been taken for one. With `--raw -f` it then exits with 3, because 1 promises that nothing changed and 2 that the outcome is unknown.
A list of ids, and keys that are given as arguments, get the same warning and exit with 0, as before: that is how an id is revoked ahead of its import.

**O6.** A file of over 20,000 keys was rejected whole. It is now saved in parts, whose ids come from `--id`.

The test is `cmd/tollgate/testdata/revoke-list.txtar`.

**Cost.** One more method in the API, and a new exit status. The look-ups follow the save and run beside `--wait`, so they delay only the command's last line.

**A second reader** revoked 45,000 keys and one mangled line, at this release and at the one before. Both named the line and exited with 3.

**Another reader** agrees that a list of ids exits with 0. Each id is revoked for ever, known or not, and the command says which lines named no key. O5's list, and one from the audit trail after a restore, have such ids for good reason.
