package limiter

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/quota/grant"
)

func TestAHungHolderHoldsUpNoCallAndNoScrape(t *testing.T) {
	t.Parallel()
	q := newBench(t, config.Gate{}).quota
	q.mu.Lock()
	late := time.AfterFunc(20*time.Second, q.mu.Unlock)
	q.Await([]grant.Lack{}, time.After(Timeout))
	q.Collect(func(*prometheus.Desc, uint64, ...string) {}, func(*prometheus.Desc, float64, ...string) {})
	if !late.Stop() {
		t.Fatal("they waited for the holder")
	}
	q.mu.Unlock()
}
