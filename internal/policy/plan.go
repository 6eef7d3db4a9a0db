package policy

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// A gate knows a plan only by its slots (see nodev1.Slot). Among a tenant's limits, an entry for a slot holds just
// the tenant's account, the name and the slot's number. All else is in the view, so an edit of the plan
// rewrites no tenant. Several entries may have one name, and the keeper sees to it that at most one is in force.

// slotLimit returns the entry for a tenant's account of a slot. It charges no method, and has the slot's number for a key.
func slotLimit(slot, account uint32, name string) limits {
	b := make([]byte, limitHeader, limitHeader+len(name)+4)
	binary.LittleEndian.PutUint32(b, account)
	binary.LittleEndian.PutUint16(b[6:], uint16(len(name)))
	b[8] = 4
	return sized(binary.LittleEndian.AppendUint32(append(b, name...), slot))
}

func (l limits) isOfSlot() bool { return l.head().methods() == 0 }

func (l limits) slot() uint32 {
	return binary.LittleEndian.Uint32([]byte(l[limitHeader+l.head().nameSize():][:4]))
}

// A slot is a plan's limit as a view holds it.
type slot struct {
	limit   limits // with no account
	inForce bool
}

// putSlots edits the slots of the draft. Readers may be looking at the old ones, so it copies them.
func (d *draft) putSlots(slots []*nodev1.Slot) {
	if len(slots) > 0 {
		d.slots = slices.Clone(d.slots)
	}
	for _, s := range slots {
		d.slots = append(d.slots, make([]slot, max(int(s.Number)+1-len(d.slots), 0))...)
		d.slots[s.Number] = slot{newLimit(s.Limit, 0), s.Closes == 0}
	}
}

// putPlanAccounts replaces all of a tenant's entries for slots.
func (d *draft) putPlanAccounts(p *nodev1.PlanAccounts) {
	t := d.edit(p.Tenant)
	var entries []limits
	for l := t.limits; l != ""; l = l.rest() {
		if !l.isOfSlot() {
			entries = append(entries, l[:len(l)-len(l.rest())])
		}
	}
	for i, number := range p.Slots {
		// A gate that began with a snapshot has never heard of a slot that was removed and tidied away.
		if int(number) < len(d.slots) && d.slots[number].limit != "" {
			entries = append(entries, slotLimit(number, p.Accounts[i], d.slots[number].limit.name()))
		}
	}
	slices.SortStableFunc(entries, func(a, b limits) int { return strings.Compare(a.name(), b.name()) })
	var joined strings.Builder
	for _, entry := range entries {
		joined.WriteString(string(entry))
	}
	t.limits = limits(joined.String())
}

// MaxSlot is the highest number that a slot may have. A gate keeps 24 bytes for every slot that there has been.
const MaxSlot = 1 << 20

func checkPlans(u *nodev1.Update) error {
	if slices.ContainsFunc(u.GetSlots(), func(s *nodev1.Slot) bool { return s.GetNumber() > MaxSlot }) {
		return errors.New("the number of a plan's slot is too high")
	}
	if slices.ContainsFunc(u.GetPlanAccounts(), func(p *nodev1.PlanAccounts) bool { return len(p.GetSlots()) != len(p.GetAccounts()) }) {
		return errors.New("its columns of plans' accounts differ in length")
	}
	return nil
}

// MaxPlanLimits is how many limits a plan may have. Each is an account for every tenant on the plan, in every gate.
const MaxPlanLimits = 32

func validPlan(p *tollgatev1.Plan) error {
	if err := validName("id", p.GetId()); err != nil {
		return err
	}
	if len(p.GetLimits()) > MaxPlanLimits {
		return fmt.Errorf("limits: there are %d, and a plan has at most %d", len(p.Limits), MaxPlanLimits)
	}
	for i, l := range p.GetLimits() {
		err := first(validLimitName(l.GetName()), validTerms(l))
		switch {
		case l.GetEnvoy() != nil:
			err = errors.New("envoy: a domain is one tenant, so give that tenant a limit of its own")
		case l.GetTenant() != "":
			err = errors.New("tenant: leave it out, since each tenant on the plan has the limit for itself")
		case l.GetKey() != "":
			err = errors.New("key: a key belongs to one tenant, so give that tenant a limit of its own")
		case slices.ContainsFunc(p.Limits[:i], func(earlier *tollgatev1.Limit) bool { return earlier.GetName() == l.GetName() }):
			err = fmt.Errorf("name: the plan already has a limit %q", l.GetName())
		}
		if err != nil {
			return fmt.Errorf("limits[%d].%w", i, err)
		}
	}
	return nil
}

func validTenantPlan(t *tollgatev1.Tenant) error {
	if t.GetPlan() == "" {
		return nil
	}
	return validName("plan", t.GetPlan())
}
