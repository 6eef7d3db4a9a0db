package subject

import (
	"fmt"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/grant"
)

func TestANewRateHoldsFromItsEditThoughNoCallComes(t *testing.T) {
	for _, rates := range [][]uint64{{600, 6}, {6, 600}, {600, 6, 600}} {
		t.Run(fmt.Sprint(rates), func(t *testing.T) {
			r := newRegion(t, 1)
			id, gained := r.limit(perKey("acme", rates[0], 60, 1000)), 0
			r.mustSpend(1000, grant.Reached, item(id, 1))
			for _, rate := range rates {
				r.put(id, perKey("acme", rate, 60, 1000))
				r.run(30 * time.Second)
				gained += int(rate / 2)
			}
			r.mustSpend(gained, grant.Reached, item(id, 1))
		})
	}
}

func TestARateThatIsLoweredWhileItsGateIsDownHolds(t *testing.T) {
	r := newRegion(t, 1)
	id := r.limit(perKey("acme", 600, 60, 1000))
	r.mustSpend(1000, grant.Reached, item(id, 1))
	disk := r.gates[0].bequeath()
	r.put(id, perKey("acme", 6, 60, 1000))
	r.run(30 * time.Second)
	if err := r.start("eu/again").inherit(disk); err != nil {
		t.Fatal(err)
	}
	r.run(31 * time.Second)
	r.mustSpend(6, grant.Reached, item(id, 1))
}
