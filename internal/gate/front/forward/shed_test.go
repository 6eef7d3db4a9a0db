package forward

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tollgate/tollgate/internal/gate/front/backlog"
	"github.com/tollgate/tollgate/internal/gate/front/http1"
	"github.com/tollgate/tollgate/internal/policy"
)

// Each flood differs from a client's probe in just one thing that the listener must tell the shedder.
func TestAProbeIsNotShedWithAFloodThatResemblesIt(t *testing.T) {
	const emptyKey, token = "Authorization: Bearer", "Tollgate-Min-Version: 5"
	for name, flood := range map[string][]string{
		"no credential": {token},
		"no token":      {emptyKey},
		"a host":        {emptyKey, token, "X-Forwarded-Host: shop.example"},
		"a dead key":    {"Authorization: Bearer dead", token},
	} {
		synctest.Test(t, func(t *testing.T) {
			queue, floodWasShed := backlog.New(1), false
			for range 1000 {
				queue.Mark()
				for range 9 { // only an ordinary call may wait 45 ms
					time.Sleep(5 * time.Millisecond)
					queue.Pressed()
				}
				queue.Arrived()
				if floodWasShed = isShed(queue, flood...) || floodWasShed; isShed(queue, emptyKey, token) {
					t.Fatalf("a probe was shed with calls that have %s", name)
				}
			}
			if !floodWasShed {
				t.Errorf("calls that have %s passed for probes", name)
			}
		})
	}
}

// isShed gives the listener a check. If that is not shed, its key turns out to be unknown.
func isShed(queue *backlog.Backlog, headers ...string) bool {
	e := &http1.Exchange{Request: http1.Request{Method: []byte("GET"), Path: []byte("/v1/check")}, Backlog: queue, Pipelined: true}
	for _, line := range append(headers, "X-Forwarded-Method: GET", "X-Forwarded-Uri: /", "X-Forwarded-For: 192.0.2.1") {
		name, value, _ := strings.Cut(line, ": ")
		e.Request.Headers = append(e.Request.Headers, http1.Header{Name: []byte(name), Value: []byte(value)})
	}
	h := &handler{port: new(port), pressed: queue.Pressed()}
	if h.route(e); h.due {
		queue.Decided(h.request.Key, &policy.Verdict{Reason: policy.KeyUnknown})
	}
	return e.Later != nil
}
