# The last seeds

**On bd83794c no seed overspent, and the adversary noticed the loss of each of the banks' 87 rules. One seed of 1,000 failed, with a slow stop.** The runs shared four busy cores, so few seeds were played on that commit. Most were played in the hour before it.

## On bd83794c

| Adversary | What ran | Result |
|---|---|---|
| `lab/banksim`, each rule taken out | All 87, in two runs | All were caught, 55 within 16 seeds. The last two took about 1,400 of the 2,000 that are allowed. |
| `lab/banksim`, with random tuning | Seeds 1 to 1,000 | Passed |
| `lab/banksim` | 1,000,000 to 1,000,999 | **1000108 fails.** A keeper that was the bank did not stop within 20 s, since its region's only gate was stopped again every 1.8 s, before it could take over. |
| `lab/sim` | 1,000,000 to 1,000,149 | No seed failed. The test did, since so few seeds never reached "a disk stalls" in `lame-minority`. |
| `replog/replica` | `-horizon-seeds 40` | Passed |
| `keeper/store` | `-agreement.seeds 60` | Passed |
| `lab/model`, and the tests of `lease`, `logtime`, `digest`, `rules`, `snapcodec` and `gate/check` | Once, as they are | Passed |

The fuzz tests and the search for costly entries were not run.

## Before it

| Commit | Seeds of `lab/banksim` | Failures |
|---|---|---|
| afa4f137 | 30,000 to 33,999 | 32695 |
| d8c84d59 | 100,000 to 106,999 | **102249 and 106280 overspent,** by under a tenth of a call. 102889 said `limit_reached` early, and 104871 and 105981 kept places shut. Those five are fixed. 100259 is not. |
| 9d764814 | 200,000 to 209,999 | 202632, which is fixed, and 204894 |
| 4429618e | 300,000 to 309,499 | 308519 and 309369 |
| 4e40ef9b | 400,000 to 410,999 | 407317: a minute's window lost 3,423 of 41,082 units as its only region's line was twice replaced. It is not traced. |

[The last bugs of banks](../decisions/last-bugs-of-banks.md) has the others. Those that are left lose units or say `limit_reached` early, and none overspends.
Seeds 500,000 to 501,999 of `lab/sim` passed on 83600a14.
