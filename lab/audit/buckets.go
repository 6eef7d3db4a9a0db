package main

import (
	"cmp"
	"slices"
	"time"
)

const (
	bucketBound   = "buckets: no span allows more than the burst and its refill"
	nearlyEmptied = "tight spans: a span came within two seconds' refill and two calls of its bound"
)

func (t *traffic) bucket(name string, refill, seconds, burst int64) limit {
	return limit{Tenant: t.name(name), Name: "api", Limit: refill, Seconds: seconds, Burst: burst}
}

func (t *traffic) seedBuckets() {
	changes := slices.Concat([]change{t.bucketPlan()}, newTenant(t.name("reshaped"), t.name("buckets")))
	for _, l := range []limit{t.bucket("pressed", 10, 1, 40), t.bucket("rested", 20, 1, 100), t.bucket("slow", 60, 60, 20)} {
		changes = append(append(changes, newTenant(l.Tenant, "")...), change{PutLimit: &l})
	}
	t.apply(changes...)
}

func (t *traffic) bucketPlan() change {
	return putPlan(t.name("buckets"), limit{Name: "api", Limit: pick[int64](5, 10), Seconds: 1, Burst: pick[int64](20, 40, 80)})
}

// pressBuckets sends several times their refill, so that a unit too many is spent as soon as it exists.
func (t *traffic) pressBuckets() {
	pressed, reshaped := plain(t.name("pressed")), plain(t.name("reshaped"))
	t.batch(pick(t.gates...), 0, []question{pressed, pressed, pressed, pressed, reshaped, reshaped, reshaped, plain(t.name("slow"))})
}

// emptyRestedBucket asks every gate for the whole burst, on both sides of a second's edge.
func (t *traffic) emptyRestedBucket() {
	sleep(t.until, time.Second-(now()+60*time.Millisecond)%time.Second)
	t.streamEverywhere(60*time.Millisecond, slices.Repeat([][]question{slices.Repeat([]question{plain(t.name("rested"))}, 15)}, 3)...)
}

// editBucket tries to fill a bucket: by editing it, by deleting it and putting it back, and by way of a plan.
func (t *traffic) editBucket() {
	own := t.bucket("reshaped", pick[int64](5, 10), 1, pick[int64](20, 40, 80))
	drop := change{DeleteLimit: &limit{Tenant: own.Tenant, Name: own.Name}}
	if oneIn(4) {
		t.apply(drop, putPlan(t.name("buckets")))
	}
	t.apply(pick(change{PutLimit: &own}, drop), t.bucketPlan())
}

type bucketID struct {
	Tenant, Name string
	Seconds      int64
}

// A term is a bucket's shape, from when its edit was sent until it can no longer hold.
type term struct {
	limit
	From, Until instant
	alone       instant // from when no earlier shape holds
	deletedAt   instant // when the deletion that it follows was sent, or zero
}

// termsOf lists a bucket's shapes. One that is replaced holds until the first second that begins 2 s after that is acknowledged.
func termsOf(edits []*edit, id bucketID) (terms []term) {
	var deletedAt instant
	for _, e := range edits {
		for _, c := range e.Changes {
			l := cmp.Or(c.PutLimit, c.DeleteLimit)
			if l.Name != id.Name {
				continue
			}
			holds := (e.ack().Got + revocationBound + time.Second).Truncate(time.Second)
			if n := len(terms); n > 0 {
				terms[n-1].Until = min(terms[n-1].Until, holds)
			}
			if l.Burst > 0 && l.Seconds == id.Seconds {
				terms = append(terms, term{*l, e.sent(), 1 << 62, holds, deletedAt})
				deletedAt = 0
			} else {
				deletedAt = cmp.Or(deletedAt, e.sent())
			}
		}
	}
	return terms
}

// mostIn is what a span may allow, by the highest terms that held in it, and what they refill in a second.
// margin is the part of that which is for edits.
func mostIn(terms []term, from, to instant) (most, refill, margin float64) {
	burst, held, seconds := 0.0, 0, (to - from).Seconds()
	for _, t := range terms {
		if t.From <= to && from < t.Until {
			burst, refill, held = max(burst, float64(t.Burst)), max(refill, float64(t.Limit)/float64(t.Seconds)), held+1
		}
	}
	if held > 1 {
		margin = 2 * refill
	}
	return burst + refill*seconds + margin, refill, margin
}

