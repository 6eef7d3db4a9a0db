package verify

import (
	"fmt"

	"github.com/tollgate/tollgate/lab/record"
)

// checkSessionRequests checks the answers to starts and ends of sessions, as
// far as they can be judged without the version that they were decided on.
func (v *verifier) checkSessionRequests(events *record.Events) {
	for _, ch := range v.changes.saved {
		if ch.started != nil {
			v.checkStarted(ch)
		}
	}
	refused := func(headline string, number uint32, a record.Attempt) {
		v.broke(Sessions, headline, func() []string {
			return []string{fmt.Sprintf("%s %s was asked about session %d, and answered %d %v", clock(a.Sent), a.Node, number, a.Status, a.Reason)}
		})
	}
	for _, s := range events.Sessions {
		if s.Status == 401 && v.alwaysValid(s.Key, s.Answered) {
			refused("A valid key was refused a session.", s.Number, s.Attempt)
		}
	}
	for _, e := range events.Ends {
		s := v.model.sessions[e.Number]
		if e.Status == 401 && s != nil && s.ended == nil && s.Key == e.Key && e.Answered+v.slack < s.Expires && v.alwaysValid(e.Key, e.Answered) {
			refused("A live session could not be ended.", e.Number, e.Attempt)
		}
	}
}

func (v *verifier) checkStarted(ch *change) {
	k := v.model.keys[ch.started.Key]
	switch initial := v.model.initial(ch.started.Key); {
	case initial.revoked || k == nil && initial.tenant == nil:
		v.broke(Sessions, "A session was started with a key that is not valid.", func() []string { return []string{ch.String()} })
	case k == nil && initial.expires != 0 && ch.sent-v.slack > initial.expires:
		v.broke(Sessions, "A session was started with a key that had expired.", func() []string { return []string{ch.String()} })
	case k != nil && k.revocation != nil && ch.sent >= k.revocation.acked+grace+v.skew:
		v.broke(Revoked, "A session was started 2 s or more after its key was revoked.", func() []string {
			return []string{k.revocation.String(), ch.String()}
		})
	}
}

// alwaysValid reports whether a key was valid at every version, up to a time.
func (v *verifier) alwaysValid(key uint32, until int64) bool {
	k := v.model.initial(key)
	return v.model.keys[key] == nil && k.tenant != nil && !k.revoked && (k.expires == 0 || until+v.slack < k.expires)
}
