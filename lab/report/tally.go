package report

import (
	"cmp"
	"maps"
	"math"
	"runtime"
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sync/errgroup"

	"github.com/tollgate/tollgate/internal/wire/pki"
	"github.com/tollgate/tollgate/lab/record"
)

// Late is the latency, in seconds, that stands for a 503 or for no answer.
const Late = 100.0

// latencies is a histogram of microseconds, good to one part in a hundred.
type latencies struct{ *hdrhistogram.Histogram }

func newLatencies() *latencies { return &latencies{hdrhistogram.New(1, Late*1e6, 2)} }

func (l *latencies) add(nanos int64, late bool) {
	if late {
		nanos = Late * 1e9
	}
	l.RecordValue(min(max(nanos/1e3, 0), Late*1e6)) // in range, so it cannot fail
}

// at is a percentile in seconds, rounded up.
func (l *latencies) at(percentile float64) float64 {
	return min(float64(l.ValueAtPercentile(percentile))/1e6, Late)
}

// The kinds of answer that charts tell apart.
const (
	allow = iota
	deny
	limit
	retry
	silence
	kinds
)

func kindOf(status uint16) int {
	switch status {
	case 0:
		return silence
	case 200:
		return allow
	case 429:
		return limit
	case 400, 401, 403:
		return deny
	}
	return retry
}

// A cell counts some of the calls.
type cell struct {
	*latencies
	kinds [kinds]int64
	shed  *latencies // the real latency of its 503s, which the others count as late; nil if it has none
}

func (c *cell) add(call *record.Call) {
	if c.latencies == nil {
		c.latencies = newLatencies()
	}
	kind := kindOf(call.Status)
	c.kinds[kind]++
	c.latencies.add(call.Answered-call.Scheduled, kind >= retry)
	if kind == retry {
		if c.shed == nil {
			c.shed = newLatencies()
		}
		c.shed.add(call.Answered-call.Scheduled, false)
	}
}

func (c *cell) merge(other *cell) {
	if other.latencies == nil {
		return
	}
	if c.latencies == nil {
		c.latencies = newLatencies()
	}
	c.Merge(other.Histogram)
	if other.shed != nil {
		if c.shed == nil {
			c.shed = newLatencies()
		}
		c.shed.Merge(other.shed.Histogram)
	}
	for kind, n := range other.kinds {
		c.kinds[kind] += n
	}
}

func (c *cell) decided() int64 { return c.kinds[allow] + c.kinds[deny] + c.kinds[limit] }
func (c *cell) late() int64    { return c.kinds[retry] + c.kinds[silence] }

// A tally counts a record's calls twice for each region that was asked: by the
// second for which they were scheduled, and by group of tenants, the crowd last.
type tally struct {
	regions  []string
	bySecond [][]cell
	byGroup  [][]cell
	reasons  [record.Other + 1]int64
	unsent   int64
	refusals []refusals // by group
	legs     []legs     // by gate, after the warm-up
	warmUp   int64
}

// refusals marks each tenth of a second of the run in which a call was sent that got a 429, a 503 or nothing.
type refusals map[int64]bool

const tenth = int64(100 * time.Millisecond)

func (r *run) newTally(regions []string, gates int) *tally {
	t := &tally{regions: regions, legs: make([]legs, gates), warmUp: int64(r.Input.Scenario.WarmUp.Truncate(time.Second))}
	for range len(r.Data.Groups) + 1 {
		t.refusals = append(t.refusals, refusals{})
	}
	for range regions {
		t.bySecond = append(t.bySecond, make([]cell, int(math.Ceil(r.Seconds))))
		t.byGroup = append(t.byGroup, make([]cell, len(r.Data.Groups)+1))
	}
	return t
}

