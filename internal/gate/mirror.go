package gate

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/gate/check"
	"github.com/tollgate/tollgate/internal/lease"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/usage"
	"github.com/tollgate/tollgate/internal/wire/refusal"
	"github.com/tollgate/tollgate/internal/wire/ticket"
)

// A mirror is the gate's copy of the policy, with the lease under which it may decide.
//
// One feed lane at a time writes the policy, and any proof lane extends the lease. Checks see
// both through one pointer, so a lease is never paired with another history's policy. The
// version only rises: it outlives a policy that is dropped, and no snapshot may be below it.
// If the keepers have lost the entries that led to it, the mirror is of no more use (past.go).
type mirror struct {
	view    atomic.Pointer[check.View] // never nil; replaced under mu, and read without it
	loading atomic.Bool                // a snapshot is on its way in
	reached func(version uint64)       // told of each version, once checks can see it
	// extended is told of each new horizon and end of the lease, before checks can see that lease.
	extended func(epoch uint64, horizon clock.UnixMillis, until time.Duration)

	applyBook func(*nodev1.BookUpdate) // is given each update of the book, before checks can see that entry's version

	// deadline, if set, is called as an update is begun. What it returns, unless that is nil, says when the update has become late.
	deadline func() (late func() bool)

	closing func(*policy.Policy) // if set, is given each policy that is given up, while that still has its keys

	meters usage.Meters // of this policy, and of those that it has lately replaced

	_ [64]byte // keeps what follows off the cache line that every check reads

	// mu guards the rest. It is not held while an update is applied to the policy, so a large one delays no proof.
	// It is held while reached and extended are called, so they must not call the mirror.
	mu       sync.Mutex
	history  uint64        // of the policy; zero while the mirror holds none
	applied  uint64        // the policy's version
	index    uint64        // of the last entry fed; above applied if the latest entries changed only the book
	lease    lease.Lease   // counts only proofs of this history, and starts afresh with another
	proven   uint64        // the version that the newest proof of this history named
	provenAt time.Duration // when that was asked for
	epoch    uint64        // of the book
	horizon  lease.Horizon // counts only proofs of this epoch, and starts afresh with another
	// withheld hides the lease from checks, while a gate that has just started joins its bank.
	withheld bool

	lineage // past.go
}

func newMirror(reached func(uint64), extended func(uint64, int64, time.Duration), applyBook func(*nodev1.BookUpdate)) *mirror {
	none := policy.New(policy.Sizes{})
	none.Close()
	r := &mirror{reached: reached, extended: extended, applyBook: applyBook, lineage: lineage{disowned: make(chan struct{})}}
	r.view.Store(&check.View{Policy: none, Meter: new(usage.Meter)})
	return r
}

func (r *mirror) version() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.applied
}

// holds reports whether p is the mirror's policy.
func (r *mirror) holds(p *policy.Policy) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.history != 0 && r.view.Load().Policy == p
}

// follow returns the request for what the mirror lacks.
func (r *mirror) follow() *nodev1.Follow {
	r.mu.Lock()
	defer r.mu.Unlock()
	return &nodev1.Follow{History: r.history, After: r.index, Chapter: new(r.past.Chapter())}
}

// prove takes a keeper's proof. It extends the lease now if its version has been applied, and otherwise once that has.
func (r *mirror) prove(p *nodev1.Proof) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if p.History == r.history && time.Duration(p.Asked) > r.provenAt {
		r.proven, r.provenAt = p.Version, time.Duration(p.Asked)
	}
	if r.admits(p) {
		r.count(p)
		r.publish()
	}
}

// count takes a proof that is of the mirror's own past. The caller holds mu.
func (r *mirror) count(p *nodev1.Proof) {
	r.lease.Prove(time.Duration(p.Asked), p.Version)
	if p.Epoch == r.epoch {
		r.horizon.Prove(p.Horizon, p.FeedIndex)
		r.horizon.Prove(p.ConfirmedHorizon, p.ConfirmedIndex)
	}
}

