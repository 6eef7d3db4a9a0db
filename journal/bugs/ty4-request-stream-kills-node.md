# A gate's pause killed an Express app that used `request.stream`

**Fixed.** No release had it.

**Found by** an outside test of the clients.

**How it showed.** A handler kept a string in `request.stream`, and a gate paused during an event stream. Node exited. With an object there, no bytes were held back.

**Cause.** Any `request.stream` was taken for HTTP/2's, in a timer that caught nothing.

**Fix.** What carries a call is read once, when it is allowed, and by its HTTP version. Each step that a timer or an event takes on a call runs in `contain`, so an error ends that connection, with a warning.

**Tests.** "no byte passes in a gate's pause if a handler …" and "an app whose requests cannot be set up loses only the socket", in `alone.test.ts`.

**Cost.** An error that the app's own `data` listener throws, as held bytes are released, is now a warning and a closed connection.
