package store

import (
	"errors"
	"log/slog"
	"math"
	"sort"
	"sync"
	"time"

	"github.com/tollgate/tollgate/internal/lease"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/link"
)

const (
	// tailBytes and tailAge bound the tail, which should outlast a short cut, or the reboot of a gate's machine.
	tailBytes = 128 << 20
	tailAge   = 15 * time.Minute
	// heldFactor is how far past its size a Hold can take it. An import fills it in 20 s.
	heldFactor = 3
	// updateOverhead is roughly what an update costs beside its bytes.
	updateOverhead = 128
	// readBytes is how much Since returns at once, if there is more than one update.
	readBytes = 256 << 10
)

// ErrBehind says that the tail does not reach back to an index, so the gate needs a snapshot.
var ErrBehind = errors.New("the version is not in the tail")

// A Tail holds the latest updates, marshalled once for all gates. Each has the index of its entry,
// which is also its version unless it changed only the book of quota. A gate has only a
// place in it and no queue of its own, so a slow one costs no memory and delays nobody:
// it falls off the end, and starts again from a snapshot.
type Tail struct {
	logger *slog.Logger

	mu       sync.Mutex // guards the rest
	history  uint64     // of every update here
	past     lease.Past // up to the last of them
	base     update     // the one before updates[0], without its feed; a gate below its index needs a snapshot
	updates  []update   // every update since base, in order of index
	bytes    int        // of updates; the oldest are dropped above maxBytes, or above heldFactor times that if held
	maxBytes int
	grown    chan struct{} // closed, and replaced, whenever there is something new
	// confirmed is the log's index up to which changes may be acknowledged. Gates are shown no later version: see SinceConfirmed.
	confirmed uint64
	holds     map[*Hold]uint64 // each keeps the updates after its index
}

// A Hold keeps the updates that a gate will need after its snapshot, and until it has caught up.
// Without one, a busy tail would move past each snapshot before that had arrived.
type Hold struct{ tail *Tail }

// Hold begins to keep all updates from now on.
func (t *Tail) Hold() *Hold {
	h := &Hold{t}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.holds[h] = t.last().index
	return h
}

// Reach lets go of the updates up to an index, and keeps those after it that the tail still has.
func (h *Hold) Reach(index uint64) {
	h.tail.mu.Lock()
	defer h.tail.mu.Unlock()
	h.tail.holds[h] = index
}

// Release lets go of them all.
func (h *Hold) Release() {
	h.tail.mu.Lock()
	defer h.tail.mu.Unlock()
	delete(h.tail.holds, h)
}

// An update is one entry of the log, as gates are told of it.
type update struct {
	index   uint64
	version uint64           // of the policy, after it
	time    clock.UnixMillis // the log's
	feed    []byte           // a nodev1.Feed
	applied time.Time        // when it joined the tail
}

func newTail(maxBytes int) *Tail {
	return &Tail{logger: slog.New(slog.DiscardHandler), maxBytes: maxBytes, grown: make(chan struct{}), holds: map[*Hold]uint64{}}
}

// Latest names the newest version. It is never behind what the log knows to be applied.
func (t *Tail) Latest() (history, version uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.history, t.last().version
}

// Index is like Latest, for the index of the newest update.
func (t *Tail) Index() uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.last().index
}

// Past is like Index, and also returns the chapters that lead to that update.
func (t *Tail) Past() (past lease.Past, index uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.past, t.last().index
}

// Reaches reports whether the tail has all that follows an index.
func (t *Tail) Reaches(history, index uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return history == t.history && index >= t.base.index
}

// last returns the newest update. Like from, isHeld and wake, it needs t.mu to be held.
func (t *Tail) last() update {
	if len(t.updates) == 0 {
		return t.base
	}
	return t.updates[len(t.updates)-1]
}

// Since returns some of the Feed messages that follow an index, and the index that they
// lead to. If there are none yet, grown is closed when it is worth asking again.
func (t *Tail) Since(history, index uint64) (feed [][]byte, reached uint64, grown <-chan struct{}, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.since(history, index, math.MaxUint64)
}

// SinceConfirmed is Since for a gate. It stops short of the first version that is not confirmed.
//
// A proof covers only what is confirmed. So if a gate showed a later version, any gate could go on deciding without that
// version for as long as no majority heard of it, and so could the same gate after a restart.
func (t *Tail) SinceConfirmed(history, index uint64) (feed [][]byte, reached uint64, grown <-chan struct{}, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.since(history, index, t.confirmed)
}

