package archive

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/usage"
	"github.com/tollgate/tollgate/internal/wire/link"
)

const (
	maxReportBytes = 4 << 20
	// reportsPerSecond, and a burst of four times that, are far more than an honest gate sends.
	reportsPerSecond = 8
	// ticketsKept is how many of a gate's reports are remembered. An older one that comes again is taken to have been counted.
	ticketsKept = 1024
	gatesKept   = 6 * time.Hour

	// A gate's key may be stolen, so these bound the memory that reports can take. An honest gate needs two or three
	// sheets, and names only tenants that exist, though this keeper may not have heard of the newest.
	maxOpenSheets, maxStrangers = 32, 1 << 16
	// A sheet is kept in memory for so long after its period. A report that is later still begins another.
	lateReports = 10 * time.Minute

	// A report from a gate's disk, or of any hour but the present one, can make two new files, which every keeper holds for
	// up to 430 days. So a keeper takes only so many bytes of those from one certificate, at once and in each day. That is
	// several times all that a gate keeps through an outage. A small report counts for more, which bounds the number of files.
	untimelyBytesPerDay, leastUntimelyBytes = 128 << 20, 64 << 10
)

// An intake adds up the reports that this process takes.
type intake struct {
	isTenant func(name []byte) bool
	// record makes a report's rows last, as the step that takes these sheets to these versions.
	record func(sheets []file, rows []byte) error

	mu          sync.Mutex // guards the rest
	connections int
	noTickets   bool // the keeper is stopping
	closed      bool // and has saved its sheets for the last time

	// Tickets count up from a random number, so those of another process are outside the range.
	firstTicket, nextTicket uint64
	gates                   map[string]*gateTickets // by name
	forgotten               uint64                  // the highest ticket of any gate that has been dropped from gates

	untimely map[string]*rate.Limiter // of bytes, by certificate

	sheets    map[period]*sheet
	tenants   []string       // only ever appended to
	places    map[string]int // in tenants
	strangers int            // how many of tenants named no tenant when they came; at most maxStrangers
}

// gateTickets says what came of one gate's latest reports.
type gateTickets struct {
	pace        *rate.Limiter
	untimely    *rate.Limiter // its certificate's
	connections int
	left        time.Duration   // when its last connection ended
	refused     map[uint64]bool // has each ticket in order
	order       []uint64
	forgotten   uint64 // the highest ticket that has been dropped from them
}

// A period finds an open sheet. Its id is that of a report that is filed by itself, or else zero.
type period key

// A sheet is an hour's, and is saved as one of its day's too (twins.go).
type sheet struct {
	key            key
	counts         []usage.Counts // by the tenant's place
	version, saved uint64
}

func newIntake(isTenant func([]byte) bool) *intake {
	first := rand.Uint64()>>1 + 1
	return &intake{
		firstTicket: first, nextTicket: first, gates: map[string]*gateTickets{}, untimely: map[string]*rate.Limiter{},
		isTenant: isTenant, sheets: map[period]*sheet{}, places: map[string]int{},
	}
}

// serveGate takes one gate's reports, each with a ticket of its own.
func (a *Archive) serveGate(ctx context.Context, conn *link.Conn) {
	conn.LimitMessages(maxReportBytes)
	name := conn.Peer().Name
	gate := a.intake.enter(name, conn.Certificate().Name)
	defer func() { a.intake.leave(gate, a.Clock.Now().Mono) }()
	for gate.pace.Wait(ctx) == nil {
		ticket, ok := a.intake.ticket()
		if !ok {
			conn.Finish() // so that the last receipt arrives
			return
		}
		var report nodev1.UsageReport
		asked := a.Clock.Now().Mono
		if conn.Send(&nodev1.UsageTicket{Number: ticket, Format: a.format()}) != nil || conn.Recv(&report) != nil {
			return
		}
		if report.Activity != nil {
			a.recent.add(name, report.Activity, a.Clock.Now().Mono)
		}
		if report.Claim != nil { // the network may have held it up for any time, but the gate made it after the ticket
			report.Claim.AgeNanos += int64(a.Clock.Now().Mono - asked)
		}
		for _, p := range report.Parts {
			if p.AgeNanos > 0 {
				p.AgeNanos += int64(a.Clock.Now().Mono - asked)
			}
		}
		if len(report.Streams) > 0 || report.Claim != nil {
			conn.Send(a.inbox.take(name, conn.Certificate().Name, &report))
			continue
		}
		taken := a.keys.add(notAfter(a.today(), report.KeyUses)) && (len(report.Rows) == 0 || a.intake.take(gate, &report, a.Clock.Now().Wall, a.takesReports()))
		conn.Send(&nodev1.UsageReceipt{Refused: !taken}) // a failure closes conn
	}
}

// takesReports reports whether what this keeper took now would reach the others. It would not if saves fail, or if the keeper has been removed.
func (a *Archive) takesReports() bool {
	members := a.Members()
	return !a.folder.progress().unsaved && (len(members) == 0 || slices.ContainsFunc(members, a.isSelf))
}

func (in *intake) enter(gate, certificate string) *gateTickets {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.connections++
	if in.gates[gate] == nil {
		in.gates[gate] = &gateTickets{pace: rate.NewLimiter(reportsPerSecond, 4*reportsPerSecond), refused: map[uint64]bool{}, forgotten: in.forgotten}
	}
	if in.untimely[certificate] == nil {
		in.untimely[certificate] = rate.NewLimiter(untimelyBytesPerDay/rate.Limit(24*time.Hour/time.Second), untimelyBytesPerDay)
	}
	in.gates[gate].untimely = in.untimely[certificate]
	in.gates[gate].connections++
	return in.gates[gate]
}

