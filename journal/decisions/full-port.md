# When the gRPC port is full

**Decision, which stands.** A gate reads the few fields of Envoy's message in place, so that a call takes no more memory than its own size. A call that still finds no room is answered `overloaded`,
and not with a gRPC error. Streams are shed too, and not left to wait.

Past capacity a gate should say `overloaded`. Twice it did something else.

## Envoy got an error

**The problem.** While vandals filled the port, one honest call in 23,512 got a gRPC error, which an Envoy that fails open takes for an allow. It had a URI of 8 KiB.
Two bytes of protobuf can decode to a hundred, so all past 4 KiB was held at 50 times its size. That came to some 220 KB, and a full port leaves each call 32.

| Option | |
|---|---|
| Raise the 4 KiB to 32 | Not built. 2,048 calls could then swell to 3 GB, where they could to 400 MB. |
| Decode on the connection's reader | Not built. Readers are preempted, so as many could be decoding as there are connections. |
| **Read the few fields where they lie** (`envoy/query.go`) | Some 80 lines over `protowire`, fuzzed against the generated encoder. A call is held at its own size. |

A call can still find no room, and is now answered `overloaded`. *What we missed:* such answers to a peer with no window were in no budget, at 1,024 a connection. Past 64, that peer gets the error.
And the rewritten `FuzzCheck` had only malformed seeds, so it passed with a stale gate made to allow. The old seeds are back, and it fails.

*Wrong guess:* that the goroutine for each Envoy call had made the audit's Local fail, and that the reader should answer. [It was the auditor](../audits/audit-1.md), so that is unchanged.

## Streams waited, and nothing was shed

**The problem.** Without the race detector, on two cores, the test of overload once allowed 9.9M calls and shed none. A reader yields to each worker that it starts, which
[helps during a collection](tail.md#3-a-collection-is-a-shortage-of-cores). Among 64 busy streams it then waits behind all the others, and what it has not read has no age.

| Runs that shed nothing | 1M calls in flight | 2M |
|---|---|---|
| As it was | 10 of 16 on idle cores; none of 16 beside busy loops | 16 of 24 |
| Never yield | none of 24 | not run |
| **After a yield of over 2 ms, read on for 100** | 1 of 32 | none of 24 |

Never yielding would give back what we gained during collections. With 1M in flight the mended gate decides some 5.7M a second, and so is barely past its 100 ms. The test now has 2M, which tells the two apart.
