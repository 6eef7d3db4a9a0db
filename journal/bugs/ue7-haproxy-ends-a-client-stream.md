# UE7: behind HAProxy, a gRPC stream that kept sending got 504 after 60 s

**Fixed.** No release had it.

**Found by** an outside test of the connectors.

**How it showed.** A client's stream of 10 KB a second, which the API answers at its end, got 504 at 60 s. The manual gives a stream 10 minutes.

**Cause.** With a filter, HAProxy counts `timeout server` while a body is still coming. The other two backends that have the filter allowed for that, and `api_grpc` did not.

**Fix.** Its timeout is 11 minutes, just over the script's bound. A stream of 70 s then passed.

**Test.** `TestHAProxyKeepsAGRPCStreamThatIsAnsweredAtItsEnd` failed before.

**Cost.** A gRPC API that stays silent holds a call for 11 minutes, and not one, unless the client has a deadline. At first it did so [even if the client had died](ui4-haproxy-keeps-dead-clients-calls.md).
