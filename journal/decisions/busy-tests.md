# Tests that pass on any machine

**Decision, which stands.** A test that floods something while it holds a promise to the clock is named `TestAlone_…`,
and `make test` runs those last, each with its cores to itself. A test that needs a full gate fixes the gate's size. A speed is a bar of
a scenario, and no test asserts it. `make test` ends with each failure's name and message.

## The problem

`make test` failed in three fresh clones out of three, each time in a different test. Twice nobody could say why, because
the message had scrolled away above the nodes' logs. So the summary came first. With it, one run on 20 cores that other
work had filled (a load average of 60 to 200) showed these:

| Test | What it saw | Cause |
|---|---|---|
| Costly edits | A revocation took 3.9 s against 1 s, and the gate was `stale` for 8 s. | A speed, and a starved cluster. |
| A flood of silent connections | A revocation took 2.01 s against 2 s, and 2 of 808 calls were `overloaded`. | The same. |
| One snapshot will do for a gate | The keeper closed a link. | Probably 1.5 s of silence: the keeper and its gate shared a process with other tests' floods. |

The first two were marked "not parallel". That keeps a test apart only from the others in its package, and `go test`
runs many packages at once.

## Why `TestClient` failed on an idle machine

We guessed at the product: a client that gives up a stream because one costly call is late, or a race in failing over.
Eight runs on busy cores all passed, which was the clue. The test needed a slow gate, and failed on a fast one.

Its step with a costly neighbour sent one costly call for each cheap one, and wanted some costly call to wait a second for its turn.
A gate gave such calls half of its cores. Under the race detector the loop was slow enough that 16 turns kept up with it.

| The gate's `GOMAXPROCS` | Race detector | Longest costly call | Result |
|---|---|---|---|
| 12, on busy cores | on | 1.3 s | passed |
| 32, on busy cores | on | 0.84 s | failed |
| 32, on 12 idle cores | on | 0.16 to 0.37 s | failed three times in three |
| 32, on 12 idle cores | off | 1.1 s | passed |

Every failure said "no costly call waited out its second", and no call got a wrong answer. The message of the first
failure was not kept, so we cannot prove that it was this one. The gate in that test now has two cores on any machine.
The client's rule about late answers has a test of its own, in virtual time.

## Keeping tests apart

| Option | Why, or why not |
|---|---|
| Longer limits | The 2 s of a lease is the promise, and a longer limit would no longer test it. |
| Virtual time for all | We use it where we can. `testing/synctest` cannot hold other processes or sockets, and a flood is about real cores. |
| A lock that a flood takes against all other tests | Only tests that start clusters take locks. Every unit test would have to learn to. |
| Every test one at a time | The tests with clusters mostly sleep, and would take several times as long. They share the cores through `clustertest`. |
| **A name, and a last stage** | It needs no code, and plain `go test` still runs the test. It adds about five minutes on busy cores, so each such test must be short. |

## Where the speeds went

Package `lab/flood` now sends the floods for both tests and scenarios. The tests keep the promises: every honest call is allowed,
memory does not grow, and a revocation reaches the gates within 2 s of its acknowledgement. The scenarios have the old limits as
bars, on nodes of two cores as before. They are a little stricter, since they revoke several times a second, not every 2 s, and watch
five gates during the edits where the test watches one. On 12 idle cores:

| `scenarios/faults/` | Bar | Slowest revocation |
|---|---|---|
| `flood-edits.yaml` | 1 s to be acknowledged, and 1 s more to reach every gate | 334 ms, and 126 ms |
| `flood-keys.yaml` | 2 s for both | 262 ms |
| `flood-sessions.yaml` | 2 s for both | 266 ms |
| `flood-connections.yaml` | 2 s for both | 310 ms |

## A guess that we could not confirm

Keepers validate large edits on a thread of low priority. We suspected that on a busy machine the collector waits for that thread, and
that this was the 8 s of `stale`. On four cores beside four spinning loops, the test passed with the low priority and without it
(302 ms and 378 ms to reach the gate). Validation had become much cheaper in between, so the first failure may still have been that.

## Time

The simulation ran under the race detector, though each of its runs is one goroutine. Sixteen seeds took 52 CPU-seconds
with it and 5.8 without, so `make sim` now runs without.

The tests that run alone took 302 s in all, one after another, though most of them hold their nodes to two cores each. So `.ci/own-cores` now divides
a machine into sets of at least 16 cores, and one package runs on each. On 32 busy cores that stage took 166 s. With fewer than 32 nothing changes.
Sets of eight would gain little more, since the tests in `e2e` alone take 132 s, and five regions with a flood need more cores than that.

The unit tests waited for package `keeper/store`, whose tests ran one at a time for 181 s on a busy machine. Its six longest now run in parallel.

We also meant to run the simulations beside the other stages, at a low priority. But the log's takes only 15 s, so that was not worth a more intricate Makefile.

## When the tests starved each other

After a round of new tests, the whole took 16 min 47 s on 32 cores that other work was also using, and 11 tests failed. We blamed the other work.
But package `keeper`, run by itself at a load average of 230, passed without one stall of 500 ms. Much of the load was the tests' own.

- **The unit stage ran tests with timeouts beside tests that only compute.** The latter now run first, beside the compilers and linters, where being slow does no harm.
  The nodes are built then too. Before, the first clusters waited for that.
- **Every node thought that it had the whole machine.** With 16 clusters up, the load average passed 250 while a tenth of the cores were idle, and most of the runnable
  threads were the nodes'. Each program that a test starts now has four processors.
