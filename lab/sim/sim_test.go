package sim

import (
	"flag"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"
)

var (
	seed  = flag.Int64("seed", -1, "play this seed alone, and tell its story")
	from  = flag.Uint64("from", 1, "the first seed to play")
	seeds = flag.Uint64("seeds", 300, "how many seeds to play")
	plot  = flag.String("plot", "", "play every seed in this plot; by default the plots take turns")
)

// Runs make much garbage and keep little.
func init() { debug.SetGCPercent(800) }

func named(t *testing.T, name string) Plot {
	i := slices.IndexFunc(Plots, func(p Plot) bool { return p.Name == name })
	if i < 0 {
		t.Fatalf("there is no plot %q; plots.go lists them", name)
	}
	return Plots[i]
}

// The first takeTurns plots share out the seeds. Each later one is played as often, beside them, so
// that a new plot takes no seed from an old one.
const takeTurns = 15

func TestSeeds(t *testing.T) {
	plots, later := Plots[:takeTurns], Plots[takeTurns:]
	if *plot != "" {
		plots, later = []Plot{named(t, *plot)}, nil
	}
	plotOf := func(seed uint64) Plot { return plots[seed%uint64(len(plots))] }
	if *seed >= 0 {
		if _, err := Run(plotOf(uint64(*seed)), uint64(*seed), os.Stdout); err != nil {
			t.Fatal(err)
		}
		return
	}

	var (
		mu    sync.Mutex
		total = Tally{}
		g     errgroup.Group
	)
	g.SetLimit(runtime.GOMAXPROCS(0))
	play := func(p Plot, seed uint64) {
		g.Go(func() error {
			tally, err := Run(p, seed, nil)
			if err != nil {
				t.Errorf("%v\n\tgo test ./lab/sim -run TestSeeds -plot %s -seed %d", err, p.Name, seed)
			}
			mu.Lock()
			defer mu.Unlock()
			for what, n := range tally {
				total[what] += n
			}
			return nil
		})
	}
	for seed := *from; seed < *from+*seeds; seed++ {
		play(plotOf(seed), seed)
		for i, p := range later {
			if uint64(i)%takeTurns == seed%takeTurns {
				play(p, seed)
			}
		}
	}
	_ = g.Wait()

	t.Log(total)
	for _, p := range slices.Concat(plots, later) {
		for _, rare := range p.Reaches {
			if total[rare] == 0 {
				t.Errorf("no seed of %s reached %q", p.Name, rare)
			}
		}
	}
}

// Each of these once failed. journal/bugs/early.md and journal/decisions/simulation.md tell how.
func TestSeedsThatFailed(t *testing.T) {
	t.Parallel()
	for plot, seeds := range map[string][]uint64{
		"storm":           {34, 525, 1406, 5854, 6279},
		"members":         {31, 17092, 20791, 21124, 21308, 44137, 45091, 51355, 53263, 77167, 81766, 91918, 93673, 265933, 77100039, 77100128, 96023866},
		"limit-returns":   {48, 94},
		"long-window":     {1012438, 1021468},
		"quota":           {13, 5081214, 9065},
		"boots":           {9100202, 9200106, 9200236, 9200349, 29000792},
		"outage":          {20, 36, 72},
		"lame-minority":   {2, 403, 423, 832, 50397, 51125, 52008, 53628, 61007, 8110845, 9102763},
		"slow-everywhere": {27, 56},
		"narrow-lanes":    {38, 47, 413},
		"fewer-voters":    {91001868, 92000985},
	} {
		for _, seed := range seeds {
			if _, err := Run(named(t, plot), seed, nil); err != nil {
				t.Error(err)
			}
		}
	}
}

func TestASeedRepeats(t *testing.T) {
	t.Parallel()
	for _, plot := range Plots {
		var first, second strings.Builder
		a, _ := Run(plot, 7, &first)
		b, _ := Run(plot, 7, &second)
		if first.String() != second.String() || !maps.Equal(a, b) || a["claim"] == 0 {
			t.Errorf("two runs of one seed of %s differ:\n%v\n%v\n%s\n%s", plot.Name, a, b, &first, &second)
		}
	}
}
