package policy

import (
	"errors"
	"maps"
	"sync"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy/rules"
)

// A slow machine can take longer over one edit of rules than a lease lasts. It may then move on to the edit's version without some
// tenants' changes of rules, and make those afterwards, a few at a time, between later updates. Until it has made all of a tenant's,
// it judges no call by that tenant's rules. So every answer is still the one that its version gives, and only those tenants' calls are refused.
//
// A change of the rules for all tenants is never postponed, since no call could be allowed without it.

// ErrRulesPostponed is the fault of a call whose tenant's rules are not yet those of the policy's version. Its reason is Overloaded.
var ErrRulesPostponed = errors.New("this gate is still applying a large edit of the tenant's rules")

const (
	// maxPostponedBytes is about one of the largest edits. Beyond it the next update waits, or a machine that never catches up would run out of memory.
	maxPostponedBytes = 4 << 20
	// catchUpBytes is how much CatchUp does at once. Later updates wait for that.
	catchUpBytes = 16 << 10
)

// postponed holds the changes of rules that are still to be made. Policy.writer guards all but catchingUp.
type postponed struct {
	catchingUp sync.Mutex // held throughout CatchUp, and taken before Policy.writer

	changes  []*tollgatev1.Change // oldest first
	compiled []*rules.Rule        // one for each; nil where that is still to do
	ofTenant map[string]int       // how many each tenant has, if any
	bytes    int
}

// ruleTenant returns the tenant whose own rules a change is of. It is empty for any other change.
func ruleTenant(c *tollgatev1.Change) string {
	if r := c.GetPutRule(); r != nil {
		return r.GetTenant()
	}
	return c.GetDeleteRule().GetTenant()
}

func sizeOf(c *tollgatev1.Change) int {
	const overhead = 128
	return overhead + len(c.GetPutRule().GetCedar())
}

// mustWait reports whether a change is to be postponed, because the draft is late or an earlier one of its tenant's has been.
// Several goroutines may call it at once.
func (d *draft) mustWait(c *tollgatev1.Change) bool {
	tenant := ruleTenant(c)
	return tenant != "" && d.postponed != nil && (d.postponed.ofTenant[tenant] > 0 || d.late != nil && d.late())
}

func (d *draft) postpone(c *tollgatev1.Change, compiled *rules.Rule) {
	q, tenant := d.postponed, ruleTenant(c)
	if q.ofTenant == nil {
		q.ofTenant = map[string]int{}
	}
	if q.ofTenant[tenant]++; q.ofTenant[tenant] == 1 {
		if !d.ownsUnready {
			d.unready, d.ownsUnready = cloneSet(d.unready), true
		}
		d.unready[d.tenantNumber(tenant)] = true
	}
	if !d.keepsCompiled {
		compiled = nil
	}
	q.changes, q.compiled, q.bytes = append(q.changes, c), append(q.compiled, compiled), q.bytes+sizeOf(c)
}

func cloneSet(set map[uint32]bool) map[uint32]bool {
	clone := make(map[uint32]bool, len(set))
	maps.Copy(clone, set)
	return clone
}

// ApplyInTime is Apply for a caller that has a deadline. Once late returns true, which any goroutine may ask it, tenants' changes of rules
// are postponed. If it reports that the policy has fallen behind, the caller must see to it that CatchUp is called until no more is left.
func (p *Policy) ApplyInTime(u *nodev1.Update, late func() bool) (fellBehind bool, err error) {
	p.writer.Lock()
	defer p.writer.Unlock()
	for more := true; more && p.postponed.bytes > maxPostponedBytes; {
		p.writer.Unlock()
		more = p.CatchUp()
		p.writer.Lock()
	}
	wasBehind := len(p.postponed.changes) > 0
	err = p.apply(Part{Update: u, late: late})
	return !wasBehind && len(p.postponed.changes) > 0, err
}

// CatchUp makes a few of the changes that have been postponed, and reports whether any are left. It may run beside Apply.
func (p *Policy) CatchUp() (more bool) {
	q := &p.postponed
	q.catchingUp.Lock()
	defer q.catchingUp.Unlock()
	p.writer.Lock()
	n, bytes := 0, 0
	for ; n < len(q.changes) && bytes < catchUpBytes; n++ {
		bytes += sizeOf(q.changes[n])
	}
	changes, compiled := q.changes[:n:n], append([]*rules.Rule(nil), q.compiled[:n]...)
	p.writer.Unlock()
	for i, c := range changes {
		if r := c.GetPutRule(); r != nil && compiled[i] == nil {
			compiled[i] = compileRule(r)
		}
	}

	p.writer.Lock()
	defer p.writer.Unlock()
	next, err := p.draft(Part{Update: &nodev1.Update{Version: p.Version(), LogTime: p.logTime, Changes: changes}, compiled: compiled, overdue: true})
	if err != nil { // the policy is closed
		return false
	}
	next.unready = cloneSet(next.unready)
	for _, c := range changes {
		tenant := ruleTenant(c)
		if q.ofTenant[tenant]--; q.ofTenant[tenant] == 0 {
			delete(q.ofTenant, tenant)
			delete(next.unready, p.names.numberOf(tenant))
		}
	}
	clear(q.compiled[:n])
	if q.changes, q.compiled, q.bytes = q.changes[n:], q.compiled[n:], q.bytes-bytes; len(q.changes) == 0 {
		q.changes, q.compiled, next.unready = nil, nil, nil
	}
	p.view.Store(next)
	p.flushPatch(next)
	return len(q.changes) > 0
}
