package data

import (
	"fmt"
	"math"
	"time"

	"github.com/tollgate/tollgate/lab/scenario"
)

// plan is the least plan that has room for a tenant of the crowd, or the greatest if none has.
func (d *Set) plan(rank int) (limit scenario.Number) {
	rate := d.peak(rank)
	for _, limit = range d.s.Data.Plans {
		if rate < scenario.PlanUse*float64(limit) {
			break
		}
	}
	return limit
}

func planName(perSecond scenario.Number) string { return fmt.Sprint("plan-", perSecond.Int()) }

// sold gives the limits of a price list's plan.
func sold(perSecond scenario.Number) (bucket, month scenario.Limit) {
	const longestMonth = 31 * 24 * 60 * 60
	return scenario.Limit{Name: "api", Limit: perSecond, Window: time.Second, Burst: scenario.PlanBurst * perSecond},
		scenario.Limit{Name: "month", Limit: perSecond * longestMonth, Month: true}
}

// A small month is of so many calls, and each tenfold is as likely as the next. A tenant that would spend the least
// of them within a second has none. Otherwise a twentieth of all calls would be refusals, which are cheap.
const leastMonth, mostMonth = 1000, 100_000

// ownLimits returns the limits of a tenant that take the place of its plan's, and that bind.
func (d *Set) ownLimits(rank int) (own []scenario.Limit) {
	rate := d.peak(rank)
	if d.Over(rank) {
		bucket, _ := sold(scenario.Number(max(1, math.Floor(rate*tightness(rank)))))
		bucket.Burst = max(bucket.Burst, smallest)
		own = append(own, bucket)
	}
	if spread(rank, 13) < float64(d.s.Data.SmallMonths) && rate < leastMonth {
		_, month := sold(0)
		month.Limit = scenario.Number(math.Round(leastMonth * math.Pow(mostMonth/leastMonth, spread(rank, 17))))
		own = append(own, month)
	}
	return own
}
