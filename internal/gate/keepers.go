package gate

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/lease"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// The times that decide a change of keeper. journal/decisions/gate-failover.md has the budget they come from.
const (
	reviewEvery     = 25 * time.Millisecond
	calmReviewEvery = min(lease.AskEvery, clock.AwakeEvery) // while nothing can fall due sooner
	maxQuiet        = 500 * time.Millisecond                // without a proof, or without an update that is owed
	maxProofAge     = 1300 * time.Millisecond               // since the newest proof was asked for
	steadyAfter     = time.Second                           // of health, before a keeper is relied on again
	shunFor         = 3 * time.Second                       // after its feed has starved the gate, the first time
)

// These bound how many keepers a gate dials when its own are slow. journal/bugs/k10-cold-start.md says why.
const (
	mostInHand = 4                // keepers that work, or that may be about to
	lateFor    = time.Second      // without a proof, until a keeper is no longer just late
	dialWithin = 3 * time.Second  // for a first proof, from the farthest keeper
	widenEvery = 10 * time.Second // while no keeper serves the gate, it takes one more in hand
	keepFor    = 3 * time.Second  // after a keeper is last wanted; lanes cost about as much in that time as dialling them does
)

// keepers is the gate's choice among its keepers.
//
// When a keeper falls silent, about 1.5 s of lease is left. A distant keeper takes 0.6 s to dial
// and as long again to give a first proof, which is too close. So a spare is always dialled and
// always giving proofs, and a change of keeper costs one round trip: the request to follow.
//
// Nothing here bears on safety. Any keeper's proof is good, and any keeper's feed. So its times are
// by Clock.Awake, and a gate that was stalled blames no keeper for what it did not hear meanwhile.
type keepers struct {
	all    []*keeper     // best first; the list never changes
	spares []*keeper     // the same, in the order in which they are dialled: those at home, then the best of each other region, then the rest
	broken chan struct{} // has a value if a lane has failed, so that a review is due at once
	// unowedAt is the last review at which no proof was waiting for an update. A feed is
	// blamed for its silence only from then on. Only the goroutine that reviews uses it.
	unowedAt time.Duration
	progress progress      // likewise
	servedAt time.Duration // likewise; the last review at which some keeper was healthy and saved sessions

	mu      sync.Mutex    // guards the rest
	chosen  *keeper       // nil until the first choice, and never again
	saver   *keeper       // the one that is sent sessions, which is the chosen one unless that cannot save them
	changed chan struct{} // closed, and replaced, when either changes
}

// A keeper is one entry of the gate's address book.
type keeper struct {
	config.Peer
	home bool // in the gate's own region

	mu    sync.Mutex // guards signs, which the lanes write and the review reads
	signs signs

	// Only the goroutine that reviews uses these.
	healthy      bool               // its lanes are up, its proofs are fresh, and it is not shunned
	wanted       bool               // the gate should keep lanes open to it
	wantedAt     time.Duration      // the last review at which it was
	dialledAt    time.Duration      // the review at which it came to be, after keepFor or more
	unhealthyAt  time.Duration      // the last review at which it was not healthy
	shunnedUntil time.Duration      // it held back an update that the lease needed, and is not healthy until then
	starvedUntil time.Duration      // its feed has lately been silent, so until then it is not even a last resort
	failures     int                // how often it has lately been shunned for that, or for a snapshot that did not come
	brokenOff    int                // signs.brokenOff, as last seen
	savingUntil  time.Duration      // until then it may still answer sessions that it was sent
	hangUp       context.CancelFunc // closes its lanes; nil while none is open or being dialled
}

// signs are what the lanes to a keeper have seen of it.
type signs struct {
	proofs       bool          // the proof lane is up, and has brought a proof
	heard, asked time.Duration // when the newest proof came, and when it was asked for
	askedMono    time.Duration // the same by the monotonic clock, which is what a lease goes by
	named        uint64        // the version that it named
	feed         bool          // the feed lane is up
	dialled      time.Duration // since when
	waiting      bool          // the gate follows it, and has applied all that it sent
	fed          time.Duration // since when
	at           uint64        // the index that its feed has reached
	brokenOff    int           // how many of its feeds have failed before the gate had a whole policy from them
	resumeBy     time.Duration // until then it may send the rest of a snapshot that was broken off (resume.go)
	finishBy     time.Duration // its snapshot is nearly loaded, and until then is not dropped for a better keeper's

	sessionsDown bool // the session lane is being dialled
	unsaving     bool // it failed to save a batch of sessions in time, and has saved no empty one since
	probes       int  // the empty ones that it has saved, since it last saved sessions in time
}

// proving reports whether the keeper's proofs are fresh.
func (s signs) proving(now time.Duration) bool {
	return s.proofs && now-s.heard <= maxQuiet && now-s.asked <= maxProofAge
}

// fedAllItHas reports whether the keeper's feed has brought all that its own proofs name. If the gate is owed more, the
// keeper is only behind another for the moment, as each is in turn when they are all short of time.
func (s signs) fedAllItHas() bool { return s.named != 0 && s.at >= s.named }

