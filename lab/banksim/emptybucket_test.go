package main

import (
	"fmt"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/bank"
)

// A caller goes round every gate. No call may pass, anywhere, sooner than it has been told. Near the end of a wait, or while regions pass fractions of a call around, it is told only to retry.
func TestASlowBucketThatIsEmptyEverywhereSaysForHowLong(t *testing.T) {
	for _, gates := range [][]int{{2}, {2, 2, 2, 2, 2}} {
		for l, least := range map[limit]int{bucket(1000, 24*time.Hour, 100): 95, bucket(60, time.Hour, 20): 90, bucket(6, time.Minute, 30): 10, bucket(60, time.Minute, 20): 0} {
			t.Run(fmt.Sprint(len(gates), " ", l), func(t *testing.T) {
				r := story(gates, l)
				var notBefore time.Duration
				reached := 0
				const calls, last = 600, 100
				for i := range calls {
					c := &bank.Charge{Items: []bank.Item{{Account: r.accounts[0][0], Cost: 1, Limit: l.units}}}
					r.seated[i%len(gates)][i/len(gates)%2].charge(c, func(bool) {
						if c.Outcome == bank.Paid && r.now < notBefore {
							t.Errorf("call %d passes %v before another was told that one could", i, notBefore-r.now)
						} else if c.Outcome == bank.Reached {
							notBefore = max(notBefore, r.now+c.RetryIn)
							if i >= calls-last {
								reached++
							}
						}
					})
					r.runFor(100 * time.Millisecond)
				}
				if reached < least {
					t.Errorf("only %d of the last %d calls were told that the limit is reached", reached, last)
				}
			})
		}
	}
}
