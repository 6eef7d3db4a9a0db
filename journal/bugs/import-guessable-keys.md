# An import takes only what is a key, and moves none in silence

**It stands.** `key import` refuses a line that may not be a key, a key that two rows give differently, and a key that another tenant has.
`--allow-weak-keys` and `--allow-moves` lift the first and the last.

## The problem

Any printable line was hashed, so a heading made `Bearer api_key` work, and a null cell `Bearer NULL`. The last row won, within a file and over what was saved,
so one customer's calls could become another's. `0` as an expiry expired the key, and `"a,b"` was one scope, which passed a `forbid` on `b`.

## What is a key

A test must pass 40M random keys, so one that fails a real key once in a million is useless. That ruled out "has no digit", which is true of 6% of keys of 16 characters in base62.
"Is made of words" is true of roughly one key in ten million in base64url, by an estimate. So that test stands alone only on a list's first line, and elsewhere stock words such as `key` and `secret` must also make up all but eight letters.
The rest are length, separators, masks and fillers. A fixed set, such as `NULL`, is refused even with the flag, since somebody with short keys has null cells too.
These are guesses about text: a stray line that looks random still becomes a key, so `TestAStrayLineThatLooksRandomDoesNotBecomeAKey` is expected to fail.

### Real keys that were refused

The first test asked only for one stock word, anywhere. A prefix supplies that, and so does chance. Refusals among 4 million random keys of each form:

| Form | At first | Now |
|---|---|---|
| `key` and 14 of base62 | 2,606 | 0 |
| Four groups of four small letters, or of base32 | 1,913 and 71 | 0 |
| `key_` and 12 of base62, or 16 of base64url | 107 and 82 | 0 |
| 20 letters; 16 of base64url; `api_key_` and 22 of it | 4, 1 and 1 | 0 |
| 16 digits, taken for a filler | 2 | 0 |
| Hex, UUID, base32, base58, base64, `sk_live_` and 24 of base62, 32 of base62 | 0 | |
| An alphabet that has a dot, taken for a mask with `...` | 312 to 496 | The same |

The last stays, since a key that a tool has cut short looks the same, and to take it would lose a customer's key in silence. Such keys need the flag.

## Keys that come twice

| Option | Why, or why not |
|---|---|
| Hold every id in the command | Rejected at first for its memory, and now done as well as the last: [see below](#rows-that-are-far-apart). It cannot see what is saved. |
| Check as the log is applied | Exact, but every keeper would read for each key while revocations wait, and it needs a format. |
| As the log is applied, check only the edits since the comparison | The audit trail has those, but not the keys of another import, and it drops old records. Not exact. |
| **The keeper that receives a batch compares it, and the command remembers the last 260,000 to 520,000 keys,** which covers those in flight | Chosen at first. It missed a write that races with the import: [see below](#a-write-that-races-with-the-import). Rows further apart that differ only in scopes or expiry got a warning and no refusal. |

Reading every key in the log was weighed again, and not built. The store reckons 120 µs to read a key among tens of millions, and 1.5 µs to import one. So a batch of 20,000 keys that are saved already could hold
every keeper for 2.4 s, longer than a lease. The race needs two writers who give one secret to two tenants while a batch is on its way.

Keys from a table, into `tollgate dev`, with the command and both nodes on three cores of a busy machine. One or two runs each:

| | 1M new | 1M again | 5M new | 5M again | The command's memory |
|---|---|---|---|---|---|
| Before | 3.6 s | 3.6 s | 18 s | 24 s | 70 MB |
| A plain seek for each key | 3.8 to 4.0 s | 4.7 s | 31 s | 40 s | 150 MB |
| **Through the Bloom filters** | 4.7 s, beside a compiler | 4.8 s | 24 s | 32 s | 150 MB |

The last row also has a cheaper test for separators, which saved the command about 0.4 s a million. 40M keys were not timed. `--allow-moves` skips the keeper's reads.

### A write that races with the import

**Fixed from format 10.** A review of the known issues named it. Two imports gave the same 5,000 keys to two tenants at once, through two of three real keepers. Both said "saved" in 16 of 20 rounds, and now in none.

**Fix.** A batch carries the version at which it was compared, and the log refuses it if a key has since become another tenant's. Only a key that was put since can have, so each keeper remembers
the first four bytes of the last four million ids that were put, and reads only those that match. That memory only saves reads. A keeper that lacks it, as after a start, reads the whole batch and decides the same.
Older keepers would apply the batch, so the race remains until `upgrade finish`.

**What the test found.** With two keepers, of which one forgets, the first try gave two answers. The comparison itself had a hole: a batch numbers its new profiles from the last that it knows, and took a profile that was saved a moment later under that number for its own. That is mended in every format.

**Not chosen.** A table of recent keys would put 16 MiB in each backup, and a row in each edit. Refusing a batch after any other put would starve an import wherever keys are being made.

**Cost.** Up to about 20 MiB for each keeper. A million keys, with three keepers and the command on three busy cores, one run each: 5.3 s before and 5.9 s after when new, and 9.9 s and 8.8 s when saved already.
A keeper that has just started reads every key of the few batches that were compared before that.

**Tests.** `TestOfTwoImportsThatRaceForAKeyOneIsRefused`, in internal/keeper, and `TestABatchThatWasComparedMovesNoKey`, in its store.

### Rows that are far apart

A review of the known issues counted it a wrong answer that the later of two distant rows won. The command now remembers every id, with a 32-bit hash of its terms.
`TestTwoRowsThatDifferAreRefusedHoweverFarApart` failed before. Run with 10M keys, it took 6 s and 561 MiB, so allow over 2 GB for 40M, or split the file. The table above is from before this.

## Ten digits as an expiry

`2030013112` is a Unix time in 2034, and could also mean noon on 31 January 2030. Two exports can have the same bytes and mean different times, so no reading is right for both.
The manual promises the first and not the second, and to refuse such a cell would stop imports that follow it. So it stays a Unix time.

**Tests.** Package `internal/cli/keyfile`, and `cmd/tollgate/testdata/import-slips.txtar`.
