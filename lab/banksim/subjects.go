package main

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tollgate/tollgate/internal/bank"
	"github.com/tollgate/tollgate/internal/bank/book"
)

// A subject has a limit for itself in each region, or over them all, which the judge counts as an account of its own.
type subject struct {
	region int
	id     uint64
}

// fewSubjects is how many the adversary uses, so that each reaches its limit.
const fewSubjects = 3

func (a *account) of(s subject) *account {
	if a.global {
		s.region = 0
	}
	if a.subjects[s] == nil {
		a.subjects[s] = &account{id: a.id, period: a.period, bucket: a.bucket, global: a.global, subject: &s, windows: map[book.Time]*tally{}}
	}
	own := a.subjects[s]
	own.steps, own.usedFrom = a.steps, a.usedFrom
	return own
}

// paySubject holds a window to the limit that the call's own policy has.
func (j *judge) paySubject(c *call, a *account, item *bank.Item) {
	own := a.of(subject{c.gate.region, item.Subject})
	if a.period == book.Open {
		j.payOpen(c, own, item)
		return
	} else if a.bucket {
		own.allows = append(own.allows, allow{j.wallAt(c.sent), j.wall(), float64(item.Cost)})
		return
	}
	t := own.tally(item.Window)
	if a.global {
		j.payGlobal(c, a, own, item)
	}
	if t.named, t.most = t.named+item.Cost, max(t.most, item.Limit); t.named > t.most*(1+a.zeroings) {
		j.failf("overspent: %v paid %d of %d", own, t.named, t.most)
	}
}

func (j *judge) checkSubjectsSpans(a *account) {
	for _, s := range slices.SortedFunc(maps.Keys(a.subjects), func(x, y subject) int { return cmp.Or(x.region-y.region, cmp.Compare(x.id, y.id)) }) {
		j.checkSpans(a.of(s))
	}
}

// checkNewSubject has a subject that has never called spend all its limit at once. Only a fault may have taken some.
func (h *history) checkNewSubject(a *account, region int) {
	isFirstLine := int(h.log.post(region).Line) <= len(h.gates) // a gate begins another if the node with the file is slow to start
	if t := a.latest(); !h.forfeits && isFirstLine || !a.bucket && a.period.Fleeting() {
		item := bank.Item{Account: a.id, Cost: cmp.Or(t.burst, t.limit), Limit: t.limit, PerSubject: true, Subject: fewSubjects}
		c := &bank.Charge{Items: []bank.Item{item}}
		pick(h.world, h.running(region, gate)...).charge(c, func(bool) {
			if c.Outcome != bank.Paid {
				h.failf("stranded: a new subject of %v cannot spend its limit", a)
			}
		})
	}
}
