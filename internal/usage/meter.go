package usage

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/policy/offheap"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/sys/prefetch"
)

// counted lists the answers that are usage: those that are final, and that can name a tenant.
var counted = [...]policy.Reason{
	policy.Allowed, policy.LimitReached, policy.ShareEmpty, policy.TooManyOpen, policy.Rule, policy.NoRule, policy.TenantSuspended,
	policy.KeyRevoked, policy.KeyExpired, policy.SessionInvalid, policy.VersionLost,
}

// columns has each reason's place in counted, or -1.
var columns = func() (columns [policy.Reasons]int8) {
	for r := range columns {
		columns[r] = -1
	}
	for i, r := range counted {
		columns[r] = int8(i)
	}
	return columns
}()

const (
	chunkTenants = 1 << 15 // whose lines fill two huge pages
	maxChunks    = 1 << 9  // for 16 million tenants, which is more than a gate has memory for
)

// A Meter counts calls by the numbers that one policy gives its tenants. Any goroutine may count, and one may drain.
//
// Counting a call is one atomic addition, to a cache line that a batch can fetch ahead of need. There is a
// line for even hours and one for odd hours, so a call counts in the hour of its decision, whenever it is drained.
type Meter struct {
	chunks [maxChunks]atomic.Pointer[chunk] // each is made by Prepare, or by a call that came sooner

	// hours has, for the even lines and for the odd, the hour of the first call since the last drain, or zero.
	// The time of the drain would not tell, since a gate can be paused for any time before it.
	hours   [2]atomic.Int64
	drained [2]Hour // what hours last had; only the drainer uses it

	adjustments [16]adjustments // adjust.go

	lastNamed atomic.Pointer[namedLines] // named.go
}

// A chunk's lines are outside the heap, on huge pages, since with small ones most counts would miss the TLB too.
type chunk struct {
	lines  *[2][chunkTenants]line
	memory *offheap.Mapping // which the lines lie in
	called [2]marks         // the lines that have had a call since they were last drained
	names  [chunkTenants]string
	naming [chunkTenants]atomic.Uint32              // how far each name has got
	meters [chunkTenants]atomic.Pointer[namedLines] // each tenant's newest
}

// A tenant's first call writes its name, and no other call waits for that.
const unnamed, beingNamed, named = 0, 1, 2

func newChunk() *chunk {
	memory := offheap.Map(int(unsafe.Sizeof([2][chunkTenants]line{})))
	return &chunk{lines: (*[2][chunkTenants]line)(unsafe.Pointer(&memory.Bytes[0])), memory: memory}
}

// A line fills one cache line. Its counts cannot overflow between two drains.
type line struct {
	// extra is as in Counts. A call adds to it before it adds itself, and a drain takes it only after taking some allowed call.
	// So none is left behind, and counts that have changed always have more calls, by which cumulative parts are numbered.
	extra atomic.Uint64
	calls [len(counted)]atomic.Uint32
	hint  uint32 // as in Taken
	_     [12 - len(counted)]uint32
	seen  atomic.Bool // a call has been here before, so there is no need to look at naming
}

// Prepare makes room for the tenants whose numbers are below a bound. The first touch of a huge page can take tens of
// milliseconds, and a call should not wait for that, at a gate's start or when the hour turns.
func (m *Meter) Prepare(tenantNumbers int) {
	for n := 0; n*chunkTenants < tenantNumbers && n < maxChunks; n++ {
		if m.chunks[n].Load() == nil {
			c := newChunk()
			c.memory.Populate()
			m.chunks[n].CompareAndSwap(nil, c)
		}
	}
}

// Prefetch starts to fetch what Count will write, for a batch that is decided at about a wall time.
func (m *Meter) Prefetch(verdicts []*policy.Verdict, wall clock.UnixNanos) {
	var lines [policy.MaxBatch]prefetch.Address
	parity := HourOf(wall) & 1
	for i, v := range verdicts {
		if c := m.chunks[v.TenantNumber/chunkTenants%maxChunks].Load(); c != nil {
			lines[i] = prefetch.At(&c.lines[parity][v.TenantNumber%chunkTenants])
		}
	}
	prefetch.EachToWrite(lines[:len(verdicts)], 1)
}

// Count counts a final answer, if it is usage. It allocates only for a tenant that Prepare has yet to cover.
func (m *Meter) Count(v *policy.Verdict, wall clock.UnixNanos) {
	column := columns[v.Reason]
	if column < 0 || v.Tenant == "" || v.TenantNumber >= chunkTenants*maxChunks {
		return
	}
	at, i := &m.chunks[v.TenantNumber/chunkTenants], v.TenantNumber%chunkTenants
	if at.Load() == nil {
		at.CompareAndSwap(nil, newChunk())
	}
	c := at.Load()
	hour := HourOf(wall)
	if m.hours[hour&1].Load() == 0 {
		m.hours[hour&1].CompareAndSwap(0, int64(hour))
	}
	l := &c.lines[hour&1][i]
	if v.Cost > 1 && v.Reason == policy.Allowed {
		l.extra.Add(uint64(v.Cost - 1))
	}
	if l.calls[column].Add(1) == 1 {
		c.called[hour&1].set(i)
	}
	if len(v.Meters) > 0 && v.Reason == policy.Allowed {
		m.countMeters(v, c, hour)
	}
	if !l.seen.Load() && !l.seen.Swap(true) && c.naming[i].CompareAndSwap(unnamed, beingNamed) {
		c.names[i] = v.Tenant
		c.naming[i].Store(named)
	}
	runtime.KeepAlive(c)
}

