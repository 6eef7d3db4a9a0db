package stream

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/api/batch"
	"github.com/tollgate/tollgate/internal/gate/front/overload"
	"github.com/tollgate/tollgate/internal/gate/gatetest"
	"github.com/tollgate/tollgate/internal/policy"
)

// Each flood differs from a client's probe in just one thing that the listener must tell the shedder.
func TestAProbeIsNotShedWithAFloodThatResemblesIt(t *testing.T) {
	g, probe := gatetest.Stale(t), batch.Call{BadCredential: true, MinVersion: 5}
	for name, flood := range map[string]batch.Call{
		"no credential": {MinVersion: 5},
		"no token":      {BadCredential: true},
		"a host":        {BadCredential: true, MinVersion: 5, Host: []byte("shop.example")},
		"a dead key":    {Key: []byte("dead"), MinVersion: 5},
	} {
		shedder := &overload.Shedder{Tenants: overload.NewTenants(), RefusalsPerDecision: refusalsPerDecision}
		d := &scratch{stream: &stream{service: &service{gate: g}}, shedder: shedder}
		isShed := func(call batch.Call) bool {
			call.Method, call.URI = []byte("GET"), []byte("/")
			_, refused := d.shed(batch.AppendCall(nil, &call), 1)
			return refused > 0
		}
		shedder.Learn(flood.Key, &policy.Verdict{Reason: policy.KeyUnknown})
		shedder.Learn(probe.Key, &policy.Verdict{Reason: policy.KeyUnknown})
		floodWasShed := false
		for now := time.Duration(0); now < time.Second; now += time.Millisecond {
			shedder.Begin(25*time.Millisecond, now) // only an ordinary call may wait so long
			if floodWasShed = isShed(flood) || floodWasShed; isShed(probe) {
				t.Fatalf("a probe was shed with calls that have %s", name)
			}
		}
		if !floodWasShed {
			t.Errorf("calls that have %s passed for probes", name)
		}
	}
}
