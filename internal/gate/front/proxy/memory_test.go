package proxy

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestCallsInProgressKeepToTheBudgetAtTheHeaviestTenantsCost(t *testing.T) {
	for _, more := range []string{"", "TE: trailers\r\n"} {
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
