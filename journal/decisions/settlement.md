# Tickets, and settling them at the bank

**A ticket is a sealed record of what its call has paid, and the region's bank keeps one bit for each that is settled.** It stands. [The manual](../../docs/settlement.md) has what users see, and rule 10 in [the package's comment](../../internal/bank/doc.go) the files.

## The problem

A gate never learnt how a call ended. In a trial as a payments platform, nineteen 500s were billed, a limit of 10,000 tokens let 24,000 be used, and one merchant held 99 slow calls open.
A settlement had to work at any gate of the region, take effect once, and outlive the gate that gave the ticket.

## What was chosen

Only the chosen option of each row was built, so the reasons are by argument, unless they have a figure.

| Question | Chosen | Not chosen |
|---|---|---|
| Where a hold is kept | In the ticket, under AES-GCM. The call pays from the purse like any other, so giving a ticket takes no message. One limit makes 79 characters. | At the bank. It would then know every hold exactly, but each call would hop twice, and fail with the bank. |
| Once | A bit for each ticket, by its gate's run and a serial, in pages that are dropped after an hour. A full page takes no memory. | A set of ids, which at 200,000 a second is 720M entries. |
| Who changes the bill | The gate that is told that its settlement came first. The bank's backups keep that answer until the gate has it, and the gate asks again in each session, even after its caller has had a 503. | The bank, which may be a keeper and so have no meter. Or an answer that is given once, which a takeover loses: in simulation, 3 of 192 histories then leave a settlement off the bill. |
| The hour of that change | The settlement's. A period can then come out below zero, which `overcharged` shows. | The call's. No bill could be final until an hour after its period. |
| `limit_reached` | What banks say is spent leaves out open holds, so it still only rises. Gates report their holds as totals, which count as closed when they are settled, or within two holds. | Letting it fall. Gates, other banks and the log all keep the highest figure that they have heard. |
| An excess | A debt beside the row, which takes every unit that reaches the pool. Other regions must give towards it, whatever their own calls need. | A negative pool, which every user of a pool would have to allow for. Or an ordinary ask, which a busy region turns down. |
| An excess after its window | It counts in the present one. | Dropping it. With calls of 30 s on a minute, that would be half of them. |
| A bucket's refund | As much as the pool has room for. So a span's bound gains the refunds that are made in it. | Only what cannot have refilled since, as for a hop that is given up. On a million tokens a minute, a hold of 2,000 would get nothing back after 120 ms. |
| An open call | A count at the bank for each subject and tenth of a second in which holds end. Each waits for the backups. | A slack, as for subjects. After a crash it would shut a small limit for a whole hold. |
| A ticket of a line that has ended | 410, and no change. | Counting its excess. Nobody knows whether it has been counted before. |

## What the simulation found

A third of the adversary's histories now have holds, and thirteen bugs are planted in rule 10. Each is caught: twelve within 288 seeds, and the one in which other regions ignore a debt after 1,632, so a story now tells that one.
The first 3,000 seeds found three faults in the first version.

- A ticket from before a restore named an account that the book would never have. Its message waited for that account, and so **stopped its gate's link for good.**
- A restore numbers lines again, so such a ticket could also be settled twice. A ticket now names its epoch.
- A bank that had been replaced, and had not yet heard, refunded a call that its heir had sold. No unit could leave it, but its audit failed. A ticket now names its tenure.

The judge was wrong once. A region may truthfully say `limit_reached` after an excess, while another still spends the share that it is about to be asked for.

## What it costs

`lab/scenarios/overload/settled.yaml` settles every call below its estimate, and `settled-plain.yaml` has the same calls with no tickets.
**We aimed for twice the cost of a plain call, and it is about four times.** These are cores of the one gate of a region, at 200,000 calls a second on the stream, in three runs of each in turn.
The whole cluster and its load shared three cores of a busy machine, which fell behind in the second settled run and the third plain one. We have no figure from a quiet machine.

| | First | Second | Third |
|---|---|---|---|
| Plain | 0.20 | 0.23 | 0.30 |
| Settled | 0.85 | 0.72, with a quarter of the calls failing | 0.91 |

A plain call takes about 1 µs, and a settlement is a second request on top of it. In a profile of a run that had fallen behind, sealing and opening tickets took 12% of the gates' CPU, the bank's settling 10%, changing bills 6%,
noting holds in the purse 4%, and the flush 3%. So no one change would meet the aim. Sealing and opening take 0.7 µs together in `BenchmarkSealAndOpen`, which alone is most of what the aim allows.

The first version sent the backups a whole row for each settlement, and coding those took 8% of the gates' CPU. They are now sent only a pool's level. Crowds of settlements also share a flush, and each is decoded once.
We expected those changes to show in the total. The machine was too noisy to show what any of them gained.

## What is left

- A debt is forgiven if its region's line ends, even by a clean retirement.
- Holds that a gate had not reported when it died are not known to be open, so `limit_reached` can come before their refunds.
- A subject's holds are counted by a hash, and backups do not have them. A subject that is spent can so get `share_empty` for one hold after a takeover, or because of another subject.
- The command cannot settle, since it talks only to keepers. `curl` can.
