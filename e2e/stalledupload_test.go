package e2e

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// The body is more than the sockets to the API hold. In the control the API reads it before it answers.
func TestNginxPassesOnALargeUploadThoughTheAnswerBeginsEarly(t *testing.T) {
	eachOf(t, "^nginx$", func(w world, s shipped) {
		if knownbug.MayShow(w.T, "T24", "/early: the API got only") { // a stalled nginx may send it all before it sees the answer
			return
		}
		const size = 20_000_000
		arrived := make(chan int64, 1)
		p := s.before(w, func(rw http.ResponseWriter, r *http.Request) {
			if r.Method != http.MethodPost {
				return
			}
			if control := http.NewResponseController(rw); r.URL.Path == "/early" {
				control.EnableFullDuplex()
				control.Flush()
				time.Sleep(time.Second)
				control.SetReadDeadline(time.Now().Add(3 * time.Second))
			}
			n, _ := io.Copy(io.Discard, r.Body)
			arrived <- n
		}, strings.NewReplacer("proxy_http_version 1.1;", "proxy_http_version 1.1; client_max_body_size 30m;").Replace)
		for _, path := range []string{"/control", "/early"} {
			p.open().say("POST "+path, fmt.Sprintf("Content-Length: %d\r\n\r\n%s", size, strings.Repeat("x", size)))
			select {
			case n := <-arrived:
				if n != size {
					w.Fatalf("%s: the API got only %d of %d bytes", path, n, size)
				}
			case <-time.After(patience):
				w.Fatalf("%s: the call never reached the API", path)
			}
		}
	})
}
