package reporter

import (
	"context"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/sys/prefetch"
	"github.com/tollgate/tollgate/internal/usage"
	"github.com/tollgate/tollgate/internal/wire/link"
)

// A round's parts are open for up to 14 s before they are sealed. So that a crash does not lose those calls, the gate keeps telling
// its keeper how the open parts stand. The keeper bills such an interim only until it has the part itself (archive/interim.go).
// That counts no call twice as long as a row that an interim has named is sealed in that very part, with counts that are no lower.

// interimEvery leaves a quarter of a second for sending, within the second that a crash may lose. Each interim costs a look at every tenant.
const interimEvery = 750 * time.Millisecond

// openParts has the counts that are to be the next parts of this start's stream, in that order.
type openParts struct {
	parts  []openPart
	rows   []openRow
	places map[tenantHour]uint32 // in rows

	// How many bytes were last packed of the changed rows, and of all. Growing to that from nothing made a quarter of a gate's garbage.
	changedBytes, allBytes int
}

type openPart struct {
	hour  usage.Hour
	bytes int // the most that its rows can take
}

type openRow struct {
	tenant string
	counts usage.Counts
	part   int // never changes
}

// add returns the row as it now stands. hint is where the row may be, which saves two thirds of the look-ups, and is set to where it is.
func (o *openParts) add(at tenantHour, more usage.Counts, hint *uint32) *openRow {
	if int(*hint) >= len(o.rows) || o.rows[*hint].tenant != at.tenant || o.parts[o.rows[*hint].part].hour != at.hour {
		*hint = o.placeOf(at)
	}
	row := &o.rows[*hint]
	row.counts.Add(more)
	return row
}

func (o *openParts) placeOf(at tenantHour) uint32 {
	place, found := o.places[at]
	if !found {
		part := slices.IndexFunc(o.parts, func(p openPart) bool { return p.hour == at.hour && p.bytes < reportBytes })
		if part < 0 {
			part, o.parts = len(o.parts), append(o.parts, openPart{hour: at.hour})
		}
		o.parts[part].bytes += len(at.tenant) + countsBytes
		place, o.rows = uint32(len(o.rows)), append(o.rows, openRow{tenant: at.tenant, part: part})
		o.places[at] = place
	}
	return place
}

// pack adds a row to its part, in a list that has a place for each of the open ones. The list's rows are likely to take so many bytes.
func (o *openParts) pack(parts []*nodev1.UsagePart, row *openRow, likely int) []*nodev1.UsagePart {
	for len(parts) <= row.part {
		room := make([]byte, 0, min(likely*9/8/len(o.parts), reportBytes))
		parts = append(parts, &nodev1.UsagePart{Hour: int64(o.parts[len(parts)].hour), Rows: room})
	}
	parts[row.part].Rows = usage.AppendRow(parts[row.part].Rows, row.tenant, row.counts)
	return parts
}

func (o *openParts) packAll() (parts []*nodev1.UsagePart) {
	for i := range o.rows {
		parts = o.pack(parts, &o.rows[i], o.allBytes)
	}
	o.allBytes = bytesIn(parts)
	return parts
}

func bytesIn(parts []*nodev1.UsagePart) (n int) {
	for _, p := range parts {
		n += len(p.Rows)
	}
	return n
}

// seal returns the parts, which have no numbers yet, and begins afresh.
func (o *openParts) seal() []*nodev1.UsagePart {
	parts := o.packAll()
	o.parts, o.rows = o.parts[:0], o.rows[:0]
	clear(o.places)
	return parts
}

// mayOpenParts reports whether new counts go in open parts. Otherwise they add up in unreported. The caller holds counting.
func (r *Reporter) mayOpenParts() bool {
	return len(r.open.rows) > 0 || len(r.unreported) == 0 && !r.backlog.isFull()
}

// drainToOpenParts passes on each row that it has changed. The caller holds counting.
func (r *Reporter) drainToOpenParts(now clock.Instant, isThorough bool, changed func(*openRow)) {
	var names, rows [usage.TakenAtOnce]prefetch.Address
	r.gate.Meters().DrainBatches(now, isThorough, func(batch []usage.Taken) {
		for i := range batch {
			if names[i] = prefetch.In(batch[i].Tenant, 0); int(*batch[i].Hint) < len(r.open.rows) {
				rows[i] = prefetch.At(&r.open.rows[*batch[i].Hint])
			}
		}
		prefetch.Each(names[:len(batch)], 1)
		prefetch.Each(rows[:len(batch)], 1)
		for i := range batch {
			t := &batch[i]
			changed(r.open.add(tenantHour{t.Tenant, t.Hour}, r.noteRefusals(t.Tenant, &t.Tally), t.Hint))
		}
	})
}

// interim empties the meters into the open parts. It returns the rows that have changed, or all of them, under their parts' numbers.
func (r *Reporter) interim(all bool) (parts []*nodev1.UsagePart) {
	r.counting.Lock()
	defer r.counting.Unlock()
	if !r.mayOpenParts() {
		return nil
	}
	r.drainToOpenParts(r.clock.Now(), false, func(row *openRow) { parts = r.open.pack(parts, row, r.open.changedBytes) })
	r.open.changedBytes = bytesIn(parts)
	if all {
		parts = r.open.packAll()
	}
	for i, p := range parts {
		p.Stream, p.Number = r.backlog.stream, r.backlog.made+1+uint64(i)
	}
	return slices.DeleteFunc(parts, func(p *nodev1.UsagePart) bool { return len(p.Rows) == 0 })
}

// sendInterims keeps a lane to whichever keeper the gate follows, from its first call until ctx ends.
func (r *Reporter) sendInterims(ctx context.Context) {
	for clock.AwaitBeat(ctx, interimEvery) {
		if k, isFollowed := r.followed(); isFollowed && r.gate.Totals() != (Totals{}) {
			r.sendInterimsTo(ctx, k)
		}
	}
}

func (r *Reporter) sendInterimsTo(ctx context.Context, k Keeper) {
	conn, err := link.Dial(ctx, r.creds, k.Name, k.Address, link.Interims)
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if !r.awaitTicket(conn, new(nodev1.UsageTicket)) {
		return
	}
	go conn.Drain()
	for sent := (Totals{}); ; {
		if totals := r.gate.Totals(); totals != sent {
			for _, p := range r.interim(sent == Totals{}) {
				_ = conn.Send(p) // a failure closes conn
			}
			sent = totals
		}
		select {
		case <-conn.Done():
			return
		case <-time.After(clock.UntilBeat(interimEvery)):
		}
		if now, _ := r.followed(); now != k {
			return
		}
	}
}

func (r *Reporter) followed() (Keeper, bool) {
	keepers := r.gate.Keepers()
	if i := slices.IndexFunc(keepers, func(k Keeper) bool { return k.Chosen }); i >= 0 {
		return keepers[i], true
	}
	return Keeper{}, false
}
