package long

import (
	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
)

// A Writer is a keeper's Record, which the log's entries change. It notes what gates must be told, and which rows must be saved.
type Writer struct {
	*Record
	// LeaptFrom is about what the true time was when the log's last leapt, or zero. If the leap was wrong, it is put back to there.
	LeaptFrom account.Time

	regionNames func() []string // by index
	index       uint64          // of the entry being applied
	lifts       int             // how many shares liftCaps has looked at in it

	update *nodev1.LongUpdate // what gates have yet to be told, or nil
	dirty  map[Key]bool       // the rows that have yet to be saved
}

// NewWriter returns a writer of a record. regionNames returns the names of the regions, by index.
func NewWriter(r *Record, regionNames func() []string) *Writer {
	return &Writer{Record: r, regionNames: regionNames, dirty: map[Key]bool{}}
}

// An Entry is what a Writer needs to know of an entry of the log.
type Entry struct {
	Index       uint64
	Time        account.Time // the log's, which falls only when an epoch begins
	Keeper      string       // the name of the keeper that wrote it
	Incarnation uint64       // that keeper's incarnation
}

// BeginEpoch begins an epoch with no brokers and no spenders. It comes after SetDeal, and before the entry's Begin.
func (l *Writer) BeginEpoch(now account.Time) {
	l.Time, l.LeaptFrom = now, 0
	for region := range l.regionNames() {
		l.editRegion(region, func(r *nodev1.RegionRow) { r.JoinedIndex, r.JoinedTime = 0, 0 })
	}
	if n := len(l.weighings); n > 0 {
		l.putWeighings([]*nodev1.Weighing{{Weights: l.weighings[n-1].Weights}})
	}
}

// Begin starts an entry.
func (l *Writer) Begin(e Entry) {
	l.index, l.Time, l.lifts = e.Index, e.Time, 0
	l.extendKeepersHorizon(e)
	l.dropEndedWitnesses(e)
	l.dropExpiredAbsentees()
}

// End finishes an entry, and returns what gates must be told of it, or nil.
func (l *Writer) End() (u *nodev1.LongUpdate) {
	u, l.update = l.update, nil
	return u
}

// Update returns what gates will be told by this entry. Once it has been called, they are told the log's time at least.
func (l *Writer) Update() *nodev1.LongUpdate {
	if l.update == nil {
		l.update = &nodev1.LongUpdate{Time: int64(l.Time)}
	}
	return l.update
}

// RenameRegion gives a region's index to a new region.
func (l *Writer) RenameRegion(region int, name string) {
	l.editRegion(region, func(r *nodev1.RegionRow) { r.Name = name })
}

// SetDeal is called whenever the ledger's deal changes.
func (l *Writer) SetDeal(d Deal) { l.setDeal(d) }
