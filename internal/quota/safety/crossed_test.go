package safety

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/lab/quotasim"
)

// A crossing is a squall whose limit is also made, deleted, staged and made a shadow amid the faults.
type crossing struct {
	*squall
	calling bool
}

func newCrossing(t *testing.T, seed uint64) *crossing {
	r := rand.New(rand.NewPCG(seed, 23))
	w := &weather{cluster: newCluster(t, drawGates(r)...), Rand: r, cutUntil: map[string]account.Time{}, lives: map[*gate]*life{}, noDeaths: true}
	w.edge = periods[perMinute].At(w.now).End
	w.now = w.edge.Add(-22 * time.Second)
	for _, g := range w.gates {
		w.bear(g)
	}
	w.settle()
	return &crossing{&squall{weather: w, stops: map[*gate]*stopping{}, lossIn: []int{0, 0, 30}[r.IntN(3)], callsIn: math.MaxInt}, r.IntN(4) > 0}
}

// until is squall.until, with a burst now and then at a gate whose policy has the limit.
func (c *crossing) until(seconds float64) {
	for c.now < c.edge.Add(time.Duration(seconds*float64(time.Second))) {
		c.step()
		if g := c.anyGate(); c.calling && g != nil && c.now != c.edge && c.IntN(20) == 0 {
			c.burst(g, c.IntN(12))
		}
	}
}

// burst goes by the gate's own count under a shadow.
func (c *crossing) burst(g *gate, calls int) {
	if !g.log[g.index].limits[perMinute].shadow {
		c.spent += g.call(perMinute, calls)
		return
	}
	counted := func() int { return int(g.Table.Holding(1, periods[perMinute].At(c.now)).Spent) }
	before := counted()
	g.call(perMinute, calls)
	c.spent += counted() - before
}

// anyGate returns a gate that takes calls, or nil.
func (c *crossing) anyGate() *gate {
	if g := c.gates[c.IntN(len(c.gates))]; !g.paused && !g.Leaving && g.Table.Deal().Known(g.Table.Incarnation()) != nil {
		return g
	}
	return nil
}

func (c *crossing) units() int64 { return []int64{40, 100, 277, 906, 3000}[c.IntN(5)] }

// enforce puts the limit in force, whatever its state.
func (c *crossing) enforce() {
	units := c.units()
	if c.isStaged(perMinute) {
		c.putStaged(perMinute, units)
	} else {
		c.put(perMinute, limit{units: units})
	}
	c.edited = c.last()
	c.note("the limit is enforced at %d", units)
}

func (c *crossing) shadow() {
	units := c.units()
	c.put(perMinute, limit{units: units, shadow: true})
	c.note("it is a shadow of %d", units)
}

func (c *crossing) remove() {
	c.delete(perMinute)
	c.unstage(perMinute)
	c.note("it is deleted")
}

func (c *crossing) restage() {
	units := c.units()
	c.remove()
	c.stage(perMinute, units)
	c.note("it is staged at %d", units)
}

func (c *crossing) killRegion() {
	region := regionOf(c.gates[c.IntN(len(c.gates))].name)
	for _, g := range slices.Clone(c.gates) {
		if regionOf(g.name) == region {
			g.kill()
			c.replace(g)
		}
	}
}

// play mixes some moves with faults in which no gate dies, and ends with the limit in force.
func (c *crossing) play(moves ...func()) {
	moves = append(moves, c.enforce)
	faults := []func(){c.stopGate, c.stopGate, c.stopRegion, c.stopRegion, c.stopNewest, c.stopAll, c.cutAnother, c.cutAnother,
		c.cutWithOldList, c.deafen, c.reweigh, c.pause, c.stall, c.withholdSeals, c.forgetEntries, c.flicker}
	for at := -20 + 20*c.Float64(); at < 18; at += c.Float64() * []float64{0.5, 2, 6}[c.IntN(3)] {
		if c.until(at); c.IntN(3) == 0 {
			moves[c.IntN(len(moves))]()
		} else {
			faults[c.IntN(len(faults))]()
		}
	}
	c.until(0.1)
	c.calling = false
	c.enforce()
}

// eachCrossing kills no gate, so once the faults are over the window must end at exactly its last limit.
func eachCrossing(t *testing.T, states func(*crossing) []func()) {
	t.Parallel()
	for seed := *firstForecast; seed < *firstForecast+*forecasts; seed++ {
		c := newCrossing(t, seed)
		c.play(states(c)...)
		before, units := c.spent, int(c.limits[perMinute].units)
		if c.judge(t, seed); c.spent > max(units, before) {
			t.Errorf("seed %d: calls took the window from %d to %d, of %d%s", seed, before, c.spent, units, c.story)
		}
	}
}

func TestALimitThatIsMadeAndEditedInASquallEndsExactly(t *testing.T) {
	eachCrossing(t, func(*crossing) []func() { return nil })
}

func TestALimitThatIsDeletedAndStagedInASquallEndsExactly(t *testing.T) {
	eachCrossing(t, func(c *crossing) []func() { return []func(){c.remove, c.restage} })
}

func TestALimitThatIsAShadowInASquallEndsExactly(t *testing.T) {
	eachCrossing(t, func(c *crossing) []func() { return []func(){c.shadow, c.shadow, c.remove} })
}

