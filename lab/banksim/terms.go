package main

import (
	"fmt"
	"time"

	"github.com/tollgate/tollgate/internal/bank/book"
)

// An account is a limit as its operator knows it, with all that has been paid from it.
type account struct {
	id      uint32
	created uint64 // the entry that made it
	epoch   uint64 // of that entry
	period  book.Period
	bucket  bool
	shadow  bool
	deleted uint64 // the entry that deleted it, until it is put back
	// reopened is the entry that last reopened it. zeroings counts those after which subjects have had their limits afresh.
	reopened uint64
	zeroings int64
	returned uint64 // the entry with the last deposit of a lost line
	steps    []step
	slot     *plan // nil if it has its own terms

	subjects map[subject]*account // nil unless each subject has the limit for itself
	global   bool                 // over all regions together
	subject  *subject             // if it is one of those
	windows  map[book.Time]*tally // by end
	usedFrom book.Time            // when a call was first paid from it. A bucket is full until then, whatever its edits.
	allows   []allow              // of a bucket, in order of their answers

	hold      uint16    // zero unless its calls are settled
	refunds   []*refund // of a bucket
	overruns  []*overrun
	openCalls []*call // of a subject
	mostOpen  int64

	grants      []int64  // of a balance: those that stand; replaced and never edited
	lostHistory *account // a balance as it was before a restore
}

// A plan is one limit of a plan.
type plan struct {
	number uint32
	kind   kind
	terms
}

// A kind is what no edit can change.
type kind struct {
	period                     book.Period
	bucket, perSubject, global bool
}

func (a *account) kind() kind { return kind{a.period, a.bucket, a.subjects != nil, a.global} }

// noteReopening notes what an operator has been told of a grant.
func (a *account) noteReopening(index uint64, w book.Window, granted int64, isAfresh bool) {
	a.tally(w).granted += granted
	if a.reopened = index; isAfresh {
		a.zeroings++
	}
}

type terms struct{ limit, burst, cost int64 }

// A step is an edit. It replaces the one before at its sealed time, which the judge works out by itself.
type step struct {
	terms
	index  uint64
	known  book.Time // when it was committed
	from   book.Time
	sealed bool
}

func (a *account) String() string {
	t := a.steps[len(a.steps)-1]
	if a.subject != nil && a.global {
		return fmt.Sprintf("subject %d of global account %d (%d every %d s, burst %d)", a.subject.id, a.id, t.limit, a.period, t.burst)
	} else if a.subject != nil {
		return fmt.Sprintf("subject %d in %s of account %d", a.subject.id, regionName(a.subject.region), a.id)
	}
	return fmt.Sprintf("account %d (%d every %d s, burst %d)", a.id, t.limit, a.period, t.burst)
}

func (a *account) latest() terms { return a.steps[len(a.steps)-1].terms }

func (a *account) spec(t terms) book.Spec {
	if a.isBalance() {
		t.limit = 0
	}
	return book.Spec{Period: a.period, PerSubject: a.subjects != nil, Global: a.global, Limit: t.limit, Burst: t.burst, Cost: t.cost}
}

// announce notes an edit that the log is applying.
func (a *account) announce(l *log, t terms) {
	if a.isBalance() {
		t.limit = a.latest().limit // no edit changes what it has been granted
	}
	a.steps = append(a.steps, step{terms: t, index: l.index(), known: l.wall(), from: l.time.Add(book.Lead)})
}

func (a *account) seal(through uint64, horizon book.Time) {
	for i := range a.steps {
		if s := &a.steps[i]; !s.sealed && s.index <= through {
			s.sealed, s.from = true, max(s.from, horizon+1, a.steps[i-1].from)
		}
	}
}

// until returns when a step is replaced.
func (a *account) until(i int) book.Time {
	if i+1 == len(a.steps) || !a.steps[i+1].sealed && a.bucket {
		return book.Never
	}
	return a.steps[i+1].from
}

// highest returns the highest limit that has not been replaced by some time.
func (a *account) highest(t book.Time) (limit int64) {
	for i, s := range a.steps {
		if a.until(i) > t || !a.steps[i+1].sealed {
			limit = max(limit, s.limit)
		}
	}
	return limit
}

// marginGained returns how much refill the clocks can add to a span with an edit. A burst keeps back only that of its own rate.
func (a *account) marginGained(from, until book.Time) (units float64) {
	for _, s := range a.steps {
		if from < s.from && s.from <= until {
			units = max(units, float64(s.limit)*float64(2*tolerance)/float64(a.period.Duration()))
		}
	}
	return units
}

// most returns the highest burst, and refill a millisecond, of any step that may hold at a true time.
func (a *account) most(t book.Time) (burst, flow float64) {
	for i, s := range a.steps {
		if s.from.Add(-tolerance) <= t && t.Add(-tolerance) < a.until(i) {
			burst, flow = max(burst, float64(s.burst)), max(flow, float64(s.limit)/float64(a.period.Duration()/time.Millisecond))
		}
	}
	return burst, flow
}
