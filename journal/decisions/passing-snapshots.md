# Gates that pass a snapshot on, and what a gate's start costs

**Decision, which stands.** A keeper sends a region about two streams of a snapshot. It refers the other gates to gates that have the pieces, with the SHA-256 of each.
None of this has been run on separate machines yet. `lab/scenarios/scale/` has `empty-gates`, `restart-one` and `million-tenants-empty` for that.

## The problem

Thirty-eight empty gates on one keeper were ready after 42 to 86 s. Each took the same 762 MB, so the keeper's link carried 29 GB, at 340 to 690 MB a second.
One gate alone needs 6 to 7 s. The bar is 20 s, and a stolen gate key must not be able to undo a revocation.

## Options

Only the last was built.

| Option | Against it |
|---|---|
| Spread the gates over all five keepers | At best a fifth, with four fifths of the bytes between regions, and five snapshots made. |
| Load from a running gate's copy | Its rows are of no one version and in its own order, so no keeper has a digest of them. |
| A fixed chain of gates | A gate cannot tell a slow neighbour from a slow gate further up, so all below it leave at once. |
| Each gate fetches a fortieth for all | Every gate waits for the slowest, and the stripes change as gates come and go. |
| Keep a window of pieces in memory | 128 MiB is a second of the stream. Gates that start a few seconds apart would each need their own. |
| **The keeper refers a gate only to one that says it has the piece** | A round trip to the keeper for each 8 MiB, and each gate keeps the snapshot on its disk until 20 s after its end. |

The source has already said that it has the pieces, so any delay is its own fault, and a slow gate falls behind and is no longer chosen.
What is left is the gate in front, whose pace everybody shares. So the keeper lends a second stream, for a second at a time, to a gate that would have to wait. If that gate is faster, it takes the lead.

The first MiB, and regions with one or two gates, are sent as before. A front, or a gate with no disk, takes pieces and gives none.

## What a bad gate can cost

| It | Costs another gate |
|---|---|
| Gives a wrong piece, or hangs up | A round trip. The piece is not even decoded. |
| Is silent, slow or behind a firewall | A second, and 80 ns for each byte of the referral. After failing two gates it is offered to no more. After four failures a gate takes all from the keeper. |
| Leads slowly, or claims pieces that it never offers | The wait for the second stream. However well it plays that, after a minute a gate takes the rest from the keeper. |
| Complains of honest gates, under two names or more | The keeper's link carries a snapshot for each gate again. |

## Figures

The machine was shared and had a load of 50 to 400 on 32 cores, so bytes and CPU-seconds say more than times do. Each row is one run. The keeper's link was capped by a proxy, and those between gates were not.

| Empty gates at once | Snapshot | Snapshots on the keeper's link: before; now |
|---|---|---|
| 6, in the lab, with every answer verified | 15 MB | 6; 1.7 |
| 10, at 12 MB a second | 54 MB | 10; 3.1 |
| 16, in virtual time, at 12 MiB a second | 12 MiB | 16.1; 4.2, of which 1.3 is each gate's first MiB |
| 40, at 10 MB a second; before, 38, since two found their ports taken | 13 MB | 38; 8.2, of which 3.3 is each gate's first MiB |

In that last row the last gate had loaded after **13 s, against 50**. A small snapshot on a slow link costs more copies, probably because each turn with the second stream also fills a socket's buffers, which hold a third of this one.
Afterwards each gate fetches an outline for its first checkpoint, and those are not shared. They come two at a time, when the gate is already serving, and with a million tenants each has about 90 MB.

At full size those overheads are small, and we reckon on three snapshots. Those on the slower of the links measured before take 7 s, which is about what one gate needs to load it. The last gate is a few referrals behind the first, and then waits for its seat.
So we expect 10 to 13 s. That assumes that each gate's link carries 1 Gbit/s each way. The digest and the file add about a CPU-second to each gate, by estimate.

## A million tenants

One region had a keeper and three gates, which started empty in turn. Each tenant had one key, and a plan with a bucket and a month. Nobody called.

| With 1M tenants | Before | After |
|---|---|---|
| Loading the snapshot | 14.7, 9.5 and 9.7 s | 7.2, 14.2 and 7.6 s |
| Until ready | 23.1, 15.7 and 15.3 s | 15.0, **20.5** and 13.1 s |
| A gate's CPU-seconds until then | 25 to 26 | 16 to 19 |
| A gate that is neither bank nor backup: MiB; KB for each tenant above 120,000 | 1,965; 2.0 | 1,222; **1.2** |
| The bank or its backup, likewise | 2,640 to 3,360; 2.6 to 3.5 | 2,610 to 2,690; **2.7** |

In another run, with three times the load on the machine, gates were ready after 24 to 29 s.

| Change | What it gained |
|---|---|
| A checkpoint holds the outline as bytes. It had held every account decoded. | The 740 MiB above. No other change bears on memory that is kept. |
| A profile's scopes are named without `fmt`, maps are made at their size, and a tenant's footprint is found without unpacking it. With them, parts are checked by their tags and not by reflection. | Reading a copy of 200,000 tenants and 2M keys fell from 3.0 to 2.3 CPU-seconds. By the profiles, the scopes were a third of that gain. |
| The keeper sends the book's rows undecoded, beside the tenants. | An outline of 200,000 tenants fell from 1.41 to 1.30 CPU-seconds, which is within the noise. The profile had promised a quarter. |
| The gate applies the book on its second goroutine. | Not measured alone. By the profile it is a tenth of the first goroutine's work. |

**What is left is the bank's.** To stock a new gate, the bank sells it a little of every month, called or not. That takes 4 s or more of each start.
It also makes a row for every account at the bank and its backup, which is 1,400 MiB, and a cell at every gate, which is 390. The book is 147 MiB, and the policy's heap about 110.
Stocking only accounts that have been used would end the 4 s. To end the memory, rows and cells must also be placed at their first use, since the busy accounts lie on every page.

## A restart from disk

**The bar of 3 s is not met.** After the copy has been read, a gate waits 1.50 s for its seat at the bank, even with no data, since a seat begins after every lease.
With 120,000 tenants and as many keys, a restart took 2.6 s. A full copy took [3 s or more](gate-copy.md#the-figures) before there were seats, so expect about 5.
The two would have to overlap: the gate would ask for its seat as it begins to read, before any keeper has accepted its book.

**A wrong guess.** We took the rows for the longest path, and restored the shards on four goroutines. For 40M keys that took 1.03, 0.93 and 0.77 s, against 2.19, 1.16 and 1.08 on one.
Rules, tenants and the journal take longer than either, so it was dropped.
