package safety

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/lab/quotasim"
)

// A squall is a weather about one window of a minute, which is spent slowly enough to outlast the faults. Frames and commands are lost,
// late or repeated, the log stalls, seals are many seconds late, and a gate stops by every step of package gate's HandOver.
type squall struct {
	*weather
	stops        map[*gate]*stopping
	lossIn       int // one in so many frames and commands is lost, late or repeated; none if it is zero
	callsIn      int // each gate has a call at one in so many steps; zero has the tenant spend all that it can
	stalledUntil account.Time
	sealsFrom    account.Time
}

// stopping is how far a gate has come with its stop.
type stopping struct {
	step             int
	since, lendUntil account.Time
}

func newSquall(t *testing.T, seed uint64, units int64, gates ...string) *squall {
	r := rand.New(rand.NewPCG(seed, 11))
	if len(gates) == 0 {
		gates = drawGates(r)
	}
	w := &weather{cluster: newCluster(t, gates...), Rand: r, cutUntil: map[string]account.Time{}, lives: map[*gate]*life{}}
	w.put(perMinute, limit{units: units})
	w.edge = periods[perMinute].At(w.now).End
	w.now = w.edge.Add(-22 * time.Second)
	for _, g := range w.gates {
		w.bear(g)
	}
	w.settle()
	return &squall{weather: w, stops: map[*gate]*stopping{}, lossIn: []int{0, 30, 5}[r.IntN(3)], callsIn: max(1200*len(gates)/int(units), 1) * (1 + r.IntN(3)) / 2}
}

// until lets time pass, to so many seconds from the window's start.
func (s *squall) until(seconds float64) {
	for s.now < s.edge.Add(time.Duration(seconds*float64(time.Second))) {
		s.step()
	}
}

func (s *squall) step() {
	if s.pass(weatherStep); s.now == s.edge {
		s.spent, s.told, s.wrong = 0, "", ""
		s.note("the window begins")
	}
	stalled := s.now < s.stalledUntil
	if s.sealsAfter = 0; s.now < s.sealsFrom {
		s.sealsAfter = 15 * time.Second
	}
	if !stalled {
		s.tendLog()
	}
	flights := s.flights
	s.flights = nil
	for _, f := range flights {
		if f.due > s.now || f.command != nil && stalled {
			s.flights = append(s.flights, f)
		} else if f.command != nil {
			s.commitBy(cmp.Or(f.keeper, "keeper"), quotasim.Applying(f.command))
		} else if to := s.find(f.parcel.To.Incarnation); to != nil && !to.paused && (regionOf(to.name) == f.from || !s.isCut(f.from) && !s.isCut(regionOf(to.name))) {
			to.Receive(nil, f.parcel.Frame)
			s.launch(to)
		}
	}
	for _, g := range slices.Clone(s.gates) {
		l := s.lives[g]
		if g.paused = s.now < l.pausedUntil; g.paused {
			continue
		}
		if !s.isCut(regionOf(g.name)) {
			if l.heard = s.now; s.now >= l.deafUntil && !stalled {
				s.feed(g, l.lag)
			}
		}
		if !g.Leaving && s.IntN(max(s.callsIn, 3)) == 0 {
			s.call(g)
		}
		for _, other := range s.gates { // a gate that has left the roster is linked too
			if other != g && !other.paused && regionOf(other.name) == regionOf(g.name) && other.Table.Deal().Known(g.Table.Incarnation()) != nil {
				g.Holder.SetLink(other.Table.Incarnation(), true, other.Leaving)
			}
		}
		g.work()
		s.goOnStopping(g, l)
		s.launch(g)
	}
}

// launch sends what a gate has just made, and spoils some of it.
func (s *squall) launch(g *gate) {
	earlier := s.flights
	s.flights = nil
	s.weather.launch(g)
	for _, f := range s.flights {
		if s.lossIn == 0 || s.IntN(s.lossIn) != 0 {
			earlier = append(earlier, f)
			continue
		}
		if s.IntN(2) == 0 && f.command == nil {
			earlier = append(earlier, f)
		}
		if f.due = s.after(4 * time.Second); s.IntN(2) == 0 {
			earlier = append(earlier, f)
		}
	}
	s.flights = earlier
}