// A Tally is one tenant's calls by their reasons.
type Tally struct {
	calls           [len(counted)]uint32
	extra, refunded uint64
}

// Counts adds the tally up by decision.
func (t *Tally) Counts() Counts {
	c := Counts{Allowed: uint64(t.calls[0]), Limited: uint64(t.calls[1]) + uint64(t.calls[2]) + uint64(t.calls[3]), Extra: t.extra, Refunded: t.refunded}
	for _, n := range t.calls[4:] {
		c.Denied += uint64(n)
	}
	return c
}

// Add adds more to t.
func (t *Tally) Add(more *Tally) {
	for i, n := range more.calls {
		t.calls[i] += n
	}
	t.extra += more.extra
	t.refunded += more.refunded
}

// Refusals returns the calls that were not allowed, by the names of their reasons.
func (t *Tally) Refusals() map[string]uint64 {
	reasons := map[string]uint64{}
	for i, n := range t.calls {
		if n > 0 && counted[i] != policy.Allowed {
			reasons[counted[i].String()] = uint64(n)
		}
	}
	return reasons
}

// A Taken is what a drain has found for one tenant.
type Taken struct {
	Hour   Hour
	Tenant string // or the row of one of its meters
	Tally
	// Hint is a word that the drainer may keep beside the tenant's counts, where it costs no cache miss.
	Hint *uint32
}

// TakenAtOnce is the most that a drain gives its visitor together, so that their cache misses can overlap.
const TakenAtOnce = 64

func oneByOne(visit func(hour Hour, tenant string, t *Tally)) func([]Taken) {
	return func(batch []Taken) {
		for i := range batch {
			visit(batch[i].Hour, batch[i].Tenant, &batch[i].Tally)
		}
	}
}

// Drain takes out all that has been counted. A call that is counted meanwhile is taken now or next time, and
// never both.
func (m *Meter) Drain(wall clock.UnixNanos, visit func(hour Hour, tenant string, t *Tally)) {
	m.drain(wall, true, oneByOne(visit))
}

func (m *Meter) drain(wall clock.UnixNanos, isThorough bool, visit func([]Taken)) {
	var batch [TakenAtOnce]Taken
	var hours [2]Hour
	var isIdle [2]bool // no call has left an hour since the last drain
	for i := range Hour(2) {
		// A call that the last drain just missed has left no hour, and is of the same one as before.
		hour := HourOf(wall-int64(30*time.Minute)) + i // these two are the nearest to now
		first := Hour(m.hours[hour&1].Swap(0))
		m.drained[hour&1] = cmp.Or(first, m.drained[hour&1])
		hours[i], isIdle[i] = cmp.Or(m.drained[hour&1], hour), first == 0
	}
	m.drainAdjustments(visit)
	for n := range m.chunks {
		c := m.chunks[n].Load()
		for h := 0; c != nil && h < len(hours); h++ {
			hour, size := hours[h], 0
			if !isThorough && isIdle[h] {
				continue
			}
			for i := range c.toDrain(hour, isThorough) {
				if l, t := &c.lines[hour&1][i], &batch[size]; l.take(&t.Tally) {
					if isIdle[h] { // the call may have come during this drain, and it then left its hour before its count
						hour = cmp.Or(Hour(m.hours[hour&1].Load()), hour)
					}
					t.Hour, t.Tenant, t.Hint = hour, c.names[i], &l.hint
					if size++; size == TakenAtOnce {
						visit(batch[:])
						size = 0
					}
				}
			}
			visit(batch[:size])
		}
		runtime.KeepAlive(c)
	}
	for h, hour := range hours {
		if isThorough || !isIdle[h] {
			m.drainNamed(hour, isIdle[h], &batch, visit)
		}
	}
}

// lingerFor is how long a meter is drained after the next was made. A call that the old policy
// decided is counted within a few seconds, even if it had to wait.
const lingerFor = time.Minute

// Meters are a gate's meters: a snapshot brings a new policy, which numbers the tenants anew.
type Meters struct {
	mu  sync.Mutex   // guards all
	all []*lingering // oldest first
}

type lingering struct {
	*Meter
	replaced time.Duration // when a drain first saw that there is a later meter
}

// New returns a meter that replaces the last.
func (ms *Meters) New() *Meter {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	m := new(Meter)
	ms.all = append(ms.all, &lingering{Meter: m})
	return m
}

// Drain drains every meter, and lets go of those that can count nothing more. One goroutine may call it.
func (ms *Meters) Drain(now clock.Instant, visit func(hour Hour, tenant string, t *Tally)) {
	ms.DrainBatches(now, true, oneByOne(visit))
}

// DrainBatches is Drain for a visitor that is in a hurry. Unless it is thorough, it may leave a call that the last drain just missed.
func (ms *Meters) DrainBatches(now clock.Instant, isThorough bool, visit func([]Taken)) {
	ms.mu.Lock()
	all := slices.Clone(ms.all)
	for _, m := range all[:max(len(all)-1, 0)] {
		m.replaced = cmp.Or(m.replaced, now.Mono)
	}
	ms.all = slices.DeleteFunc(ms.all, func(m *lingering) bool { return isThorough && m.replaced != 0 && now.Mono-m.replaced > lingerFor })
	ms.mu.Unlock()
	for _, m := range all {
		m.drain(now.Wall, isThorough, visit)
	}
}

func (l *line) take(t *Tally) (any bool) {
	*t = Tally{}
	for i := range l.calls {
		if l.calls[i].Load() != 0 {
			t.calls[i], any = l.calls[i].Swap(0), true
		}
	}
	if t.calls[0] != 0 && l.extra.Load() != 0 {
		t.extra = l.extra.Swap(0)
	}
	return any
}
