# PX11: HAProxy cuts an answer that follows a 1xx

Open.

**Found by** an outside test of the connectors.

**How it shows.** Half of a chunked answer arrives as a whole 200. With Node's server that was about 230 of 500 calls that had `Expect: 100-continue` and did not wait, and 300 of 500 with a 103.

**Cause.** HAProxy 2.6.12 ends an answer early if it reads a 1xx and the final head together. A bare config does the same.

**Suggested fix, untried.** Keep `Expect` from the API, as the configs of Caddy and Traefik do. For 103, try a later HAProxy.

**Test.** `TestAnAnswerThatFollowsAnInterimOneIsWhole`, expected to fail. It covers the 103.
