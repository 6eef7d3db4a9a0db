package main

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/bank"
	"github.com/tollgate/tollgate/internal/bank/book"
)

// reset ends a link at both ends, with all that is on it.
func (p *process) reset(other *process) {
	e := p.linkTo(other)
	e.close(false)
	e.peer.close(false)
	p.relink()
}

func (r *run) spendsExactly(t *testing.T, p *process, want int64) {
	t.Helper()
	if paid, reached := r.spend(p, 0); paid > want {
		t.Errorf("overspent: %d of %d were paid", paid, want)
	} else if paid < want || !reached {
		t.Errorf("stranded: %d of %d were paid, and reached is %v", paid, want, reached)
	}
}

// The gate wakes, reads a recall that has waited in its socket, and answers on a link that the bank has given up.
func TestAPausedGateLosesNothingOfALoweredLimit(t *testing.T) {
	r := story([]int{3}, window(100_000, 24*time.Hour))
	b, p := r.bankOf(0), r.find(r.log.post(0).Backups[0].ID)
	if p.role == keeper {
		p = r.find(r.log.post(0).Backups[1].ID)
	}
	p.pause(4*time.Second, true)
	r.tenants[0].limits[0].units = 20
	r.log.submit(func() { r.log.ledger.Edit(1, window(20, 24*time.Hour).spec()) })
	r.runFor(linkTimeout)
	b.linkTo(p).close(false)
	r.runFor(8 * time.Second)
	r.spendsExactly(t, b, 20)
}

// One direction of a link stalls while a gate spends, and the link is then reset. So what that end sent is lost, and the other's has arrived.
func TestUnitsOfALastingWindowOutliveTheirLink(t *testing.T) {
	for name, stall := range map[string]func(b, p *process){
		"to the gate": func(b, p *process) { b.separate(p, 50*time.Millisecond, false) },
		"to the bank": func(b, p *process) { p.separate(b, 50*time.Millisecond, false) },
	} {
		t.Run(name, func(t *testing.T) {
			const limit = 1000
			r := story([]int{4}, window(limit, time.Hour))
			b, p := r.bankOf(0), r.plainGate(0)
			var calls []*bank.Charge
			for round := range 20 {
				r.call(p, 0, 1)
				r.runFor(100 * time.Millisecond)
				stall(b, p)
				for range 1 + round%4 {
					calls = append(calls, r.begin(p, bank.Item{Cost: 7, Limit: limit}))
					r.runFor(10 * time.Millisecond)
				}
				p.reset(b)
				r.runFor(time.Second)
			}
			left := int64(limit - 20)
			for _, c := range calls {
				if c.Outcome == bank.Paid {
					left -= 7
				}
			}
			r.spendsExactly(t, b, left)
		})
	}
}

// Only the shadow needs the bank, which never answers.
func TestACallIsChargedOnceThoughItsShadowsHopIsLost(t *testing.T) {
	for name, strike := range map[string]func(r *run, b, p *process){
		"the bank dies":       func(_ *run, b, _ *process) { b.kill(true) },
		"the receipt is late": func(_ *run, b, p *process) { b.separate(p, 150*time.Millisecond, false) },
		"the link is reset": func(r *run, b, p *process) {
			p.separate(b, 50*time.Millisecond, false)
			r.after(10*time.Millisecond, func() { p.reset(b) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := story([]int{4}, window(2000, 2*time.Minute))
			r.log.submit(func() { r.log.ledger.Create(2, book.Spec{Period: 3600, Limit: 10, PerSubject: true}) })
			r.runFor(time.Second)
			b, p := r.bankOf(0), r.plainGate(0)
			strike(r, b, p)
			c := &bank.Charge{Items: []bank.Item{{Account: 1, Cost: 1, Limit: 2000}, {Account: 2, Cost: 1, Limit: 10, PerSubject: true, Shadow: true}}}
			p.charge(c, func(bool) {})
			if r.runFor(time.Second); c.Outcome != bank.Paid || c.Items[0].Remaining != 1999 {
				t.Errorf("the call got the outcome %d, and was told that %d remain", c.Outcome, c.Items[0].Remaining)
			}
			if !b.dead {
				r.spendsExactly(t, p, 1999)
			}
		})
	}
}
