package stream

import (
	"sync"

	"github.com/tollgate/tollgate/api/batch"
	"github.com/tollgate/tollgate/internal/gate"
	"github.com/tollgate/tollgate/internal/gate/front/overload"
	"github.com/tollgate/tollgate/internal/policy"
)

const (
	refusalsPerDecision = 32   // which cost about three decisions. With fewer, a gate at six times its capacity answers seconds late.
	maxShed             = 1024 // calls, between two readings of the clock
)

var overloaded = sync.OnceValue(func() batch.Form {
	var a gate.Answer
	var public batch.Answer
	a.Overrule(policy.Overloaded, nil)
	a.Public(&public)
	return batch.FormOf(public)
})

// shed refuses calls without decoding them, up to so many and for as long as the shedder says to. It returns the rest, and how many it refused.
// It stops at a call that is malformed, or is not a check.
func (d *scratch) shed(calls []byte, most int) (rest []byte, refused int) {
	var call batch.Glimpse
	for form := overloaded(); refused < most && len(calls) > 0; refused++ {
		rest, err := batch.SkipCall(calls, &call)
		caller := overload.Call{Key: call.Key, BadCredential: call.BadCredential, HasToken: call.HasToken, HasHost: call.HasHost}
		if err != nil || call.Action != batch.Decide || !d.shedder.Sheds(caller.Credential()) {
			break
		}
		calls, d.out = rest, form.Append(d.out, call.ID)
	}
	if refused > 0 {
		d.gate.CountShed(refused, &d.overloaded)
	}
	return calls, refused
}

// takeShedder lends the reader or a worker a shedder, under the stream's lock. Each outlasts its user, since a queue that is shed is often empty.
func (st *stream) takeShedder() (s *overload.Shedder) {
	last := len(st.shedders) - 1
	if last < 0 {
		return &overload.Shedder{Tenants: st.tenants, RefusalsPerDecision: refusalsPerDecision}
	}
	s, st.shedders = st.shedders[last], st.shedders[:last]
	return s
}
