# Gates that share a certificate

**Decision.** A certificate named `us-east/*` lets its holder be any gate of that region. The gate says its name in the first bytes after the
handshake. A keeper accepts 128 names for one certificate. This stands.

**The problem.** An autoscaler starts every gate from one Secret. Keepers took a gate's name from its certificate, and count much by name: 8 connections to
a lane, 2 places for snapshots, one row in `tollgate status`. From the code, a ninth gate with the same certificate would be refused, and the status
would show one row for them all.

| Option | Why not |
|---|---|
| A certificate for each pod, signed as it starts | The authority's key, or a signer such as cert-manager, must be in every region. Today that key is on no node. |
| Let any gate certificate add a suffix to its name | Every existing certificate would become worth 128 gates to a thief, whether or not its owner wanted to share it. |
| Tell gates apart by their incarnation | Only the quota lane knows it, and it changes at each restart, so the status could not follow a gate. |
| The name in TLS, as the server's name or a protocol | The first is what lets TLS check a keeper's certificate in the ordinary way. The second would mean reading the client's hello by hand. |

With the name after the handshake, `Conn.Peer` returns the gate's own name, and the code above the link did not have to change. It costs no round trip, and
a gate with a certificate of its own sends what it always did.

**What a thief gains.** Names are free to make up, and each has allowances. So they are bounded, and one that has gone counts for the ten minutes that the
status remembers it. Otherwise a thief could grow that list by reconnecting. The allowance for sessions goes by certificate, because that one protects the log.
The price is that the thief can use the names up, and keep new gates out. [The guarantees](../../docs/threats.md#what-a-stolen-gate-key-can-do) say so.
128 is a judgment: it is six times the 20 gates of a region at ten million calls a second.

**Under load.** We ran `rolling-restart.yaml` once with the lab changed to give every gate its region's certificate, and once as it is, with the same seed, on a busy machine.
All eight promises held in both. Both also missed the scenario's two bars, by about as much: 99.78% and 99.76% of calls allowed first time, and 613 and 685 `stale`.

**A bug.** A variable that held a whole optional section, such as `public_tls`, was ignored, because the YAML decoder leaves a nil pointer as it is. The unit test had set only
single fields. Trying it by hand found a gate with no TLS.

**Variables** are `TOLLGATE_GATE_…` and `TOLLGATE_KEEPER_…`. The plain prefix would have made a keeper read `TOLLGATE_ADMIN`, which operators already set for the
command, as the address to listen on. Their names come from the settings' YAML tags by reflection, since a library would want a second tag on every field.
