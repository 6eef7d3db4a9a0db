package archive

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/replog"
	"github.com/tollgate/tollgate/internal/usage"
)

// enter has some parts of a stream entered, in one turn. Fresh ones were made while the keeper was in touch.
func (r *rig) enter(fresh bool, parts ...*nodev1.UsagePart) {
	report := new(nodev1.UsageReport)
	for i, p := range parts {
		if p = proto.CloneOf(p); fresh {
			p.AgeNanos = 1
		}
		if i > 0 {
			p.Follows = parts[i-1].Number
		}
		report.Parts, report.Streams = append(report.Parts, p), []*nodev1.UsageMark{{Stream: p.Stream, Number: p.Number}}
	}
	r.touch.since, r.touch.proven = 1, r.Clock.Now().Mono+time.Hour
	r.Proven = func() time.Duration { return r.Clock.Now().Mono + time.Hour }
	r.inbox.take("a/gate", "a/gates", report)
	r.turn()
}

func (r *rig) copyFrom(other *rig) {
	files, _ := other.folder.since(0)
	for _, f := range files {
		_, data, err := other.folder.read(f.key)
		check(r.t, err)
		check(r.t, r.folder.put(f, data))
	}
}

func (r *rig) expectBills(when string, want uint64) {
	r.t.Helper()
	for _, period := range []v1.UsagePeriod{v1.UsagePeriod_USAGE_PERIOD_HOUR, v1.UsagePeriod_USAGE_PERIOD_DAY, v1.UsagePeriod_USAGE_PERIOD_MONTH} {
		if got := billed(r.t, r.Archive, period); got != want {
			r.t.Errorf("%s, the bill by %v has %b calls of %b", when, period, got, want)
		}
	}
}

// Each rig is a past that knows nothing of the others, and only the first was there when the parts were made. Its sheets have gaps, where
// another keeper entered parts in files that never return. Each part has its own bit.
func TestAPartCountsOnceWhicheverPastsEnteredIt(t *testing.T) {
	hour := usage.HourOf(time.Now().UnixNano())
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		all, want := newRig(t), uint64(0)
		for past := range 3 {
			r := newRig(t)
			for n := uint64(1); n < 20; {
				var parts []*nodev1.UsagePart
				calls := uint64(0)
				for end := n + 1 + random.Uint64N(3); n < end; n++ {
					rows := usage.AppendRow(usage.AppendRow(nil, "acme", usage.Counts{Allowed: 1 << n}), "other", usage.Counts{Allowed: 1 << (n + 24)})
					parts, calls = append(parts, &nodev1.UsagePart{Stream: 1, Number: n, Hour: int64(hour) - int64(n%2), Rows: rows}), calls|1<<n|1<<(n+24)
				}
				if random.IntN(2) == 0 {
					check(t, r.writer.propose(t.Context(), &nodev1.UsageCommand{AdoptedMarks: []*nodev1.UsageMark{{Stream: 1, Number: n - 1}}}))
				} else {
					r.enter(past == 0, parts...)
					want |= calls
				}
			}
			all.copyFrom(r)
			all.expectBills("with another past's files", want)
		}
	}
}

func TestOnlyAPartFromBeforeABreakInTouchMakesFilesOfItsOwn(t *testing.T) {
	r, number := newRig(t), uint64(0)
	part := func(age time.Duration) *nodev1.UsagePart {
		number++
		return &nodev1.UsagePart{Stream: 1, Number: number, AgeNanos: int64(age), Hour: int64(usage.HourOf(time.Now().UnixNano())), Rows: usage.AppendRow(nil, "acme", usage.Counts{Allowed: 1})}
	}
	expect := func(want int) {
		t.Helper()
		files, _ := r.folder.since(0)
		for _, f := range files {
			if f.version == itemized {
				want--
			}
		}
		if want != 0 {
			t.Errorf("after part %d the files are %v", number, files)
		}
	}
	r.enter(true, part(0))
	expect(0)
	r.enter(false, part(time.Hour))
	expect(2)

	p := part(1)
	r.inbox.take("a/gate", "a/gates", &nodev1.UsageReport{Parts: []*nodev1.UsagePart{p}, Streams: []*nodev1.UsageMark{{Stream: 1, Number: number}}})
	r.touch.proven = r.Clock.Now().Mono - inTouchFor
	r.turn()
	expect(4)
	r.expectBills("at the end", 3)

	p = part(1)
	r.touch.since = 1
	r.inbox.take("a/gate", "a/gates", &nodev1.UsageReport{Parts: []*nodev1.UsagePart{p}, Streams: []*nodev1.UsageMark{{Stream: 1, Number: number}}})
	r.position.Resumed = 1 << 40 // most voters have restarted, and were back at once
	r.pass(0)
	r.turn()
	expect(6)
}

// A copy of a gate's folder has an early version of a sum, and the gate goes on adding to it.
func TestTheLatestOfACumulativeStreamCounts(t *testing.T) {
	hour := int64(usage.HourOf(time.Now().UnixNano()))
	sum := func(calls uint64) *nodev1.UsagePart {
		return &nodev1.UsagePart{Stream: 1, Number: calls, Hour: hour, Cumulative: true, Rows: usage.AppendRow(nil, "acme", usage.Counts{Allowed: calls, Extra: 9 * calls})}
	}
	r := newRig(t)
	r.enter(false, sum(1))
	r.expectBills("with the copy's", 1)
	r.enter(false, sum(111))
	r.enter(false, sum(11))
	r.expectBills("with the gate's own, and another copy's", 111)
	if rows, _, err := r.Usage(t.Context(), Query{To: time.Now().Add(time.Hour)}, Cursor{}); err != nil || len(rows) != 1 || rows[0].Units != 1110 {
		t.Errorf("the bill is %v, and not 1110 units: %v", rows, err)
	}
}