func (t *Tail) since(history, index, lastVersion uint64) (feed [][]byte, reached uint64, grown <-chan struct{}, err error) {
	if history != t.history || index < t.base.index {
		return nil, 0, nil, ErrBehind
	}
	size := 0
	for _, u := range t.from(func(u update) bool { return u.index > index }) {
		size += len(u.feed)
		if size > readBytes && len(feed) > 0 || u.version > lastVersion {
			break
		}
		feed, index = append(feed, u.feed), u.index
	}
	return feed, index, t.grown, nil
}

// Confirm notes that the log is confirmed up to an index.
func (t *Tail) Confirm(index uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.last().version > t.confirmed {
		t.wake()
	}
	t.confirmed = max(t.confirmed, index)
}

// IsConfirmed reports whether a gate may be shown a version. If not, the channel is closed when it is worth asking again.
func (t *Tail) IsConfirmed(version uint64) (confirmed bool, changed <-chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return version <= t.confirmed, t.grown
}

// Covering names the version at an index, or the latest that is confirmed if that is later. If the tail
// does not reach back so far, it names the earliest that it has.
func (t *Tail) Covering(index uint64) (history, version uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.history, t.through(max(index, t.confirmed)).version
}

// IndexThrough returns how far a gate must have followed the feed to have every update up to an index of the log.
func (t *Tail) IndexThrough(index uint64) uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.through(index).index
}

// through returns the last update that is not after an index, or else the earliest that the tail has.
func (t *Tail) through(index uint64) update {
	if before := len(t.updates) - len(t.from(func(u update) bool { return u.index > index })); before > 0 {
		return t.updates[before-1]
	}
	return t.base
}

// Has reports whether the tail can go on from the entry with this index and time.
func (t *Tail) Has(history, index uint64, logTime clock.UnixMillis) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	at := t.base
	if later := t.from(func(u update) bool { return u.index >= index }); len(later) > 0 && index > at.index {
		at = later[0]
	}
	return history == t.history && at.index == index && at.time == logTime
}

// Lag returns how far behind a gate was that had some version at some time: how long before then this keeper had applied a later one.
func (t *Tail) Lag(version uint64, at time.Time) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if later := t.from(func(u update) bool { return u.version > version }); len(later) > 0 {
		return max(at.Sub(later[0].applied), 0)
	}
	return 0
}

// from returns the updates from the first that is late enough.
func (t *Tail) from(late func(update) bool) []update {
	return t.updates[sort.Search(len(t.updates), func(i int) bool { return late(t.updates[i]) }):]
}

// append is extend, for updates that begin no chapter.
func (t *Tail) append(history uint64, updates []update) { t.extend(history, nil, updates) }

// extend adds updates, and drops the oldest that are beyond the tail's bounds and are not held. past is nil if it is as it was.
// The tail begins again after an update that no link can carry, since a gate could never get past that one.
func (t *Tail) extend(history uint64, past lease.Past, updates []update) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if past != nil {
		t.past = past
	}
	if len(updates) > 0 || history != t.history { // an empty store learns its history from the first entry
		t.history = history
		t.wake()
	}
	now := time.Now()
	for _, u := range updates {
		u.applied = now
		if len(u.feed) > link.MaxMessage {
			t.logger.Warn("an update is too large to send, so every gate will load a snapshot", "index", u.index, "bytes", len(u.feed), "most", link.MaxMessage)
			u.feed = nil
			t.base, t.updates, t.bytes = u, nil, 0
			continue
		}
		t.updates = append(t.updates, u)
		t.bytes += len(u.feed) + updateOverhead
	}
	for len(t.updates) > 1 && (t.bytes > t.maxBytes || now.Sub(t.updates[0].applied) > tailAge) {
		if t.bytes <= heldFactor*t.maxBytes && t.isHeld(t.updates[0].index) {
			break
		}
		t.base = t.updates[0]
		t.base.feed = nil
		t.bytes -= len(t.updates[0].feed) + updateOverhead
		t.updates[0] = update{}
		t.updates = t.updates[1:]
	}
}

func (t *Tail) isHeld(index uint64) bool {
	for _, reached := range t.holds {
		if reached < index {
			return true
		}
	}
	return false
}

// reset is replace, within the same past.
func (t *Tail) reset(history uint64, base update) {
	past, _ := t.Past()
	t.replace(history, past, base)
}

// replace empties the tail, which then goes on from base.
func (t *Tail) replace(history uint64, past lease.Past, base update) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.history, t.past = history, past
	t.base = base
	t.updates = nil
	t.bytes = 0
	t.wake()
}

func (t *Tail) wake() {
	close(t.grown)
	t.grown = make(chan struct{})
}
