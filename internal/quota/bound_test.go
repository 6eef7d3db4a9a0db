package quota_test

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/tuning"
)

// Package safety attacks the bound with faults. Here nothing fails, but tenants call at twice their limits,
// so every unit is traded and spent. play panics if a window is overspent.
func TestTenantsOverTheirLimitsOverspendNoWindow(t *testing.T) {
	for _, where := range []place{home, skewed, even, moving, clumps} {
		tenants, _ := plans(10_000, where)
		for i := range tenants {
			tenants[i].rate = 2 * float64(tenants[i].limit)
		}
		if got := play(tenants, 2, &tuning.Default, 5*time.Second, 15*time.Second).percent(); got < 90 {
			t.Errorf("%s: they got only %.1f%% of what a central counter allows, so few windows were full", where, got)
		}
	}
}
