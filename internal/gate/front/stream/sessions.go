package stream

import (
	"errors"
	"sync"
	"time"

	"github.com/tollgate/tollgate/api/batch"
	"github.com/tollgate/tollgate/internal/gate"
	"github.com/tollgate/tollgate/internal/policy"
)

var errAction = errors.New("this gate does not know the call's action")

var sessionChanges = sync.Pool{New: func() any { return new(gate.SessionChange) }}

// changeSession begins the change to a session that has just been read. A refusal joins the scratch's
// answers. Otherwise the stream owes an answer until the gate hands the change back.
func (d *scratch) changeSession(call *gate.Call, shed bool) {
	s, wire := sessionChanges.Get().(*gate.SessionChange), &d.wire
	s.ID = wire.ID
	s.End = wire.Action == batch.EndSession
	s.OnlyVerify = wire.Action == batch.Verify
	s.TTL = time.Duration(wire.TTLSeconds) * time.Second
	d.mu.Lock()
	d.owing++
	d.mu.Unlock()
	switch {
	case wire.Action != batch.StartSession && !s.End && !s.OnlyVerify:
		d.gate.Refuse(policy.BadRequest, errAction, &s.Answer)
	case shed:
		d.gate.Refuse(policy.Overloaded, nil, &s.Answer)
	case d.gate.ChangeSession(call, s, d.stream):
		return
	}
	d.out = appendSessionAnswer(d.out, s, new(batch.Answer))
	sessionChanges.Put(s)
	d.release()
}

// ReceiveSessions answers the stream's part of a batch. Writing may block, so that is left to a goroutine.
func (st *stream) ReceiveSessions(changes []*gate.SessionChange) {
	const usualSize = 160 // of one answer
	msg, public := make([]byte, 0, min(usualSize*len(changes), maxAnswers)), new(batch.Answer)
	for i, s := range changes {
		msg = appendSessionAnswer(msg, s, public)
		sessionChanges.Put(s)
		if len(msg) >= maxAnswers || i == len(changes)-1 {
			st.call.Send(msg)
			msg = msg[:0]
		}
	}
	go func(answered int) {
		st.call.Flush()
		for range answered {
			st.release()
		}
	}(len(changes))
}

// appendSessionAnswer adds a change's answer to a message, reusing public's room.
func appendSessionAnswer(msg []byte, s *gate.SessionChange, public *batch.Answer) []byte {
	s.Answer.Public(public)
	public.ID = s.ID
	public.SessionToken = public.SessionToken[:0]
	public.SessionExpires = 0
	public.Detail = public.Detail[:0]
	if s.Answer.Reason != policy.Allowed {
		public.Detail = append(public.Detail, s.Answer.Detail()...)
	} else if !s.End && !s.OnlyVerify {
		public.SessionToken, public.SessionExpires = s.AppendToken(public.SessionToken), s.Answer.SessionExpiry
	}
	return batch.AppendAnswer(msg, public)
}
