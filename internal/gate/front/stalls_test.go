package front_test

import (
	"context"
	"net/http"
	"strings"
	"time"

	authv3 "github.com/envoyproxy/go-control-plane/envoy/service/auth/v3"
	"google.golang.org/grpc"

	"github.com/tollgate/tollgate/lab/host"
)

// A gate that is frozen for longer than its lease must answer stale. The site's ways of calling excuse that answer and no other.
// See journal/decisions/virtual-time.md.

// excused reports whether an answer was stale just after this process, which is the gate's too, had stalled for long enough to force that.
// A test that runs alone has no such excuse, since its own flood may be what stalled the process.
func (s *site) excused(stale bool) bool {
	if !stale || strings.HasPrefix(s.Name(), "TestAlone_") || !s.stalls().CostALease(time.Now()) {
		return false
	}
	s.excuse.Do(func() { s.Log("EXCUSED: a stall cost the gate its lease") })
	return true
}

// repeatWhileForced is for a call that can be sent again, so that its test still judges an answer.
func (s *site) repeatWhileForced(call func() (stale bool)) {
	for began := time.Now(); s.excused(call()) && time.Since(began) < host.LongestExcuse; {
		time.Sleep(10 * time.Millisecond)
	}
}

// skipIfForced is for a call that cannot be, because its place on its connection matters. A test that has failed stays failed.
func (s *site) skipIfForced(stale bool) {
	if s.excused(stale) {
		s.SkipNow()
	}
}

func isStale(h http.Header) bool { return h.Get("Tollgate-Reason") == "stale" }

// repeatEnvoysCalls is repeatWhileForced as an interceptor.
func (s *site) repeatEnvoysCalls(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) (err error) {
	s.repeatWhileForced(func() bool {
		err = invoke(ctx, method, request, reply, conn, options...)
		checked, _ := reply.(*authv3.CheckResponse)
		return err == nil && headerIn(checked.GetDeniedResponse().GetHeaders(), "tollgate-reason") == "stale"
	})
	return err
}
