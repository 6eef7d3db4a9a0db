package main

import (
	"flag"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
)

var (
	oneSeed = flag.Uint64("seed", 0, "play only this seed, and print each event")
	from    = flag.Uint64("from", 1, "the first seed")
	seeds   = flag.Uint64("seeds", 60, "how many seeds to play")
)

func TestSeeds(t *testing.T) {
	var trace io.Writer
	if *oneSeed != 0 {
		*from, *seeds, trace = *oneSeed, 1, os.Stdout
	}
	const lanes = 16
	for lane := range uint64(lanes) {
		t.Run(fmt.Sprint(lane), func(t *testing.T) {
			t.Parallel()
			for seed := *from + lane; seed < *from+*seeds; seed += lanes {
				if h := play(seed, trace); len(h.failures) > 0 {
					t.Errorf("seed %d (%v): %s", seed, h, h.failures[0])
				}
			}
		})
	}
}

// A seed plays differently once the banks change, and may then no longer reach its bug.
func TestSeedsThatFailed(t *testing.T) {
	for seed, bug := range map[uint64]string{
		40566:  "a bucket's units were on their way while its burst was lowered and raised again",
		41239:  "a bank paid for a hop that was dated past its horizon",
		102249: "a bucket was lowered while a deposed bank and its heir both had pools",
		102889: "a balance's report counted a sale that was then undone",
		106280: "an heir's pool spilt units that the last bank had sold",
	} {
		if h := play(seed, nil); len(h.failures) > 0 {
			t.Errorf("seed %d, in which %s: %s", seed, bug, h.failures[0])
		}
	}
}

func TestASeedRepeatsExactly(t *testing.T) {
	for seed := range uint64(2) {
		var first, second strings.Builder
		play(seed, &first)
		play(seed, &second)
		if first.String() != second.String() {
			t.Errorf("seed %d played in two ways", seed)
		}
	}
}
