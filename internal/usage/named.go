package usage

import (
	"bytes"
	"cmp"
	"strings"
	"sync/atomic"

	"github.com/tollgate/tollgate/api/cost"
	"github.com/tollgate/tollgate/internal/policy"
)

// A named meter is counted as if it were one more tenant, whose calls are those that named it, and whose units are what they said.
// So its row takes the same way from a gate to a bill as any other, with the same promises.

const (
	// meterMark is in no tenant's id. In the name of a row it parts the tenant from the meter.
	meterMark = "\x00"
	// maxRowName is the longest name of a row.
	maxRowName = policy.MaxName + len(meterMark) + cost.MaxName

	// MaxMeters is how many meters of a tenant one Meter keeps apart. An API that made a name up for each call would otherwise fill every disk.
	MaxMeters = 64
	// OtherMeters stands for all the rest. No call can name it.
	OtherMeters = "*"
)

// MeterRow returns the name of the row of a tenant's meter.
func MeterRow(tenant, meter string) string { return tenant + meterMark + meter }

// SplitRowName returns whose a row is. The meter is empty for the row of the tenant's calls.
func SplitRowName(name string) (tenant, meter string) {
	tenant, meter, _ = strings.Cut(name, meterMark)
	return tenant, meter
}

// TenantOfRow is SplitRowName for the tenant alone.
func TenantOfRow(name []byte) []byte {
	tenant, _, _ := bytes.Cut(name, []byte(meterMark))
	return tenant
}

// namedLines are the counts of one meter of one tenant. Only those change once others can see them.
type namedLines struct {
	lines      [2]line // as in a chunk
	meter, row string
	place      int         // among its tenant's, from zero
	older      *namedLines // of the same tenant
	// next is the one that was made before it for any tenant. It is set before the drainer can find this one.
	next *namedLines
}

// countMeters counts the named items of an allowed call.
func (m *Meter) countMeters(v *policy.Verdict, c *chunk, hour Hour) {
	for _, item := range v.Meters {
		l := &m.named(c, v.TenantNumber, v.Tenant, item.Name).lines[hour&1]
		if item.Units > 1 {
			l.extra.Add(uint64(item.Units - 1))
		}
		l.calls[columns[policy.Allowed]].Add(1)
	}
}

// named returns the lines of a tenant's meter, and makes them at its first use.
func (m *Meter) named(c *chunk, number uint32, tenant string, meter []byte) *namedLines {
	newest := &c.meters[number%chunkTenants]
	for {
		head := newest.Load()
		for n := head; n != nil; n = n.older {
			if n.meter == string(meter) {
				return n
			}
		}
		made := &namedLines{meter: string(meter), older: head}
		if head != nil {
			made.place = head.place + 1
		}
		if made.place > MaxMeters {
			return head
		} else if made.place == MaxMeters {
			made.meter = OtherMeters
		}
		// The drainer must have them before any call can count in them. If another call wins the race, they stay empty.
		made.row = MeterRow(tenant, made.meter)
		if link(&m.lastNamed, made); newest.CompareAndSwap(head, made) {
			return made
		}
	}
}

func link(last *atomic.Pointer[namedLines], n *namedLines) {
	for n.next = last.Load(); !last.CompareAndSwap(n.next, n); {
		n.next = last.Load()
	}
}

// drainNamed is the part of a drain for one hour's meters.
func (m *Meter) drainNamed(hour Hour, wasIdle bool, batch *[TakenAtOnce]Taken, visit func([]Taken)) {
	size := 0
	for n := m.lastNamed.Load(); n != nil; n = n.next {
		if l, t := &n.lines[hour&1], &batch[size]; l.take(&t.Tally) {
			if wasIdle { // as for a tenant's line
				hour = cmp.Or(Hour(m.hours[hour&1].Load()), hour)
			}
			t.Hour, t.Tenant, t.Hint = hour, n.row, &l.hint
			if size++; size == TakenAtOnce {
				visit(batch[:])
				size = 0
			}
		}
	}
	visit(batch[:size])
}
