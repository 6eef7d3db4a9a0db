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
