package proxy

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestCallsInProgressKeepToTheBudgetAtTheHeaviestTenantsCost(t *testing.T) {
	for more, callWeight := range map[string]int{"": fastWeight + bufferCopies*bufferSize, "TE: trailers\r\n": stockWeight} {
		finish := make(chan struct{})
		s := newSite(t, false, func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "/slow") {
				http.NewResponseController(w).Flush()
				<-finish
			}
		})
		s.port.mu.Lock()
		s.port.budget = 4*callWeight + callWeight/2
		s.port.mu.Unlock()
		call := func(path string) string { return "GET " + path + " HTTP/1.1\r\nHost: g\r\n" + more + "\r\n" }
		resting := s.dial()
		resting.ask(call("/"))
		resting.ask(call("/refused")) // by when the first is over
		var answers []*http.Response
		for _, path := range []string{"/other/slow", "/slow", "/slow", "/slow", "/slow", "/slow"} {
			answers = append(answers, s.dial().begin(call(path)))
		}
		close(finish)
		for i, answer := range answers {
			_, err := io.ReadAll(answer.Body)
			if wantCut := i == 1 || i == 2; wantCut != (err != nil) {
				t.Errorf("with %q, call %d ended with %v", more, i, err)
			}
		}
		if status, _ := resting.ask(call("/")); status != http.StatusOK {
			t.Errorf("an idle connection then got %d", status)
		}
	}
}

// The port has the default budget, scaled down to a few connections.
func TestEveryConnectionCanCarryAQuietStreamButNotAHeavyCall(t *testing.T) {
	const connections = 8
	cookie := "Cookie: " + strings.Repeat("a", 3900) + "\r\n"
	post := func(size int) string {
		return fmt.Sprintf("POST / HTTP/1.1\r\nHost: g\r\n%sContent-Length: %d\r\n\r\n%-*s", cookie, size, size, "{}")
	}
	for name, c := range map[string]struct {
		call  string
		heavy bool
	}{
		"the fast path":  {call: "GET / HTTP/1.1\r\nHost: g\r\n" + cookie + "\r\n"},
		"the stock path": {call: "GET / HTTP/1.0\r\nHost: g\r\n" + cookie + "\r\n"},
		"a WebSocket":    {call: "GET / HTTP/1.1\r\nHost: g\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n" + cookie + "\r\n"},
		"a short body":   {call: post(10_000)},
		"a long body":    {call: post(100_000)},
		"a long head":    {"GET / HTTP/1.1\r\nHost: g\r\n" + strings.Repeat(cookie, 7) + "\r\n", true},
		"trailers":       {"POST / HTTP/1.1\r\nHost: g\r\nTE: trailers\r\nTransfer-Encoding: chunked\r\n\r\n1\r\n{\r\n0\r\nA: b\r\n\r\n", true},
		"an open upload": {"POST /unread HTTP/1.1\r\nHost: g\r\nContent-Length: 99999\r\n\r\n{", true},
	} {
		t.Run(name, func(t *testing.T) {
			finish := make(chan struct{})
			s := newSite(t, false, func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path != "/unread" {
					io.Copy(io.Discard, r.Body)
				}
				api, _, _ := http.NewResponseController(w).Hijack()
				defer api.Close()
				head := "HTTP/1.1 200 OK\r\n\r\n"
				if r.Header.Get("Upgrade") != "" {
					head = switched
				}
				io.WriteString(api, head)
				<-finish
				io.WriteString(api, "the end!")
				<-t.Context().Done()
			})
			s.port.mu.Lock()
			s.port.budget = budgetFor(16384)/16384*connections + bodyWeight // for the one body that is on its way
			s.port.mu.Unlock()
			var clients [connections]*client
			for i := range clients {
				clients[i] = s.dial()
				clients[i].begin(c.call)
			}
			close(finish)
			cut := 0
			for _, client := range clients {
				if _, err := client.in.ReadString('!'); err != nil {
					cut++
				}
			}
			if c.heavy != (cut > 0) || cut == connections {
				t.Errorf("%d of %d calls were cut", cut, connections)
			}
		})
	}
}

const switched = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n"

// Nothing reads the socket of a caller who has filled its buffer, so closing it is not enough.
func TestACallThatIsCutLetsGoOfItsUpstream(t *testing.T) {
	endsUpstream(t, strings.Repeat(get("/refused"), 200), func(c *client) { c.site.port.MakeRoom() })
}

func TestACallEndsWithItsCallerThoughMoreBytesFollowIt(t *testing.T) {
	for _, tail := range []string{"\r\n", get("/refused")} {
		endsUpstream(t, tail, func(c *client) { c.Close() })
	}
}

func endsUpstream(t *testing.T, tail string, end func(*client)) {
	for _, more := range []string{"", "TE: trailers\r\n"} {
		begun, ended := make(chan struct{}), make(chan struct{})
		s := newSite(t, false, func(_ http.ResponseWriter, r *http.Request) {
			close(begun)
			select {
			case <-r.Context().Done():
				close(ended)
			case <-t.Context().Done():
			}
		})
		c := s.dial()
		io.WriteString(c, "GET / HTTP/1.1\r\nHost: g\r\n"+more+"\r\n"+tail)
		<-begun
		end(c)
		select {
		case <-ended:
		case <-time.After(20 * time.Second):
			t.Errorf("with %q, the call is still held", more)
		}
	}
}
