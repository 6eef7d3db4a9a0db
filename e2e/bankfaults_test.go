package e2e

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/lab/cluster"
)

// These tests strike one region of three gates, while it and another region spend limits of every kind, and edit two of
// those limits before the fault is mended.

const struckRegion = "us-east"

var threeGates = cluster.Options{Gates: 3, Large: 1}

// A loss is the most that a fault may cost.
type loss int

const (
	nothing   loss = iota // but calls that got no decision, which may have been charged
	oneGate               // what a gate had been sold, which is well under half of a limit
	wholeLine             // all that the region had; its subjects are shut until their windows end
)

func TestTheBankIsKilledUnderLoad(t *testing.T) {
	w := up(t, threeGates)
	for name, verb := range map[string]cluster.Verb{"and keeps its disk": cluster.Kill, "and comes back with an empty disk": cluster.Wipe} {
		w.step(name, func(w world) { w.spendThrough(oneGate, verb, cluster.Start, w.gateThatIs(cluster.Bank)) })
	}
	w.step("and comes back with an old disk", func(w world) {
		s := w.newSpending()
		w.saveDisksAtAStop()
		s.through(oneGate, cluster.Restore, cluster.Start, w.gateThatIs(cluster.Bank))
	})
}

func TestTheBankOrABackupPausesOrStopsUnderLoad(t *testing.T) {
	w := up(t, threeGates)
	w.step("the bank pauses", func(w world) { w.spendThrough(nothing, cluster.Pause, cluster.Resume, w.gateThatIs(cluster.Bank)) })
	w.step("its backup pauses", func(w world) { w.spendThrough(nothing, cluster.Pause, cluster.Resume, w.gateThatIs(cluster.Backup)) })
	w.step("the bank stops", func(w world) { w.spendThrough(nothing, cluster.Stop, cluster.Start, w.gateThatIs(cluster.Bank)) })
}

func TestOthersThanTheBankAreKilledUnderLoad(t *testing.T) {
	w := up(t, threeGates)
	w.step("its backup", func(w world) { w.spendThrough(oneGate, cluster.Kill, cluster.Start, w.gateThatIs(cluster.Backup)) })
	w.step("another gate", func(w world) { w.spendThrough(oneGate, cluster.Kill, cluster.Start, w.gateThatIs(cluster.OtherGate)) })
	w.step("the keeper", func(w world) { w.spendThrough(nothing, cluster.Kill, cluster.Start, w.keeper(struckRegion).Name) })
}

func TestOldDisksOfAWholeRegionBringNoUnitsBack(t *testing.T) {
	w := up(t, threeGates)
	s := w.newSpending()
	s.through(wholeLine, cluster.Restore, cluster.Start, w.saveDisksAtAStop()...)
}

// saveDisksAtAStop stops the region's nodes in turn, so that the last gate has to leave the region's units in a file.
// It copies their disks, starts them again, and returns their names.
func (w world) saveDisksAtAStop() []string {
	nodes := []string{w.keeper(struckRegion).Name}
	for _, g := range w.region(struckRegion).Gates {
		nodes = append(nodes, g.Name)
	}
	w.fault(cluster.Stop, nodes...)
	w.fault(cluster.Save, nodes...)
	w.fault(cluster.Start, struckRegion)
	w.whole()
	return nodes
}

// gateThatIs waits until a gate of the region has a role, and names it.
func (w world) gateThatIs(role cluster.Role) (name string) {
	w.eventually(func() (err error) {
		if name, err = w.NodeWithRole(w.Context(), struckRegion, role); name == w.keeper(struckRegion).Name {
			err = fmt.Errorf("the %s is the keeper", role)
		}
		return err
	})
	return name
}

// A spender is a tenant with one limit, and every answer that it has had.
type spender struct {
	name, tenant string
	call         call
	first, limit int // before the edit, and after

	mu      sync.Mutex // guards answers
	answers []answer
}

// A spending is one of these tests.
type spending struct {
	world
	raised, lowered, subject, second, bucket *spender
}

