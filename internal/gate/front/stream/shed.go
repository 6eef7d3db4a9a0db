package stream

import (
	"github.com/tollgate/tollgate/api/batch"
	"github.com/tollgate/tollgate/internal/gate/front/overload"
	"github.com/tollgate/tollgate/internal/policy"
)

const (
	refusalsPerDecision = 5    // which cost about the same
	maxShed             = 1024 // calls, between two readings of the clock
)

// takeShedder gives a new worker the shedder of the last one that ended. A worker that sheds often empties the queue while
// more calls wait in the socket. If the next began afresh, it would take a standing flood for a burst, and shed nothing.
func (st *stream) takeShedder() *overload.Shedder {
	st.mu.Lock()
	defer st.mu.Unlock()
	last := len(st.shedders) - 1
	if last < 0 {
		return &overload.Shedder{Tenants: st.tenants, RefusalsPerDecision: refusalsPerDecision}
	}
	s := st.shedders[last]
	st.shedders = st.shedders[:last]
	return s
}

func (st *stream) leaveShedder(s *overload.Shedder) {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.shedders = append(st.shedders, s)
}

// shed refuses the first of some calls, if the shedder says to, without decoding it. It uses c for the answer.
// It leaves alone a call that is malformed, or is not a check.
func (d *scratch) shed(c *check, calls []byte) (rest []byte, refused bool) {
	var call batch.Glimpse
	rest, err := batch.SkipCall(calls, &call)
	if err != nil || call.Action != batch.Decide || !d.shedder.Sheds(call.Key) {
		return calls, false
	}
	d.gate.Refuse(policy.Overloaded, nil, &c.Answer)
	if d.overloaded.Reason != batch.Overloaded {
		c.Answer.Public(&d.overloaded)
	}
	d.overloaded.ID = call.ID
	d.out = batch.AppendAnswer(d.out, &d.overloaded)
	return rest, true
}