func (s signs) saves() bool { return !s.sessionsDown && !s.unsaving }

func (k *keeper) updateSigns(change func(*signs)) {
	k.mu.Lock()
	defer k.mu.Unlock()
	change(&k.signs)
}

func (k *keeper) seen() signs {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.signs
}

// newKeepers ranks the gate's own region first, and the rest as listed. Within a region the order
// owes nothing to the list, so that all gates bring their demand for quota to the same keeper.
func newKeepers(home string, peers []config.Peer) *keepers {
	ks := &keepers{changed: make(chan struct{}), broken: make(chan struct{}, 1)}
	regions := []string{home}
	for _, p := range peers {
		region := pki.Region(p.Name)
		ks.all, regions = append(ks.all, &keeper{Peer: p, home: region == home}), append(regions, region)
	}
	rank := func(k *keeper) int {
		n := 2 * slices.Index(regions, pki.Region(k.Name))
		if k.Standby {
			n++
		}
		return n
	}
	slices.SortFunc(ks.all, func(a, b *keeper) int { return cmp.Or(rank(a)-rank(b), cmp.Compare(a.Name, b.Name)) })
	var rest []*keeper
	for i, k := range ks.all {
		if k.home || i == 0 || pki.Region(k.Name) != pki.Region(ks.all[i-1].Name) {
			ks.spares = append(ks.spares, k)
		} else {
			rest = append(rest, k)
		}
	}
	ks.spares = append(ks.spares, rest...)
	return ks
}

// review decides which keepers are wanted and which is chosen. It returns the choice if it is new.
func (ks *keepers) review(now time.Duration, c condition) *keeper {
	current, _ := ks.choice()
	if !c.owed || !c.leased {
		ks.unowedAt = now // with no lease to save, a slow feed is better than a new start
	}
	ks.judgeFeeds(now, current, c)
	for _, k := range ks.all {
		k.examine(now, ks.unowedAt, k == current)
	}
	best := ks.choose(now, current, c)
	saver := ks.chooseSaver(best)
	ks.want(now, best, saver)
	ks.mu.Lock()
	defer ks.mu.Unlock()
	if best != current || saver != ks.saver {
		close(ks.changed)
		ks.chosen, ks.saver, ks.changed = best, saver, make(chan struct{})
	}
	if best == current {
		return nil
	}
	ks.progress.restart()
	return best
}

// chooseSaver returns the keeper to send sessions to. The feed stays where it is, since all keepers fail to save during an election.
func (ks *keepers) chooseSaver(chosen *keeper) *keeper {
	if chosen == nil || chosen.seen().saves() {
		return chosen
	}
	if i := slices.IndexFunc(ks.all, func(k *keeper) bool { return k.healthy && k.seen().saves() }); i >= 0 {
		return ks.all[i]
	}
	return chosen
}

// reviewPeriod returns how often to review, just after a review. While all is well the gate
// does so only when it wakes to ask for proofs, since no limit in time can be reached before that.
func (ks *keepers) reviewPeriod(now time.Duration, c condition) time.Duration {
	next := now + calmReviewEvery
	inDoubt := func(k *keeper) bool {
		s, quiet := k.seen(), maxQuiet
		if k.home {
			quiet /= 2 // as in want
		}
		return k.wanted && (!k.steady(now) || next-s.heard > quiet || next-s.asked > maxProofAge)
	}
	if !c.leased || c.owed || c.loading || slices.ContainsFunc(ks.all, inDoubt) {
		return reviewEvery
	}
	return calmReviewEvery
}

// laneFailed records that one of k's lanes has failed, and has the choice reviewed.
func (ks *keepers) laneFailed(k *keeper, change func(*signs)) {
	k.updateSigns(change)
	select {
	case ks.broken <- struct{}{}:
	default:
	}
}

// want marks the keepers to keep lanes open to: the best three that are steady, since any two may be lost at once.
// Two will do if both are in the gate's own region, and then the traffic between regions does not grow with the
// number of gates. But a distant keeper is slow to dial, so the gate dials one as soon as either of the two is late.
// A keeper that the gate has left stays wanted until the last sessions that it was sent have had time to be answered.
//
// Keepers are also late when they, or the gate, are short of processor time. If every gate then dialled every keeper, the handshakes
// and the asks would keep them so. So a gate stops at mostInHand, counting those that are only late or are still being dialled.
// No more than two of those are at home, so they are in three regions at least, and any two regions may still be lost.
func (ks *keepers) want(now time.Duration, chosen, saver *keeper) {
	if ks.servedAt == 0 || slices.ContainsFunc(ks.all, func(k *keeper) bool { return k.healthy && k.seen().saves() }) {
		ks.servedAt = now
	}
	warm, atHome, room := 0, 0, mostInHand+int((now-ks.servedAt)/widenEvery)
	hopeless := true // all those in hand are shunned, or have stopped giving proofs
	for i, k := range ks.spares {
		if k == chosen || k == saver {
			k.savingUntil = now + link.SessionTimeout
		}
		k.setWanted(now, warm < 3 && atHome < 2 && (room > 0 || hopeless) || now < k.savingUntil)
		s := k.seen()
		isWarm := k.steady(now) && s.saves()
		if isWarm {
			warm++
			if k.home && now-s.heard <= maxQuiet/2 {
				atHome++
			}
		}
		dialling := now-k.dialledAt < dialWithin
		if (isWarm || k.wanted && (dialling || s.proofs && s.feed)) && (!k.home || i < 2) {
			room--
			hopeless = hopeless && (now < k.shunnedUntil || !dialling && now-s.heard > lateFor)
		}
	}
}

