package reporter

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/keeper/archive"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/usage"
	"github.com/tollgate/tollgate/internal/wire/link"
)

// awaitBill waits until the hours and the days both have so many calls, and fails if either ever has more.
func (k *biller) awaitBill(want uint64) {
	k.b.Helper()
	for _, period := range []v1.UsagePeriod{v1.UsagePeriod_USAGE_PERIOD_HOUR, v1.UsagePeriod_USAGE_PERIOD_DAY} {
		eventually(k.b, fmt.Sprint(want, " calls in the bill"), func() bool {
			rows, _, err := k.Usage(k.b.Context(), archive.Query{Tenant: "acme", Period: period, To: time.Now().Add(time.Hour)}, archive.Cursor{})
			got := uint64(0)
			for _, row := range rows {
				got += row.Allowed
			}
			if k.b.must(err); got > want {
				k.b.Fatalf("the bill has %d calls of %d", got, want)
			}
			return got == want
		})
	}
}

// sendAndHangUp sends an interim after each of some bursts of calls, and then ends the lane as a crash would.
func sendAndHangUp(b bench, r *Reporter, bursts ...int) {
	conn, err := link.Dial(b.Context(), b.creds, "home/keeper", b.keepers[0].Address, link.Interims)
	b.must(err)
	defer conn.Close()
	b.must(conn.Recv(new(nodev1.UsageTicket)))
	go conn.Drain()
	for i, calls := range bursts {
		for range calls {
			b.decide()
		}
		for _, p := range r.interim(i == 0) {
			b.must(conn.Send(p))
		}
	}
	conn.Finish()
}

func TestAnInterimIsBilledUntilItsPartComes(t *testing.T) {
	for _, sender := range []string{"the same start", "the next start"} {
		t.Run(sender, func(t *testing.T) {
			t.Parallel()
			b, dir := newLoadedBench(t), t.TempDir()
			k, r := newBiller(b), startFrom(b, dir)
			sendAndHangUp(b, r, 1, 10)
			k.awaitBill(11)
			sendAndHangUp(b, r, 100)
			k.awaitBill(111)

			for range 1000 {
				b.decide()
			}
			if sender == "the next start" {
				r.takeCounts(b.clock.Now())
				r.sealRows(false)
				b.must(r.backlog.write())
				r = startFrom(b, dir)
			}
			k.hearsOut(r)
			k.awaitBill(1111)
		})
	}
}

type followingGate struct{ *fakeGate }

func (g followingGate) Keepers() []Keeper {
	return []Keeper{{Peer: g.keepers[0], Chosen: true, Connected: true}}
}

// No round is ever made, and the lane is ended from time to time, since nothing else has the keeper show what it holds.
func TestAGateSendsInterimsToTheKeeperThatItFollows(t *testing.T) {
	t.Parallel()
	b := newLoadedBench(t)
	k, r := newBiller(b), startFrom(b, "")
	r.gate = followingGate{b.fakeGate}
	b.decide()
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		for t.Context().Err() == nil {
			ctx, cancel := context.WithTimeout(t.Context(), 3*interimEvery)
			r.sendInterims(ctx)
			cancel()
		}
	})
	k.awaitBill(1)
}

func (b bench) count(tenant int, wall time.Time) {
	b.meter.Count(&policy.Verdict{Reason: policy.Allowed, Tenant: fmt.Sprintf("%060d", tenant), TenantNumber: uint32(tenant)}, wall.UnixNano())
}

// Otherwise a bill would have some calls twice: in the interim of one part, and in another part.
func TestEveryRowOfAnInterimIsSealedInThatPart(t *testing.T) {
	t.Parallel()
	type place struct {
		number uint64
		tenantHour
	}
	b, random := newLoadedBench(t), rand.New(rand.NewPCG(1, 2))
	r, calls, sealed := b.reporter, uint64(0), map[place]uint64{}
	said := map[place]uint64{}
	note := func(in map[place]uint64, p *nodev1.UsagePart) {
		b.must(usage.ReadRows(p.Rows, func(tenant []byte, c usage.Counts) {
			in[place{p.Number, tenantHour{string(tenant), usage.Hour(p.Hour)}}] = c.Allowed
		}))
	}
	billed, filler := uint64(0), &nodev1.UsagePart{Rows: make([]byte, maxBacklogBytes)}
	enter := func() {
		for _, p := range r.backlog.parts {
			if p != filler {
				b.must(usage.ReadRows(p.Rows, func(_ []byte, c usage.Counts) { billed += c.Allowed }))
			}
			if p.Stream == r.backlog.stream {
				note(sealed, p)
			}
		}
		r.backlog.parts = nil
	}
	for range 300 {
		switch n := random.IntN(20); {
		case n < 7:
			for range 1 << random.IntN(15) { // enough for several parts of one hour
				b.count(random.IntN(30_000), time.Now().Add(time.Duration(random.IntN(2))*time.Hour))
				calls++
			}
		case n < 13:
			for _, p := range r.interim(n == 7) {
				note(said, p)
			}
		case n < 15:
			r.takeCounts(b.clock.Now())
		case n < 17:
			r.sealRows(false)
		case n < 18:
			r.backlog.promise()
		case n < 19:
			r.backlog.parts = append(r.backlog.parts, filler)
		default:
			enter()
		}
	}
	r.takeCounts(b.clock.Now())
	r.sealRows(true)
	if enter(); billed != calls || len(said) < 10_000 {
		t.Errorf("the parts have %d calls of %d, and interims had %d rows", billed, calls, len(said))
	}
	for at, calls := range said {
		if sealed[at] < calls {
			t.Fatalf("an interim had %d calls for %+v, and the part has %d", calls, at, sealed[at])
		}
	}
}

// BenchmarkARound is 14 s of a gate's reporting, at 100,000 calls a second from 120,000 tenants of which a few are busy.
func BenchmarkARound(t *testing.B) {
	const tenants, steps = 120_000, int(longestReportPause / interimEvery)
	for _, hasInterims := range []bool{false, true} {
		t.Run(fmt.Sprint("interims=", hasInterims), func(t *testing.B) {
			b := newBench(t, config.Gate{})
			b.load(10)
			verdicts, size := make([]policy.Verdict, tenants), 0
			for i, number := range rand.Perm(tenants) {
				verdicts[i] = policy.Verdict{Reason: policy.Allowed, Tenant: fmt.Sprintf("merchant-%06d", number), TenantNumber: uint32(number)}
			}
			r, zipf := b.reporter, rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.001, 1, tenants-1)
			for t.Loop() {
				for range steps {
					t.StopTimer()
					for range 100_000 * interimEvery / time.Second {
						b.meter.Count(&verdicts[zipf.Uint64()], b.clock.Now().Wall)
					}
					if t.StartTimer(); hasInterims {
						for _, p := range r.interim(false) {
							size += len(p.Rows)
						}
					}
				}
				r.takeCounts(b.clock.Now())
				r.sealRows(false)
				r.backlog.parts = nil
			}
			t.ReportMetric(float64(size)/float64(t.N), "interim-bytes/op")
		})
	}
}
