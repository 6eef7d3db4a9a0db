package store

import (
	"cmp"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// A reporter is a keeper, or one start of a gate. Its row says how far its usage is known, and what it still owes.

// reporterRow returns the key of a keeper's row, or of one start of a gate.
func reporterRow(r *nodev1.UsageReporter) []byte {
	if r.Keeper {
		return usageNodes.row([]byte("k" + r.Name))
	}
	return append(startRows(r.Name), number(r.Start)...)
}

func startRows(gate string) []byte { return usageNodes.row([]byte("g" + gate + "\x00")) }

// UsageKeeper returns the row of a keeper, or nil.
func (r *reader) UsageKeeper(name string) *nodev1.UsageReporter {
	return r.usageReporter(&nodev1.UsageReporter{Name: name, Keeper: true})
}

// UsageKeepers returns the rows among the keepers' whose names begin with a prefix.
func (v *View) UsageKeepers(prefix string) []*nodev1.UsageReporter {
	return v.reporters(reporterRow(&nodev1.UsageReporter{Name: prefix, Keeper: true}))
}

// UsageGate returns the row of one start of a gate, or nil.
func (r *reader) UsageGate(name string, start uint64) *nodev1.UsageReporter {
	return r.usageReporter(&nodev1.UsageReporter{Name: name, Start: start})
}

func (r *reader) usageReporter(of *nodev1.UsageReporter) *nodev1.UsageReporter {
	if row := new(nodev1.UsageReporter); r.read(reporterRow(of), row) {
		return row
	}
	return nil
}

// UsageGates returns the row of every start of a gate that may hold counts, or did lately.
func (v *View) UsageGates() []*nodev1.UsageReporter { return v.reporters(usageNodes.row([]byte("g"))) }

// UsageStarts returns those of one gate.
func (v *View) UsageStarts(gate string) []*nodev1.UsageReporter { return v.reporters(startRows(gate)) }

func (t *txn) usageStarts(gate string) []*nodev1.UsageReporter {
	return t.reportersUnder(startRows(gate))
}

func (t *txn) reportersUnder(prefix []byte) (rows []*nodev1.UsageReporter) {
	t.scanPrefix(prefix, func(_, value []byte) bool {
		row := new(nodev1.UsageReporter)
		t.decode(value, row)
		rows = append(rows, row)
		return true
	})
	return rows
}

func (v *View) reporters(prefix []byte) (gates []*nodev1.UsageReporter) {
	for _, value := range v.under(prefix) {
		row := new(nodev1.UsageReporter)
		v.decode(value, row)
		gates = append(gates, row)
	}
	return gates
}

// UpTo returns the time up to which a node has reported. A time that is yet to come is from before the log's was put back, and says nothing.
func UpTo(r *nodev1.UsageReporter, now clock.UnixMillis) clock.UnixMillis {
	if r.GetThrough() > now {
		return 0
	}
	return r.GetThrough()
}

// IsSilent reports whether nothing has been heard of a gate for GateGoneAfter.
func IsSilent(gate *nodev1.UsageReporter, now clock.UnixMillis) bool {
	last := max(gate.Through, gate.Leased)
	return last > now || now-last > GateGoneAfter.Milliseconds()
}

// IsOver reports whether no bill need wait for a start of a gate. It has stopped, died or been written off,
// or else a later start answers for it, and it has left nothing but what a crash may lose.
func (r *reader) IsOver(gate *nodev1.UsageReporter, now clock.UnixMillis) bool {
	isHeard := gate.Leased <= now && now-gate.Leased < heardFor.Milliseconds()
	hasSuccessor := gate.Answered || gate.Replaced && !gate.Shared && !isHeard
	isFound := gate.Sample != nil && !r.LacksSheet(gate.Sample)
	return gate.Done || isFound || hasSuccessor && !slices.ContainsFunc(gate.Owed, r.IsUnentered)
}

// endOf names a stream with no parts, whose number is the time at which the store let go of a start. It expires as any stream does.
func endOf(gate *nodev1.UsageReporter) uint64 { return numberIn(hash(string(reporterRow(gate)))) }

// letGo deletes the row of a start that is over, and remembers that it was.
func (t *txn) letGo(gate *nodev1.UsageReporter) {
	t.delete(reporterRow(gate))
	if isGate := pki.CheckName(gate.Name) == nil; isGate {
		t.advanceStream(endOf(gate), uint64(t.entry.Time), t.entry.Time/(24*time.Hour).Milliseconds())
	}
}

// HasLetGoSince reports whether the store has found a start to be over, later than all that a copy of its row tells of.
func (r *reader) HasLetGoSince(old *nodev1.UsageReporter) bool {
	return clock.UnixMillis(r.UsageEntered(endOf(old))) > max(old.Began, old.Through, old.Leased)
}

// HasReturned reports whether the sight of a gate's lease shows that it is running, though it was written off.
func HasReturned(row *nodev1.UsageReporter, leased clock.UnixMillis) bool {
	return row.Done && !row.Stopped && !row.Died && leased > row.Through+LeaseLag.Milliseconds()
}

// OtherGates returns the name of the row that the silent gates of a gate's region share once they are too many, and that
// stands for a backlog which a gate has lost. No gate can have it.
func OtherGates(gate string) string { return pki.Region(gate) + "/(other gates)" }

// mergeGate makes bills wait for a region's shared row, for all the time for which they waited for one gate's.
func (t *txn) mergeGate(gate *nodev1.UsageReporter) {
	row := &nodev1.UsageReporter{Name: OtherGates(gate.Name), Through: gate.Through, Leased: max(gate.Through, gate.Leased), History: gate.History}
	if others := t.usageReporter(row); others != nil && !others.Done {
		row.Through, row.Leased = min(row.Through, others.Through), max(row.Leased, others.Leased)
	}
	t.put(reporterRow(row), row)
}

// noteReporter takes a claim, a death, or the sight of a lease, which has no Through. Each may come late, by way of another keeper.
func (t *txn) noteReporter(news *nodev1.UsageReporter) {
	now := t.entry.Time
	news.Through, news.Leased, news.Claimed = min(news.Through, now), min(news.Leased, now), min(news.Claimed, now)
	if news.Keeper {
		t.put(reporterRow(news), news)
		return
	}
	row, owed := t.usageReporter(news), news.Owed
	if news.Ended || news.Answered { // such news says nothing else
		if news.Answered {
			t.noteHandOver(news)
		}
		if row != nil {
			row.Ended, row.Answered = row.Ended || news.Ended, row.Answered || news.Answered
			t.put(reporterRow(row), row)
		}
		return
	}
	if news.Stopped {
		t.noteHandOver(news)
	}
	if news.Owed = nil; row != nil && isBack(row, news) {
		row.WrittenOff = nil
	}
	switch {
	case row == nil || max(row.Through, row.Leased) > now:
		if row = news; row.Through == 0 {
			row.Through = min(cmp.Or(row.Began, now), row.Leased) - LeaseLag.Milliseconds() // it decided nothing before its first lease
		}
		row.Began = now // and not the keeper's time, which may be behind
	case row.Stopped, row.Died && news.Through <= row.Through+LeaseLag.Milliseconds():
	case news.Stopped || news.Through > row.Through+claimJitter.Milliseconds(): // a keeper that is out of touch may have dated a last claim
		t.takeClaim(row, news)
		row.Through, row.Done, row.Stopped, row.Died = max(row.Through, news.Through), news.Done, news.Stopped, news.Died
	case news.Through >= row.Through-claimJitter.Milliseconds():
		t.takeClaim(row, news)
		row.Through, row.Done, row.Died = max(row.Through, news.Through), row.Done || news.Done, row.Died || news.Died
	case HasReturned(row, news.Leased):
		row.Done = false
	}
	row.Ended = row.Ended && news.Claimed <= row.Claimed // if the claim is only late, the keeper that saw the end says so again
	if news.Claimed > row.Claimed || ranUntil(news, now) > ranUntil(row, now) {
		row.Claimed, row.Replaced, row.Shared = max(row.Claimed, news.Claimed), false, false
	}
	row.Leased, row.History = max(row.Leased, news.Leased), news.History
	t.addOwed(row, owed)
	t.put(reporterRow(row), row)
}

// isBack reports whether some news shows that a gate may have counts of which a write-off did not know.
func isBack(row, news *nodev1.UsageReporter) bool {
	return news.Through > row.Through || news.Leased > max(row.Leased, row.Through+LeaseLag.Milliseconds())
}

// HasClaimed reports whether a gate's row has a claim that was made after a part.
func HasClaimed(gate *nodev1.UsageReporter, part *nodev1.OwedPart) bool {
	return gate != nil && isClaimAfter(gate, gate.Through, part)
}

// isClaimAfter goes by numbers if it can. Dates come from two keepers' copies of the log's time, which differ while it stands still.
func isClaimAfter(claim *nodev1.UsageReporter, dated clock.UnixMillis, part *nodev1.OwedPart) bool {
	if claim.Made != nil && part.Stream == claim.Start {
		return part.Number <= *claim.Made
	}
	return part.At < dated
}

// addOwed also drops the parts that are entered, or that a claim has answered for.
func (t *txn) addOwed(gate *nodev1.UsageReporter, owed []*nodev1.OwedPart) {
	for _, part := range owed {
		if !Owes(gate, part) {
			gate.Owed = append(slices.DeleteFunc(gate.Owed, func(p *nodev1.OwedPart) bool { return p.Stream == part.Stream }), part)
		}
	}
	gate.Owed = slices.DeleteFunc(gate.Owed, func(p *nodev1.OwedPart) bool { return HasClaimed(gate, p) || p.At > t.entry.Time || !t.IsUnentered(p) })
	gate.Owed = gate.Owed[max(len(gate.Owed)-maxOwed, 0):]
}

// Owes reports whether a gate's row names a part, or a later one of its stream.
func Owes(gate *nodev1.UsageReporter, part *nodev1.OwedPart) bool {
	return slices.ContainsFunc(gate.GetOwed(), func(p *nodev1.OwedPart) bool { return p.Stream == part.Stream && p.Number >= part.Number })
}

// ranUntil returns a time at which a start was still running, by its claims or by its asks.
func ranUntil(gate *nodev1.UsageReporter, now clock.UnixMillis) clock.UnixMillis {
	if gate.Leased > now { // the log's time has been put back
		return gate.Claimed
	}
	return max(gate.Claimed, gate.Leased-heardFor.Milliseconds())
}

// compareStarts finds which starts of a gate have been replaced, and which have run side by side. Began is never too
// early, and ranUntil never too late, so a start that ended before the next one began is never taken to have shared its name.
func (t *txn) compareStarts(gate string) {
	starts, now := t.usageStarts(gate), t.entry.Time
	if len(starts) < 2 {
		return
	}
	for _, s := range starts {
		if s.Began = min(s.Began, now); s.Claimed > now { // the log's time has been put back
			s.Claimed = 0
		}
	}
	for _, s := range starts {
		for _, other := range starts {
			switch {
			case other == s || other.Claimed <= s.Began:
			case ranUntil(s, now) <= other.Began:
				s.Replaced = s.Replaced || t.mayBeReplaced(s)
			case !other.Done || ranUntil(s, now) <= other.Through:
				s.Shared = true
			}
		}
	}
	for len(starts) > MaxStarts {
		starts = t.dropStart(starts)
	}
	for _, s := range starts {
		t.put(reporterRow(s), s)
	}
}

// mayBeReplaced reports whether a later start may answer for one. Silence will not do, since a start that is cut off still has its last counts.
func (t *txn) mayBeReplaced(start *nodev1.UsageReporter) bool {
	isGate := pki.CheckName(start.Name) == nil
	return start.Ended || !isGate
}

// dropStart deletes a row that is over, or else the oldest that a later start may answer for. The next oldest then stands for that too.
func (t *txn) dropStart(starts []*nodev1.UsageReporter) []*nodev1.UsageReporter {
	slices.SortStableFunc(starts, func(a, b *nodev1.UsageReporter) int { return cmp.Compare(a.Began, b.Began) })
	i := slices.IndexFunc(starts, func(s *nodev1.UsageReporter) bool { return t.IsOver(s, t.entry.Time) })
	if i < 0 {
		i = slices.IndexFunc(starts[:len(starts)-1], func(s *nodev1.UsageReporter) bool {
			return t.mayBeReplaced(s) && !s.Shared && !slices.ContainsFunc(s.Owed, t.IsUnentered)
		})
		if i >= 0 {
			old, next := starts[i], starts[i+1]
			next.Through, next.Leased = min(old.Through, next.Through), max(old.Through, old.Leased, next.Through, next.Leased)
			next.WrittenOff = nil
		} else {
			i = 0
			t.mergeGate(starts[i])
		}
	}
	t.delete(reporterRow(starts[i]))
	return slices.Delete(starts, i, i+1)
}

// takeClaim is told that a gate claims to have nothing left. If a part that it had by then is not entered, it has lost
// that, as when it had no room. Bills for that time must then go on waiting, until they are written off.
func (t *txn) takeClaim(gate, claim *nodev1.UsageReporter) {
	if claim.Made != nil && *claim.Made >= gate.GetMade() {
		gate.Made = claim.Made
	}
	for _, p := range gate.Owed {
		if !gate.Done && isClaimAfter(claim, claim.Claimed, p) && t.IsUnentered(p) {
			t.mergeGate(&nodev1.UsageReporter{Name: gate.Name, Through: gate.Through, Leased: p.At, History: gate.History})
		}
	}
}