func (k *keeper) setWanted(now time.Duration, wanted bool) {
	if wanted && !k.kept(now) {
		k.dialledAt = now
	}
	if k.wanted = wanted; wanted {
		k.wantedAt = now
	}
}

// kept reports whether k's lanes should be open.
func (k *keeper) kept(now time.Duration) bool {
	return k.wanted || k.wantedAt != 0 && now-k.wantedAt < keepFor
}

// examine decides whether k is healthy.
func (k *keeper) examine(now, unowedAt time.Duration, chosen bool) {
	s := k.seen()
	if s.waiting && now-max(s.fed, unowedAt) > maxQuiet {
		if chosen && k.healthy && now-s.heard <= maxQuiet/2 && !s.fedAllItHas() { // it is there, and only its feed is silent
			k.shun(now)
		}
		k.starvedUntil = now + shunFor
		k.shunnedUntil = max(k.shunnedUntil, k.starvedUntil)
	}
	k.healthy = s.feed && s.proving(now) && now >= k.shunnedUntil
	if !k.healthy {
		k.unhealthyAt = now
	}
}

func (k *keeper) steady(now time.Duration) bool { return now-k.unhealthyAt >= steadyAfter }

// choose returns the keeper to follow. If the current one works, the gate moves only to a better one that is steady.
// While it is catching up, it does not go back to one that has failed it, or drop a snapshot that is nearly loaded.
// If it does not work, the gate moves to the best that is healthy. If none is, one that is only shunned will do,
// and then any whose lanes are up is better than none.
func (ks *keepers) choose(now time.Duration, current *keeper, c condition) *keeper {
	up := func(k *keeper) bool { s := k.seen(); return s.proofs && s.feed }
	maySend := func(k *keeper) bool { s := k.seen(); return (s.feed || now < s.resumeBy) && now >= k.shunnedUntil }
	works := current != nil && (current.healthy || c.loading && maySend(current))
	if works && !c.leased && now < current.seen().finishBy {
		return current
	}
	catchingUp := c.needsSnapshot() || c.owed && !c.leased
	for _, k := range ks.all {
		nearer := c.loading && !c.leased && k.home && k.healthy // a distant snapshot takes far longer
		better := (k.steady(now) || nearer) && !(catchingUp && k.failures > 0)
		if works && (k == current || better) || !works && k.healthy {
			return k
		}
	}
	// After a cut, asking for a feed while the first proof is on its way saves two round trips.
	fresh := func(k *keeper) bool {
		s := k.seen()
		return c.holds && !c.leased && s.feed && !s.proofs && now-s.dialled < maxProofAge
	}
	onlyShunned := func(k *keeper) bool { s := k.seen(); return s.feed && s.proving(now) && now >= k.starvedUntil }
	for _, promising := range []func(*keeper) bool{onlyShunned, fresh, up} {
		if current != nil && promising(current) {
			break
		} else if i := slices.IndexFunc(ks.all, promising); i >= 0 {
			return ks.all[i]
		}
	}
	return current
}

// choice returns the chosen keeper, if any, and a channel that is closed when that changes.
func (ks *keepers) choice() (*keeper, <-chan struct{}) {
	ks.mu.Lock()
	defer ks.mu.Unlock()
	return ks.chosen, ks.changed
}

// saving is choice, for the keeper that is sent sessions.
func (ks *keepers) saving() (*keeper, <-chan struct{}) {
	ks.mu.Lock()
	defer ks.mu.Unlock()
	return ks.saver, ks.changed
}

func (ks *keepers) isChosen(k *keeper) bool {
	chosen, _ := ks.choice()
	return chosen == k
}

// tellsTime reports whether the gate should set its clock by k's. A spare's counts only while the
// chosen keeper is silent, so that a keeper whose clock is a little off misleads no other region.
func (ks *keepers) tellsTime(k *keeper, now time.Duration) bool {
	chosen, _ := ks.choice()
	return chosen == nil || chosen == k || now-chosen.seen().asked > maxProofAge
}

// awaitTurn blocks until k is the one that choice returns, or ctx ends. The context that it returns ends with the turn.
func awaitTurn(ctx context.Context, k *keeper, choice func() (*keeper, <-chan struct{})) (context.Context, context.CancelFunc) {
	turn, end := context.WithCancel(ctx)
	for turn.Err() == nil {
		chosen, changed := choice()
		wait := func() {
			select {
			case <-changed:
			case <-turn.Done():
			}
		}
		if chosen == k {
			go func() { wait(); end() }()
			break
		}
		wait()
	}
	return turn, end
}
