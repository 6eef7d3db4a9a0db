package forward

import (
	"testing"

	"github.com/tollgate/tollgate/internal/gate/front/http1"
	"github.com/tollgate/tollgate/internal/gate/gatetest"
)

// New JWTs take turns by address. With none, one caller's flood would fill the line of everybody's sessions.
func TestARequestForASessionHasItsCallersAddress(t *testing.T) {
	for forwarded, want := range map[string]string{"10.0.0.1, 192.0.2.1": "192.0.2.1", "": ""} {
		h := &handler{port: &port{gate: gatetest.Stale(t)}}
		e := &http1.Exchange{Request: http1.Request{Method: []byte("POST")}}
		e.Request.Headers = []http1.Header{{Name: []byte("X-Forwarded-For"), Value: []byte(forwarded)}}
		if h.sessions(e); e.Later == nil || string(h.request.IP) != want {
			t.Errorf("for %q, the address is %q, and the fault %v", forwarded, h.request.IP, h.request.Fault)
		}
	}
}