// leave also forgets gates that are long gone, since an autoscaler gives each a new name.
func (in *intake) leave(gate *gateTickets, now time.Duration) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.connections--
	gate.connections--
	gate.left = now
	for name, g := range in.gates {
		if g.connections == 0 && now-g.left > gatesKept {
			in.forgotten = slices.Max(append(g.order, g.forgotten, in.forgotten))
			delete(in.gates, name)
		}
	}
}

// allowance returns what a certificate that has entered may still send of untimely reports.
func (in *intake) allowance(certificate string) *rate.Limiter {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.untimely[certificate]
}

func (in *intake) idle() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.connections == 0
}

func (in *intake) stopTickets() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.noTickets = true
}

func (in *intake) close() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.closed = true
}

func (in *intake) ticket() (ticket uint64, ok bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.nextTicket++
	return in.nextTicket - 1, !in.noTickets
}

// take counts a report's rows, unless they may have been counted already. It returns false only if they
// have not been and never will be, which lets the gate take them to another keeper.
func (in *intake) take(gate *gateTickets, r *nodev1.UsageReport, wall clock.UnixNanos, able bool) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if r.Ticket == 0 && r.Id != 0 {
		return able && in.addFrom(gate, r, wall)
	}
	if refused, seen := gate.refused[r.Ticket]; seen {
		return !refused
	} else if r.Ticket < in.firstTicket || r.Ticket >= in.nextTicket || r.Ticket <= gate.forgotten {
		return true // it went to a process that has since crashed, which may have saved it first
	}
	taken := able && in.addFrom(gate, r, wall)
	gate.refused[r.Ticket], gate.order = !taken, append(gate.order, r.Ticket)
	if len(gate.order) > ticketsKept {
		delete(gate.refused, gate.order[0])
		gate.forgotten, gate.order = max(gate.forgotten, gate.order[0]), gate.order[1:]
	}
	return taken
}

// addFrom is add, within what the gate may send of reports that make files of their own. Only one that is taken counts against that.
func (in *intake) addFrom(gate *gateTickets, r *nodev1.UsageReport, wall clock.UnixNanos) bool {
	if r.Id == 0 && isTimely(r.Hour, wall) {
		return in.add(r, math.MaxInt) // there are few such hours, and other sheets must not crowd them out
	}
	size, now := max(len(r.Rows), leastUntimelyBytes), time.Now()
	if gate.untimely.TokensAt(now) < float64(size) || !in.add(r, maxOpenSheets) {
		return false
	}
	gate.untimely.ReserveN(now, size)
	return true
}

func isTimely(hour int64, wall clock.UnixNanos) bool {
	return usage.HourOf(wall-int64(lateReports)) <= usage.Hour(hour) && usage.Hour(hour) <= usage.HourOf(wall+int64(lateReports))
}

// A row is some counts of the tenant at a place in the list of tenants.
type row struct {
	place  int
	counts usage.Counts
}

// resolve reads an hour's rows. It returns none if they are malformed, and fails if there is no room for their tenants. The caller holds mu.
func (in *intake) resolve(hour int64, packed []byte) (rows []row, room bool) {
	room = true
	err := usage.ReadRows(packed, func(tenant []byte, c usage.Counts) {
		if room {
			place, found := in.placeOf(tenant)
			rows, room = append(rows, row{place, c}), found
		}
	})
	if err != nil || hour < 0 || hour/24 > math.MaxUint16 {
		return nil, true // no keeper would take them, so the gate had better drop them
	}
	return rows, room
}

// add counts all of a report's rows, or none if there is no room.
func (in *intake) add(r *nodev1.UsageReport, maxSheets int) bool {
	if in.closed {
		return false
	}
	rows, room := in.resolve(r.Hour, r.Rows)
	if len(rows) == 0 {
		return true
	}
	p := period{hourSheet, r.Hour, r.Id}
	s := in.sheets[p]
	switch {
	case !room || s == nil && len(in.sheets) >= maxSheets:
		return false
	case s == nil:
		s = &sheet{key: key{p.kind, p.number, cmp.Or(p.id, rand.Uint64())}}
	case r.Id != 0:
		return true // a second copy. One that comes after the sheet is saved makes the same file again.
	}
	ofHour, ofDay := twinKeys(r.Hour, s.key.id)
	if in.record([]file{{key: ofHour, version: s.version + 1}, {key: ofDay, version: s.version + 1}}, r.Rows) != nil {
		return false
	}
	in.sheets[p] = s
	s.counts = append(s.counts, make([]usage.Counts, len(in.tenants)-len(s.counts))...)
	for _, row := range rows {
		s.counts[row.place].Add(row.counts)
	}
	s.version++
	return true
}

// placeOf returns a name's place in tenants, and gives it one if need be. There is always room for a real tenant.
func (in *intake) placeOf(name []byte) (place int, found bool) {
	if place, found := in.places[string(name)]; found {
		return place, true
	}
	if !in.isTenant(name) {
		if in.strangers == maxStrangers {
			return 0, false
		}
		in.strangers++
	}
	place = len(in.tenants)
	in.tenants = append(in.tenants, string(name))
	in.places[in.tenants[place]] = place
	return place, true
}

// changed returns copies of the sheets that need saving, and lets go of those that are saved and over.
func (in *intake) changed(now time.Time) (sheets []sheet, tenants []string) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for p, s := range in.sheets {
		if start, end := s.key.span(); s.version != s.saved {
			sheets = append(sheets, sheet{key: s.key, counts: slices.Clone(s.counts), version: s.version})
		} else if p.id != 0 || now.Sub(end) > lateReports || start.Sub(now) > lateReports {
			delete(in.sheets, p)
		}
	}
	return sheets, in.tenants
}

func (in *intake) saved(k key, version uint64) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, s := range in.sheets {
		if s.key == k {
			s.saved = version
		}
	}
}
