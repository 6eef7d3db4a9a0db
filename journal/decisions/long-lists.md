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

## Other options

- **Put the version in the page token.** Every client would gain, but the API promises that a page covers all that was saved before its request. So a client must ask.
- **Pages of 100,000, each with a proof.** That keeps the promise, and would hold tens of megabytes for each reader. It was not built.
- **Remember on disk which files were unchanged.** That would make `apply` miss what was edited in the cluster, unless it listed everything anyway. It was not built.
