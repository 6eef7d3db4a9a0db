# The verifier

**Decision, which stands.** The lab records every call and its answer, and a verifier judges that record afterwards, with none of the product's code. We plant bugs in the product to show that the verifier can fail.

It was written from the documents and the public API alone. The product's code was first opened after the
verifier had passed a run on the real cluster, in order to plant bugs in it.

## The record: every call, in 33 bytes

The benchmark makes 600M calls. A call is kept as varints that refer to tables, with a key as an index into
a seeded sequence, and names in answers as 32-bit digests, so that the generator needs no lookup. That
came to 33 bytes and 67 ns a call (20 GB for the benchmark; on a busy shared machine), so it is not compressed.

## Order-free checks

Sorting 600M calls by time would have cost more than judging them, so the checks were put in forms that need no order.
*Forward* keeps, for each gate and version, only the first answer and the last send. *Bounded* adds up
windows. Only the central counter needs order, and only within a tenant: calls are read a million at a time and
sorted in 128 shards.

## Changes of unknown outcome

Three ways were weighed. To assume an outcome raises false alarms. To skip the answers that such a change touches
looks away just when a fault strikes. So an answer is tried under each fate that could matter to it, and what
all the fitting fates have in common is remembered about the change (`doubt.go`).

The first version kept only what was common to them. That has a hole: if either of two unknown revocations could
explain a `key_revoked`, the answer teaches nothing about each alone, and an allow at the same version passes. The
random test (an honest cluster that loses half its acknowledgements, then one flipped answer) had to leave that case
out, which is how it was noticed. Such answers are now kept and tried again at the end, and the test leaves nothing out.

## cedar-go as the judge, in minutes

At 16,700 ns a decision (cedar-go's speed in a prototype), 600M calls take nearly three CPU-hours, and a tenant with 50,000 rules far
more. Two shortcuts, neither of which evaluates a rule, and both tested against asking cedar-go about every rule:
a large rule set is indexed by path prefixes and networks that a rule *requires*, and verdicts are remembered by
the facts that a rule reads. The trap is that a `forbid` which errors denies, so a term that may overflow ends the search for
requirements.

On 40M made-up calls over the full-size data, one in twenty for a tenant with 50,000 rules (8 cores of a busy shared machine):

| | CPU a call | Calls a second |
|---|---|---|
| Both shortcuts | 7.9 µs | 1.08M |
| And Cedar's records built once for each shape of call | 5.3 µs | 1.54M |

That is 53 CPU-minutes for the benchmark, by extrapolation. Building the request cost twice what evaluating it did.

## porcupine

The textbook model (a register that only rises) would let the search take a later version first and then try every
subset of thousands of overlapping sessions. The model is "the nth change comes nth" instead, in stretches of 256, each begun by one
operation that stands for all before it. A plain sweep would do as much. porcupine stays as the judge that we did not write.

## Local is a statistic

From outside, a wait on another region is only a slow answer, and on a busy machine any answer may be slow. A
threshold for each call would cry wolf. So the check asks whether a *kind* of call is nearly always slow at one gate.

## Wrong guesses

- That every change has a version of its own. A gate saves sessions in batches, and the first real run raised a false
  alarm. Sessions may now share a version if one instant lies within all of their requests.
- That one edit makes a bug. Two of the first thirteen planted bugs were missed, and rightly, for the product had a second
  defence and broke no promise. A floor that was minted twice was never lent, since a keeper also subtracts what dead
  runs held: the window spent 2,000 of 2,000. A keeper that gave proofs from an old disk still would not send its gate a
  snapshot. With those defences removed too, both were caught.

## The planted bugs

`make plant` repeats this. Each scenario also runs with no bug, and must pass.

| Bug | Caught under |
|---|---|
| A cut-off leader acknowledges what only it has | saved (and revoked, sessions, same answer) |
| A change that is sent again is applied again | saved |
| Tokens are ignored | forward |
| The lease is not checked; it runs for 2.6 s | revoked; revoked |
| A restarted keeper gets a floor again (2,028 spent of 2,000); returned units are spent too | bounded; bounded |
| An unknown session is accepted; one that has not arrived is denied | sessions; sessions |
| Rules for all tenants do not forbid; keys expire a second early | same answer; same answer |
| A call with a session waits for a proof | local |
| A keeper feeds and proves from an old disk | caught up (and revoked) |
