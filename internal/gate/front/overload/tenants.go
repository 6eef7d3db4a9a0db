package overload

import (
	"hash/maphash"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tollgate/tollgate/internal/policy"
)

const (
	remembered = 1 << 15 // credentials, in 256 KiB
	samples    = 128     // from which tenants are ranked
)

// A tenant is a hash of a tenant's id.
type tenant uint32

// unknown stands for the tenant of a credential that is not remembered. Its calls are ordinary.
const unknown tenant = 0

// Tenants tells whose a call is without looking its key up, which would cost a large part of a decision, and knows who
// sends most. It remembers the credentials of calls that were decided under pressure. A key's tag would not do, since
// anybody can write another tenant's. One serves all of a listener's Shedders.
type Tenants struct {
	seed    maphash.Seed
	owners  [remembered]atomic.Uint64 // the high half of a credential's hash, and its tenant
	busiest atomic.Pointer[busiest]
	work    workClock

	mu     sync.Mutex // guards recent
	recent []tenant   // of the calls sampled since the last ranking
}

// NewTenants returns one that knows nobody.
func NewTenants() *Tenants {
	t := &Tenants{seed: maphash.MakeSeed()}
	t.busiest.Store(new(busiest))
	return t
}

func (t *Tenants) of(credential []byte) tenant {
	hash := maphash.Bytes(t.seed, credential)
	if entry := t.owners[hash%remembered].Load(); entry>>32 == hash>>32 {
		return tenant(entry)
	}
	return unknown
}

func (t *Tenants) learn(credential []byte, v *policy.Verdict) {
	id := v.Tenant
	switch v.Reason.Status() {
	case http.StatusBadRequest, http.StatusServiceUnavailable: // the key may not have been looked up
		return
	case http.StatusUnauthorized: // these count as one tenant, so that a revoked key cannot have its owner's calls shed
		id = ""
	}
	hash, owner := maphash.Bytes(t.seed, credential), max(tenant(maphash.String(t.seed, id)), unknown+1)
	slot, entry := &t.owners[hash%remembered], hash>>32<<32|uint64(owner)
	if slot.Load() != entry { // a store would take the line from other cores
		slot.Store(entry)
	}
}

func (t *Tenants) sample(sender tenant) {
	if !t.mu.TryLock() { // another sample will do as well
		return
	}
	defer t.mu.Unlock()
	if t.recent = append(t.recent, sender); len(t.recent) == samples {
		t.busiest.Store(busiestOf(t.recent))
		t.recent = t.recent[:0]
	}
}

// busiest lists the tenants that are not ordinary.
type busiest []ranked

type ranked struct {
	tenant tenant
	rank   rank
}

// busiestOf ranks the senders of some calls, which it sorts.
func busiestOf(senders []tenant) *busiest {
	var b busiest
	slices.Sort(senders)
	for first, next := 0, 0; first < len(senders); first = next {
		for next < len(senders) && senders[next] == senders[first] {
			next++
		}
		switch calls := next - first; {
		case senders[first] == unknown:
		case calls >= len(senders)/2:
			b = append(b, ranked{senders[first], flooding})
		case calls >= len(senders)/8:
			b = append(b, ranked{senders[first], heavy})
		}
	}
	return &b
}

func (b *busiest) rankOf(t tenant) rank {
	for _, r := range *b {
		if r.tenant == t {
			return r.rank
		}
	}
	return ordinary
}