// call makes calls at a gate, and judges the answers.
func (s *squall) call(g *gate) {
	if g.Now().Mono >= g.lease.Until() || s.now == s.edge { // a call at the edge is charged to both windows
		return
	}
	calls, units := 1, s.limits[perMinute].units
	if s.callsIn == 0 {
		calls = max(60, int(units)/50)
	}
	allowed := g.call(perMinute, calls)
	if allowed < calls {
		if outcome := g.callAfterWaiting(perMinute); outcome == grant.Paid {
			allowed++
		} else if outcome == grant.Reached && g.index >= s.edited && s.told == "" {
			s.spent, allowed = s.spent+allowed, 0
			s.told = fmt.Sprintf("%s said limit_reached at %d of %d, at %v", g.name, s.spent, units, s.now.Sub(midnight))
			s.note("%s says limit_reached", g.name)
		}
	}
	if allowed > 0 && s.told != "" && int64(s.spent) < units && s.wrong == "" {
		s.wrong = fmt.Sprintf("%s, and %s allowed a call at %v", s.told, g.name, s.now.Sub(midnight))
	}
	s.spent += allowed
}

// goOnStopping has a gate lend, await its last windows, hand over, close, and await the log, each for as long as a real one would.
func (s *squall) goOnStopping(g *gate, l *life) {
	if !g.leaving || s.now < l.stopsAt {
		return
	}
	if s.stops[g] == nil {
		g.Leaving, s.stops[g] = true, &stopping{since: s.now, lendUntil: s.now.Add(6 * time.Second)}
		return
	}
	at, h, now := s.stops[g], g.Holder, g.Now()
	waited, leased := s.now.Sub(at.since), now.Mono < g.lease.Until()
	hasLent := !h.HasSuccessor() || h.DealtOut(now) || s.now >= at.lendUntil
	switch {
	case at.step == 0 && hasLent:
	case at.step == 1 && (!leased || waited > 2500*time.Millisecond || s.now >= at.lendUntil ||
		len(slices.DeleteFunc(h.Edges(now, at.since.Add(account.Lead+2*time.Second)), h.KnowsItsPartAt)) == 0):
		s.note("%s hands over", g.name)
		for next := uint32(1); next != 0; g.SendFrames() {
			next = h.HandOver(next, now)
		}
	case at.step == 2 && (waited > 3*time.Second || !h.Unacknowledged()):
		s.disks[g.name] = g.Close()
	case at.step == 3 && (waited > 3*time.Second || len(h.Untaken()) == 0 || !leased):
	case at.step == 4 && hasLent:
		g.kill()
		s.replace(g)
	default:
		return
	}
	at.step, at.since = at.step+1, s.now
}

// stop stops the gates whose names begin so. They go on deciding for a second.
func (s *squall) stop(prefix string) {
	for _, g := range s.gates {
		if strings.HasPrefix(g.name, prefix) && !g.paused && !g.leaving {
			s.note("%s stops", g.name)
			g.leaving, s.lives[g].stopsAt = true, s.now.Add(time.Second+time.Duration(s.IntN(4))*weatherStep)
		}
	}
}

func (s *squall) stopGate()   { s.stop(s.gates[s.IntN(len(s.gates))].name) }
func (s *squall) stopRegion() { s.stop(regionOf(s.gates[s.IntN(len(s.gates))].name)) }
func (s *squall) stopNewest() { s.stop(s.gates[len(s.gates)-1].name) }

// stopAll stops every gate, each region up to 2 s after the one before.
func (s *squall) stopAll() {
	for region := range 5 {
		s.stop(fmt.Sprint("r", region))
		for range s.IntN([]int{1, 4, 40}[s.IntN(3)]) {
			s.step()
		}
	}
}

// flicker drops some regions' gates from the roster for a moment, as a new leader does until it has heard their keepers.
func (s *squall) flicker() {
	dropped := s.IntN(32)
	s.note("regions %05b are unlisted", dropped)
	s.command(presence(slices.DeleteFunc(slices.Clone(s.gates), func(g *gate) bool {
		return g.leaving || g.paused || dropped>>(g.name[1]-'0')&1 != 0
	})...))
}

func (s *squall) stall() {
	s.stalledUntil = s.after(3 * time.Second)
	s.note("the log stalls until %v", s.stalledUntil.Sub(midnight))
}

