package book

import (
	"cmp"
	"slices"
	"time"
)

// terms are what an operator sets of a limit, in the operator's units.
type terms struct{ limit, burst, cost int64 }

// A stage is what holds for an account or a slot, from some time until the next stage.
type stage struct {
	from  Time
	terms        // zero if slot is not
	slot  uint32 // whose terms an account has; zero for its own, and in a slot's timeline
	home  uint8  // one more than the index of an account's declared home; zero for none
	// births is set if an account may have been born during the stage, which then deals its first window.
	births bool
	// relic is set if the stage is kept only because it dealt a window that is still open, or was its highest. What followed it may be missing.
	relic bool
	// unenforced is set if the limit is a shadow, or was one as the stage ended (sudden.go).
	unenforced bool
}

// A step is a stage whose time may not be final yet.
type step struct {
	stage
	// due is Lead after the step was announced, and never after from. A lowering counts from then, whatever its seal says (doubt.go).
	due Time
	// unsealed is the index of the entry that announced the step, and zero once it is sealed. The seal may make from later.
	unsealed uint64
	// loweredBefore is zero until a later step may have a lower limit. It is then the number of the first deal to follow that edit.
	loweredBefore uint32
}

// A timeline is in order of time, and its first step is sealed. Relics come first, and unsealed steps last.
// A slot that does not exist has an empty one.
type timeline []step

func (tl timeline) last() *step { return &tl[len(tl)-1] }

// at returns the index of the step that is in force at t, or 0 if t is before them all.
func (tl timeline) at(t Time) int {
	i := len(tl) - 1
	for i > 0 && tl[i].from > t {
		i--
	}
	return i
}

// until returns when a step ends.
func (tl timeline) until(i int) Time {
	if i+1 == len(tl) {
		return Never
	}
	return tl[i+1].from
}

// dueAt returns the index of the last step that is due by t, and when the next one is. It is never less than at.
func (tl timeline) dueAt(t Time) (i int, until Time) {
	for i, until = len(tl)-1, Never; i > 0 && tl[i].due > t; i-- {
		until = tl[i].due
	}
	return i, until
}

// remembered returns the first time, from t on, since which no step is missing.
func (tl timeline) remembered(t Time) Time {
	i := tl.at(t)
	for tl[i].relic {
		i++
	}
	return max(t, tl[i].from)
}

// timeless returns the timeline as it is in a later epoch.
func (tl timeline) timeless() timeline {
	if len(tl) == 0 {
		return nil
	}
	s := tl.last().stage
	s.from = 0
	return timeline{{stage: s}}
}

// seal reports whether it has sealed any step. Those that it leaves unsealed stay after those that it seals.
func (tl timeline) seal(through uint64, horizon Time) (sealed bool) {
	for i := range tl {
		s := &tl[i]
		if s.unsealed != 0 && s.unsealed <= through {
			s.unsealed, s.from, sealed = 0, max(s.from, horizon+1), true
		} else if s.unsealed != 0 {
			s.from = max(s.from, tl[i-1].from)
		}
	}
	return sealed
}

// noteLowering is called before a step is added that may lower the limit.
func (tl timeline) noteLowering(nextDeal uint32) {
	for i := range tl {
		tl[i].loweredBefore = cmp.Or(tl[i].loweredBefore, nextDeal)
	}
}

// noteBirth marks the steps that may turn out to be in force at t, and reports whether that is news.
func (tl timeline) noteBirth(t Time) (news bool) {
	for i := tl.at(t); ; i-- {
		news, tl[i].births = news || !tl[i].births, true
		if tl[i].unsealed == 0 {
			return news
		}
	}
}

// A bucket's level depends on its terms for as long as it takes to fill. Beyond these bounds, a bank that has not
// looked at a bucket since must count its refill only from the oldest step that is left. Open calls likewise outlast the terms that gave them their holds.
const (
	longestMemory = 32 * 24 * time.Hour
	maxOldSteps   = 16
)

// A kind is what a timeline's accounts are.
type kind struct {
	period         Period
	bucket, global bool
}

// prune drops the steps that no node needs.
func (b *Book) prune(tl timeline, k kind) timeline {
	recent := tl.at(b.forgotten().Add(-lastOrders))
	for tl[recent].unsealed != 0 {
		recent--
	}
	if k.bucket || k.period == Open {
		return tl[max(min(tl.at(b.forgotten().Add(-longestMemory)), recent), recent-maxOldSteps):]
	}
	open, kept := k.period.At(b.forgotten()), timeline{}
	for i, s := range tl[:recent] {
		until := tl.until(i)
		if until > open.Start && (s.from <= open.Start || s.births || b.dealingResumes(s.from, until) || k.global && tl.isPeak(i, kept)) {
			s.relic = true
			kept = append(kept, s)
		}
	}
	return slices.Concat(kept, tl[recent:])
}
