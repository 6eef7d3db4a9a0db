# A long list waits for one proof

**Stands.** A page waits for a proof unless its caller sends `Tollgate-Min-Version`, which the command does from the second page on.

## The problem

Each page of 1,000 waited about 200 ms for its own proof. `key list` gave 5,100 keys a second, and `apply`, which lists everything, took 50 s to change one rule.

## What each change gained

The lab's five regions held 100,000 tenants, 300,000 rules and 2M keys that had never been used. All ten nodes and the command shared three cores of a busy machine. The first three rows are one run each.

| After | `key list`, keys a second | With `--json` | `apply` of one rule |
|---|---|---|---|
| Nothing | 5,100 | 5,300 | 50.4 s |
| One proof, pages of 10,000 that are fetched ahead, buffered output, last uses read by the bucket, and files read while the cluster is listed | 176,000 | 117,000 | 6.1 s |
| Profiles read in order of number, and lines formatted on every core | 171,000 | 154,000 | 6.1 s |
| Profiles read in one walk | 250,000, 272,000, 267,000 | 204,000, 251,000, 200,000 | 5.8, 4.8, 6.1 s |

**A wrong guess** was that sorted seeks would be cheap. Each still took 2.4 µs, which was 60% of a page. Stepping the iterator over gaps of up to 30 took a page of keys from 38 ms to 22.

**What is left of `apply`** is the command's own 11 to 13 CPU-seconds, of which the keeper adds under one. A tenant's file takes about 110 µs to read, half of it in the YAML library. That work uses every core.

## `apply` again

The same 100,000 files were applied by each build in turn, three times, with one rule changed. The ten nodes had eight cores of a virtual EPYC, and the command ran on those. Each row has the changes above it.

| | Seconds, on eight cores | Its CPU-seconds | Seconds, on three cores |
|---|---|---|---|
| Before | 2.8, 3.1, 2.7 | 13.1 to 15.1 | 5.7, 5.6, 6.3 |
| Only the files that differ from the cluster are validated | 2.4, 2.5, 2.7 | 11.6 to 12.9 | |
| A file that is plain UTF-8 is not copied through 16 KiB of buffers | 2.4, 2.4, 2.4 | 11.0 to 11.4 | |
| `Diff` merges sorted lists, and makes a change only for what differs | 2.2, 2.2, 2.5 | 10.1 to 11.4 | 4.0, 4.3, 4.4 |

So **the bar of 3 s is met on eight cores, and missed on three.** While the machine was far busier, the third row took 3.1 to 3.5 s on eight.
Decoding YAML took 5.9 CPU-seconds in a profile of that row, in about equal parts for the library's lexer, its parser and its filling of structs. Reading the files took 0.9.
A reader of our own for the usual forms would save most of that. It was not built, since two readers that disagreed could change what a rule says.

## Other options

- **Put the version in the page token.** Every client would gain, but the API promises that a page covers all that was saved before its request. So a client must ask.
- **Pages of 100,000, each with a proof.** That keeps the promise, and would hold tens of megabytes for each reader. It was not built.
- **Remember on disk which files were unchanged.** That would make `apply` miss what was edited in the cluster, unless it listed everything anyway. It was not built.
