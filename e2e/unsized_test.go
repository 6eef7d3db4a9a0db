package e2e

import (
	"testing"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// The API's answer has no length. The call in HTTP/1.1 is the control.
func TestAWholeAnswerWithNoLengthReachesAnOldClient(t *testing.T) {
	eachOf(t, "^haproxy$", func(w world, s shipped) {
		if knownbug.Shows(w.T, "whole-answers-are-refused", "in HTTP/1.0 it came as 502") {
			return
		}
		const whole = "first half, second half"
		p := s.before(w, new(oddAPI).ServeHTTP)
		if a := p.open().say("GET /whole", "\r\n").hear(); a.body != whole {
			w.Fatalf("control: got %v", a)
		}
		if a := p.open().sayInHTTP10("GET /whole", "\r\n").hear(); a.body != whole {
			w.Errorf("in HTTP/1.0 it came as %d %q", a.status, a.body)
		}
	})
}
