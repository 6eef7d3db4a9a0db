package archive

import (
	"context"
	"maps"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/usage"
	"github.com/tollgate/tollgate/internal/wire/link"
)

// A gate keeps sending interims: the rows of its next parts, as they stand so far. They only wait here until the parts themselves come.
// If the lane ends first, the gate may have crashed, and they are saved as items (items.go). The log is not told that it has those
// parts, so it still takes them if they turn up. A bill then counts the part in place of its interim, so nothing rests on the gate's being dead.

// These bound the memory and the cores that one certificate's interims take. They suit forty gates at 100,000 calls a second each.
const maxInterimBytes, interimCores = 256 << 20, 0.5

// An interimLane has what one lane has brought, of the parts that this keeper lacks.
type interimLane struct {
	gate  gateStart // its start is that of the last interim
	from  *sender
	parts []heldPart // in the order in which they came
}

func (a *Archive) serveInterims(_ context.Context, conn *link.Conn) {
	conn.LimitMessages(maxReportBytes)
	lane := a.inbox.openLane(conn.Peer().Name, conn.Certificate().Name)
	defer a.inbox.endLane(lane)
	conn.ReadAt(lane.from.interimPace)
	if conn.Send(a.ticket()) != nil {
		return
	}
	for p := new(nodev1.UsagePart); conn.Recv(p) == nil; p = new(nodev1.UsagePart) {
		a.inbox.holdInterim(lane, p)
	}
}

func (in *inbox) openLane(gate, certificate string) *interimLane {
	in.mu.Lock()
	defer in.mu.Unlock()
	lane := &interimLane{gate: gateStart{name: gate}, from: in.sender(certificate)}
	in.lanes[lane] = true
	return lane
}

// holdInterim may leave one out, since any later one of the same tenant makes up for that.
func (in *inbox) holdInterim(lane *interimLane, p *nodev1.UsagePart) {
	in.mu.Lock()
	defer in.mu.Unlock()
	part := heldPart{UsagePart: p, from: lane.from}
	if lane.gate.start = p.Stream; isTimely(p.Hour, in.Clock.Now().Wall) && lane.from.interimBytes+part.size() <= maxInterimBytes {
		lane.from.interimBytes += part.size()
		lane.parts = append(lane.parts, part)
	}
}

// dropInterims lets go of those whose parts are held here or entered. The caller holds mu.
func (in *inbox) dropInterims(entered func(stream uint64) uint64) {
	upTo := map[uint64]uint64{}
	isReplaced := func(p heldPart) bool {
		if _, known := upTo[p.Stream]; !known {
			upTo[p.Stream] = in.heldUpTo(p.Stream, entered(p.Stream))
		}
		return p.Number <= upTo[p.Stream]
	}
	for lane := range in.lanes {
		lane.parts = dropWhere(lane.parts, isReplaced)
	}
	for gate, parts := range in.orphans {
		if in.orphans[gate] = dropWhere(parts, isReplaced); len(in.orphans[gate]) == 0 {
			delete(in.orphans, gate)
		}
	}
}

func dropWhere(interims []heldPart, drop func(heldPart) bool) []heldPart {
	return slices.DeleteFunc(interims, func(p heldPart) bool {
		isDropped := drop(p)
		if isDropped {
			p.from.interimBytes -= p.size()
		}
		return isDropped
	})
}

// endLane makes orphans of a lane's interims: one for each part, which the next turn saves.
func (in *inbox) endLane(lane *interimLane) {
	in.mu.Lock()
	parts := slices.Clone(lane.parts)
	in.mu.Unlock()
	merged, size := mergeInterims(parts), 0
	for _, p := range merged {
		size += p.size()
	}

	in.mu.Lock()
	defer in.mu.Unlock()
	delete(in.lanes, lane)
	dropWhere(lane.parts, func(heldPart) bool { return true })
	if size > 0 && !in.closed && lane.from.orphanBytes.AllowN(time.Now(), max(size, leastUntimelyBytes)) {
		lane.from.interimBytes += size
		in.orphans[lane.gate] = append(in.orphans[lane.gate], merged...)
		in.dropInterims(func(uint64) uint64 { return 0 })
	}
	in.writer.hurry() // its gate's death may be waiting
}

// mergeInterims keeps the latest counts of each row.
func mergeInterims(interims []heldPart) (merged []heldPart) {
	type partID struct {
		stream, number uint64
		hour           int64
	}
	latest := map[partID]map[string]usage.Counts{}
	for _, p := range interims {
		id := partID{p.Stream, p.Number, p.Hour}
		if latest[id] == nil {
			latest[id] = map[string]usage.Counts{}
		}
		_ = usage.ReadRows(p.Rows, func(tenant []byte, c usage.Counts) { latest[id][string(tenant)] = c }) // any rows at all are safe to bill
	}
	for id, rows := range latest {
		p := &nodev1.UsagePart{Stream: id.stream, Number: id.number, Hour: id.hour}
		for tenant, c := range rows {
			p.Rows = usage.AppendRow(p.Rows, tenant, c)
		}
		merged = append(merged, heldPart{UsagePart: p, from: interims[0].from})
	}
	return merged
}

// interimsLeft returns the orphans that are still needed, and the starts whose lanes may yet leave some.
func (in *inbox) interimsLeft(v *store.View) (orphans map[gateStart][]heldPart, linked map[gateStart]bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.dropInterims(v.UsageEntered)
	orphans, linked = maps.Clone(in.orphans), map[gateStart]bool{}
	for gate, parts := range orphans {
		orphans[gate] = slices.Clone(parts)
	}
	for lane := range in.lanes {
		linked[lane.gate] = true
	}
	return orphans, linked
}

// savedOrphans lets go of those that a turn has entered.
func (in *inbox) savedOrphans(saved map[*nodev1.UsagePart]bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for gate, parts := range in.orphans {
		if in.orphans[gate] = dropWhere(parts, func(p heldPart) bool { return saved[p.UsagePart] }); len(in.orphans[gate]) == 0 {
			delete(in.orphans, gate)
		}
	}
}

// addOrphans adds as many as there is room for. Their sheets list no runs, or a log that adopted those would take the parts for entered.
func (w *writer) addOrphans(t *turn, orphans map[gateStart][]heldPart) {
	for gate, parts := range orphans {
		for _, p := range parts {
			if t.itemBytes > maxItemBytes {
				t.unfinished[gate] = true
				continue
			}
			t.orphans[p.UsagePart], t.itemBytes = true, t.itemBytes+p.size()
			rows, tenants, _ := w.intake.rowsOf(p.Hour, p.Rows) // without room for strangers, it gives the rows before them
			items := itemsOf(p, rows, tenants)
			for _, at := range [...]period{{hourSheet, p.Hour, itemized}, {daySheet, p.Hour / 24, itemized}} {
				if !key(at).expired(w.Settled()) {
					w.sheetIn(t, at).addItems(items)
				}
			}
		}
	}
}
