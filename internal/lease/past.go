package lease

import (
	"cmp"
	"math"
	"slices"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// maxChapters is how many chapters are remembered. A gate that has missed so many cannot show that its past is the keepers'.
const maxChapters = 1024

// A Past tells apart two logs of one history, which exist once a majority of disks has lost entries and the cluster has
// gone on without them. An index then names two entries, so a version alone says nothing of what a gate holds.
//
// A log is cut into chapters. One begins whenever a keeper starts or the leader changes, and has an id that no chapter of
// another log has. So two logs that share a chapter are the same up to where the shorter one leaves it. Keepers that
// have lost entries must start again before they give a proof, so that proof names a chapter which the lost log lacks.
//
// A Past lists the latest chapters, oldest first, and is never changed in place. The entries from before format 8
// are in chapter zero, which is all that an empty Past has.
type Past []*nodev1.Chapter

// Chapter returns the id of the latest chapter.
func (p Past) Chapter() uint64 {
	if len(p) == 0 {
		return 0
	}
	return p[len(p)-1].GetId()
}

// With returns the past that goes on into another chapter.
func (p Past) With(c *nodev1.Chapter) Past {
	if len(p) == 0 {
		return Past{{}, c}
	}
	return append(slices.Clip(p[max(len(p)+1-maxChapters, 0):]), c)
}

// Knows reports whether a chapter is one of this past's.
func (p Past) Knows(chapter uint64) bool { return p.Has(chapter, 0) }

// Has reports whether a feed that has come to an index, in a chapter, agrees with this past.
// In the latest chapter that is so for any index, since one log is then the start of the other.
func (p Past) Has(chapter, index uint64) bool {
	end := uint64(math.MaxUint64)
	for _, c := range slices.Backward(p) {
		if c.GetId() == chapter {
			return index <= end
		}
		end = c.GetAfter()
	}
	return len(p) == 0 && chapter == 0
}

// Skipped reports whether a recovery, or an election that it calls lost, has skipped an index. No feed of this past can then have come to that.
func (p Past) Skipped(index uint64) bool {
	inGap := func(gap *nodev1.VersionRange) bool {
		return gap.After < index && index < gap.Before && p.fedBefore(gap.Before) < index
	}
	return slices.ContainsFunc(p, func(c *nodev1.Chapter) bool {
		return c.GetAfter() < index && index < c.GetLost().GetBefore() || slices.ContainsFunc(c.GetGaps(), inGap)
	})
}

// fedBefore returns the last index that was fed before a chapter's first entry, which may be above the last version.
// If that chapter is forgotten, it returns the first entry itself.
func (p Past) fedBefore(first uint64) uint64 {
	for _, c := range slices.Backward(p) {
		if c.GetAfter() < first {
			return c.GetAfter()
		}
	}
	return first
}

// WithLost returns a new list, in rising order, that also has the versions which a recovery's chapter calls lost.
func WithLost(lost []*nodev1.VersionRange, c *nodev1.Chapter) []*nodev1.VersionRange {
	lost = append(slices.Concat(lost, c.Gaps), c.Lost)
	slices.SortFunc(lost, func(a, b *nodev1.VersionRange) int { return cmp.Compare(a.Before, b.Before) })
	return lost
}
