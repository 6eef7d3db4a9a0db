# PX6: slow readers of an HTTP/2 API filled a gate, and stopped other tenants' answers

Fixed with [PX10](px10-repeated-in-http2.md), which has the test and the cost.

**Found by** an outside test of the connectors. Each of 280 callers that read nothing took 3.9 MiB of the gate, and another tenant's call hung.

**Cause.** Go's HTTP/2 keeps 4 MiB for each stream, and all tenants shared one connection's window.

**Fix.** In HTTP/1.1 each call has its own connection. The same callers now take 238 KiB each, and the other tenant is answered.
