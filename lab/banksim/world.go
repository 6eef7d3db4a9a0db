package main

import (
	"fmt"
	"io"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/lab/wan"
)

// A world is a cluster of real bank.Nodes in virtual time, on one goroutine. All its chance comes from one seed.
type world struct {
	agenda
	*rand.Rand
	origin book.Time // the true time at which it began
	log    *log
	gates  []int // how many each region began with

	processes  []*process // those that are running, in the order of their starts
	lastID     book.NodeID
	cutUntil   [regions]time.Duration
	weather    weather
	tolerance  time.Duration // that nodes start with
	allowAbove int           // likewise

	count    counts
	watch    func(from *process, to string, mail bool, msg []byte) // sees every message
	trace    io.Writer
	failures []string
}

// weather is how badly the network and the log behave. The zero value is a quiet day.
type weather struct {
	loss, repeats, stragglers float64       // the odds for each piece of mail, and each proposal
	logDelay, linkDelay       time.Duration // the most that is added
	oldDisks                  float64       // the odds that a node restarts with an earlier stop's file
	snapshots                 float64       // the odds that a feed which is behind skips ahead
}

type counts struct{ entries, rows, proposals, moves int }

// newWorld starts a keeper and so many gates in each region.
func newWorld(seed uint64, origin book.Time, gates []int, trace io.Writer) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 1)), origin: origin, gates: gates, tolerance: tolerance, trace: trace}
	if seed%2 == 0 {
		w.allowAbove = -1 // so its banks are always busy enough to give allowances
	}
	w.log = newLog(w)
	for region, n := range gates {
		w.start(region, keeper)
		for range n {
			w.start(region, gate)
		}
	}
	return w
}

func regionName(region int) string { return wan.Regions[region] }
func regionNamed(name string) int  { return slices.Index(wan.Regions, name) }

func (w *world) wallAt(t time.Duration) book.Time { return w.origin.Add(t) }
func (w *world) wall() book.Time                  { return w.wallAt(w.now) }

func (w *world) chance(odds float64) bool { return odds > 0 && w.Float64() < odds }

func (w *world) upTo(most time.Duration) time.Duration {
	if most <= 0 {
		return 0
	}
	return time.Duration(w.Int64N(int64(most)))
}

func pick[T any](w *world, from ...T) T { return from[w.IntN(len(from))] }

var wallTime = regexp.MustCompile(`\b1[78]\d{11}\b`)

func (w *world) tracef(format string, args ...any) {
	if w.trace != nil {
		// Wall times are printed as seconds of the world's own.
		line := wallTime.ReplaceAllStringFunc(fmt.Sprintf(format, args...), func(digits string) string {
			t, _ := strconv.ParseInt(digits, 10, 64)
			return fmt.Sprintf("%.3f", book.Time(t).Sub(w.origin).Seconds())
		})
		fmt.Fprintf(w.trace, "%9.4f %s\n", w.now.Seconds(), line)
	}
}

func (w *world) failf(format string, args ...any) {
	w.tracef("FAILED: "+format, args...)
	w.failures = append(w.failures, fmt.Sprintf("%s (at %.3f s)", fmt.Sprintf(format, args...), w.now.Seconds()))
}

// find returns a running process, or nil.
func (w *world) find(id book.NodeID) *process {
	if i := slices.IndexFunc(w.processes, func(p *process) bool { return p.self.ID == id }); i >= 0 {
		return w.processes[i]
	}
	return nil
}

func (w *world) where(is func(*process) bool) (found []*process) {
	for _, p := range w.processes {
		if is(p) {
			found = append(found, p)
		}
	}
	return found
}

// crossing is the time from one region to another, by way of their keepers.
func (w *world) crossing(from, to int) time.Duration {
	return wan.Normal.RoundTrip(regionName(from), regionName(to))/2 + time.Millisecond
}

// cross sends something between regions, which may be lost, late or repeated.
func (w *world) cross(from, to int, reachable bool, arrive func()) {
	if !reachable || w.chance(w.weather.loss) {
		return
	}
	for again := true; again; again = w.chance(w.weather.repeats) {
		delay := w.crossing(from, to)
		if w.chance(w.weather.stragglers) {
			delay += w.upTo(pick(w, 100*time.Millisecond, time.Second, 20*time.Second))
		}
		w.after(delay, arrive)
	}
}

// mail carries a message to whomever a region's keeper takes for its bank. Regions are named by the sender's book.
func (w *world) mail(from *process, index int, msg []byte) {
	names := w.log.ledger.Book().Regions()
	if index < 0 || index >= len(names) {
		return
	}
	to, fromIndex := regionNamed(names[index]), slices.Index(names, from.regionName())
	reachable := fromIndex >= 0 && w.log.inTouch(from) && w.now >= w.cutUntil[to]
	w.cross(from.region, to, reachable, func() {
		p := w.find(w.log.post(to).Bank.ID)
		if all := w.weather.stragglers; w.chance(all) {
			p = w.some(func(p *process) bool { return p.region == to })
		}
		if p != nil {
			p.do(func() { p.check(p.node.ReceiveMail(fromIndex, msg, p.instant())) })
		}
	})
}

// some returns a running process of some kind, or nil.
func (w *world) some(is func(*process) bool) *process {
	if found := w.where(is); len(found) > 0 {
		return pick(w, found...)
	}
	return nil
}