- **Eight scenarios started at once, and each confined its keepers to the same eight cores.** They now share all the cores, and only two run on every sixteen.
  Clusters with no load take about a core each, and five run on every sixteen. The two tests that take minutes have room of their own: one that started last had added 105 s.
- **One process carried the networks of all of package `e2e`'s clusters,** under the race detector. When we let all its tests start at once on a busy machine, links timed out in
  many clusters together for over a minute. The package now runs as four processes.

Go's race detector itself crashed in 8 of 24 runs of one test in package `fair`, which has 300 goroutines with timers in virtual time ([a known bug](https://go.dev/issue/78156)).
Under the detector its tests in virtual time now run on one processor, and 24 of 24 runs passed. They still caught each of four locks that a second reader removed.
That reader pointed out that one processor tries fewer interleavings, so `make sim` runs the package again on all of them, without the detector.

Three of the failures were the product's, and each needed a slow machine to show. Reflection could end a malformed question's stream as a success. Usage
counted an expired day between saving and removing it. And `apply` did not name the step of a part that was refused on its second try.

## A flood that starved its own network

On four cores, `TestAlone_EditsThatAreSlowToEstimateCostNoLease` failed in three runs of three, with every gate `stale`. It was the test and not the product.
During the flood the test's process, under the race detector, took 3.1 to 3.3 of the four cores, and no keeper took more than a fifth of one. The network between the regions runs in that same process,
so Raft's messages waited behind the 5,000 senders. The same senders now run in a second process, and the test passed in three runs of three on those cores. Its limits did not change.
A second reader confirmed the diagnosis, but found that neither the old test nor the new one fails when estimates are made unbounded again. So this test is weaker than its name, and that bound needs a direct test.

## The network has its own process

Two tests failed because every link between regions fell silent at once. In [one](../bugs/u34-session-at-a-lost-keeper.md) that lasted about 0.6 s. In `TestTenThousandKeysAreRevokedAtOnce` it lasted long enough for
links to time out and gates to go `stale`. We suspected the edit, but no link within a region was reported down, and gates left their keepers twice more, 10 and 26 s later.
On six cores with one cluster, the least lease left at any gate during that edit was 1.52 s with the race detector and 1.60 s without, against about 1.6 s before it. So that test stays where it is.

The network ran in the test's process. We ran those two tests twice at once on the same six cores, with the race detector in all the nodes. The test process that had the detector stood still for over 100 ms
20 times, and once for 415 ms. The one without it never did.

Taking the detector out of the tests would have made their callers faster, and left the Go client unchecked. So `clustertest.Up` now runs each cluster's network in a small program that never has it (`lab/wan/carrier`).
No test's limits, timing or load changed. Nodes can still starve: with four clusters on those six cores, one gate's lease fell to 0.44 s.

A second reader found every test as strict as before. Each fault has taken effect when its order returns. A carrier that was killed failed its test by name, and one whose test was killed ended within a second.
It is built with the nodes, before any cluster starts. Scenarios do not use it: `tollgate-lab` still carries its own network, under the detector.

## Ten clusters on 32 cores

Every sixteen cores now have room for three quiet clusters, one loaded and one long, where they had five, two and one. A machine of under sixteen cores is as it was.

With 16 clusters, about 28 of the 32 cores were busy and about 300 threads were runnable for 280 s. The stage took 290 to 367 s, and the harsh mix 290 s.
With ten, 20 to 45% of the cores were idle, and mostly 15 to 100 threads were runnable. The stage took 385 s, and the harsh mix 96 s.

A second reader found that no test's limits, timing, load or seed changed, and that fewer rooms cannot deadlock. No test asks for a second room, or calls `t.Parallel` or has parallel subtests while it holds one,
and no deadline starts before a test has its room. The tests do meet less starvation by chance, which is how [U34](../bugs/u34-session-at-a-lost-keeper.md) and [L14](../bugs/l14-retries-pile-up.md) were found.

## A test that allows no slow broker

The test of the client's retries on `share_empty` failed twice on a full machine, because some of its calls got `quota_unavailable`. That is the documented answer when a broker does not answer in 100 ms, and the test gives its client no other gate.
So it holds the nodes to the clock, and now runs alone, as `TestAlone_TheClientRetriesShareEmpty`. A second reader found that its calls and what it demands of them have not changed.

`TestAlone_TheStreamStartsAndEndsSessions` now runs alone for the same reason. It sends 800 calls in one message, and twice a starved gate shed some of them as `overloaded`. A second reader found it as strict.

## Steps that overtook each other

On a host that withheld half of the cores, the upgrade's second `rush` "did not refuse". It began at 78 s. Its keeper lost the lead at 80 s, and logged no other leader until 116 s. The last node had been upgraded at 111 s, so by then the keeper was right to raise the format.
The steps of an upgrade now keep their order, however late that makes them. Other faults keep their times. In the same run, a scenario's first request met an election, so all five requests of set-up that were sent only once are now retried.

## Serial tails

A run of 24 minutes on 32 cores used the time of 16. None of these changes runs fewer checks, or more clusters at once.

| Stage | It took | What it waited for | The change |
|---|---|---|---|
| Before any test | 55 s | Six tools were built. | Tests wait only for `gotestsum`. |
| Computing | 370 s | Serial tests: 220 s in `quota/safety`, 120 s in `keeper/store`. The tests of imports parsed every source a dozen times. | Most of those run side by side, and the store starts first. |
| Clusters | 545 s | Quiet tests queued for six rooms, while up to four rooms of other kinds stood empty. | A room is lent once its own kind has finished, if cores are idle. |
| Alone | 356 s | The slowest package began after 164 s. | The slowest go first. |
