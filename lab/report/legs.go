package report

import (
	"github.com/tollgate/tollgate/internal/wire/pki"
	"github.com/tollgate/tollgate/lab/record"
)

// legs takes apart the time of some calls.
type legs struct {
	whole    *latencies // from when a call was due; nil if there was none
	sent     *latencies // from when it was due to when it was written
	answered *latencies // from then to when its answer was read
	slow     [causes]int64
}

// What is known of why a call missed the goal. The first that applies is counted.
const (
	undecided = iota
	askedToWait
	sentLate
	overtaken
	slowCharged
	slowDenied
	causes
)

var causeNames = [causes]string{"a 503 or no answer", "it asked to wait", "the generator was late", "it waited while later calls passed", "at the gate, charged", "at the gate, denied"}

func (l *legs) begin() {
	if l.whole == nil {
		l.whole, l.sent, l.answered = newLatencies(), newLatencies(), newLatencies()
	}
}

// add is also told when the newest call was sent that the same client had an answer to before this one.
func (l *legs) add(c *record.Call, newest int64) {
	l.begin()
	kind, lateness, service := kindOf(c.Status), c.Sent-c.Scheduled, c.Answered-c.Sent
	l.whole.add(lateness+service, kind >= retry)
	l.sent.add(lateness, c.Sent == 0)
	l.answered.add(service, kind >= retry)
	switch {
	case kind >= retry:
		l.slow[undecided]++
	case lateness+service < tailGoal*1e9:
	case c.MaxWait > 0:
		l.slow[askedToWait]++
	case lateness > service:
		l.slow[sentLate]++
	case newest-c.Sent > service/2:
		l.slow[overtaken]++
	case kind == deny:
		l.slow[slowDenied]++
	default:
		l.slow[slowCharged]++
	}
}

func (l *legs) merge(other *legs) {
	if other.whole == nil {
		return
	}
	l.begin()
	l.whole.Merge(other.whole.Histogram)
	l.sent.Merge(other.sent.Histogram)
	l.answered.Merge(other.answered.Histogram)
	for cause, n := range other.slow {
		l.slow[cause] += n
	}
}

// legsIn sums the warm calls of a region or, given none, of all.
func (r *run) legsIn(region string) (sum legs) {
	for i, gate := range r.gates {
		if region == "" || pki.Region(gate) == region {
			sum.merge(&r.calls.legs[i])
		}
	}
	return sum
}
