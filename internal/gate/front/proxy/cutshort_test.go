package proxy

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// uploadSlowly sends all of a body in 0.4 s, and reads nothing meanwhile. It returns the body's size.
func (c *client) uploadSlowly(path, headers string) (size int64, err error) {
	const pieces, each = 20, 2500
	_, err = fmt.Fprintf(c, "POST %s HTTP/1.1\r\nHost: g\r\n%sContent-Length: %d\r\n\r\n", path, headers, pieces*each)
	for i := 0; i < pieces && err == nil; i++ {
		_, err = io.WriteString(c, strings.Repeat("{", each))
		time.Sleep(20 * time.Millisecond)
	}
	return pieces * each, err
}

func TestAnUploadThatIsAcceptedBeforeItIsReadArrivesWhole(t *testing.T) {
	arrived := make(chan int64, 1)
	s := newSite(t, false, func(w http.ResponseWriter, r *http.Request) {
		c, buffered, _ := http.NewResponseController(w).Hijack()
		defer c.Close()
		buffered.WriteString("HTTP/1.1 202 Accepted\r\nContent-Length: 6\r\n\r\nqueued")
		if r.URL.Path == "/early" {
			buffered.Flush()
		}
		n, _ := io.CopyN(io.Discard, buffered, r.ContentLength)
		buffered.Flush()
		arrived <- n
	})
	for _, path := range []string{"/control", "/early", "/early", "/early", "/early", "/early"} { // a stall of the proxy can hide one loss
		c := s.dial()
		size, err := c.uploadSlowly(path, "")
		if got := <-arrived; got != size {
			t.Fatalf("%s: the API got %d of %d bytes", path, got, size)
		}
		if status, _ := c.ask(""); err != nil || status != http.StatusAccepted {
			t.Fatalf("%s: the client got %d, %v", path, status, err)
		}
	}
}

// Python's urllib asks for a close, and reads the answer only if it could send all of its body.
func TestARefusedUploadGetsItsRefusal(t *testing.T) {
	s := newSite(t, false, func(_ http.ResponseWriter, r *http.Request) { io.Copy(io.Discard, r.Body) })
	upload := func(path string, want int) {
		c := s.dial()
		if _, err := c.uploadSlowly(path, "Connection: close\r\n"); err != nil {
			t.Fatalf("%s: the upload failed: %v", path, err)
		}
		if status, _ := c.ask(""); status != want {
			t.Fatalf("%s: got %d", path, status)
		}
	}
	upload("/control", http.StatusOK)
	for range 10 { // a stall of the proxy can hide one reset
		upload("/refused", http.StatusBadRequest)
	}
}

func TestABrokenAnswerDoesNotLookWhole(t *testing.T) {
	for name, call := range map[string]string{
		"the fast path":  get("/"),
		"the stock path": "GET / HTTP/1.1\r\nHost: g\r\nTE: trailers\r\n\r\n",
		"an old client":  "GET / HTTP/1.0\r\nHost: g\r\n\r\n", // its answer ends with the connection, so only a reset can tell
	} {
		t.Run(name, func(t *testing.T) {
			begun := make(chan struct{})
			s := newSite(t, false, func(w http.ResponseWriter, _ *http.Request) {
				io.WriteString(w, "first half")
				http.NewResponseController(w).Flush()
				select {
				case <-begun:
				case <-t.Context().Done():
				}
				panic(http.ErrAbortHandler)
			})
			answer := s.dial().begin(call)
			close(begun)
			if _, err := io.ReadAll(answer.Body); err == nil {
				t.Error("half of an answer looked whole")
			}
		})
	}
}

// An API that is told to close leaves the body unread, and the reset that follows can cut its answer short.
func TestAHarmlessBodyDoesNotTellTheAPIToClose(t *testing.T) {
	s := newSite(t, false, func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.Close) })
	for header, size := range map[string]int{"Path: fast": 2, "TE: trailers": 2, "Path: stock": 20_000} {
		told := "true"
		for try := 0; try < 5 && told == "true"; try++ { // a proxy that stalls says "close" unseen
			_, told = s.dial().ask(fmt.Sprintf("POST / HTTP/1.1\r\nHost: g\r\n%s\r\nContent-Length: %d\r\n\r\n%-*s", header, size, size, "{}"))
		}
		if told != "false" {
			t.Fatalf("with %q, the API was told to close: %s", header, told)
		}
	}
}

// These APIs are more careless than the one in TestABodyIsNeverTakenForACall.
func TestNoAPIRunsACallThatWasHiddenInABody(t *testing.T) {
	for name, api := range map[string]struct {
		reads      int // bytes of each body
		heedsClose bool
	}{
		"it ignores a close":      {0, false},
		"it reads only the start": {2 * bufferedRead, true},
	} {
		t.Run(name, func(t *testing.T) {
			if knownbug.Shows(t, "PX14", "the API ran a call that nobody decided") {
				return
			}
			ranAnother := make(chan bool, 1)
			s := newSite(t, false, func(w http.ResponseWriter, r *http.Request) {
				body, _ := io.ReadAll(r.Body)
				unread := bytes.NewReader(body[min(len(body), api.reads):])
				_, err := http.ReadRequest(bufio.NewReader(unread))
				closes := r.Close && api.heedsClose
				ranAnother <- err == nil && !closes
			})
			runs := func(end string) bool {
				body := strings.Repeat("{", api.reads) + end
				status, _ := s.dial().ask(fmt.Sprintf("POST / HTTP/1.1\r\nHost: g\r\nTE: trailers\r\nContent-Length: %d\r\n\r\n%s", len(body), body))
				return status == http.StatusOK && <-ranAnother
			}
			if runs("{}") || s.apiConnections.Load() == 0 {
				t.Fatal("control: a plain body did not reach the API as one call")
			}
			for range 5 { // a proxy that stalls says "close" unseen
				if runs("GET /hidden HTTP/1.1\r\nHost: api\r\nTollgate-Tenant: other\r\n\r\n") {
					t.Fatal("the API ran a call that nobody decided")
				}
			}
		})
	}
}

func TestALongAnswerToAnUnreadBodyThatBeginsLikeACallIsWhole(t *testing.T) {
	if knownbug.MayShow(t, "PX14", `"Dear sir": the answer was cut`) { // the API's reset races with the proxy's reads
		return
	}
	long := strings.Repeat("x", 2_000_000)
	s := newSite(t, false, func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, long) })
	for _, start := range []string{`{"a": "`, "Dear sir"} { // the first is the control
		for range 10 {
			answer := s.dial().begin(fmt.Sprintf("POST / HTTP/1.1\r\nHost: g\r\nContent-Length: 10000\r\n\r\n%-10000s", start))
			if n, err := io.Copy(io.Discard, answer.Body); err != nil || n != int64(len(long)) {
				t.Fatalf("%q: the answer was cut at %d bytes: %v", start, n, err)
			}
		}
	}
}
