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

// shed refuses the first of some calls, if the shedder says to, without decoding it. It uses c for the answer.
// It leaves alone a call that is malformed, or is not a check.
func (d *scratch) shed(c *check, calls []byte) (rest []byte, refused bool) {
	var call batch.Glimpse
	rest, err := batch.SkipCall(calls, &call)
	caller := overload.Call{Key: call.Key, BadCredential: call.BadCredential, HasToken: call.HasToken, HasHost: call.HasHost}
	if err != nil || call.Action != batch.Decide || !d.shedder.Sheds(caller.Credential()) {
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
