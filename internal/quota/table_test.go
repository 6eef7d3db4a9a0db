package quota_test

import (
	"flag"
	"fmt"
	"math"
	"os"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/tuning"
)

var update = flag.Bool("update", false, "rewrite testdata/table.txt")

// A cell is one kind of tenant, and the percentage of a central counter's allows that it must get.
type cell struct {
	limit  int64
	period account.Period
	use    float64
	place  place
	bar    float64
}

// This cell of the table was long under its bar, since units went to whichever region had been lucky.
func TestTenCallsASecondThatAreOverTheLimitEverywhereMeetTheirBar(t *testing.T) {
	c := cell{limit: 10, period: 1, use: 1.5, place: even, bar: 90}
	if got := c.play(&tuning.Default).percent(); got < c.bar {
		t.Errorf("the tenants got %.2f%%, and the bar is %g", got, c.bar)
	}
}

// cells returns the table, a row at a time.
func cells() (rows [][]cell) {
	for _, l := range []struct {
		limit          int64
		period         account.Period
		spread         [3]float64
		moving, clumps float64
	}{
		{1000, 1, [3]float64{99.9, 99.9, 99.9}, 98, 99},
		{100, 1, [3]float64{99.8, 98.5, 99.5}, 97, 95.5},
		{25, 1, [3]float64{98.5, 94.5, 97.5}, 95, 91},
		{10, 1, [3]float64{92, 86.5, 90}, 92, 90},
		{600, 60, [3]float64{99.9, 99.9, 99.9}, 99.9, 99},
		{20, 60, [3]float64{99, 96.5, 97.5}, 92, 92},
	} {
		for i, use := range []float64{0.5, 0.8, 1.5} {
			var row []cell
			for _, where := range []place{home, skewed, even} {
				row = append(row, cell{l.limit, l.period, use, where, l.spread[i]})
			}
			if use == 0.8 {
				row = append(row, cell{l.limit, l.period, use, moving, l.moving}, cell{l.limit, l.period, use, clumps, l.clumps})
			}
			rows = append(rows, row)
		}
	}
	return rows
}

// play runs enough tenants of the cell's kind for 40,000 calls, and enough of those that move for 150 moves.
func (c cell) play(params *tuning.Params) result {
	t := tenant{limit: c.limit, period: c.period, rate: c.use * float64(c.limit) / float64(c.period), place: c.place}
	warm, end := 20*time.Second, 60*time.Second
	if c.period > 1 {
		warm, end = time.Minute, 4*time.Minute
	}
	count := int(math.Ceil(40_000 / t.rate / (end - warm).Seconds()))
	if c.place == moving {
		count = max(count, 40)
	}
	tenants := make([]tenant, max(count, 2))
	for i := range tenants {
		tenants[i] = t
	}
	return play(tenants, 2, params, warm, end)
}

// allFrameBytes is what the frames between regions take in a second. They do not shrink with a sample, so they are set apart.
const allFrameBytes = 100_000

// forSample cuts the budgets down to the part of one in so many tenants.
func forSample(params tuning.Params, oneIn float64) tuning.Params {
	params.BytesPerSecond, params.FrameBytes = (params.BytesPerSecond-allFrameBytes)/oneIn, 0
	params.LooksPerSecond /= oneIn
	return params
}

// crowd plays a sample of the benchmark plans, with its part of the budget, and scales the result up to full size.
func crowd(params tuning.Params, where place, gates int) string {
	const oneIn, calls = 80, 2e6
	params = forSample(params, oneIn)
	tenants, busiest := plans(oneIn, where)
	r := play(tenants, gates, &params, 30*time.Second, 60*time.Second)
	scale := oneIn / r.seconds
	return fmt.Sprintf("%-10s%6d%9.3f%9.2f%9.0f%9.0f%9.0f%9.2f%9.0f\n", where, gates, 100*(r.allowed*scale+busiest)/(r.central*scale+busiest),
		100*r.waits*scale/calls, float64(r.looks)*scale, float64(r.regionRecords)*scale, float64(r.worldRecords)*scale, (float64(r.worldBytes)*scale+allFrameBytes)/1e6, float64(r.logRecords)*scale)
}

// table returns the figures for some parameters, and the bars that they miss.
func table(params *tuning.Params) (text string, misses []string) {
	rows, crowds := cells(), make([]string, 4)
	results := make([][5]result, len(rows))
	var running sync.WaitGroup
	for i, row := range rows {
		for j, c := range row {
			running.Go(func() { results[i][j] = c.play(params) })
		}
	}
	running.Go(func() { crowds[0] = crowd(*params, home, 1) })
	running.Go(func() { crowds[1] = crowd(*params, home, 2) })
	running.Go(func() { crowds[2] = crowd(*params, home, 4) })
	running.Go(func() { crowds[3] = crowd(*params, clumps, 2) })
	var overAll, overQuiet float64
	running.Go(func() { overAll, overQuiet = exceeded(*params, 2) })
	running.Wait()

	var b strings.Builder
	b.WriteString("Percent of what one central counter allows, in virtual time, with two gates a region.\n\n")
	fmt.Fprintf(&b, "%-10s%6s%9s%9s%9s%9s%9s\n", "limit", "use", home, skewed, even, moving, clumps)
	for i, row := range rows {
		fmt.Fprintf(&b, "%-10s%5.0f%%", fmt.Sprintf("%d/%ds", row[0].limit, row[0].period), 100*row[0].use)
		for j, c := range row {
			got := results[i][j].percent()
			if fmt.Fprintf(&b, "%9.2f", got); got < c.bar {
				misses = append(misses, fmt.Sprintf("%+v got %.2f", c, got))
			}
		}
		b.WriteString("\n")
	}
	b.WriteString("\nThe benchmark plans at full size: percent allowed, percent that waited, and holders' looks and records a second.\n\n")
	fmt.Fprintf(&b, "%-10s%6s%9s%9s%9s%9s%9s%9s%9s\n", "calls", "gates", "allowed", "waited", "looks", "region", "world", "MB/s", "log")
	b.WriteString(strings.Join(crowds, ""))
	fmt.Fprintf(&b, "\nWith its spikes, tenants over their limit get %.2f%% of it, and those who are usually quiet get %.1f%%.\n", overAll, overQuiet)
	if overAll < 96 {
		misses = append(misses, fmt.Sprintf("tenants over their limit got %.2f%% of it", overAll))
	}
	return b.String(), misses
}

// The table is a golden file, so that whatever a change does to precision or to cost shows in review.
func TestTheTable(t *testing.T) {
	const path = "testdata/table.txt"
	got, misses := table(&tuning.Default)
	for _, miss := range misses {
		t.Error("a bar is missed:", miss)
	}
	if *update {
		if err := os.WriteFile(path, []byte(got), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	// Other processors round floating point differently, and the runs then take another course.
	if want, _ := os.ReadFile(path); got != string(want) && runtime.GOARCH == "amd64" {
		t.Errorf("the table has changed. If that is meant, run this test with -update.\n%s", got)
	}
}
