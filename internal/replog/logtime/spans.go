package logtime

import (
	"cmp"
	"slices"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// maxSpans bounds a list of spans, which is stored with every position.
const maxSpans = 16

// Spans are stretches of time, in order, that do not touch each other.
type Spans []*nodev1.Span

// union returns new spans that cover all of those given. If they are too many it joins the earliest,
// which can only make more time count as used.
func union(lists ...Spans) (joined Spans) {
	all := slices.Concat(lists...)
	slices.SortFunc(all, func(a, b *nodev1.Span) int { return cmp.Compare(a.From, b.From) })
	for _, s := range all {
		if last := len(joined) - 1; last >= 0 && s.From <= joined[last].To {
			joined[last].To = max(joined[last].To, s.To)
		} else {
			joined = append(joined, &nodev1.Span{From: s.From, To: s.To})
		}
	}
	for len(joined) > maxSpans {
		joined[1].From = joined[0].From
		joined = joined[1:]
	}
	return joined
}
