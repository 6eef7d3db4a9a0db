# Switches that are off by default

**Decision, which stands: a switch is off if it widens whom Tollgate trusts, needs a value that only the operator has, or costs something that most users would not want to pay.**
This page has the switches with no page of their own. It was written after they were, so it gives the reasons for keeping each default, which may not be why it was first chosen.
None of these was timed on and off. The other default was weighed by what it would do, and was not built.

## They widen trust

A user who needs one of these and has not set it sees calls or commands refused, and looks for the reason. With the other default, a user who did not need it would see nothing until it was abused.

| Switch | What it gains | If it were on | Turn it on when |
|---|---|---|---|
| `plaintext`, of a gate or a keeper | No certificate, and no work for TLS | Keys or admin tokens would cross the network in the clear as soon as a listener left loopback. | The network is yours alone. |
| `trust_facts` | Rules and limits can use a call's amount, cost and attributes. | A client whose headers pass the proxy would choose its own facts. | Rules need facts, and the proxy removes those headers from clients. |
| `trusted_proxies` | Rules see the client's address, and not a load balancer's. | With private networks as the default, any host in one could name any address. | Such a hop is in `X-Forwarded-For`. |
| `allow_preflights`, and the Go middleware's `AllowPreflights` | Pages of other origins can call the API. | Anybody could reach the API with no key, rule or quota. | Browsers call the API, and it only answers a preflight with CORS headers. |
| `tenant put --allow-by-default` | The tenant needs no rule that permits. | A forgotten rule would allow everything. | The tenant needs only limits and forbids. |
| `proxy.keep_key` | The API can read a JWT's claims. | An API that logs its headers would log keys. | The API needs the credential itself. |
| `proxy.drains_bodies` | A `POST` to an API in the clear takes [under half the CPU](sharing-after-a-body.md). | A server that takes an unread body for the next call would mix callers' calls. | Yours is no such server. |
| Envoy's `failure_mode_allow` | Calls go on when no gate answers. | Revoked keys would pass too, and [a flood could bring that about](full-port.md). | You would rather serve those than refuse good calls. |
| `--allow-weak-keys` and `--allow-moves`, of an import | A file with short keys, or with another tenant's, is taken. | A wrong column would become keys that anybody can guess, and a wrong tenant would get another's callers. | You have read the refusal, and the file is right. |
| `debug` | Go's profiler | Any user of the machine could profile a gate, since it asks for no token. | You need a profile. |

## They need a value from the operator

| Switch | What it gains | What it needs | Turn it on when |
|---|---|---|---|
| `public_tls`, the chart's `publicTLSSecret`, and the Go client's `TLS` | Keys are encrypted on their way to a gate. | A certificate. Behind Caddy it costs [a handshake for each check](../bugs/c3-caddy-sends-checks-to-the-api.md). | The network is not yours alone. |
| `admin_tls` | The same for admin tokens | A certificate. `tollgate init` sets it. | The admin API is beyond loopback. |
| `admin_oidc` | People sign in with ID tokens, and get roles by group. | A provider, and grants | You have such a provider. |
| `key_header`, in a gate, the five proxies' configs and both middlewares | Callers keep the header that they use today. | Its name, alike at gate and proxy. A second place for a key once [let an unchecked one through](../bugs/x4-second-key.md). | Callers send keys in a header such as `X-Api-Key`. |
| `decision_log`, and its `otlp` | A record of single calls, in a file or at a collector | A destination and a share. [`tollgate why`](why-and-undo.md) explains a refusal without it. | You want such a record. |

Leaving TLS unset exposes nothing by accident: a node does not listen beyond loopback without either TLS or `plaintext`.

## They cost something

| Switch | What it gains | What it costs | Turn it on when |
|---|---|---|---|
| `tell_key` | The API learns the key's id and scopes without looking them up. | Two more headers on every allow | The API uses them. |
| The chart's `gatesOnly` | Calls are decided near their callers, without another voter. | Sessions made there, and the gates' leases, depend on a link to another region. With weight 0, [one to three of the first 70 calls got 429](regions.md#weights). | A site is too small for a keeper. |

## In the lab

| Switch | What it gains | Why it is off | Turn it on when |
|---|---|---|---|
| `--promises-only` | A run can pass on a small or busy machine. | A missed bar should fail a run. | The run is short, or [compares commits](../measurements/benchmarks.md). |
| `--clocks` | One machine can test wrong clocks. | The shipped program cannot fake its clock, and the copy that can needs Go and the source. | You will step a clock. |
| A scenario's `stay` | A harmed gate goes on being asked and judged. | Real clients move to another gate. | You test what such a gate answers. |
| A shape's `retry` | It shows what a client that obeys `Retry-After` gets. In [one fault](../superseded/long-windows.md), a burst of 1,000 got 415 of its 800 retries. | The load would depend on the gates' answers. | You measure such a client. |
| `TOLLGATE_KNOWN_BUGS=fail` | A known bug's test fails with its own output. | Open bugs would fail the suite. | You are fixing one. |
