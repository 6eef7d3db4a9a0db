package archive

import (
	"context"
	"math"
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
	// gatesKept is how long a gate's pace outlasts its last connection.
	gatesKept = 6 * time.Hour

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

// An intake admits gates' reports, and knows the tenants that they name.
type intake struct {
	isTenant func(name []byte) bool

	mu          sync.Mutex // guards the rest
	connections int
	noTickets   bool // the keeper is stopping
	closed      bool // and takes no more last uses from other keepers

	gates    map[string]*gatePace     // by name
	untimely map[string]*rate.Limiter // of bytes, by certificate

	tenants   []string       // only ever appended to
	places    map[string]int // in tenants
	strangers int            // how many of tenants named no tenant when they came; at most maxStrangers
	meters    map[string]int // by tenant, how many of tenants are rows of its meters
}

// A gatePace is shared by one gate's connections.
type gatePace struct {
	*rate.Limiter
	connections int
	left        time.Duration // when its last connection ended
}

func newIntake(isTenant func([]byte) bool) *intake {
	return &intake{isTenant: isTenant, gates: map[string]*gatePace{}, untimely: map[string]*rate.Limiter{}, places: map[string]int{}, meters: map[string]int{}}
}

// serveGate takes one gate's reports.
func (a *Archive) serveGate(ctx context.Context, conn *link.Conn) {
	conn.LimitMessages(maxReportBytes)
	var saving sync.WaitGroup
	defer saving.Wait()
	name := conn.Peer().Name
	gate := a.intake.enter(name, conn.Certificate().Name)
	defer func() { a.intake.leave(gate, a.Clock.Now().Mono) }()
	for gate.Wait(ctx) == nil {
		if !a.intake.givesTickets() {
			conn.Finish() // so that the last receipt arrives
			return
		}
		var report nodev1.UsageReport
		asked := a.Clock.Now().Mono
		if conn.Send(a.ticket()) != nil || conn.Recv(&report) != nil {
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
		uses := notAfter(a.today(), report.KeyUses)
		hasRoom, isPassedOn := a.takeUses(uses)
		taken := hasRoom && (len(report.Rows) == 0 || a.fileOldReport(conn.Certificate().Name, &report))
		if taken && len(uses) > 0 {
			a.secureUses(uses, isPassedOn, &saving)
		}
		conn.Send(&nodev1.UsageReceipt{Refused: !taken}) // a failure closes conn
	}
}

func (a *Archive) ticket() *nodev1.UsageTicket {
	ticket := &nodev1.UsageTicket{Format: a.format()}
	ticket.History, ticket.FoundedEmpty = a.Store.Origin()
	return ticket
}

func (in *intake) enter(gate, certificate string) *gatePace {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.connections++
	if in.gates[gate] == nil {
		in.gates[gate] = &gatePace{Limiter: rate.NewLimiter(reportsPerSecond, 4*reportsPerSecond)}
	}
	if in.untimely[certificate] == nil {
		in.untimely[certificate] = rate.NewLimiter(untimelyBytesPerDay/rate.Limit(24*time.Hour/time.Second), untimelyBytesPerDay)
	}
	in.gates[gate].connections++
	return in.gates[gate]
}

// leave also forgets gates that are long gone, since an autoscaler gives each a new name.
func (in *intake) leave(gate *gatePace, now time.Duration) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.connections--
	gate.connections--
	gate.left = now
	for name, g := range in.gates {
		if g.connections == 0 && now-g.left > gatesKept {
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

func (in *intake) isClosed() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.closed
}

func (in *intake) givesTickets() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return !in.noTickets
}

func isTimely(hour int64, wall clock.UnixNanos) bool {
	return usage.HourOf(wall-int64(lateReports)) <= usage.Hour(hour) && usage.Hour(hour) <= usage.HourOf(wall+int64(lateReports))
}

// A row is some counts of the tenant at a place in the list of tenants.
type row struct {
	place  int
	counts usage.Counts
}

// rowsOf reads an hour's rows, and returns the list of tenants as far as they need it. It returns no rows if they are
// malformed, and fails if there is no room for their tenants.
func (in *intake) rowsOf(hour int64, packed []byte) (rows []row, tenants []string, room bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	room = true
	err := usage.ReadRows(packed, func(tenant []byte, c usage.Counts) {
		if room {
			place, found := in.placeOf(tenant)
			rows, room = append(rows, row{place, c}), found
		}
	})
	if err != nil || hour < 0 || hour/24 > math.MaxUint16 {
		return nil, in.tenants, true // no keeper would take them, so the gate had better drop them
	}
	return rows, in.tenants, room
}

// isExpected reports whether a new name is that of a tenant, or of one of its first meters. Gates may each have seen different ones.
func (in *intake) isExpected(name []byte) bool {
	const mostMeters = 4 * usage.MaxMeters
	tenant := usage.TenantOfRow(name)
	if !in.isTenant(tenant) {
		return false
	} else if len(tenant) == len(name) {
		return true
	}
	in.meters[string(tenant)]++
	return in.meters[string(tenant)] <= mostMeters
}

// placeOf returns a name's place in tenants, and gives it one if need be. There is always room for a real tenant.
func (in *intake) placeOf(name []byte) (place int, found bool) {
	if place, found := in.places[string(name)]; found {
		return place, true
	}
	if !in.isExpected(name) {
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
