package replica

import (
	"cmp"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/replog/logtime"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// After most voters have restarted, nobody can tell whether their disks were rolled back. If they were, the indexes that come
// next have been used before, and clients hold them as tokens. So after every recovery the versions skip ahead, to a number that
// goes by the time. Gates refuse a token that was skipped. If nothing was lost there is no such token, so that costs nothing.
//
// Raft's indexes go on as they were. An entry's version is its index and all that has been skipped, and only the state sees that.
//
// An old disk may end in entries that were never committed, and that a later leader replaced. A recovery commits them before its
// skip. So every other term skips a little too, and the entries that replaced them had other versions.
//
// The lost entries may also have dealt units of quota. To close the open windows does cost something, so that is done only if most
// disks are known to be lost, and an operator has vouched for the rest (empty.go), or if a node still has such entries (witness.go).

// termGap is how many versions are skipped for each term. It is as many proposals as can be waiting for one leader.
const termGap = maxMembers * maxQueued

// VersionAfter returns a version above any that a log can have reached from a position, by the time now.
func VersionAfter(at *nodev1.Position, now clock.UnixMillis) uint64 {
	// The version is put ahead of the time only if it must be, or the next one, from an older position, could fall below it.
	// Even then it goes by the time, so that two logs which go on from one position do not use the same versions.
	const margin = 1 << 32
	last, version := at.GetIndex()+at.GetSkipped(), versionAt(now)
	if isBehind(at, now) {
		version = max(version, last+margin+(version-last)%margin)
	}
	return version
}

func isBehind(at *nodev1.Position, now clock.UnixMillis) bool {
	return now < at.GetTime() || versionAt(now) <= at.GetIndex()+at.GetSkipped()
}

// Refound returns the position at which a new history goes on from a backup, and from above a version.
//
// The restoring machine's clock has no part in it, since one wrong clock could put the version ahead of the true time, and
// so above a later restore's. The history's first leader skips by the majority's clock, before any call is decided.
func Refound(history uint64, backup *nodev1.Position, above uint64, founders []*nodev1.Member) *nodev1.Position {
	last := backup.GetIndex() + backup.GetSkipped()
	at := Genesis(history, EntryID{backup.GetTerm() + 1, max(last, above+1)}, founders)
	at.LeftOff = last
	logtime.Restore(at, backup)
	return at
}

// versionAt outruns every log, since none grows by a million entries a second.
func versionAt(t clock.UnixMillis) uint64 { return uint64(max(t, 0)) << 20 / 1000 }

// opening returns what a leader adds to the first entry of its term.
func (r *Replica) opening() *nodev1.Proposal {
	recovery := r.recovery()
	return &nodev1.Proposal{Recovery: recovery, OpensTerm: recovery == nil}
}

// recovery returns nil if nothing can have been lost.
func (r *Replica) recovery() *nodev1.Recovery {
	// A voter that has never run, as in a new or restored history, had nothing to lose.
	restarted := func(p *peer) bool {
		name, nonce := r.Name, r.Nonce
		if p != nil {
			name, nonce = p.name, p.report.GetNonce()
		}
		m := r.decided.member(name)
		return nonce != 0 && m.GetIncarnation() != 0 && m.GetNonce() != nonce
	}
	now := r.now.Wall / int64(time.Millisecond)
	recovered := !r.mostAreCurrent() && (restarted(nil) || len(r.voters(restarted)) > 0)
	// An older release's restore went by one machine's clock, and ours is the majority's. If that one was behind, an earlier restore may be above it.
	restored := r.decided.GetTimekeeping().GetRestored() && VersionAfter(r.decided.Position, now) == versionAt(now) &&
		r.decided.Index+r.decided.Skipped < versionAt(now-time.Minute.Milliseconds())
	leftToUs := r.decided.GetLeftOff() != 0 && r.decided.Resumed == 0 // by Refound
	if !recovered && !restored && !leftToUs {
		return nil
	}
	return &nodev1.Recovery{Time: now, Losses: r.restart.losses}
}

// mostAreCurrent reports whether a majority of voters is current, and so has lost nothing.
func (r *Replica) mostAreCurrent() bool {
	return r.majority(func(p *peer) bool {
		if p == nil {
			return r.standing() == current
		}
		return r.inTouch(p) && p.report.Standing == current
	})
}

// skip applies the opening of a term to the position, which has reached its entry. It reports whether the entry has one.
func (at place) skip(p *nodev1.Proposal) bool {
	switch last := cmp.Or(at.SkippedTerm, at.Timekeeping.GetTerm()); {
	case p.Recovery != nil:
		at.LeftOff, at.Resumed = at.Index-1+at.Skipped, VersionAfter(at.Position, p.Recovery.Time)
		at.Skipped = at.Resumed - at.Index
		if p.Recovery.Losses > at.Losses {
			at.Losses = p.Recovery.Losses
			at.closeWindows(false)
		}
	case p.OpensTerm:
		at.Skipped += termGap * (at.Term - cmp.Or(last, at.Term))
	default:
		return false
	}
	at.SkippedAt, at.SkippedTerm = at.Index, at.Term
	return true
}

// A skip says that from an index on, and until the next skip, versions are so much above indexes.
type skip struct{ at, by uint64 }

func lastSkip(at *nodev1.Position) skip { return skip{at.GetSkippedAt(), at.GetSkipped()} }

// keptSkips is how many a replica remembers. A proof may name an entry from before the last few elections.
const keptSkips = 16

// applySkips notes the skips of a batch that has been applied.
func (r *Replica) applySkips(b *Batch) {
	if b.Install {
		r.skips = []skip{lastSkip(b.Position)}
	}
	r.skips = append(r.skips, b.skips...)
	r.skips = r.skips[max(len(r.skips)-keptSkips, 0):]
}

// VersionAtMost returns a version that is not above that of an applied entry. It is exact from the oldest skip that is remembered.
func (r *Replica) VersionAtMost(index uint64) uint64 {
	for _, s := range slices.Backward(r.skips) {
		if index >= s.at {
			return index + s.by
		}
	}
	return index
}

// VersionAtLeast returns an applied version that is not below that of an applied entry. It is exact as VersionAtMost is.
func (r *Replica) VersionAtLeast(index uint64) uint64 {
	return r.VersionAtMost(max(index, r.skips[0].at))
}

// IndexAtLeast returns an index that is not below that of a version. It is exact as VersionAtMost is.
func (r *Replica) IndexAtLeast(version uint64) uint64 {
	index := max(version, r.VersionAtLeast(0)) - r.skips[0].by
	for _, s := range r.skips[1:] {
		if index >= s.at {
			index = max(version, s.at+s.by) - s.by
		}
	}
	return index
}
