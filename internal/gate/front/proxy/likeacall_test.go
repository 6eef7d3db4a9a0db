package proxy

import (
	"fmt"
	"io"
	"net/http"
	"testing"
)

// Some servers, when told to close, end an answer by closing. Half of one then looks whole.
func TestTextThatIsNoCallDoesNotTellTheAPIToClose(t *testing.T) {
	eachWay(t, func(w http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		fmt.Fprint(w, r.Close)
	}, func(s *site) {
		for body, want := range map[string]bool{
			"select * from payments": false, "name\nAnn\nBob\n": false, "Thank you for your order.": false, "\x89PNG\r\n\x1a\n": false,
			"GET /": true, "\r\ndelete\t/a": true, "GET http://api/": true, "GET ?a HTTP": true, "DELETE ": true, "D": true, " ": true,
		} {
			if _, got := s.dial().ask(fmt.Sprintf("POST / HTTP/1.1\r\nHost: g\r\nContent-Length: %d\r\n\r\n%s", len(body), body)); got != fmt.Sprint(want) {
				s.Errorf("with %q, the API was told to close: %s", body, got)
			}
		}
	})
}
