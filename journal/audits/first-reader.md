# A first reader

This page records a trial, and what it changed. The changes stand. The main one is that **after a restore, the commands say that a window was forfeited, and the runbook reopens limits before it starts the gates.**

Somebody who had not seen Tollgate worked from the README and `docs/` alone. They followed the tutorial, and then ran five keepers and ten gates on one machine, from `tollgate init`, behind the shipped nginx config.
They put two tenants on plans with a month and a token bucket, asked why a call was refused, undid an edit of a plan, exported usage, restarted nodes, and restored a backup.
The Debian package and the systemd units were not tried, and the load was one client at about 30 calls a second.

The tutorial did what it says. Restarting two gates and a keeper in turn failed none of 700 calls. A limit of 200 a month allowed exactly 200, and usage showed 200.

## What misled them

| What they met | What was changed |
|---|---|
| After a restore, `why` said that a tenant "had spent" a limit of 5M, of which it had spent 700. `explain` said that it "is spent", above "415 spent". | `explain` says how many units were forfeited. An id does not record that, so `why` names both causes and points to `tollgate quota`. |
| The test for that fix found that `explain` said *allow* after a restore, until some call had been refused. It took the missing units to be on their way between gates. | Units of a long window are never in a message, so `explain` now believes the log. |
| The runbook's steps ended with "start the gates", and reopening came in a paragraph below. The first call got 429 with a `Retry-After` of 27 days. | Reopening is a step, before the gates start. Done that way, no call was refused by the monthly limit. |
| `status` counted "0 limits" while both tenants had two. | It counts plans too, and says "limits outside plans". |
| Before a new cluster's last keeper was up, `status` called every keeper a standby. | It shows no role until it knows of a voter. |
| `audit` said "put 1 plan", and not which. | It names the plan. |
| `deploy.md` did not say how to run on one machine, or that an imported key needs `--raw`. `why.md` said that no id can be read after a restore, though new ones can. | The pages say so. |

## What they got wrong about quota

They wrote down how a unit moves before they read any code, and compared that with the comments of `quota` and `quota/broker`. The path of a unit was right for both kinds of window, and so was who forfeits what. Two beliefs were wrong.

- **That the log knows what is spent as it happens.** It hears up to a minute and a half late. One backup was taken when 740 units were spent, and knew of 415. The docs said that reopening overspends by what was spent
  *after* the backup, which was too little. They now add the minute and a half before it.
- **That a killed gate loses "a few" units, and that its calls stay counted as spent.** One kill took 2,468 units of a month of 5M, because every gate holds 0.05% of a large limit.
  "Spent" fell from 700 to 503, since the gate's unreported calls count as forfeited. `limits.md` had said that of short windows only.

## Left as it is

- `status` exits with 0 even when there is no leader, so a script must read `--json`.
- "Last heard" is the time since the last poll, and idle keepers poll each other only every few seconds. A keeper that had been stopped for under a second was "last heard 8 s ago".
- `tollgate quota` gives a month as "2678400 s".

## A second attempt, with three regions

A model made this attempt. It read only the README, `docs/`, the nginx config and the commands' help until it had finished, and the source only to mend what it had found.
It ran the README's example, and then three keepers and four gates on one machine, from `tollgate init`, behind the shipped nginx config. It created tokens, applied a policy with a plan and a public route,
imported a CSV, accepted and revoked JWTs, revoked keys, exported usage, restarted a gate, emptied one keeper's disk and later two, and restored a backup twice.
The Debian package, the systemd units, HAProxy and `jwks_url` were not tried, and the load was one client.

Every task could be done. Restarting a gate and emptying a keeper's disk failed none of 213 calls. Usage showed all 245 calls that had been allowed, before and after a restore with the `usage` folder.
Without that folder the bill was refused, until the folder was put back. After `replay`, the key and the JWT's subject that had been revoked since the backup were refused, and the revoked admin token was gone from the list.

| What it met | What was changed |
|---|---|
| While a new cluster waited for its last keeper, `status` said "An upgrade is under way", and to run `upgrade finish`. It said so too with two disks lost. A keeper with an empty disk gives its oldest format. | `status` speaks of an upgrade only when there is a leader. |
| `restore --help` left the gates running, which the runbook forbids, and neither it nor the command's output named `replay`. The output said that "tokens" from the lost range are refused, meaning versions. | Both follow the runbook. |
| `deploy.md` says to save the audit trail for a restore, but the runbook's only command for it needed a running cluster. | The runbook says how to use the saved copy. |
| The runbook said to look for `recovering: an operator`, and `status` prints `waiting: an operator`. Its numbers were all for five regions. | It has the right word, and says how to read it for three. |
| After a restore, versions went from 977 to 16 digits, and after reopening, a limit of 5,000,000 was stated to clients as 9,999,889. | The runbook says to expect both. |
| `deploy.md` said to go on with a rolling restart once `status` shows a lease. A gate that had exited still showed 1,799 ms, for over a second. | It and `upgrades.md` say to wait for `/readyz`. |
| In a policy file, `jwks: keys.json` is rejected, though `--jwks keys.json` works. `explain` refuses a JWT. | `callers.md` says so. |
| The rehearsal on one machine stopped at `init`, and the next step needs root and systemd. "Current", "log time" and "bill" were not in the glossary. | `deploy.md` and the glossary have them. |

Left as it is: an import with an unknown tenant says "the batch at key 0" and names no line, though the tenant was on the file's third. `usage --all` does not sort its rows by tenant.

## A third attempt, with a home and a wait

A model started three keepers and three gates on one machine, from the README and `deploy.md`, and put a plan with a home and a wait on them. It took those flags from `limits.md`, and had read none of the nodes' source.
A burst of 80 calls on a limit of 100 a second passed whole at the home, and so did one in another region. No proxy, package or fault was tried.

| What it met | What was changed in `deploy.md` |
|---|---|
| The rehearsal on one machine was two sentences in the middle of step 1. | It has a section, with commands to paste. |
| At the first try, one keeper's port was taken. `status` named the missing keeper, but each change then waited 30 s and said that it "may be saved". | The page says to expect that, and to read that keeper's log. |
| Step 4 needs policy files that a newcomer lacks, and no step makes a call. Two checks by hand got 400 for missing headers. | Step 4 has a plan, a tenant, a key and a check. |
| Neither the README nor the page said what a gate or a keeper is. | The page opens with that. |

`limits.md` also said that a tenant with a home has no reserve, and `tollgate quota` showed one on its monthly limit. The page now says that of short windows only.
