package verify

import (
	"cmp"
	"slices"
	"sort"
)

// A Stall is a time, in Unix nanoseconds, in which a witness saw the machine put off work that was due.
type Stall struct{ From, To int64 }

// stalls are in order, and do not overlap.
type stalls []Stall

func mergeStalls(all []Stall) (merged stalls) {
	for _, s := range slices.SortedFunc(slices.Values(all), func(a, b Stall) int { return cmp.Compare(a.From, b.From) }) {
		if last := len(merged) - 1; last >= 0 && s.From <= merged[last].To {
			merged[last].To = max(merged[last].To, s.To)
		} else {
			merged = append(merged, s)
		}
	}
	return merged
}

// explain reports whether a call that took a trip and some excess was slow because of the machine:
// it would have been quick without the stalls that it met.
func (all stalls) explain(sent, answered, excess int64) bool {
	for _, s := range all[sort.Search(len(all), func(i int) bool { return all[i].To > sent }):] {
		if s.From >= answered {
			break
		}
		if excess -= min(s.To, answered) - max(s.From, sent); excess < 0 {
			return true
		}
	}
	return false
}