func (s *squall) withholdSeals() {
	s.sealsFrom = s.after(14 * time.Second)
	s.note("nothing is sealed until %v", s.sealsFrom.Sub(midnight))
}

func (s *squall) edit(units int64) {
	s.note("the limit becomes %d", units)
	s.put(perMinute, limit{units: units})
	s.edited, s.told = s.last(), ""
}

// judge calls every gate for the rest of the window. By then it must have allowed its whole limit, and have been called spent no sooner.
func (s *squall) judge(t *testing.T, seed uint64) {
	s.until(44)
	s.lossIn, s.callsIn = 0, 0
	for s.now < s.edge.Add(59*time.Second) && (s.told == "" || int64(s.spent) < s.limits[perMinute].units) {
		s.step()
	}
	s.note("the end")
	if units := s.limits[perMinute].units; s.wrong != "" {
		t.Errorf("seed %d: %s%s", seed, s.wrong, s.story)
	} else if s.told == "" {
		t.Errorf("seed %d: the tenant was not told limit_reached, at %d of %d%s", seed, s.spent, units, s.story)
	} else if int64(s.spent) < units {
		t.Errorf("seed %d: no gate was killed, and the window ended at %d of %d. %s%s", seed, s.spent, units, s.told, s.story)
	}
}

// These are the faults of lab/scenarios/faults/usage-stops.yaml, with the window's edge anywhere among its first stops.
// Before a gate could hand over a window that was not sealed, one history in eight was told limit_reached early.
func TestADeployAndThenStopsDuringACutCostNoUnit(t *testing.T) {
	t.Parallel()
	for seed := *firstForecast; seed < *firstForecast+*forecasts; seed++ {
		var gates []string
		for i := range 10 {
			gates = append(gates, fmt.Sprintf("r%d/gate-%d", i/2, i%2))
		}
		s := newSquall(t, seed, 277, gates...)
		shift := float64(s.IntN(80)-40) / 10
		for _, f := range []struct {
			at float64
			do func()
		}{
			{-17, func() { s.stop("r0/gate-0") }},
			{-12, s.withholdSeals},
			{-10, func() { s.stop("r1/gate-1") }},
			{-0.5, func() { s.stall(); s.recover() }},
			{2, func() { s.stop("r2") }},
			{12, s.reweigh},
			{22, func() { s.cutUntil["r4"] = s.now.Add(16 * time.Second) }},
			{24, func() { s.stop("r4") }},
		} {
			s.until(f.at + shift)
			f.do()
		}
		s.judge(t, seed)
	}
}

func eachSquall(t *testing.T, more func(*squall) []func()) {
	t.Parallel()
	for seed := *firstForecast; seed < *firstForecast+*forecasts; seed++ {
		playSquall(t, seed, more)
	}
}

func playSquall(t *testing.T, seed uint64, more func(*squall) []func()) {
	s := newSquall(t, seed, []int64{30, 236, 277, 906, 3000}[seed%5])
	faults := append(more(s), s.stopGate, s.stopGate, s.stopRegion, s.stopRegion, s.stopNewest, s.cutAnother, s.cutAnother,
		s.cutWithOldList, s.deafen, s.reweigh, s.pause, s.stall, s.withholdSeals, s.forgetEntries, s.recover)
	for at := -20 + 20*s.Float64(); at < 22; at += s.Float64() * []float64{0.5, 2, 6}[s.IntN(3)] {
		s.until(at)
		faults[s.IntN(len(faults))]()
	}
	s.judge(t, seed)
}

func TestStopsAmidLostFramesAndLateSealsCostNoUnit(t *testing.T) {
	eachSquall(t, func(*squall) []func() { return nil })
}

func (s *squall) someEdits() []func() {
	edit := func() { s.edit(max(s.limits[perMinute].units*int64(50+s.IntN(110))/100, 5)) }
	return []func(){edit, edit, edit}
}

func TestEditsAmidStopsLostFramesAndLateSealsCostNoUnit(t *testing.T) {
	eachSquall(t, (*squall).someEdits)
}

func TestAStopOfEveryGateAndARosterThatFlickersCostNoUnit(t *testing.T) {
	eachSquall(t, func(s *squall) []func() {
		return []func(){s.stopAll, s.stopAll, s.flicker, s.flicker, s.flicker, s.flicker}
	})
}