func (w world) newSpending() spending {
	w.stayWithinToday()
	var changes []object
	add := func(name string, first, limit int, terms object) *spender {
		tenant, key := fmt.Sprint(name, "-", time.Now().UnixNano()), newKey()
		terms["name"], terms["limit"] = "api", first
		changes = append(changes, putTenant(tenant, true), putKey(tenant, key), putFor(tenant, terms))
		return &spender{name: name, tenant: tenant, call: as(key), first: first, limit: limit}
	}
	s := spending{
		w,
		add("raised", 100, 1000, object{"windowSeconds": aDay}),
		add("lowered", 100_000, 1000, object{"windowSeconds": aDay}),
		add("subject", 1000, 1000, object{"windowSeconds": aDay, "per": "key", "scope": "region"}),
		add("second", 40, 40, object{"windowSeconds": 1}),
		add("bucket", 40, 40, object{"windowSeconds": 1, "burst": 80}),
	}
	w.publish(changes...)
	return s
}

func (w world) spendThrough(may loss, strike, mend cluster.Verb, node string) {
	w.newSpending().through(may, strike, mend, node)
}

// ask makes one of a spender's calls, and records the answer.
func (s spending) ask(who *spender, g cluster.Gate) answer {
	a := s.check(g, who.call)
	who.mu.Lock()
	defer who.mu.Unlock()
	who.answers = append(who.answers, a)
	return a
}

// load has each spender call each of some gates about 20 times a second. A subject is counted in one region, and calls only there.
func (s spending) load(gates []cluster.Gate) (stop func()) {
	done := make(chan struct{})
	var all sync.WaitGroup
	for _, g := range gates {
		for _, who := range []*spender{s.raised, s.lowered, s.subject, s.second, s.bucket} {
			all.Go(func() {
				for who != s.subject || s.region(g.Name).Name == struckRegion {
					s.ask(who, g)
					select {
					case <-done:
						return
					case <-time.After(50 * time.Millisecond):
					}
				}
			})
		}
	}
	stop = sync.OnceFunc(func() { close(done); all.Wait() })
	s.Cleanup(stop)
	return stop
}

func (s spending) through(may loss, strike, mend cluster.Verb, nodes ...string) {
	own := s.region(struckRegion).Gates
	stop := s.load(append(slices.Clone(own), s.gate("eu-west")))
	time.Sleep(bound)
	s.fault(strike, nodes...)
	edit := s.apply("us-west", putLimit(s.raised.tenant, "api", s.raised.limit, aDay), putLimit(s.lowered.tenant, "api", s.lowered.limit, aDay))
	for _, g := range own {
		if !slices.Contains(nodes, g.Name) {
			s.shutsOutNobody(g)
		}
	}
	s.fault(mend, nodes...)
	s.whole()
	stop()

	for _, who := range []*spender{s.raised, s.lowered} {
		who.call = who.call.at(edit)
		s.exhaust(who, s.Gates())
		s.ledgerShows(who.tenant, func(q []*tollgatev1.QuotaWindow) bool {
			return q[0].Reserve <= 0 && !slices.ContainsFunc(q[0].Shares, func(r *tollgatev1.QuotaShare) bool { return r.Share > 0 })
		})
		s.exhaust(who, s.Gates()) // in case any units have turned up since
		s.judgeDay(who, edit, may)
	}
	if may != wholeLine {
		s.exhaust(s.subject, own)
	}
	s.judgeDay(s.subject, edit, may)
	s.judgeSeconds(s.second)
	s.judgeBucket(s.bucket)
}

// shutsOutNobody wants a gate to allow each kind of limit, unless that limit has had time to run out.
func (s spending) shutsOutNobody(g cluster.Gate) {
	for _, who := range []*spender{s.raised, s.lowered, s.subject, s.second, s.bucket} {
		s.eventually(func() error {
			mayBeSpent := who != s.second && who != s.bucket && who.allowed() >= who.limit/2
			if a := s.ask(who, g); a.verdict != allow && !mayBeSpent {
				return fmt.Errorf("%s still answers %v to the %s limit", g.Name, a, who.name)
			}
			return nil
		})
	}
}

func (who *spender) allowed() (n int) {
	who.mu.Lock()
	defer who.mu.Unlock()
	for _, a := range who.answers {
		if a.verdict == allow {
			n++
		}
	}
	return n
}

