package gate

import (
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/policy"
)

func TestASecondTryOfAnEndNamesTheVersionThatTheFeedShowed(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		id, answers := b.loseAnEnd()
		b.must(b.update(&nodev1.Update{Version: 11, Ended: id[:]})) // the lost keeper had saved it
		b.must(b.update(&nodev1.Update{Version: 12}))
		b.takeSessionResult(b.sessions.take(), &nodev1.SessionResult{Version: 12})
		if a := &(<-answers).Answer; a.Reason != policy.Allowed || a.Version != 11 {
			b.Errorf("got %q at version %d", a.Reason, a.Version)
		}
		if len(b.sessions.ends.watched) > 0 {
			b.Error("the gate still watches for the end")
		}
	})
}

func TestASecondTryOfAnEndGuessesNoVersion(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		_, answers := b.loseAnEnd()
		b.load(1, 12) // a snapshot does not tell when the session ended
		b.takeSessionResult(b.sessions.take(), &nodev1.SessionResult{Version: 12})
		if a := &(<-answers).Answer; a.Fault != errUnknown {
			b.Errorf("got %q at version %d", a.Reason, a.Version)
		}
	})
}

func TestASessionThatItsKeeperShedsIsKnownNotToBeSaved(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		answers := make(sessionsTo, 1)
		b.ChangeSession(callWith(0, 0), &SessionChange{TTL: time.Minute}, answers)
		b.takeSessionResult(b.sessions.take(), &nodev1.SessionResult{Shed: true})
		if a := &(<-answers).Answer; a.Reason != policy.Overloaded || a.Fault != errBacklog {
			b.Errorf("got %q: %v", a.Reason, a.Fault)
		}
	})
}

func TestAnEndOfASessionThatAnotherHasJustEndedIsRefused(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		s, answers := &SessionChange{End: true}, make(sessionsTo, 1)
		s.Answer.Reason, s.Answer.SessionID = policy.Allowed, policy.NewSessionSecret().ID()
		b.sessions.add(s, answers)
		batch := b.sessions.take()
		b.must(b.update(&nodev1.Update{Version: 11, Ended: s.Answer.SessionID[:]}))
		b.must(b.update(&nodev1.Update{Version: 12}))
		b.takeSessionResult(batch, &nodev1.SessionResult{Version: 12})
		if a := &(<-answers).Answer; a.Reason != policy.SessionInvalid || a.Version != 12 {
			b.Errorf("got %q at version %d", a.Reason, a.Version)
		}
	})
}
