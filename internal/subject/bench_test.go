package subject

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/grant"
)

// filled returns a region one of whose gates counts so many subjects.
func filled(b *testing.B, subjects, burst uint64) (*region, *gate, uint32) {
	r := newRegion(b, 2)
	id := r.limit(perKey("acme", 1_000_000_000, 60, burst))
	g := r.owner(id)
	for subject := range subjects {
		if g.charge(item(id, subject)).Outcome != grant.Paid {
			b.Fatal("refused")
		}
	}
	return r, g, id
}

// BenchmarkCharge charges subjects at random, alone or in batches as a gate's listeners do.
func BenchmarkCharge(b *testing.B) {
	for _, subjects := range []uint64{1000, 10_000_000} {
		for _, burst := range []uint64{0, 1_000_000_000} {
			_, g, id := filled(b, subjects, burst)
			for _, size := range []int{1, 32} {
				b.Run(fmt.Sprintf("subjects=%d/bucket=%t/batch=%d", subjects, burst > 0, size), func(b *testing.B) {
					batch := make([]grant.Item, size)
					for n := 0; n < b.N; n += size {
						for i := range batch {
							batch[i] = item(id, rand.Uint64N(subjects))
						}
						if size > 1 && g.IsLarge() {
							g.Prefetch(batch)
						}
						for i := range batch {
							if g.charge(batch[i:i+1]...).Outcome != grant.Paid {
								b.Fatal("refused")
							}
						}
					}
				})
			}
		}
	}
}

// BenchmarkFlood charges ten million subjects that are all new.
func BenchmarkFlood(b *testing.B) {
	const subjects = 10_000_000
	for b.Loop() {
		_, g, _ := filled(b, subjects, 0)
		b.ReportMetric(float64(g.Stats().Bytes>>20), "MiB")
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/subjects, "ns/subject")
}

// BenchmarkHandOver copies ten million subjects to an heir, by way of their encoding.
func BenchmarkHandOver(b *testing.B) {
	for range b.N {
		b.StopTimer()
		r, old, _ := filled(b, 10_000_000, 0)
		old.listed = false
		r.announce()
		r.seal()
		r.now += 3 * time.Second
		for _, g := range r.gates {
			g.catchUp()
		}
		old.dial()
		heir, arrived := r.find(old.lanes[0].to), new(nodev1.SubjectParcel)
		b.StartTimer()
		for p, _ := old.lanes[0].Next(old.clock()); p != nil; p, _ = old.lanes[0].Next(old.clock()) {
			if data, err := proto.Marshal(p); err != nil || proto.Unmarshal(data, arrived) != nil || heir.Take(arrived, heir.clock()) != nil {
				b.Fatal("it was not taken")
			}
		}
	}
}
