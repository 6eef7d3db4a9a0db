package proxy

import (
	"io"
	"net/http"
	"testing"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// The API closes each connection just as its second call arrives, as at a reload. In the control its first answer says that it will close.
func TestAnAPIThatReloadsAsACallArrivesCostsNoCall(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, unannounced bool) {
		warning := "Connection: close\r\n"
		if unannounced {
			if warning = ""; knownbug.Shows(t, "reload-costs-a-call", "an allowed call got 502") {
				return
			}
		}
		s := newSite(t, false, func(w http.ResponseWriter, _ *http.Request) {
			conn, buffered, _ := http.NewResponseController(w).Hijack()
			defer conn.Close()
			io.WriteString(conn, "HTTP/1.1 200 OK\r\n"+warning+"Content-Length: 3\r\n\r\nran")
			buffered.Peek(1)
		})
		for range 200 { // after a stall of the proxy, a connection may have idled for too long to be used again
			c := s.dial()
			status, _ := c.ask(get("/"))
			if c.Close(); status != http.StatusOK {
				t.Fatalf("an allowed call got %d", status)
			}
		}
	})
}
