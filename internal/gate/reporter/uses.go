package reporter

import (
	"slices"
	"sync"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/usage"
)

// keyUsesInReport take less than the largest report that a keeper accepts.
const keyUsesInReport = 250_000

// keptUses are reports of last uses that no policy has any more, and that have yet to join the queue.
type keptUses struct {
	mu      sync.Mutex // guards reports
	reports []*nodev1.UsageReport
}

func (k *keptUses) take(most int) []*nodev1.UsageReport {
	k.mu.Lock()
	defer k.mu.Unlock()
	taken := slices.Clone(k.reports[:min(most, len(k.reports))])
	k.reports = slices.Delete(k.reports, 0, len(taken))
	return taken
}

// KeepUses takes every unreported use from a policy that decides no more calls. Any goroutine may call it.
func (r *Reporter) KeepUses(p *policy.Policy) { r.keepUses(p, false) }

// keepUses also takes the uses that were reported today, if again is set.
func (r *Reporter) keepUses(p *policy.Policy, again bool) {
	var uses []byte
	time.Sleep(policy.UsesPausedFor(r.clock.Now().Wall))
	wall := r.clock.Now().Wall
	p.TakeUses(new(policy.UseCursor), 1<<30, wall+int64(policy.UsesPausedFor(wall)), again, appendUseTo(&uses))
	r.kept.mu.Lock()
	defer r.kept.mu.Unlock()
	for some := range slices.Chunk(uses, keyUsesInReport*usage.KeyUseSize) {
		r.kept.reports = append(r.kept.reports, &nodev1.UsageReport{KeyUses: some})
	}
}

func appendUseTo(uses *[]byte) func(policy.KeyID, int64) {
	return func(key policy.KeyID, day int64) {
		use := usage.NewKeyUse(key, usage.Day(day))
		*uses = append(*uses, use[:]...)
	}
}
