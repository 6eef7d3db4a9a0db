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
			"\ufeff{\"a\":1}": false, "\x08\x01\x12\x03abc": false, "\x1f\x8b\x08\x00": false, "PK\x03\x04\x14\x00payouts/a": false,
			"\x82\xa4type\xa7payouts": false, "GET %2F \t\t": true,
			"GET\xa0/": true, "\x85GET\x1c/": true,
			"GET /": true, "\r\ndelete\t/a": true, "GET http://api/": true, "GET ?a HTTP": true, "DELETE ": true, "D": true, " ": true,
		} {
			if _, got := s.dial().ask(fmt.Sprintf("POST / HTTP/1.1\r\nHost: g\r\nContent-Length: %d\r\n\r\n%s", len(body), body)); got != fmt.Sprint(want) {
				s.Errorf("with %q, the API was told to close: %s", body, got)
			}
		}
	})
}
