package report

import "github.com/tollgate/tollgate/lab/scenario"

// ofLoad are the figures that say how a region bears more calls than it can decide.
var ofLoad = map[string]func(float64) string{
	"offered": times, "kept": percent, "decided_p99": duration, "shed_p99": duration, "unanswered": percent,
}

const (
	// A region's best rate is the most that it decided over bestOver seconds in a row, in each of which
	// at least 99 in 100 of its decisions took under prompt. A queue that is still filling proves no rate.
	bestOver = 2
	prompt   = 0.050
)

// measureLoad sets those figures of a region for the whole run. For each span that a bar names, it sets its p99 and late share too.
func (r *run) measureLoad(f figures, region int) {
	seconds, name := r.calls.bySecond[region], r.calls.regions[region]
	best := bestRate(seconds)
	for suffix, span := range r.spans() {
		if suffix == "" {
			span = scenario.Span{To: scenario.Forever}
		}
		cells := within(seconds, span)
		all := sum(cells)
		if all.latencies == nil {
			continue
		}
		set := func(figure string, value float64) { f[scoped(name, figure)+suffix] = value }
		calls := float64(all.TotalCount())
		set("p99", all.at(99))
		set("late", float64(all.late())/calls)
		set("unanswered", float64(all.kinds[silence])/calls)
		if all.decided() > 0 {
			set("decided_p99", all.decidedAt(99))
		}
		if set("shed_p99", 0); all.shed != nil {
			set("shed_p99", all.shed.at(99))
		}
		if best > 0 {
			set("offered", calls/float64(len(cells))/best)
			set("kept", float64(all.decided())/float64(len(cells))/best)
		}
	}
}

func bestRate(seconds []cell) (best float64) {
	for i := 0; i+bestOver <= len(seconds); i++ {
		decided, inTime := int64(0), true
		for _, c := range seconds[i : i+bestOver] {
			decided += c.decided()
			inTime = inTime && c.decided() > 0 && c.decidedAt(99) < prompt
		}
		if inTime {
			best = max(best, float64(decided)/bestOver)
		}
	}
	return best
}

// decidedAt is a percentile of the decisions alone. Every other call is late, and so ranks above them all.
func (c *cell) decidedAt(percentile float64) float64 {
	return c.at(percentile * float64(c.decided()) / float64(c.TotalCount()))
}
