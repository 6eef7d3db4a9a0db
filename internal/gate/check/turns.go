package check

import (
	"cmp"
	"hash/maphash"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate/tollgate/internal/sys/procs"
)

const (
	costlyTurnTimeout = 250 * time.Millisecond // the longest that a call waits for its turn
	costlyPlaces      = 1024                   // the most calls of one tenant that wait
	costlyLines       = 256                    // tenants are hashed to these
)

// costlyTurns shares some cores between lines of calls, by time: the line that has spent least goes next. A line runs one call at a time.
type costlyTurns struct {
	seed maphash.Seed

	mu        sync.Mutex // guards the rest, but for each line's count
	freeCores int
	ready     []*costlyLine // those that have a call in their queue, and none running
	floor     time.Duration // what the last line to get a turn had spent; a line saves nothing up while it is idle
	lines     [costlyLines]costlyLine
}

type costlyLine struct {
	waiting atomic.Int32
	queue   []chan struct{} // each is closed to give its call a turn
	running bool
	spent   time.Duration
}

func newCostlyTurns() *costlyTurns {
	return &costlyTurns{freeCores: max(1, procs.Most()/4), seed: maphash.MakeSeed()}
}

func (t *costlyTurns) line(tenant string) *costlyLine {
	return &t.lines[maphash.String(t.seed, tenant)%costlyLines]
}

// hasRoom reports whether another of a tenant's calls may wait.
func (t *costlyTurns) hasRoom(tenant string) bool {
	return t.line(tenant).waiting.Load() < costlyPlaces
}

// take runs a tenant's call in its turn, or not at all if none comes in time.
func (t *costlyTurns) take(tenant string, run func()) {
	line := t.line(tenant)
	defer line.waiting.Add(-1)
	if line.waiting.Add(1) > costlyPlaces {
		return
	}
	turn := t.join(line)
	select {
	case <-turn:
	case <-time.After(costlyTurnTimeout):
		if t.leave(line, turn) {
			return
		}
	}
	runtime.Gosched() // or each call would hand its core straight to the next, past the checks that wait for it
	defer t.end(line, time.Now())
	run()
}

func (t *costlyTurns) join(line *costlyLine) chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	turn := make(chan struct{})
	if line.queue = append(line.queue, turn); len(line.queue) == 1 && !line.running {
		line.spent, t.ready = max(line.spent, t.floor), append(t.ready, line)
	}
	t.deal()
	return turn
}

// leave takes a call out of its line, unless it has just been given its turn.
func (t *costlyTurns) leave(line *costlyLine, turn chan struct{}) (left bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	at := slices.Index(line.queue, turn)
	if at < 0 {
		return false
	}
	if line.queue = slices.Delete(line.queue, at, at+1); len(line.queue) == 0 {
		t.unready(line)
	}
	return true
}

func (t *costlyTurns) end(line *costlyLine, began time.Time) {
	took := time.Since(began)
	t.mu.Lock()
	defer t.mu.Unlock()
	line.running, line.spent, t.freeCores = false, line.spent+took, t.freeCores+1
	if len(line.queue) > 0 {
		line.spent, t.ready = max(line.spent, t.floor), append(t.ready, line)
	}
	t.deal()
}

// addCores adds to the cores that are shared, or takes some away as their calls end.
func (t *costlyTurns) addCores(n int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.freeCores += n
	t.deal()
}

// deal gives out the free cores. It and unready need t.mu to be held.
func (t *costlyTurns) deal() {
	for ; t.freeCores > 0 && len(t.ready) > 0; t.freeCores-- {
		line := slices.MinFunc(t.ready, func(a, b *costlyLine) int { return cmp.Compare(a.spent, b.spent) })
		t.unready(line)
		close(line.queue[0])
		line.queue, line.running, t.floor = line.queue[1:], true, max(t.floor, line.spent)
	}
}

func (t *costlyTurns) unready(line *costlyLine) {
	t.ready = slices.DeleteFunc(t.ready, func(l *costlyLine) bool { return l == line })
}
