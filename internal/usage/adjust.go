package usage

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/tollgate/tollgate/internal/sys/clock"
)

// A settlement may come to any gate of a region, so it names its tenant and not a number. It counts in the hour in which it is made,
// since the bill for the hour of its call may already have been read.

// adjustments are what some tenants' calls have cost beyond what they were counted as, or short of that.
type adjustments struct {
	mu   sync.Mutex
	rows map[string]*adjustment // by the hour, in hourBytes, and then the name
	// meters has the names that have been kept apart, by tenant.
	meters map[string][]string
	_      [40]byte
}

const hourBytes = 4

type adjustment struct {
	Tally
	hint uint32
}

// keepsApart reports whether a meter is among a tenant's first MaxMeters.
func (all *adjustments) keepsApart(tenant, meter []byte) bool {
	names := all.meters[string(tenant)]
	if slices.Contains(names, string(meter)) {
		return true
	} else if len(names) == MaxMeters {
		return false
	}
	if all.meters == nil {
		all.meters = map[string][]string{}
	}
	all.meters[string(tenant)] = append(names, string(meter))
	return true
}

// Adjust adds to the units of a tenant, or of one of its meters, or takes from them.
func (m *Meter) Adjust(tenant, meter []byte, units int64, wall clock.UnixNanos) {
	var room [hourBytes + maxRowName]byte
	name := append(binary.BigEndian.AppendUint32(room[:0], uint32(HourOf(wall))), tenant...)
	if len(meter) > 0 {
		name = append(append(name, meterMark...), meter...)
	}
	spread := 0
	for _, b := range tenant {
		spread += int(b)
	}
	all := &m.adjustments[spread%len(m.adjustments)]
	all.mu.Lock()
	defer all.mu.Unlock()
	a := all.rows[string(name)]
	if a == nil && len(meter) > 0 && !all.keepsApart(tenant, meter) {
		name = append(name[:len(name)-len(meter)], OtherMeters...)
		a = all.rows[string(name)]
	}
	if a == nil {
		if a = new(adjustment); all.rows == nil {
			all.rows = map[string]*adjustment{}
		}
		all.rows[string(name)] = a
	}
	a.extra, a.refunded = a.extra+uint64(max(units, 0)), a.refunded+uint64(max(-units, 0))
}

// drainAdjustments keeps the rows that are in use, since they are likely to be again.
func (m *Meter) drainAdjustments(visit func([]Taken)) {
	var taken []Taken
	for i := range m.adjustments {
		all := &m.adjustments[i]
		all.mu.Lock()
		for row, a := range all.rows {
			if a.Tally == (Tally{}) {
				delete(all.rows, row)
			} else {
				taken, a.Tally = append(taken, Taken{Hour: Hour(binary.BigEndian.Uint32([]byte(row))), Tenant: row[hourBytes:], Tally: a.Tally, Hint: &a.hint}), Tally{}
			}
		}
		all.mu.Unlock()
	}
	for ; len(taken) > 0; taken = taken[min(len(taken), TakenAtOnce):] {
		visit(taken[:min(len(taken), TakenAtOnce)])
	}
}
