# HAProxy

**Decision.** A Lua script of about 100 lines asks the gates, through a `listen` section of the same HAProxy. The script chooses the gate, and the section
keeps the connections and the health checks. This stands for second tries and for affinity, and other calls now go [through SPOE](spoe.md). It passes the same tests as nginx and Caddy, with and without affinity.

**The problem.** HAProxy has nothing like `auth_request`. Only the last option below was built, so the reasons against the others are not measurements.

| Option | |
|---|---|
| SPOE, HAProxy's protocol for agents | A sixth dialect in the gate, for one proxy. |
| The script dials gates itself | A new TCP connection for each check, and no TLS. |
| HAProxy balances and retries (`retry-on 503`) | A retry avoids only the last server, so it can go back and forth between two stale gates. And with every gate failing `/readyz`, the client would get HAProxy's own 503 in place of `stale`. |
| The script orders the gates, and names one in each request | Each gate is tried once, those that are ready first. It costs a connection to an abstract socket for each check. |

**It must fail closed.** HAProxy logs a script's error and goes on to the next rule, which would be an allow. So the script sets a variable as its last step, and the
config refuses any call without it. `TestHAProxyLetsOnlyAGatesAllowThrough` breaks the script to show that.

**A wrong guess.** We expected HAProxy to find the path `/open` in the target `admin/open`, and pass the whole target on. The test showed that it does not.
It did pass on a whole URL as it came, so the config now gives the API only the path that was decided.
