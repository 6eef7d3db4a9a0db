package quota_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/tuning"
)

// TestStudyDrySeconds plays every small tenant of plans-buckets whose central bucket runs dry between 20 and 40 s.
func TestStudyDrySeconds(t *testing.T) {
	const warm, end = 22, 42
	for seed := range uint64(6) {
		params := tuning.Default
		r := newWorld(2, &params, seed).rand
		sample, _ := plans(1, home)
		var calls []call
		var buckets []bucket
		var owed, refused [][end + 2]int64
		for i, tn := range sample {
			if tn.spiky = true; tn.limit > 100 {
				continue
			}
			own := tn.calls(r, i, 2*time.Second, end*time.Second)
			var o, no [end + 2]int64
			lacks, at := 0.0, time.Duration(0)
			for j, c := range own {
				own[j].tenant = int32(len(buckets))
				if lacks, at = max(lacks-float64(tn.limit)*(c.at-at).Seconds(), 0), c.at; lacks+1 <= float64(3*tn.limit) {
					lacks++
					o[c.at/time.Second]++
				} else {
					no[c.at/time.Second]++
				}
			}
			if slices.Max(no[warm:]) > 0 {
				calls, owed, refused = append(calls, own...), append(owed, o), append(refused, no)
				buckets = append(buckets, bucket{int(tn.limit), 1, 3 * int(tn.limit)})
			}
		}
		slices.SortStableFunc(calls, func(a, b call) int { return cmp.Compare(a.at, b.at) })
		for _, oneRegion := range []bool{false, true} {
			w, ids, got := newWorld(2, &params, seed), []uint32{}, make([][end + 2]int64, len(buckets))
			w.runTo(time.Second)
			for _, b := range buckets {
				ids = append(ids, b.create(w))
			}
			for _, c := range calls {
				if w.runTo(c.at); oneRegion {
					c.region = 0
				}
				w.gates[c.region][w.rand.IntN(2)].call(ids[c.tenant], func(o grant.Outcome) {
					if o == grant.Paid {
						got[c.tenant][w.now/time.Second]++
					}
				})
			}
			var dry, near [2]float64
			seconds := 0
			for i := range buckets {
				for s := warm; s < end; s++ {
					if refused[i][s] > 0 {
						seconds++
						dry[0], dry[1] = dry[0]+float64(got[i][s]), dry[1]+float64(owed[i][s])
					}
					if slices.Max(refused[i][s-1:s+2]) > 0 {
						near[0], near[1] = near[0]+float64(got[i][s]), near[1]+float64(owed[i][s])
					}
				}
			}
			t.Logf("seed %d, one region %v: %d tenants, %d dry seconds, %v %.1f%%; with their neighbours %v %.1f%%",
				seed, oneRegion, len(buckets), seconds, dry, 100*dry[0]/dry[1], near, 100*near[0]/near[1])
		}
	}
}
