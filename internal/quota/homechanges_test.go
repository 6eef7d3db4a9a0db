package quota_test

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// The window is too long for a home to be learnt.
func TestAHomeThatIsClearedIsNotDealtLaterWindows(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, hadHome bool) {
		terms := account.Terms{Period: 180, Limit: 1000}
		if hadHome {
			terms.Home = "r0"
		}
		m := newMerchant(terms)
		m.commit(func(l *ledger.Ledger, _ ledger.Entry) { l.SetHome(m.account, "") })
		m.rest(3 * time.Minute)
		m.mustPass(t, 2, 150)
	})
}

func TestALearntHomeOutlastsARestartAmidClumpsOfCalls(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, restarts bool) {
		m := newMerchant(account.Terms{Period: 10, Limit: 300})
		m.burst(0, 210)
		m.rest(15 * time.Second)
		for i := 0; restarts && i < 2; i++ {
			m.stopFirstGate(0)
			m.addGate(0)
		}
		for range 8 {
			m.burst(0, 10)
			m.rest(5 * time.Second)
		}
		m.rest(10 * time.Second)
		m.mustPass(t, 0, 210)
	})
}

func TestABurstThatFitsItsRegionTakesNothingFromOthers(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, burstElsewhere bool) {
		m, want := newMerchant(account.Terms{Period: 1, Limit: 400}), 50
		if burstElsewhere {
			m.mustPass(t, 0, 50)
			want = 48 // the usual region is promised over half, so four others cannot have 50 each
		}
		m.rest(30 * time.Second)
		m.mustPass(t, 1, want)
	})
}
