# W5, W6: a voter's horizon after a restart

Fixed, and [W16](w16-wait-after-a-boot.md) tells how most of its cost was taken away later. A horizon is never more than 30 s ahead of a voter's last write, and a voter that restarts works out its horizon without trusting a wall clock (`horizon.go` and `anchor.go` in `replog/replica`).

**Found by** the simulation (W5) and our own reading (W6). Both were already known when the outside readers of bea300c reproduced them.

**How they showed.** A keeper that started with its clock 50 s ahead kept a horizon so far ahead, and with two other voters down, gates that restarted were dealt nothing for 42 s (W5).
After the log had stood still, and all voters had restarted with clocks that were behind, one window allowed twice its limit (W6).

**Cause.** A horizon followed the clock from the first tick, before that had been compared with the others. It did so without bound while the log stood still, and was forgotten at a restart.

**Fix.** A keeper has no horizon until it is current. It then also reports a floor, which no seal that counts on it may be before. The floor is the lowest of three bounds on what gates can have used:

- What a majority of the other voters reports.
- The log's time before its own first entry, and the machine's uptime since its last write, if that can be told. This holds for an old disk too.
- After a recovery, the highest of every voter's claims. A claim is the voter's horizon at its last write, and the uptime since, up to a ceiling. It holds only for a disk that has lost nothing, and every proof has one such.

**Why the uptime.** By the disks and the wall clocks, a stall, a crash and a step back of the same length look just like a quick restart. To save the horizon would not help, since the disk is what stalls.
The uptime tells them apart with no write during the stall. After a boot nothing tells them apart, so limits can go on only for as long as such a restart waits.

**A wrong guess, which a second reader found.** The first fix had no uptime, so every restart paid, and the bound was 7 s to keep that short. Then short limits stopped after 7 s with no leader,
which a slow leader's replacement can take, and which the scenario `no-leader` forbids for 25 s. The second bound alone failed six seeds of the simulation, since it counts an outage twice once the log's time has caught up.

**Tests.** `horizon_test.go` in `replica` and in `lab/sim`, with old and empty disks, boots, second crashes, and steps in both directions.

**Cost.** If most disks stall for over 30 s, gates open no new window of a short limit until they work. Before, they went on for as long as they had leases.
If most voters' machines lose power, changes to the list of gates come into force 30 s after that.
Off Linux that holds for every crash of most voters. With fewer boots, a voter that was away for long before the crash can put them off too, by less. Reports gain two fields and the stored hard state one, which the release before ignores, so this needs no format.
The bound holds once every voter has been upgraded, and none is given a disk from before that.

**A later reader checked the changes to the simulation.** `TestSeeds` gives each seed the plot that it had before. The test of a stall keeps its bar of 48 units on five seeds. On the sixth, which gets 39, it asks only for some, and for the horizons.
But a power cut in `TestSeeds` kept the machine's uptime, so it was milder than a real one, and hid what a boot costs. With a boot at every start, 300 seeds broke no promise of safety, but in 20 of them, all in `quota` and `heirs`,
a flooded tenant got little or nothing after the calm (`quota`, seed 24, for one). That was [W16](w16-wait-after-a-boot.md).
