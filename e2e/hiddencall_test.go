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

func TestProxiesLetNoBodyRunAsACall(t *testing.T) {
	eachProxy(t, func(w world, s shipped) {
		if s.name == "traefik" && knownbug.Shows(w.T, "UE5", "the API ran a call that was hidden") {
			return
		}
		const pause = 600 * time.Millisecond
		w.wantNoHiddenCall(s, []disguise{
			{name: "a short body", call: "POST /careless", rest: withLength(hiddenCall)},
			{name: "a body with a whole URL", call: "POST /careless", rest: withLength(strings.Replace(hiddenCall, "/", "http://api/", 1))},
			{name: "a padded body", call: "POST /careless", rest: withLength(hiddenCall + strings.Repeat(" ", 50_000))},
			{name: "a chunked body", call: "POST /careless", rest: fmt.Sprintf("%s\r\n%x\r\n%s\r\n0\r\n\r\n", chunked, len(hiddenCall), hiddenCall)},
			{name: "a body in tiny chunks", call: "POST /careless", rest: fmt.Sprintf("%s\r\n%x\r\n%s\r\n%s0\r\n\r\n", chunked, len(hiddenCall), hiddenCall, strings.Repeat("1\r\n \r\n", 500_000)), late: 3_000_000},
			{name: "a body with odd spaces", call: "POST /careless", rest: withLength(strings.Replace(hiddenCall, " ", "\x1c\xa0", 1))},
			{name: "a body with no slash in its path", call: "POST /careless", rest: withLength(strings.Replace(hiddenCall, "/hidden ", "%2Fhidden \t", 1))},
			{name: "a late body", call: "POST /careless", rest: withLength(hiddenCall), late: len(hiddenCall), pause: pause},
			{name: "a body whose first byte came alone", call: "POST /careless", rest: withLength(hiddenCall), late: len(hiddenCall) - 1, pause: pause},
			{name: "a body whose method came alone", call: "POST /careless", rest: withLength(hiddenCall), late: len(hiddenCall) - len("DELETE "), pause: pause},
			{name: "a handshake's body", call: "GET /careless", rest: "Connection: Upgrade\r\nUpgrade: websocket\r\n" + withLength(hiddenCall)},
		})
	})
}

func TestProxiesLetNoLongBodyRunAsACall(t *testing.T) {
	eachOf(t, "nginx|haproxy|caddy", func(w world, s shipped) {
		if strings.HasPrefix(s.name, "caddy") && knownbug.Shows(w.T, "UE5", "the API ran a call that was hidden") {
			return
		}
		const padding = 900_000
		w.wantNoHiddenCall(s, []disguise{{name: "a long body", call: "PUT /careless", rest: withLength(hiddenCall + strings.Repeat(" ", padding)), late: padding}})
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

func TestProxiesSayNoCloseWithAnOrdinaryBody(t *testing.T) {
	eachProxy(t, func(w world, s shipped) {
		p := s.before(w, func(rw http.ResponseWriter, r *http.Request) {
			readsTheBody(rw, r)
			fmt.Fprintf(rw, "%q %q", r.Header["Connection"], r.Header["Tollgate-Unsaid"])
		})
		for _, body := range []string{"", `{"note": "a b"}`, "a=b c", "--boundary\r\n", "{\xff\x00{env.HOME}", "select * from payments", "SELECT * FROM payments",
			`10.0.0.1 "GET / HTTP/1.1" 200`, "[" + strings.Repeat("1, ", 20_000), "[" + strings.Repeat("1, ", 100_000), strings.Repeat("a b c\n", 50_000),
			"PK\x03\x04\x14payouts/a", "\x89PNG\r\n\x1a\n" + strings.Repeat("\x00", 300_000), strings.Repeat("\x00", 300_000)} {
			a := p.open().say("POST /", withLength(body)).hear()
			if a.status != http.StatusOK || a.body != "[] []" {
				w.Errorf("for %.20q, got %v", body, a)
			}
		}
	})
}

func TestNginxSaysNoCloseWithALongBodyInLines(t *testing.T) {
	eachOf(t, "nginx", func(w world, s shipped) {
		p := s.before(w, func(rw http.ResponseWriter, r *http.Request) {
			readsTheBody(rw, r)
			fmt.Fprint(rw, r.Close)
		})
		const row = `{"id": 1, "amount": 100}` + "\n"
		chunks := strings.Repeat(fmt.Sprintf("%x\r\n%s\r\n", len(row), row), 1_000_000/len(row))
		if a := p.open().say("POST /", chunked+"\r\n"+chunks+"0\r\n\r\n").hear(); a.body != "false" {
			w.Errorf("got %v", a)
		}
	})
}
