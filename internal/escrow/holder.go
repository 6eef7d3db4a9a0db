package escrow

import (
	"maps"
	"slices"
	"sync"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// stride bounds the work done in one hold of the lock, which gates wait for.
const stride = 128

// Holder is the middle tier: the shares of one run of one keeper, and its copy of the ledger.
//
// What it has handed out is known only to its memory. That is safe because a share belongs to one
// run: a process that has forgotten is a new run, and the old one's shares are forfeited.
//
// It is safe for concurrent use, but the log must be applied from one goroutine, which alone may
// call Hear, Edit, Apply, Save and Install.
type Holder struct {
	mu       sync.Mutex
	ledger   *Ledger
	run      uint64 // zero until the log has named it
	leaving  bool
	gates    []*Gate
	joinedAt time.Duration // when the last of them came
	books    map[ID]*book
	shelf    []*book // the same books, for the sweep
	swept    int
	view     window // scratch

	soon, later []*book // to review at the next tick, and in a while
	laterAt     time.Duration
	census      []string

	seq       uint64          // of the last Moves made
	unapplied []*nodev1.Moves // the last of them that the ledger has not seen
	sentAt    time.Duration
	told      *nodev1.Moves // the last made
	left      bool

	will       will
	testaments []testament
}

// NewHolder returns the holder of a keeper that has just started with the given ledger.
func NewHolder(l *Ledger) *Holder {
	return &Holder{ledger: l, books: map[ID]*book{}}
}

// Hear is told of every entry of the log, before its content.
func (h *Holder) Hear(e Entry) {
	h.ledger.turnPage() // as Save, without the lock
	h.mu.Lock()
	defer h.mu.Unlock()
	h.ledger.advance(e)
	if e.Mine && e.Run != h.run {
		if h.run != 0 { // the log has given this process a new run, and the old one's shares are gone
			h.unlink()
			h.books, h.shelf, h.soon, h.later = map[ID]*book{}, nil, nil, nil
		}
		h.run, h.seq, h.unapplied, h.told = e.Run, 0, nil, nil
		h.will, h.testaments = will{}, nil
	}
}

// Edit applies the changes of an entry that has taken effect.
func (h *Holder) Edit(changes []*tollgatev1.Change) {
	for _, c := range changes {
		if put := c.GetPutLimit(); put.GetWindowSeconds() > 0 && put.GetLimit() < maxUnits { // nothing in the log may crash its reader
			id := NewID(put.GetTenant(), put.GetName(), put.GetWindowSeconds())
			h.mu.Lock()
			h.ledger.remove(put.GetTenant(), put.GetName(), id)
			h.notice(h.ledger.put(id, int64(put.GetLimit()), int64(max(put.GetCost(), 1))))
			h.mu.Unlock()
		} else if ref := c.GetDeleteLimit(); ref != nil {
			h.mu.Lock()
			h.ledger.remove(ref.GetTenant(), ref.GetName(), "")
			h.mu.Unlock()
		}
	}
}

// Apply applies the Moves of the entry last heard. One that is repeated or out of turn does nothing.
func (h *Holder) Apply(run uint64, m *nodev1.Moves) {
	l := h.ledger
	if r := l.run(run); r == nil || r.left || m.GetSeq() != r.seq+1 {
		return
	}
	var touched []*account
	for moves := range slices.Chunk(m.GetMoves(), stride) {
		h.mu.Lock()
		lookUp(l, moves, func(move *nodev1.Move, a *account) {
			if w := l.move(run, a, move); w != nil && (run == h.run || h.concerns(w)) {
				touched = append(touched, a)
			}
		})
		h.mu.Unlock()
	}
	inStrides(&h.mu, m.GetDemands(), func(d *nodev1.Demand) { l.stand(run, d) })
	inStrides(&h.mu, m.GetCensus(), h.count)
	h.mu.Lock()
	before := l.roster().number
	l.conclude(run, m)
	var books []*book
	if run == h.run && l.roster().number != before { // it has gained a seat or an estate
		books = slices.Clone(h.shelf)
	}
	h.mu.Unlock()
	inStrides(&h.mu, touched, h.notice) // only now, when a review will find that its move has landed
	inStrides(&h.mu, books, func(b *book) {
		if a := l.accounts[b.id]; a != nil { // not h.account: the book may have been swept since
			h.notice(a)
		}
	})
}

func inStrides[T any](mu *sync.Mutex, all []T, do func(T)) {
	for part := range slices.Chunk(all, stride) {
		mu.Lock()
		for _, item := range part {
			do(item)
		}
		mu.Unlock()
	}
}

// Save is the ledger's. It takes no lock, since it touches nothing that other goroutines change.
func (h *Holder) Save(write func(key, value []byte)) error { return h.ledger.Save(write) }

// Install replaces the ledger with a later one, from a snapshot.
func (h *Holder) Install(l *Ledger) {
	ids := slices.Sorted(maps.Keys(l.accounts)) // in order, so that a simulated run repeats
	h.mu.Lock()
	h.unlink()
	h.ledger = l
	h.mu.Unlock()
	inStrides(&h.mu, ids, func(id ID) { h.notice(l.accounts[id]) })
}
