# PX4: an upload that the API has accepted is cut

Open.

**Found by** an outside test of the connectors.

**How it shows.** The API says 202 and then reads the upload. The client sends all 320 KiB with no error, and the API gets 96 KiB. It happens at the gate's proxy, Traefik and Caddy. The API can tell, but the client mostly cannot.

**Cause.** Once the answer is over, Go's transport waits 50 ms for the body and closes. [T24](t24-hole-in-an-upload.md) mended only an early head.

**Suggested fix, untried.** In `pass` (proxy/stock.go), after a 2xx, send the rest of the body before the answer's end is read.

**Test.** `TestAnUploadThatIsAcceptedBeforeItIsReadArrivesWhole`, expected to fail. It covers only the gate's proxy.
