package stream

import (
	"github.com/tollgate/tollgate/api/batch"
	"github.com/tollgate/tollgate/internal/gate"
	"github.com/tollgate/tollgate/internal/policy"
)

// Stop ends the stream once it has answered the calls that it has taken.
//
// That often takes a fifth of a second, since one of them may be a session that a keeper is saving. A client
// cannot tell from the stream that the gate is stopping, and would send thousands of calls into it meanwhile.
// So those are answered "stale" at once, which makes a client turn to another gate.
func (st *stream) Stop(why error) {
	st.stopping = true
	st.close(why)
}

// turnAway answers a message's calls with "stale", unless the peer is not reading its answers.
func (st *stream) turnAway(calls []byte) {
	var (
		call   batch.Call
		answer gate.Answer
		public batch.Answer
		out    []byte
		err    error
	)
	for len(calls) > 0 && st.call.HasRoom() {
		for out = out[:0]; len(calls) > 0 && len(out) < maxAnswers; {
			if calls, err = batch.NextCall(calls, &call); err != nil {
				return // the stream is ending already
			}
			st.gate.Refuse(policy.Stale, nil, &answer)
			answer.Public(&public)
			public.ID = call.ID
			public.Detail = public.Detail[:0]
			if call.Action != batch.Decide { // without a detail, a client takes the gate for one that is too old
				public.Detail = append(public.Detail, answer.Detail()...)
			}
			out = batch.AppendAnswer(out, &public)
		}
		st.call.Send(out)
	}
}