// apply takes in one entry of the feed. The book goes first, so a check never meets a limit that has no account.
func (r *mirror) apply(m *nodev1.Feed) error {
	u := m.GetUpdate()
	index := max(m.Index, u.GetVersion())
	if have := r.follow().After; index <= have {
		return fmt.Errorf("sent entry %d to a gate that has %d", index, have)
	}
	if m.Chapter.GetLost() != nil {
		r.lose(m.Chapter)
	}
	// Outside the lock: a large update must not hold up proofs for the version before it.
	if m.Book != nil {
		r.applyBook(m.Book)
	}
	if u != nil {
		v := r.view.Load()
		if err := r.applyTo(v.Policy, u); err != nil {
			r.drop()
			r.skipTo(index, m.Chapter)
			return fmt.Errorf("version %d: %w", u.Version, err)
		}
		v.Meter.Prepare(v.Policy.TenantNumbers())
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if head := m.Book.GetHead(); head != nil {
		r.enterEpoch(head.Epoch)
	}
	r.enterChapter(m.Chapter)
	r.advance(max(r.applied, u.GetVersion()), index)
	return nil
}

// applyTo applies an update. If that becomes late, tenants' changes of rules are finished in the background, and their calls are refused meanwhile.
func (r *mirror) applyTo(p *policy.Policy, u *nodev1.Update) error {
	var late func() bool
	if r.deadline != nil && len(u.Changes) > 0 {
		late = r.deadline()
	}
	fellBehind, err := p.ApplyInTime(u, late)
	if fellBehind {
		go func() {
			for p.CatchUp() {
			}
		}()
	}
	return err
}

// lose has checks refuse some versions. It comes before the policy moves past them.
func (r *mirror) lose(c *nodev1.Chapter) {
	r.mu.Lock()
	defer r.mu.Unlock()
	v := *r.view.Load()
	v.Lost = lease.WithLost(v.Lost, c)
	r.view.Store(&v)
}

// skipTo records that an entry's change to the book has been applied, though its policy could not be.
// The next snapshot must include that entry, or the feed would bring its units a second time.
func (r *mirror) skipTo(index uint64, begun *nodev1.Chapter) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.index = index
	r.enterChapter(begun)
}

func (r *mirror) enterEpoch(epoch uint64) {
	if epoch != r.epoch {
		r.epoch, r.horizon = epoch, lease.Horizon{}
	}
}

// install replaces the policy with a snapshot, which is at the mirror's version or above.
func (r *mirror) install(p *policy.Policy, s *nodev1.SnapshotStart, index, epoch uint64) {
	defer r.close(r.view.Load().Policy)
	idKey, ticketKey := refusal.NewKey(s.History), ticket.NewKey(s.History)
	meter := r.meters.New()
	meter.Prepare(p.TenantNumbers())
	r.mu.Lock()
	defer r.mu.Unlock()
	if s.History != r.history {
		r.history, r.lease = s.History, lease.Lease{}
	}
	r.view.Store(&check.View{Policy: p, Meter: meter, Until: r.until(), Lost: s.Lost, IDKey: idKey, TicketKey: ticketKey})
	r.enterEpoch(epoch)
	r.enterPast(s.History, s.Chapters)
	r.advance(s.Version, index)
}

// drop gives up the policy and its lease. Only a snapshot brings them back.
func (r *mirror) drop() {
	defer r.close(r.view.Load().Policy)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.history, r.lease = 0, lease.Lease{}
	r.publish()
}

func (r *mirror) close(old *policy.Policy) {
	if r.closing != nil && old.Stats().Keys > 0 {
		r.closing(old)
	}
	old.Close()
}

// advance records how far the feed has come, and wakes the calls that wait for that. The caller holds mu.
func (r *mirror) advance(version, index uint64) {
	r.applied, r.index = version, index
	r.lease.Apply(version)
	r.horizon.Apply(index)
	r.publish()
	r.reached(version)
}

// publish shows checks the present end of the lease. The caller holds mu.
func (r *mirror) publish() {
	if r.isDisowned() {
		r.lease, r.horizon = lease.Lease{}, lease.Horizon{}
	}
	r.extended(r.epoch, r.horizon.Time(), r.lease.Until())
	if v := r.view.Load(); v.Until != r.until() {
		extended := *v
		extended.Until = r.until()
		r.view.Store(&extended)
	}
}

// until returns the end of the lease, as checks see it.
func (r *mirror) until() time.Duration {
	if r.withheld || r.isDisowned() {
		return 0
	}
	return r.lease.Until()
}

func (r *mirror) withhold(withheld bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.withheld = withheld
	r.publish()
}

// A condition is what the choice of a keeper needs to know of the mirror.
type condition struct {
	holds   bool // the mirror has a policy
	leased  bool // and a lease, even if that is withheld from checks
	owed    bool // a proof names a version that the feed has not brought
	loading bool // a snapshot is on its way in

	proven uint64 // the version that the newest proof named, which every feed should soon reach
}

// needsSnapshot reports whether one is on its way in, or the mirror has nothing.
func (c condition) needsSnapshot() bool { return c.loading || !c.holds && !c.leased && !c.owed }

func (r *mirror) condition(now time.Duration) condition {
	r.mu.Lock()
	defer r.mu.Unlock()
	return condition{holds: r.history != 0, leased: now < r.lease.Until(), owed: r.lease.Owed() || len(r.early) > 0, loading: r.loading.Load(), proven: r.proven}
}
