package subject

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// An operator is an adversary that loses nothing: its gates pause and stop, and each comes back with its disk.
type operator struct {
	*adversary
	counted []*counted
	untaken map[*gate][]*nodev1.SubjectParcel // the disks of running gates
}

// A counted limit has what one central counter would hold. It refills by less than a call in a history.
type counted struct {
	grant.Item
	limit *tollgatev1.Limit
	spent [4]int // by subject
}

func (o *operator) calls() {
	for _, l := range o.counted {
		l.Subject = o.Uint64N(uint64(len(l.spent)))
		for _, g := range o.gates {
			if !g.paused && g.charge(l.Item).Outcome == grant.Paid && len(g.bill.Uncounted) == 0 {
				l.spent[l.Subject]++
			}
		}
	}
}

func (o *operator) raise() {
	l := one(o.adversary, o.counted...)
	if l.limit.Burst != 0 {
		l.limit.Burst += 20
	} else {
		l.limit.Limit += 20
	}
	o.put(l.Account, l.limit)
}

func (o *operator) pauseOrWake() {
	g := one(o.adversary, o.gates...)
	g.paused, g.listed = !g.paused, g.paused
	o.announce()
}

func (o *operator) stopOne() {
	g := one(o.adversary, o.gates...)
	g.paused = false
	o.disks = append(o.disks, append(o.untaken[g], one(o.adversary, g.stop, g.bequeath)()...))
	if o.announce(); len(o.gates) == 0 {
		o.calm()
		o.startOne()
	}
}

func (o *operator) startOne() {
	if len(o.disks) == 0 && len(o.gates) >= 3 {
		return
	}
	g := o.start(fmt.Sprint("eu/gate-", o.starts))
	if len(o.disks) > 0 {
		o.Shuffle(len(o.disks), func(i, j int) { o.disks[i], o.disks[j] = o.disks[j], o.disks[i] })
		o.untaken[g], o.disks = o.disks[0], o.disks[1:]
	}
}

func (o *operator) readDisks() {
	for _, g := range o.gates {
		if err := g.inherit(o.untaken[g]); err == nil {
			delete(o.untaken, g)
		} else if !errors.Is(err, ErrEarly) {
			o.Fatal(err)
		}
	}
}

func (o *operator) bringAllBack() {
	for len(o.disks) > 0 {
		o.startOne()
	}
	for _, g := range o.gates {
		g.paused, g.listed = false, true
	}
	o.announce()
	for range 2 {
		o.readDisks()
		o.run(8 * time.Second)
	}
}

func TestOnceEveryGateIsBackEachCountIsThatOfOneCounter(t *testing.T) {
	for seed := *firstHistory; seed < *firstHistory+*histories; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			a := &adversary{Rand: rand.New(rand.NewPCG(seed, 44)), region: newRegion(t, 1+int(seed%3))}
			o := &operator{adversary: a, untaken: map[*gate][]*nodev1.SubjectParcel{}}
			for i := range 8 {
				for _, l := range []*tollgatev1.Limit{perKey(fmt.Sprint("t", i), 100, 86400, 0), perKey(fmt.Sprint("t", i), 24, 86400, 100)} {
					o.counted = append(o.counted, &counted{Item: grant.Item{Account: o.limit(l), PerSubject: true, Shadow: i%2 == 0}, limit: l})
				}
			}
			for range 60 {
				one(a, o.calm, o.calm, o.calm, o.tick, o.carry, o.raise, o.pauseOrWake, o.stopOne, o.startOne, o.readDisks, o.tidy)()
				o.calls()
			}
			o.bringAllBack()
			for _, l := range o.counted {
				for subject, spent := range l.spent {
					left := int(max(l.limit.Limit, l.limit.Burst)) - spent
					if paid, refusal := o.spend(item(l.Account, uint64(subject))); paid != left || refusal.Outcome != grant.Reached {
						t.Fatalf("subject %d of %v (a shadow: %v) had %d left, got %d, and then the outcome %d", subject, l.limit, l.Shadow, left, paid, refusal.Outcome)
					}
				}
			}
			o.check()
		})
	}
}

// Only the gate that starts after a crash counts, so what it fears is all that can differ from one counter's figures.
func TestNoEditMakesMoreOfAnOldCrash(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, movedLately bool) {
		if !movedLately {
			editAfterACrash(t, 10*time.Minute)
		} else if !knownbug.Shows(t, "plan-edits-after-a-move", "a new subject got") {
			editAfterACrash(t, 5*time.Minute)
		}
	})
}

// In every other history, the limit has been a plan's for some time before the crash.
func editAfterACrash(t *testing.T, onPlanFor time.Duration) {
	for seed := *firstHistory; seed < *firstHistory+*histories; seed++ {
		a := &adversary{Rand: rand.New(rand.NewPCG(seed, 45)), region: newRegion(t, 1)}
		id := a.limit(perKey("acme", 50, 1, 100))
		edit := func(l *tollgatev1.Limit) { a.put(id, l) }
		if movesToAPlan := seed%2 == 1; movesToAPlan {
			slot := &nodev1.Slot{Number: 1, Epoch: 1, Limit: perKey("acme", 50, 1, 120)}
			a.commit(func() { a.ledger.Edit(id, account.SlotTerms(slot, 1)) })
			edit = func(l *tollgatev1.Limit) {
				a.commit(func() { a.ledger.EditSlots([]*nodev1.Slot{{Number: 1, Epoch: 1, Limit: l}}) })
			}
			a.run(onPlanFor)
		}
		a.gates[0].kill()
		a.start("eu/again")
		a.run(10 * time.Second)
		for subject := range uint64(40) {
			burst := one[uint64](a, 3, 100, 150, 1500)
			edit(perKey("acme", one[uint64](a, 1, 50, 400), 1, burst))
			a.work()
			if paid, _ := a.spend(item(id, subject)); paid != int(burst) {
				t.Fatalf("history %d: after edit %d, a new subject got %d of %d", seed, subject+1, paid, burst)
			}
			a.now += one(a, time.Millisecond, time.Second, 20*time.Second)
		}
	}
}