// exhaust calls each gate until it says that the limit is reached. After a takeover, a subject is refused a little sooner, and not told that.
func (s spending) exhaust(who *spender, gates []cluster.Gate) {
	var all sync.WaitGroup
	for _, g := range gates {
		all.Go(func() {
			for deadline := time.Now().Add(patience); ; time.Sleep(10 * time.Millisecond) {
				if a := s.ask(who, g); a.verdict == "limit_reached" || who == s.subject && a.status == 429 {
					return
				} else if time.Now().After(deadline) {
					s.Errorf("%s never said that the %s limit was reached, and says %v after %d calls were allowed", g.Name, who.name, a, who.allowed())
					return
				}
			}
		})
	}
	all.Wait()
}

// judgeDay holds a daily limit to the terms of each answer's version. Once it has been said to be reached, only an edit may bring more.
func (s spending) judgeDay(who *spender, edit uint64, may loss) {
	var before, after, undecided int
	reached := map[bool]time.Time{} // when that was first heard, by whether it was after the edit
	slices.SortFunc(who.answers, func(a, b answer) int { return a.came.Compare(b.came) })
	for _, a := range who.answers {
		edited := a.version >= edit && who.limit != who.first
		switch since, isReached := reached[edited]; {
		case a.verdict == allow && isReached && a.sent.After(since):
			s.Errorf("the %s limit was said to be reached, and %v later it allowed a call at version %d; the edit is %d", who.name, a.sent.Sub(since), a.version, edit)
			return
		case a.verdict == allow && edited:
			after++
		case a.verdict == allow:
			before++
		case a.verdict == "limit_reached" && !isReached:
			reached[edited] = a.came
		case a.verdict == "quota_unavailable", a.status == 0:
			undecided++
		}
	}
	story := fmt.Sprintf("the %s limit was %d and then %d: %d calls were allowed and then %d, and %d got no decision", who.name, who.first, who.limit, before, after, undecided)
	least := map[loss]int{nothing: who.limit - undecided, oneGate: who.limit / 2}[may]
	if who == s.subject && may != wholeLine {
		least = who.limit - undecided - who.limit/64 // what a takeover may cost each subject
	}
	if s.Log(story); before > who.first || after > 0 && before+after > who.limit {
		s.Error("that is over the limit")
	} else if before+after < least {
		s.Errorf("at least %d should have been allowed", least)
	}
}

func (s spending) judgeSeconds(who *spender) {
	allowed := map[string]int{}
	for _, a := range who.answers {
		if window := a.Get("Tollgate-Window"); a.verdict == allow {
			if allowed[window]++; allowed[window] == who.limit+1 {
				s.Errorf("the window %s allowed more than %d calls", window, who.limit)
			}
		}
	}
}

// judgeBucket wants no span to have allowed more than the burst, which is two seconds' refill, and the refill of that span.
func (s spending) judgeBucket(who *spender) {
	allowed := slices.DeleteFunc(who.answers, func(a answer) bool { return a.verdict != allow })
	slices.SortFunc(allowed, func(a, b answer) int { return a.came.Compare(b.came) })
	for _, first := range allowed {
		n := 0
		for _, a := range allowed {
			if span := a.came.Sub(first.sent); !a.sent.Before(first.sent) {
				if n++; float64(n) > float64(who.limit)*(2+span.Seconds()) {
					s.Errorf("a bucket of %d a second allowed %d calls in %v", who.limit, n, span)
					return
				}
			}
		}
	}
}

// A call that crashes a gate is sent to the next, so gates can die in quick succession while their keeper lives.
func TestARegionKeepsItsUnitsIfAnHeirDiesAtOnce(t *testing.T) {
	const limit = 1000
	w := up(t, threeGates)
	w.stayWithinToday()
	tenant, key := w.customer()
	w.publish(putLimit(tenant, "api", limit, aDay))
	bank, heir := w.gateThatIs(cluster.Bank), w.gateThatIs(cluster.Backup)
	time.Sleep(bound) // for the keeper to be listed too
	w.fault(cluster.Kill, bank)
	url := w.URLs()[heir]
	for deadline := time.Now().Add(bound); metric(url, `tollgate_quota_role{role="bank"}`) != "1" && time.Now().Before(deadline); {
	}
	w.fault(cluster.Kill, heir)
	w.fault(cluster.Start, bank, heir)
	w.whole()
	if allowed := w.drain(as(key)); allowed != limit {
		t.Errorf("an idle tenant could spend %d of %d", allowed, limit)
	}
}
