// Command banksim plays the real banks and ledger of package internal/bank in virtual time. One seed always gives one result.
//
// Its tests are an adversary (adversary.go) and a judge (judge.go). The command measures how well the banks are tuned:
//
//	go run ./lab/banksim [flags] real|real-one-gate|plans   a sample of a benchmark's tenants
//	go run ./lab/banksim steady                             the tables of steady traffic in docs/limits.md
//	go run ./lab/banksim bursts                             what passes of a burst
//	go run ./lab/banksim subjects                           what passes of a subject's limit over all regions
//	go run ./lab/banksim -gates 10 failover                 what a dead bank, backup or keeper costs on real
//	go run ./lab/banksim ceiling                            what any limiter that never waits could allow on real
package main

import (
	"flag"
	"fmt"
	"os"
	"runtime"
	"time"
)

func main() {
	var c crowd
	flag.IntVar(&c.gates, "gates", 2, "gates in each region")
	flag.IntVar(&c.others, "others", 0, "gates in each region but the first, if not as many")
	flag.IntVar(&c.every, "every", 29, "play one tenant in so many")
	flag.Float64Var(&c.below, "below", 0, "leave out tenants that send more calls a second, to tune sooner")
	flag.Uint64Var(&c.seed, "seed", 1, "of the calls")
	flag.DurationVar(&c.lasts, "for", time.Minute, "how long a crowd calls")
	flag.DurationVar(&c.warmUp, "warm-up", 20*time.Second, "how much of that is not warm")
	byRate := flag.Bool("by-rate", false, "also say which tenants of a crowd are refused, and which load the first region's bank")
	flag.Parse()
	for _, name := range flag.Args() {
		if err := measure(name, c, *byRate); err != nil {
			fmt.Fprintln(os.Stderr, "banksim:", err)
			os.Exit(1)
		}
	}
}

func measure(name string, c crowd, byRate bool) error {
	switch name {
	case "ceiling":
		return printCeiling()
	case "steady":
		printSteady(c.seed, c.gates)
	case "subjects":
		printGlobal(c.seed, c.gates)
	case "bursts":
		printBursts(c.seed, c.gates)
	case "failover":
		c.scenario, c.lasts = "real", c.warmUp+8*time.Second
		return printFailover(c)
	default:
		c.scenario = name
		res, err := c.play()
		if err != nil {
			return err
		}
		if fmt.Printf("%s on %d gates: %v\n", name, c.gates, res); byRate {
			fmt.Print(res.byRate(c))
		}
	}
	return nil
}

// printRows works out some rows at once, each in a world of its own, and prints them in order.
func printRows(rows []func() string) {
	done, cores := make([]chan string, len(rows)), make(chan bool, runtime.GOMAXPROCS(0))
	for i, row := range rows {
		done[i] = make(chan string, 1)
		go func() {
			cores <- true
			done[i] <- row()
			<-cores
		}()
	}
	for _, row := range done {
		fmt.Println(<-row)
	}
}
