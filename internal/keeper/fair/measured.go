package fair

import "time"

// A write is admitted by an estimate of its cost, and an estimate can be wrong in ways that nobody has
// thought of. So every keeper also measures what each tenant's command takes to apply, whichever keeper
// sent it, and holds back edits until that time has been earned. The class TenantRevocation is never held back.
//
// The charge comes after the work. So it ends an attack within a round trip, but does not take back what was admitted by then.

const (
	// tenantsRate is how much of each second a keeper may spend applying the commands of all tenants together.
	tenantsRate = 500 * ms
	// tenantsBurst is how far all tenants together may run ahead of that.
	tenantsBurst = 2 * TenantBurst
)

// measured says when the time that tenants' commands really took will have been earned. The line's lock guards it.
type measured struct {
	byTenant map[string]time.Time // at tenantRate
	all      time.Time            // at tenantsRate
}

// Applied charges a tenant for the time that this keeper took to apply one of its commands.
// The charge counts from when the command was logged, so a keeper that replays old commands holds nobody back.
func (q *Queue) Applied(tenant string, logged time.Time, took time.Duration) {
	l := q.lines[TenantEdit]
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	from := now.Add(-max(now.Sub(logged), 0))
	m := &l.measured
	m.byTenant[tenant] = later(m.byTenant[tenant], from).Add(timeToEarn(took))
	m.all = later(m.all, from).Add(took * time.Second / tenantsRate)
}

// AppliedRevocation is called besides Applied if the command only revoked keys. Large revocations
// are held back by the time that revocations have taken, and never by that of edits.
func (q *Queue) AppliedRevocation(logged time.Time, took time.Duration) {
	l := q.lines[TenantLargeRevocation]
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	l.measured.all = later(l.measured.all, now.Add(-max(now.Sub(logged), 0))).Add(took * time.Second / tenantsRate)
}

// tenantMayWrite returns the time from which a tenant is within its burst.
func (m *measured) tenantMayWrite(tenant string) time.Time {
	return m.byTenant[tenant].Add(-timeToEarn(TenantBurst))
}

// holdsBack reports whether a tenant, or all tenants together, have taken too much time for an edit to go now.
func (m *measured) holdsBack(tenant string, now time.Time) bool {
	return m.tenantMayWrite(tenant).After(now) || m.all.Sub(now) > tenantsBurst*time.Second/tenantsRate
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
