# A record under faults, half way through format 9

**No revoked key passed late, no limit was exceeded, and no saved change or billed call was lost.** Of 157 checks, 143 held. This was one run, on an overloaded machine, and it covers none of the new promises.

The run was `lab/recorder -faults mixed -seed 4101`, just after homes, held calls, the log's beat and SPOE had landed. It had 47 faults in four minutes, and 734,069 checks. The machine's load passed 400 in its last minute.

| Broken | Cases | Reading |
|---|---|---|
| Five checks on how long a call waits | Up to 0.9% of calls | The examples are from the overloaded minute. The record cannot tell that from the new hold at a window's edge, so this is not settled. |
| Five checks that a client with no version token never sees the policy go back | Up to 4% of a roaming client's calls | [Known](../bugs/p2-roaming-client.md). |
| An unused bucket is still full after gates were killed | 2 of 2 | Killed gates take their part, [as before](audit-9.md). |
| `limit_reached` is said only of a spent window, after a fault that killed gates | 10% on long windows, and 41% on short ones | Forfeited units, as before. One window ended at 59 of 680. Homes, and the stricter rule for lowerings, should both make a death forfeit more. No run of the older build was made to say by how much. |
| `/livez` stays 200 | 1 of 1,944 | The request was never sent. Not traced. |

**Not checked:** declared homes, `waitMs`, JWTs, anonymous callers and shedding, for which the recorder has no actors yet.
