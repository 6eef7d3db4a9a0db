package archive

import (
	"cmp"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/sys/atomicfile"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/usage"
	"github.com/tollgate/tollgate/internal/wire/link"
)

const (
	// A gate's key may be stolen, so these bound the memory that one certificate's parts take, and the rows that it adds
	// to the store. A gate begins a stream each time that it starts.
	maxHeldBytes, partOverhead = 64 << 20, 1 << 10
	streamsPerDay              = 10_000
	maxStreamsInReport         = 1024
	// These bound the runs that it adds to sheets of sums. A stream begins one whenever its gate returns from another keeper or an outage.
	freeRuns, extraRunsPerDay = 16, 100_000

	// A gate is told to try other keepers too, once its part has waited here for longer than a save should take.
	overdue = longestSavePause + 10*time.Second

	// heldFile has the parts that were waiting at a clean stop, for the sake of a gate that has no disk and stopped too.
	heldFile = "held-parts"
)

// An inbox holds gates' parts until the store has them, by way of this keeper or any other. Nothing is promised for a
// part that is only here, since its gate still has it.
type inbox struct {
	*Archive
	left leftover // heldFile

	mu      sync.Mutex // guards the rest
	closed  bool
	streams map[uint64][]heldPart // each in order, and never empty
	claims  byStart[*claim]       // the latest of each
	senders map[string]*sender    // by certificate

	lanes   map[*interimLane]bool    // that are open
	orphans map[gateStart][]heldPart // the interims of lanes that have ended
}

type heldPart struct {
	*nodev1.UsagePart
	from *sender
	came time.Time
	made time.Duration // by this keeper's monotonic clock, or earlier; zero if that is not known
	seen bool          // a turn has had it, so a later part goes in other sheets unless its hour is timely
}

func (p heldPart) size() int { return len(p.Rows) + partOverhead }

type sender struct {
	heldBytes  int
	newStreams *rate.Limiter
	extraRuns  *rate.Limiter

	interimPace  link.Pace
	interimBytes int
	orphanBytes  *rate.Limiter // apart from the allowance for late parts, which bills may be waiting for
}

func newSender() *sender {
	daily := func(n int) *rate.Limiter { return rate.NewLimiter(rate.Every(24*time.Hour/time.Duration(n)), n) }
	return &sender{newStreams: daily(streamsPerDay), extraRuns: daily(extraRunsPerDay), orphanBytes: daily(untimelyBytesPerDay), interimPace: link.NewPace(interimCores)}
}

// A claim says that a gate has nothing left from before a time, once its streams are entered up to some marks.
type claim struct {
	through    clock.UnixMillis
	last       bool
	marks      []*nodev1.UsageMark
	sample     *nodev1.SheetName // or nil
	made       *uint64           // or nil
	answersFor []uint64
	came       time.Time // zero for one that the last stop left, until a turn has had it
}

func openInbox(a *Archive) *inbox {
	in := &inbox{Archive: a, streams: map[uint64][]heldPart{}, claims: byStart[*claim]{}, senders: map[string]*sender{}}
	in.lanes, in.orphans = map[*interimLane]bool{}, map[gateStart][]heldPart{}
	in.left.read = in.readHeld
	_ = in.left.take() // takeLeftovers reports a failure
	return in
}

