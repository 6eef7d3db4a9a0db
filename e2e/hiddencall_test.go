package e2e

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/knownbug"
)

func TestProxiesLetNoBodyRunAsACall(t *testing.T) {
	eachProxy(t, func(w world, s shipped) {
		if s.name == "traefik" && knownbug.Shows(w.T, "UE5", "the API ran a call that was hidden") {
			return
		}
		ran := make(chan string, 1)
		// This API reads no body, so it takes one for the next call, as Python's http.server does.
		p := s.before(w, func(rw http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/careless" {
				return
			}
			conn, buffered, _ := http.NewResponseController(rw).Hijack()
			defer conn.Close()
			conn.SetDeadline(time.Now().Add(patience))
			next := ""
			if !r.Close {
				if hidden, err := http.ReadRequest(buffered.Reader); err == nil {
					next = hidden.URL.Path
				}
			}
			io.WriteString(conn, "HTTP/1.1 204 No Content\r\n\r\n")
			ran <- next
		})
		const hidden = "DELETE /hidden HTTP/1.1\r\nHost: api\r\nTollgate-Tenant: other\r\n\r\n"
		sized := func(body string) string { return fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(body), body) }
		for _, c := range []struct {
			name, call, rest string
			late             int // how many bytes come after the pause
			pause            time.Duration
		}{
			{name: "a short body", call: "POST /careless", rest: sized(hidden)},
			{name: "a padded body", call: "POST /careless", rest: sized(hidden + strings.Repeat(" ", 50_000))},
			{name: "a long body", call: "PUT /careless", rest: sized(hidden + strings.Repeat(" ", 900_000)), late: 900_000},
			{name: "a chunked body", call: "POST /careless", rest: fmt.Sprintf("%s\r\n%x\r\n%s\r\n0\r\n\r\n", chunked, len(hidden), hidden)},
			{name: "a late body", call: "POST /careless", rest: sized(hidden), late: len(hidden), pause: 600 * time.Millisecond},
			{name: "a body whose first byte came alone", call: "POST /careless", rest: sized(hidden), late: len(hidden) - 1, pause: 600 * time.Millisecond},
			{name: "a handshake's body", call: "GET /careless", rest: "Connection: Upgrade\r\nUpgrade: websocket\r\n" + sized(hidden)},
		} {
			early := len(c.rest) - c.late
			l := p.open().say(c.call, c.rest[:early])
			time.Sleep(c.pause)
			var sending sync.WaitGroup
			sending.Go(func() { io.WriteString(l, c.rest[early:]) })
			select {
			case path := <-ran:
				if path != "" {
					w.Errorf("the API ran a call that was hidden in %s", c.name)
				}
			case <-time.After(patience):
				w.Fatalf("%s did not reach the API", c.name)
			}
			l.Close()
			sending.Wait()
		}
	})
}

func TestProxiesSayNoCloseWithAnOrdinaryBody(t *testing.T) {
	eachProxy(t, func(w world, s shipped) {
		p := s.before(w, func(rw http.ResponseWriter, r *http.Request) {
			readsTheBody(rw, r)
			fmt.Fprintf(rw, "%q %q", r.Header["Connection"], r.Header["Tollgate-Unsaid"])
		})
		for _, body := range []string{"", `{"note": "a b"}`, "a=b c", "--boundary\r\n", "{\xff\x00{env.HOME}", "[" + strings.Repeat("1, ", 20_000)} {
			a := p.open().say("POST /", fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(body), body)).hear()
			if a.status != http.StatusOK || a.body != "[] []" {
				w.Errorf("for %.20q, got %v", body, a)
			}
		}
	})
}