// Units are lost, but at most the last limit more is allowed, and limit_reached is final.
func TestALimitInAnyStateKeepsItsBoundThoughRegionsDie(t *testing.T) {
	t.Parallel()
	for seed := *firstForecast; seed < *firstForecast+*forecasts; seed++ {
		c := newCrossing(t, seed)
		c.play(c.shadow, c.remove, c.restage, c.enforce, c.crash, c.killRegion)
		before := c.spent
		c.until(44)
		c.lossIn, c.callsIn = 0, 0
		for c.now < c.edge.Add(54*time.Second) {
			c.step()
		}
		if units := int(c.limits[perMinute].units); c.wrong != "" || c.spent-before > units {
			t.Errorf("seed %d: calls took the window from %d to %d, of %d. %s%s", seed, before, c.spent, units, c.wrong, c.story)
		}
	}
}

// The heir hears nothing from before the window begins. It then gets two regions' deposits in its feed, ahead of the proof that lets it open the window.
func TestAnHeirThatCannotYetOpenAWindowKeepsEveryRegionsPlace(t *testing.T) {
	for _, heirStops := range []bool{false, true} {
		for _, last := range []int64{300, 1200} {
			c := newCluster(t, "east/gate", "west/gate", "north/gate")
			c.put(perHalfHour, limit{units: 900})
			c.settle()
			stopped, heir := slices.Clone(c.gates[:2]), c.gates[2]
			c.now = periods[perHalfHour].At(c.now).End.Add(10 * time.Second)
			c.command(presence(c.gates...))
			for _, g := range stopped {
				g.catchUp()
				g.work()
				g.stop()
			}
			c.put(perHalfHour, limit{units: 600})
			c.command(presence(heir))
			for _, command := range c.commands {
				c.command(command)
			}
			c.commands = nil
			if heir.follow(c.last()); heirStops {
				heir.stop()
				stopped = append(stopped, heir)
			}
			c.settle()
			c.startAgain(stopped)
			c.run(5 * time.Second)
			c.put(perHalfHour, limit{units: last})
			c.run(loweringHoldsAfter)
			if allowed := c.spendEverywhere(20 * time.Second); int64(allowed) != last {
				t.Errorf("%d calls of %d were allowed; the heir stopped: %v", allowed, last, heirStops)
			}
		}
	}
}

// The gate stops when there is no limit at all, just as a cut begins. Its keeper's old list then brings it back for a moment, in which a window of the first limit begins.
func TestAGateThatStoppedWithNoLimitsIsDealtNoneByAnOldList(t *testing.T) {
	c := newCluster(t, "east/gate", "west/gate")
	west := c.gates[1]
	old := presence(west)
	west.leaving = true
	c.run(5 * time.Second)
	west.stop()
	c.commands = nil
	c.run(5 * time.Second)
	c.put(perHalfHour, limit{units: 100})
	c.now = periods[perHalfHour].At(c.now).End.Add(-2500 * time.Millisecond)
	for range 6 {
		c.commitBy("west", quotasim.Applying(old))
		c.run(500 * time.Millisecond)
	}
	c.commitBy("west", quotasim.Applying(presence()))
	c.start(west.name)
	c.run(5 * time.Second)
	if allowed := c.spendEverywhere(20 * time.Second); allowed != 100 {
		t.Errorf("%d calls of 100 were allowed", allowed)
	}
}

// Gates stop one after another, each at any point of the log, with or without a proof. So some have inherited, and have yet to hear of an edit or a roster.
func TestALoweringHoldsWhenHeirsStopBeforeTheyHaveCaughtUp(t *testing.T) {
	eachCluster(t, 3**forecasts, func(c *cluster, r *rand.Rand, edit func(int)) string {
		limits := []int64{300, 600, 900, 3000}
		edit(int(limits[2+r.IntN(2)]))
		c.now = periods[perHalfHour].At(c.now).End.Add(10 * time.Second)
		c.command(presence(c.gates...))
		stopped := slices.Clone(c.gates)
		r.Shuffle(len(stopped), func(i, j int) { stopped[i], stopped[j] = stopped[j], stopped[i] })
		stopped = stopped[r.IntN(2):]
		for _, g := range stopped {
			switch r.IntN(4) {
			case 0:
				g.catchUp()
				g.work()
			case 1:
				g.takeSnapshot()
			case 2:
				g.follow(c.last())
			default:
				g.follow(g.index + r.Uint64N(c.last()-g.index+1))
			}
			g.stop()
			c.deliverAll()
			if r.IntN(2) == 0 {
				c.put(perHalfHour, limit{units: limits[r.IntN(4)]})
			}
			c.command(presence(c.gates...))
			for _, command := range c.commands {
				c.command(command)
			}
			c.commands = nil
		}
		c.settle()
		c.startAgain(stopped)
		c.run(5 * time.Second)
		c.put(perHalfHour, limit{units: 200})
		c.run(loweringHoldsAfter)
		if allowed := c.spendEverywhere(20 * time.Second); allowed > 200 {
			return fmt.Sprintf("%d calls of 200 were allowed", allowed)
		}
		return ""
	})
}