// count reads records on every core. Each takes a stretch of time, and so touches few cells.
func (r *run) count(gates []string, records ...string) (*tally, error) {
	var regions []string
	var regionOf []int
	for _, g := range gates {
		if !slices.Contains(regions, pki.Region(g)) {
			regions = append(regions, pki.Region(g))
		}
		regionOf = append(regionOf, slices.Index(regions, pki.Region(g)))
	}
	var blocks []record.Block
	for _, dir := range records {
		more, err := record.ListBlocks(dir)
		if err != nil {
			return nil, err
		}
		blocks = append(blocks, more...)
	}
	var all errgroup.Group
	var parts []*tally
	for stretch := range slices.Chunk(blocks, 1+len(blocks)/runtime.GOMAXPROCS(0)) {
		t := r.newTally(regions, len(gates))
		parts = append(parts, t)
		all.Go(func() (err error) {
			for i := 0; i < len(stretch) && err == nil; i++ {
				var newest int64 // a block has one client's calls, in the order of their answers
				err = stretch[i].Each(func(c *record.Call) {
					t.add(c, regionOf[c.Gate], c.Scheduled-r.start, r.Data.GroupOf(c.Key), newest)
					newest = max(newest, c.Sent)
				})
			}
			return err
		})
	}
	err, total := all.Wait(), r.newTally(regions, len(gates))
	for _, t := range parts {
		total.merge(t)
	}
	return total, err
}

func (t *tally) add(c *record.Call, region int, at int64, group int, newest int64) {
	seconds := t.bySecond[region]
	seconds[min(max(int(at/1e9), 0), len(seconds)-1)].add(c)
	t.byGroup[region][group].add(c)
	if at >= t.warmUp {
		t.legs[c.Gate].add(c, newest)
	}
	if kindOf(c.Status) >= limit {
		t.refusals[group][at/tenth] = true
	}
	if c.Status != 0 {
		t.reasons[min(c.Reason, record.Other)]++
	} else if c.Sent == 0 {
		t.unsent++
	}
}

func (t *tally) merge(other *tally) {
	for region := range t.regions {
		for i := range t.bySecond[region] {
			t.bySecond[region][i].merge(&other.bySecond[region][i])
		}
		for i := range t.byGroup[region] {
			t.byGroup[region][i].merge(&other.byGroup[region][i])
		}
	}
	for reason, n := range other.reasons {
		t.reasons[reason] += n
	}
	for group, tenths := range other.refusals {
		maps.Copy(t.refusals[group], tenths)
	}
	for gate := range other.legs {
		t.legs[gate].merge(&other.legs[gate])
	}
	t.unsent += other.unsent
}

func sum(cells []cell) (total cell) {
	for i := range cells {
		total.merge(&cells[i])
	}
	return total
}

// byRegion has one cell for each region, with all of its calls.
func (t *tally) byRegion() (cells []cell) {
	for _, groups := range t.byGroup {
		cells = append(cells, sum(groups))
	}
	return cells
}

func (t *tally) answers() map[string]int64 {
	answers := map[string]int64{"never sent": t.unsent, "no answer": sum(t.byRegion()).kinds[silence] - t.unsent}
	for reason, n := range t.reasons {
		if n > 0 {
			answers[cmp.Or(record.Reason(reason).String(), "allow")] = n
		}
	}
	return answers
}

// Timeline is one region, second by second. Latencies are in seconds, and null where there was no call.
type Timeline struct {
	Name     string     `json:"name"`
	Allow    []int64    `json:"allow"`
	Deny     []int64    `json:"deny"`
	Limit    []int64    `json:"limit"`
	Retry    []int64    `json:"retry"`
	NoAnswer []int64    `json:"no_answer"`
	P50      []*float64 `json:"p50"`
	P99      []*float64 `json:"p99"`
	P999     []*float64 `json:"p99.9"`
}

func (t *tally) timelines() (all []Timeline) {
	for region, name := range t.regions {
		line := Timeline{Name: name}
		for _, c := range t.bySecond[region] {
			for kind, to := range []*[]int64{&line.Allow, &line.Deny, &line.Limit, &line.Retry, &line.NoAnswer} {
				*to = append(*to, c.kinds[kind])
			}
			for percentile, to := range map[float64]*[]*float64{50: &line.P50, 99: &line.P99, 99.9: &line.P999} {
				if *to = append(*to, nil); c.latencies != nil {
					(*to)[len(*to)-1] = new(c.at(percentile))
				}
			}
		}
		all = append(all, line)
	}
	return all
}
