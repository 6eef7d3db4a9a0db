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

const hiddenCall = "DELETE /hidden HTTP/1.1\r\nHost: api\r\nTollgate-Tenant: other\r\n\r\n"

func withLength(body string) string {
	return fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(body), body)
}

// A disguise is a way to send hiddenCall as a body.
type disguise struct {
	name, call, rest string
	late             int // how many bytes come after the pause
	pause            time.Duration
}

// Only nginx tells the API that nothing follows a call.
func TestProxiesLetNoBodyRunAsACall(t *testing.T) {
	eachProxy(t, func(w world, s shipped) {
		if !isAmong(s.name, "nginx") && knownbug.Shows(w.T, "UE5", "the API ran a call that was hidden") {
			return
		}
		const pause, padding = 100 * time.Millisecond, 900_000
		w.wantNoHiddenCall(s, []disguise{
			{name: "a short body", call: "POST /careless", rest: withLength(hiddenCall)},
			{name: "a padded body", call: "POST /careless", rest: withLength(hiddenCall + strings.Repeat(" ", 50_000))},
			{name: "a long body", call: "PUT /careless", rest: withLength(hiddenCall + strings.Repeat(" ", padding)), late: padding},
			{name: "a chunked body", call: "POST /careless", rest: fmt.Sprintf("%s\r\n%x\r\n%s\r\n0\r\n\r\n", chunked, len(hiddenCall), hiddenCall)},
			{name: "a late body", call: "POST /careless", rest: withLength(hiddenCall), late: len(hiddenCall), pause: pause},
			{name: "a handshake's body", call: "GET /careless", rest: "Connection: Upgrade\r\nUpgrade: websocket\r\n" + withLength(hiddenCall)},
		})
	})
}

// wantNoHiddenCall puts a proxy before an API that reads no body, and so takes one for the next call, as Python's http.server does.
func (w world) wantNoHiddenCall(s shipped, disguises []disguise) {
	ranHidden := make(chan bool, 1)
	p := s.before(w, func(rw http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/careless" {
			return
		}
		conn, buffered, _ := http.NewResponseController(rw).Hijack()
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(patience))
		ran := false
		if !r.Close {
			line, _ := buffered.ReadString('\n')
			ran = strings.HasPrefix(line, "DELETE")
		}
		io.WriteString(conn, "HTTP/1.1 204 No Content\r\n\r\n")
		ranHidden <- ran
	})
	for _, d := range disguises {
		early := len(d.rest) - d.late
		l := p.open().say(d.call, d.rest[:early])
		time.Sleep(d.pause)
		var sending sync.WaitGroup
		sending.Go(func() { io.WriteString(l, d.rest[early:]) })
		select {
		case ran := <-ranHidden:
			if ran {
				w.Errorf("the API ran a call that was hidden in %s", d.name)
			}
		case <-time.After(patience):
			w.Fatalf("%s did not reach the API", d.name)
		}
		l.Close()
		sending.Wait()
	}
}