// As from a gate's disk that has lain for years. If the store dropped the stream's row at once, the gate would send it for ever.
func TestAPartOfAnExpiredDayIsAcknowledged(t *testing.T) {
	r := newRig(t)
	r.enter(false, &nodev1.UsagePart{Stream: 1, Number: 1, Hour: 24, Rows: usage.AppendRow(nil, "acme", usage.Counts{Allowed: 1})})
	receipt := r.inbox.take("a/gate", "a/gates", &nodev1.UsageReport{Streams: []*nodev1.UsageMark{{Stream: 1, Number: 1}}})
	if receipt.Entered[0].Number != 1 {
		t.Errorf("the gate is told %v", receipt)
	}
}

// Nothing is lost here: the keeper is only out of touch for a moment, as in an election, while its sums stay open.
func TestNoSumHidesAPartThatWasItemizedBetweenItsOwn(t *testing.T) {
	for _, inOneTurn := range []bool{true, false} {
		r, number := newRig(t), uint64(0)
		part := func(age time.Duration) *nodev1.UsagePart {
			number++
			rows := usage.AppendRow(nil, "acme", usage.Counts{Allowed: 1 << (number - 1)})
			return &nodev1.UsagePart{Stream: 1, Number: number, AgeNanos: int64(age), Hour: int64(usage.HourOf(time.Now().UnixNano())), Rows: rows}
		}
		r.enter(false, part(1))
		for range freeRuns + 4 {
			if inOneTurn {
				r.enter(false, part(0), part(1))
			} else {
				r.enter(false, part(0))
				r.enter(false, part(1))
			}
		}
		r.expectBills(fmt.Sprintf("with both kinds in one turn (%v)", inOneTurn), 1<<number-1)
	}
}

// One past sums, itemizes and leaves parts to other keepers at random, over two hours' sheets, and some of its commands are refused
// or have no known outcome. Another past then itemizes them all again. No bill may fall on the way.
func TestSumsAndItemsInAnyOrderCountEachPartOnce(t *testing.T) {
	hour := int64(usage.HourOf(time.Now().UnixNano()))
	for seed := range uint64(10) {
		random, r, again, want := rand.New(rand.NewPCG(seed, 1)), newRig(t), newRig(t), uint64(0)
		propose := r.Propose
		r.Propose = func(ctx context.Context, payload []byte) (replog.Outcome, error) {
			switch random.IntN(6) {
			case 0:
				return replog.Outcome{}, replog.ErrBusy
			case 1:
				_, _ = propose(ctx, payload)
				return replog.Outcome{}, replog.ErrUnknown
			}
			return propose(ctx, payload)
		}
		var all []*nodev1.UsagePart
		for n := uint64(1); n < 24; {
			first, calls := len(all), uint64(0)
			for end := n + 1 + random.Uint64N(4); n < end; n++ {
				rows := usage.AppendRow(nil, "acme", usage.Counts{Allowed: 1 << n})
				all, calls = append(all, &nodev1.UsagePart{Stream: 1, Number: n, Hour: hour - random.Int64N(2), AgeNanos: random.Int64N(2), Rows: rows}), calls|1<<n
			}
			if random.IntN(4) == 0 {
				r.Propose, propose = propose, r.Propose
				check(t, r.writer.propose(t.Context(), &nodev1.UsageCommand{AdoptedMarks: []*nodev1.UsageMark{{Stream: 1, Number: n - 1}}}))
				r.Propose, propose = propose, r.Propose
				continue
			}
			for entered := uint64(0); entered < n-1; {
				r.enter(false, all[first:]...)
				r.view(func(v *store.View) { entered = v.UsageEntered(1); r.promoteNamed(v) })
			}
			want |= calls
			r.expectBills(fmt.Sprint("with seed ", seed), want)
		}
		for _, p := range all {
			p.AgeNanos, want = 0, want|1<<p.Number
		}
		again.enter(false, all...)
		r.copyFrom(again)
		r.expectBills(fmt.Sprint("with another past's files, and seed ", seed), want)
	}
}

// A stolen key has its parts entered here and elsewhere by turns, and each time the sheets must name one more run.
func TestTheRunsThatOneCertificateAddsToSheetsAreBounded(t *testing.T) {
	r, hour := newRig(t), int64(usage.HourOf(time.Now().UnixNano()))
	r.inbox.senders["a/gates"] = newSender()
	r.inbox.senders["a/gates"].extraRuns = rate.NewLimiter(0, 2)
	for n := uint64(1); n < 4*freeRuns; n += 2 {
		r.enter(true, &nodev1.UsagePart{Stream: 1, Number: n, Hour: hour, Rows: usage.AppendRow(nil, "acme", usage.Counts{Allowed: 1})})
		check(t, r.writer.propose(t.Context(), &nodev1.UsageCommand{AdoptedMarks: []*nodev1.UsageMark{{Stream: 1, Number: n + 1}}}))
	}
	r.expectBills("with no allowance left", freeRuns+2)
}
