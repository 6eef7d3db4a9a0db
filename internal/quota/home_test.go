package quota_test

import (
	"fmt"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/quota/tuning"
)

func TestMerchantsGetTheBurstsThatTheyBought(t *testing.T) {
	const sold = `/(100:1s|3000:60s|100:1s.300)/2$`
	for _, bar := range []struct {
		rows  string
		least [uncounted]float64 // by column
	}{
		{`^(cron|fan-out|mover)` + sold, [...]float64{0, 99, 99.99, 0}},
		{`^cron/100:1s(.200)?/(1|12)$`, [...]float64{0, 99, 99.99, 0}},
		{`^ninety/100:1s.[23]00/(1|40)$`, [...]float64{0, 99, 99.9, 0}},
		{`^declared` + sold, [...]float64{99.99, 99.99, 99.99, 99}},
		{`^batch(-amid)?` + sold, [...]float64{0, 95, 99.5, 99.5}},
		{`^everywhere` + sold, [...]float64{0, 0, 95, 0}},
		{`^orphan` + sold, [...]float64{0, 0, 0, 99.99}},
	} {
		for _, r := range playMerchants(bar.rows, 5, 1) {
			for c, least := range bar.least {
				if got := r.percent(column(c)); got < least {
					t.Errorf("%v got %.3f%% in column %d, and the bar is %g", r, got, c, least)
				}
			}
		}
	}
}

func newMerchant(terms account.Terms) merchant {
	w := newWorld(2, &tuning.Default, 1)
	w.runTo(time.Second)
	m := merchant{world: w, account: w.create(terms)}
	m.rest(time.Second)
	return m
}

func (m merchant) mustPass(t *testing.T, region, calls int) {
	t.Helper()
	if got := m.burst(region, calls); got != calls {
		t.Errorf("at %v, %d of %d calls were allowed in region %d", m.now, got, calls, region)
	}
}

func TestAHomeOutlastsSilenceAndCallsElsewhere(t *testing.T) {
	for _, period := range []account.Period{1, 60} {
		m := newMerchant(account.Terms{Period: period, Limit: 200})
		m.burst(3, 100)
		m.rest(20 * time.Minute)
		m.mustPass(t, 3, 160)
		m.send(1, 200, 3*time.Second)
		m.mustPass(t, 3, 160)
		if home, ok := m.Ledger.Account(m.account).Home(); !ok || home != 3 {
			t.Errorf("the home is %d, %v", home, ok)
		}
	}
}

// Its death would forfeit too much of so long a window.
func TestNoHomeIsLearntOnAWindowOfOverTwoMinutes(t *testing.T) {
	m := newMerchant(account.Terms{Period: 600, Limit: 200})
	m.burst(3, 100)
	if m.rest(time.Minute); m.Ledger.Account(m.account).Latest().Whole() {
		t.Error("the tenant was given a home")
	}
}

func TestADeclaredHomeKeepsItsPartWhateverIsLearnt(t *testing.T) {
	for _, limit := range []int64{10, 25, 100, 5000} {
		for _, period := range []account.Period{1, 60, 600} {
			t.Run(fmt.Sprintf("%d in %ds", limit, period), func(t *testing.T) {
				m, most := newMerchant(account.Terms{Period: period, Limit: limit, Home: "r2"}), int(limit*8/10)
				m.mustPass(t, 2, most)
				for range 3 {
					m.rest(20 * time.Second)
					m.burst(4, most)
				}
				m.rest(20 * time.Second)
				m.propose(0, &nodev1.QuotaCommand{Standings: []*nodev1.StandingRequest{{Account: m.account, Weights: []byte{255, 255, 0, 255, 255}}}})
				m.rest(period.Duration() + 10*time.Second)
				m.mustPass(t, 2, most)
			})
		}
	}
}

func TestAHomeThatIsDeclaredLaterGathersTheOpenWindow(t *testing.T) {
	for _, limit := range []int64{100, 20_000} {
		m := newMerchant(account.Terms{Period: 1800, Limit: limit})
		for _, name := range []string{"r1", "r3"} { // the second comes before the first is sealed
			m.commit(func(l *ledger.Ledger, _ ledger.Entry) { l.SetHome(m.account, name) })
		}
		m.rest(15 * time.Second)
		m.mustPass(t, 3, int(limit*8/10))
	}
}

func TestATenantWhoseDeclaredHomeIsDeadGetsAnother(t *testing.T) {
	m := newMerchant(account.Terms{Period: 1, Limit: 100, Home: "r2"})
	m.kill(2)
	m.rest(10 * time.Second)
	m.burst(0, 80)
	m.rest(10 * time.Second)
	m.mustPass(t, 0, 80)
	m.revive(2, 2)
	m.rest(10 * time.Second)
	m.mustPass(t, 2, 80)
}
