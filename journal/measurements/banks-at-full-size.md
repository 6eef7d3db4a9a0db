# Banks at full size

**The questions.** With 40M keys and 5M sessions, how long is the stop that an upgrade from 0.3.0 takes, and does everything come across? Do `plans`, `real` and the three events meet their bars on banks, and what does a slow, dead or returning machine cost?
Then, do 38 gates in a region and 100 in all do better than [they did](banks-on-separate-machines.md)? One machine of 32 cores cannot say, since ten gates at this size and their generators fill it, and it cannot lose power in part.

## The upgrade from 0.3.0

526698ad seeded the cluster, and took `real` at 2M calls a second for 35 s. We then followed [the manual's steps](../../docs/upgrades.md#from-010-020-or-030) to afa4f137, by script, while the calls kept coming.

**It was 74 s from the last answer until most calls were decided again.** The first decision came after 46 s, and over 99% passed again after about 105 s. No promise broke in 300M calls.

| Seconds from the order to stop | Half of the nodes | The last | Why the last was last |
|---|---|---|---|
| A gate gives its last answer | 1.0 | 1.0 | |
| A gate has ended | 11 | 15 | Not traced. It is the old release's stop. |
| A keeper has ended, after the wait of 10 s | 33 | 34 | |
| `migrate` has ended | 40 | 42 | Its host withheld the most. |
| A keeper is ready | 51 | 99 | It had stopped seven entries early, so it copied another's state. |
| A gate is ready | 73 | 82 | Every gate takes a snapshot, since its copy is of format 10. Those took 10 to 29 s. |

- **Keepers seldom stop at the same entry.** One of five was behind here, and two in each of two other migrations. Each took 50 to 85 s to copy the state. If three were behind, the cluster would wait for that, which we did not see.
- **The cold start was the worst that we saw.** Gates and banks began under the whole load, while gates also wrote their copies, and us-east had no keeper.
- **The bill came across.** It had 129,774,121 allowed calls. Clients saw 129,774,013, and some calls had no answer.
- **So did the months.** In a second migration we read 113 tenants' months before and after. Each had the same limit and had spent the same, with nothing forfeited. That run's times are void, since we imported a million more tenants into it by mistake.
