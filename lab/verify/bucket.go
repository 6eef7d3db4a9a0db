package verify

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

// bucket is what a ledger has more if its limit is a token bucket. Its windows are then seconds, and bound nothing.
type bucket struct {
	refillSeconds int64 // zero unless it is one
	allows        []allow

	// The central bucket starts full, so it is kept as what it lacks.
	lacks   float64
	lacksAt int64
	// ranDry is set from when it refuses a call until it is full again. Meanwhile, whether a call fits hangs on which
	// earlier ones were refused, so two sound buckets can disagree on it, and only their sums can be compared.
	ranDry bool
}

type allow struct{ sent, answered, cost int64 }

// holds refills the central bucket up to a time, and reports whether it can pay for a call.
func (l charge) holds(now int64) bool {
	l.lacks, l.lacksAt = max(l.lacks-l.rate()*float64(now-l.lacksAt), 0), now
	holds := l.lacks+float64(l.cost) <= float64(l.Burst)
	l.ranDry = !holds || l.ranDry && l.lacks > 0
	return holds
}

// rate is in units a nanosecond.
func (l *limit) rate() float64 { return float64(l.units) / float64(l.refillSeconds*1e9) }

// bucketTerms bound every span of some stretch of time.
type bucketTerms struct {
	burst, rate float64
	edited      bool // the burst or the rate may have changed within it
}

func (v *verifier) bucketTerms(t *tenant, n *namedLimit, l *ledger, from, to int64) (most bucketTerms) {
	for i, w := range v.definitions(t, n, l, from-from%1e9, to) {
		burst, rate := float64(w.value.Burst), w.value.rate()
		most = bucketTerms{max(most.burst, burst), max(most.rate, rate), most.edited || i > 0 && (burst != most.burst || rate != most.rate)}
	}
	return most
}

// checkSpans holds every span to the burst plus the refill. It checks each stretch between edits by its own terms,
// each few neighbours together by the highest of theirs, and then the whole run.
// A span with an edit in it may have two seconds' refill more.
func (v *verifier) checkSpans(t *tenant, n *namedLimit, l *ledger, all []allow, whose func() string) {
	slices.SortFunc(all, func(a, b allow) int { return cmp.Compare(a.sent, b.sent) })
	var stretches [][]allow
	var last bucketTerms
	for i, a := range all {
		if i > 0 && a.sent/1e9 == all[i-1].sent/1e9 {
			stretches[len(stretches)-1] = append(stretches[len(stretches)-1], a)
		} else if terms := v.bucketTerms(t, n, l, a.sent, a.sent+1e9); i > 0 && terms == last {
			stretches[len(stretches)-1] = append(stretches[len(stretches)-1], a)
		} else {
			stretches, last = append(stretches, []allow{a}), terms
		}
	}
	for _, allows := range withNeighbours(stretches, all) {
		end := slices.MaxFunc(allows, func(a, b allow) int { return cmp.Compare(a.answered, b.answered) }).answered
		if !v.checkSpan(allows, v.bucketTerms(t, n, l, allows[0].sent, end), whose) {
			return
		}
	}
}

// checkSpan holds the fullest span of some allows to some terms.
func (v *verifier) checkSpan(allows []allow, terms bucketTerms, whose func() string) (holds bool) {
	most := terms.burst + terms.rate*2*float64(v.setup.ClockError)
	if terms.edited {
		most += terms.rate * 2e9
	}
	const rounding = 1e-3
	excess, until := fullestSpan(allows, terms.rate)
	if excess <= most+rounding {
		return true
	}
	v.broke(Bounded, "A token bucket allowed more in some span than its burst and its refill.", func() []string {
		return []string{
			fmt.Sprintf("%s, with a burst of at most %g and %g a second", whose(), terms.burst, terms.rate*float64(time.Second)),
			fmt.Sprintf("the allows that were sent and answered in a span until %s spent %.2f units more than its refill", clock(until), excess),
		}
	})
	return false
}

// withNeighbours returns the stretches into which all allows are divided, each two and each three in a row, and the whole.
// Three cover an edit: the time before it, that in which either terms may hold, and the time after it.
func withNeighbours(stretches [][]allow, all []allow) (runs [][]allow) {
	const most = 3
	from := 0
	for i, first := range stretches {
		to := from
		for _, next := range stretches[i:min(i+most, len(stretches))] {
			to += len(next)
			runs = append(runs, all[from:to])
		}
		from += len(first)
	}
	if len(stretches) > most {
		runs = append(runs, all)
	}
	return runs
}

// fullestSpan finds the span whose allows exceed its refill by most. An allow counts if it was both sent and
// answered in the span, since it was decided at some time between those. The allows are in order of sending.
// A refund has a negative cost and its times the other way round, so it counts in every span that it may have been made in.
//
// It takes the allows in order of their answers. A tree holds, for a span that begins with each allow, what has
// been spent in it so far plus the refill before it.
func fullestSpan(allows []allow, rate float64) (excess float64, until int64) {
	order, origin := make([]int, len(allows)), allows[0].sent
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(allows[a].answered, allows[b].answered) })
	spans := newSuffixTree(len(allows))
	for _, i := range order {
		if allows[i].cost < 0 {
			spans.set(i, float64(allows[i].cost), math.Inf(-1))
			continue
		}
		spans.set(i, float64(allows[i].cost), rate*float64(allows[i].sent-origin))
		if e := spans[1].best - rate*float64(allows[i].answered-origin); e > excess {
			excess, until = e, allows[i].answered
		}
	}
	return excess, until
}

// A suffixTree is a segment tree. Its root's best is the highest, over all leaves that are set, of
// the leaf's bonus plus the sum of the costs from that leaf on.
type suffixTree []struct{ sum, best float64 }

func newSuffixTree(leaves int) suffixTree {
	size := 1
	for size < leaves {
		size *= 2
	}
	tree := make(suffixTree, 2*size)
	for i := range tree {
		tree[i].best = math.Inf(-1)
	}
	return tree
}

func (t suffixTree) set(leaf int, cost, bonus float64) {
	i := len(t)/2 + leaf
	t[i].sum, t[i].best = cost, cost+bonus
	for i /= 2; i > 0; i /= 2 {
		left, right := t[2*i], t[2*i+1]
		t[i].sum, t[i].best = left.sum+right.sum, max(left.best+right.sum, right.best)
	}
}