// readHeld takes up what the last stop left, but for the streams that their gates have since begun to send again.
func (in *inbox) readHeld() error {
	var left nodev1.HeldUsage
	switch err := atomicfile.XXHash.Read(filepath.Join(in.Dir, heldFile), &left); atomicfile.StateOf(err) {
	case atomicfile.Unreadable:
		return err
	case atomicfile.Damaged:
		in.Logger.Error("the parts of usage that the last stop left are damaged; gates that have them will send them again")
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	from, resent := newSender(), maps.Clone(in.streams)
	for _, p := range left.Parts {
		if resent[p.Stream] == nil {
			in.streams[p.Stream] = append(in.streams[p.Stream], heldPart{UsagePart: p, from: from, came: time.Now()})
		}
	}
	for _, c := range left.Stopped {
		in.claims.put(gateStart{c.Gate, c.Start}, &claim{through: c.Through, last: true, marks: c.Streams, made: c.Made, answersFor: c.AnswersFor})
	}
	return nil
}

// take holds a report's parts and its claim, and says how far its streams have come.
func (in *inbox) take(gate, certificate string, r *nodev1.UsageReport) *nodev1.UsageReceipt {
	receipt, entered, now := &nodev1.UsageReceipt{Refused: true}, map[uint64]uint64{}, clock.UnixMillis(0)
	if len(r.Streams) > maxStreamsInReport || !in.view(func(v *store.View) {
		now = v.Head.Position.Time
		for _, s := range r.Streams {
			entered[s.Stream] = v.UsageEntered(s.Stream)
		}
		if r.Claim != nil {
			receipt.Sample = in.nextSample(v, r)
		}
	}) {
		return receipt
	}
	receipt.Refused = !in.entersParts() || in.writer.failing.Load()

	in.mu.Lock()
	defer in.mu.Unlock()
	for _, p := range r.Parts {
		// One that does not follow is left out, and the receipt tells the gate where to go on from.
		upTo, listed := entered[p.Stream]
		if upTo = in.heldUpTo(p.Stream, upTo); listed && p.Number > upTo && p.Follows <= upTo && !in.hold(certificate, p, upTo == 0) {
			receipt.Refused = true
		}
	}
	in.dropInterims(func(stream uint64) uint64 { return entered[stream] })
	for stream, upTo := range entered {
		receipt.Entered = append(receipt.Entered, &nodev1.UsageMark{Stream: stream, Number: upTo})
		receipt.Held = append(receipt.Held, &nodev1.UsageMark{Stream: stream, Number: in.heldUpTo(stream, upTo)})
		if slices.ContainsFunc(in.streams[stream], func(p heldPart) bool { return p.Number > upTo && time.Since(p.came) > overdue }) {
			receipt.Refused = true
		}
	}
	if c := r.Claim; c != nil && c.AgeNanos >= 0 && !in.closed {
		if before := in.claims[gate][c.Start]; c.Last && (before == nil || !before.last) {
			in.writer.hurry()
		}
		through := max(now-time.Duration(c.AgeNanos).Milliseconds(), 1)
		in.claims.put(gateStart{gate, c.Start}, &claim{
			through: through, last: c.Last, marks: r.Streams, sample: sampleOf(c), came: time.Now(),
			made: c.Made, answersFor: slices.Clone(c.AnswersFor[:min(len(c.AnswersFor), usage.StartsInClaim)]),
		})
	}
	return receipt
}

func (in *inbox) heldUpTo(stream, entered uint64) uint64 {
	if held := in.streams[stream]; len(held) > 0 {
		return max(entered, held[len(held)-1].Number)
	}
	return entered
}

func (in *inbox) sender(certificate string) *sender {
	if in.senders[certificate] == nil {
		in.senders[certificate] = newSender()
	}
	return in.senders[certificate]
}

// hold keeps the next part of a stream, if its certificate has room for that.
func (in *inbox) hold(certificate string, p *nodev1.UsagePart, isNewStream bool) bool {
	part := heldPart{UsagePart: p, from: in.sender(certificate), came: time.Now()}
	if p.AgeNanos > 0 {
		part.made = in.Clock.Now().Mono - time.Duration(p.AgeNanos)
	}
	if in.closed || part.from.heldBytes+part.size() > maxHeldBytes || isNewStream && !part.from.newStreams.Allow() {
		return false
	}
	if _, _, room := in.intake.rowsOf(p.Hour, p.Rows); !room {
		return false
	}
	if since := in.inTouchSince(); part.isItem(since) || !isTimely(p.Hour, in.Clock.Now().Wall) {
		size, held := len(p.Rows), in.streams[p.Stream]
		if part.isItem(since) {
			size = part.size()
		}
		if n := len(held) - 1; n < 0 || held[n].Hour != p.Hour || held[n].seen || held[n].isItem(since) != part.isItem(since) { // so it may make new files
			size = max(size, leastUntimelyBytes)
		}
		if !in.intake.allowance(certificate).AllowN(part.came, size) {
			return false
		}
	}
	part.from.heldBytes += part.size()
	in.streams[p.Stream] = append(in.streams[p.Stream], part)
	return true
}

// waiting lets go of the parts that the store has, and returns the rest, with the claims.
func (in *inbox) waiting(v *store.View) (streams map[uint64][]heldPart, claims map[gateStart]*claim) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for stream, held := range in.streams {
		entered := v.UsageEntered(stream)
		// The store lacks what a part follows only if its past was lost. The gate then says anew where to begin.
		for len(held) > 0 && (held[0].Number <= entered || held[0].Follows > entered) {
			held[0].from.heldBytes -= held[0].size()
			held = held[1:]
		}
		if in.streams[stream] = slices.Clone(held); len(held) == 0 {
			delete(in.streams, stream)
		} else {
			in.streams[stream][len(held)-1].seen = true
		}
	}
	for _, c := range in.claims.all() {
		c.came = cmp.Or(c.came, time.Now())
	}
	isMissing := func(m *nodev1.UsageMark) bool { return in.heldUpTo(m.Stream, v.UsageEntered(m.Stream)) < m.Number }
	in.claims.deleteFunc(func(_ gateStart, c *claim) bool {
		// No other claim will follow a last one, so that is kept for as long as this keeper has all that it takes to meet it.
		return time.Since(c.came) > store.GateGoneAfter && (!c.last || slices.ContainsFunc(c.marks, isMissing))
	})
	return maps.Clone(in.streams), maps.Collect(in.claims.all())
}

// met lets go of claims that the store has, unless their gates have made later ones.
func (in *inbox) met(claims map[gateStart]*claim) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.claims.deleteFunc(func(gate gateStart, c *claim) bool { return claims[gate] == c })
}

func (in *inbox) isEmpty() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return len(in.streams)+len(in.claims)+len(in.orphans) == 0
}

func (in *inbox) close() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.closed = true
}

// save leaves the parts for the next start, with the last claims of gates that have stopped. To read them twice does no harm.
func (in *inbox) save() error {
	if err := in.left.take(); err != nil {
		return err
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	path, left := filepath.Join(in.Dir, heldFile), new(nodev1.HeldUsage)
	for gate, c := range in.claims.all() {
		if c.last {
			left.Stopped = append(left.Stopped, &nodev1.LastClaim{Gate: gate.name, Through: c.through, Start: gate.start, Streams: c.marks, Made: c.made, AnswersFor: c.answersFor})
		}
	}
	if len(in.streams)+len(left.Stopped) == 0 {
		_ = os.Remove(path)
		return nil
	}
	for _, held := range in.streams {
		for _, p := range held {
			left.Parts = append(left.Parts, p.UsagePart)
		}
	}
	return atomicfile.XXHash.Write(path, left)
}
