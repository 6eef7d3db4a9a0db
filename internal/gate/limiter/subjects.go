package limiter

import (
	"context"
	"slices"
	"sync"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/subject"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// This file carries the counts of subjects to the gate that counts them next (see package subject). A lane is
// dialled for each hand-over, so there is none while the roster stays as it is.

// inheritingShare is the most of its cores that a gate spends on taking counts, so that a stolen key cannot keep it from deciding.
const inheritingShare = 0.5

// Counts that no heir has taken can shut their subjects out for a day, so a gate that may have some is slow to give up.
const (
	// copyingWithin is the most that they add to a stop, before and after the gate asks to leave.
	copyingWithin = 15 * time.Second
	// leaseBackWithin outlasts a stall of the machine, or an election.
	leaseBackWithin = 4 * time.Second
)

// Subjects returns the gate's counts of the limits that each subject has for itself.
func (q *Limiter) Subjects() *subject.Counter { return q.subjects }

// nudgeSubjects is called on each round of the loop, and wakes tendSubjects if that has anything to do.
func (q *Limiter) nudgeSubjects(now time.Duration) {
	isTidyDue := now >= time.Duration(q.tidyDue.Load()) && q.subjects.Stats().Bytes > 0
	if isTidyDue || !q.subjects.Settled() && !q.table.Deal().InFormat8() {
		select {
		case q.subjectsDue <- struct{}{}:
		default:
		}
	}
}

// tendSubjects keeps one hand-over running for each heir, and frees memory now and then.
func (q *Limiter) tendSubjects(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { q.inheritSubjects(ctx) })
	var underWay sync.Map // the incarnations of the heirs
	for {
		select {
		case <-q.subjectsDue:
		case <-ctx.Done():
			return
		}
		now := q.clock.Now()
		for _, heir := range q.subjects.Heirs(now) {
			if _, began := underWay.LoadOrStore(heir.Incarnation, true); !began {
				running.Go(func() {
					defer underWay.Delete(heir.Incarnation)
					q.dialHeir(ctx, heir)
				})
			}
		}
		if now.Mono >= time.Duration(q.tidyDue.Load()) {
			q.tidyDue.Store(int64(now.Mono + subject.TidyEvery))
			q.subjects.Tidy(now)
		}
		clock.Sleep(ctx, redialEvery/2)
	}
}

// dialHeir makes one attempt at a hand-over. The gate stays an heir until it has everything.
func (q *Limiter) dialHeir(ctx context.Context, heir *ledger.Gate) {
	hand := func(_ context.Context, conn *link.Conn) { q.handSubjectsTo(conn, heir.Incarnation) }
	if q.dialer.Use(ctx, heir.Name, heir.Address, link.NeighbourSubjects, hand) != nil {
		clock.Sleep(ctx, dialBack)
	}
}

func (q *Limiter) handSubjectsTo(conn *link.Conn, heir uint64) {
	taken := make(chan struct{}, 1)
	go func() {
		defer close(taken)
		for conn.Recv(new(nodev1.SubjectParcel)) == nil && len(taken) == 0 {
			taken <- struct{}{}
		}
	}()
	h := q.subjects.HandOver(heir)
	defer h.Close()
	for {
		parcel, wait := h.Next(q.clock.Now())
		switch {
		case parcel != nil:
			if conn.Send(parcel) != nil {
				return
			} else if _, ok := <-taken; !ok {
				return
			}
		case wait == 0:
			q.wake() // that gate may meanwhile have become the heir of more
			return
		default:
			select {
			case <-time.After(wait):
			case <-conn.Done():
				return
			}
		}
	}
}

// takeSubjects takes one hand-over from a neighbour.
func (q *Limiter) takeSubjects(_ context.Context, conn *link.Conn) {
	if conn.Peer().Region() != q.neighbours.region {
		return
	}
	conn.LimitMessages(maxNeighbourBatch)
	conn.ReadAt(q.inheritingPace)
	defer q.subjects.Expect()()
	for p := new(nodev1.SubjectParcel); conn.Recv(p) == nil && p.Stopped == 0; {
		if q.subjects.Take(p, q.clock.Now()) != nil || conn.Send(new(nodev1.SubjectParcel)) != nil {
			return
		}
	}
}

// CopySubjectsAhead returns once the gate's counts of subjects can be handed over in the time that it takes to leave the roster.
// That is at once, unless it has millions.
func (q *Limiter) CopySubjectsAhead() {
	began := q.clock.Awake()
	q.awaitHeir(copyingWithin, 0, q.subjects.PrepareToLeave)
	q.copiedAheadFor = q.clock.Awake() - began
}

// awaitHeir waits for something that needs an heir, while there is one. It gives up after some time without a lease.
func (q *Limiter) awaitHeir(longest, longestLapse time.Duration, done func() bool) {
	began := q.clock.Awake()
	for now, lastLeased := began, began; !done() && q.hasHeir() && now-began < longest; now = q.clock.Awake() {
		if q.leased() {
			lastLeased = now
		} else if now-lastLeased >= longestLapse {
			return
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// HandOverSubjects goes on counting subjects until the region's other gates have taken over, which takes up to 3 s from
// when this one asked to leave the roster. What it cannot give to those, it leaves on its disk.
func (q *Limiter) HandOverSubjects() {
	deal := q.table.Deal()
	if deal.Epoch != 0 && deal.InFormat8() {
		return
	}
	var mayBeListed bool
	q.do(func(now clock.Instant) {
		q.greet(now) // it no longer serves
		mayBeListed = q.life.mayBeListed
	})
	isKnown := func() bool { return q.table.Deal().Known(q.table.Incarnation()) != nil }
	if !isKnown() && !q.leased() {
		if mayHaveInherited := q.table.Horizon().Deal != 0; mayBeListed || mayHaveInherited {
			q.bequeathSubjects()
		}
		return
	}
	relieved := func() bool { return q.subjects.Relieved(q.clock.Now()) }
	if q.table.HasSubjects() {
		q.awaitHeir(dealtOutWithin+copyingWithin-q.copiedAheadFor, leaseBackWithin, relieved)
	} else {
		q.awaitHeir(dealtOutWithin, 0, relieved)
	}
	q.subjects.Stop()
	hasCounts := !relieved()
	if hasCounts || mayBeListed && !isKnown() { // a turn may yet fall to it
		q.bequeathSubjects()
	}
	if hasCounts && q.table.HasSubjects() && q.hasHeir() {
		q.log.Warn("no gate has taken this one's counts of subjects, so those are refused until it starts again or their windows end")
	}
}

// hasHeir reports whether the log lists another gate of the region.
func (q *Limiter) hasHeir() bool {
	return slices.ContainsFunc(q.table.Deal().Latest().Gates, func(g *ledger.Gate) bool {
		return g.Incarnation != q.table.Incarnation() && pki.Region(g.Name) == q.neighbours.region
	})
}

// answerSubjects fills in the lines of a survey that ask about a subject.
func (q *Limiter) answerSubjects(s *nodev1.Survey, now clock.Instant) {
	for _, line := range s.Lines {
		if counts := false; line.Subject != nil {
			if line.Spent, line.Units, counts = q.subjects.Look(line.Account, *line.Subject, now); !counts {
				line.Subject = nil
			}
		}
	}
}