// A filling follows a bucket through its edits. It fills while it is deleted, so there the terms on both sides count.
type filling struct {
	terms  []term
	edges  []instant // at which the rate may change
	rates  []float64 // the highest that may hold from each edge
	gained []float64 // by each edge
}

func fillingOf(terms []term) (f filling) {
	f.terms = slices.Clone(terms)
	for i := range terms {
		t := &f.terms[i]
		if i > 0 && t.deletedAt != 0 {
			t.From = t.deletedAt
		}
		if t.Until = 1 << 62; i+1 < len(terms) {
			t.Until = terms[i+1].alone
			f.edges = append(f.edges, t.Until)
		}
		f.edges = append(f.edges, t.From)
	}
	slices.Sort(f.edges)
	for i, edge := range f.edges {
		rate, gained := 0.0, 0.0
		for _, t := range f.terms {
			if t.From <= edge && edge < t.Until {
				rate = max(rate, float64(t.Limit)/float64(t.Seconds))
			}
		}
		if i > 0 {
			gained = f.gained[i-1] + f.rates[i-1]*(edge-f.edges[i-1]).Seconds()
		}
		f.rates, f.gained = append(f.rates, rate), append(f.gained, gained)
	}
	return f
}

func (f filling) gainedBy(at instant) float64 {
	i, _ := slices.BinarySearch(f.edges, at)
	if i == 0 {
		return 0
	}
	return f.gained[i-1] + f.rates[i-1]*(at-f.edges[i-1]).Seconds()
}

// burstAt returns the most that the bucket can hold. A new one is full by any terms that it soon gets.
func (f filling) burstAt(at instant) (burst float64) {
	if len(f.terms) > 0 && at <= f.terms[0].alone {
		at = 0
	}
	for _, t := range f.terms {
		if t.From <= at && at < t.Until || at == 0 && t.From <= f.terms[0].alone {
			burst = max(burst, float64(t.Burst))
		}
	}
	return burst
}

// buckets tries every span from an allowed call's sending, or an edit's, to a call's answer. Each call within it was surely decided in it.
// A span may have the burst that it began with and each moment's refill, and two seconds more at the highest rate if it has an edit.
func (j court) buckets() {
	allows := map[bucketID][]*call{}
	replay(j.record, func(m *model, c *call) {
		for _, l := range m.enforced(c) {
			if id := (bucketID{l.Tenant, l.Name, l.Seconds}); l.Burst > 0 && c.Status == 200 {
				allows[id] = append(allows[id], c)
			}
		}
	})
	if j.Stepped {
		return
	}
	edits := limitEdits(j.record)
	for id, calls := range allows {
		terms := termsOf(edits[id.Tenant], id)
		slices.SortFunc(calls, func(a, b *call) int { return cmp.Compare(a.Got, b.Got) })
		fill := fillingOf(terms)
		var starts []instant
		for _, c := range calls {
			starts = append(starts, c.Sent)
		}
		for _, t := range terms[min(1, len(terms)):] {
			starts = append(starts, t.From-1)
		}
		for _, start := range starts {
			from := start - j.ClockError
			opening := fill.burstAt(from) - fill.gainedBy(from)
			type span struct {
				From, To      instant
				Allowed, Most float64
			}
			tightest, allowed, tight := span{Most: 1e18}, 0.0, false
			for _, last := range calls {
				if last.Sent < start {
					continue
				}
				most, refill, margin := mostIn(terms, from, last.Got+j.ClockError)
				most = min(most, opening+fill.gainedBy(last.Got+j.ClockError)+margin+1e-6)
				if allowed++; most-allowed < tightest.Most-tightest.Allowed {
					tightest, tight = span{start, last.Got, allowed, most}, most-allowed <= 2*refill+2
				}
			}
			if j.hold(bucketBound, tightest.Allowed <= tightest.Most, id, tightest); tight {
				j.hold(nearlyEmptied, true)
			}
		}
	}
}
