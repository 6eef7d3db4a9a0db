// Audit checks Tollgate's promises from outside. It knows only what the documents say: it imports
// nothing of the project, runs the built programs, and judges what clients sent and got.
//
//	make build
//	go run ./lab/audit                                # every scenario, side by side
//	go run ./lab/audit -only disks,blackout
//	go run ./lab/audit -only plans,receipts,history,month,upgrade  # those with plans, buckets, usage, why and undo
//	go run ./lab/audit -only unsynced -earlier old/tollgate  # an upgrade from a real build of format 6 or 7, and then a power cut
//	go run ./lab/audit -cluster cluster.json -for 2m  # a running cluster, whose faults others cause
//	go run ./lab/audit -judge out/audit/disks/record.json.gz
package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

var (
	bin        = flag.String("bin", "bin", "the folder with tollgate and tollgate-lab")
	earlier    = flag.String("earlier", "", "a tollgate of an earlier format; without it, the scenario that upgrades from one is left out")
	out        = flag.String("out", "out/audit", "where records and the nodes' folders go")
	only       = flag.String("only", "", "the scenarios to run, separated by commas; by default, all")
	seed       = flag.Uint64("seed", rand.Uint64N(1e6), "chooses the regions that are harmed, and the faults of chaos")
	running    = flag.String("cluster", "", "the cluster.json of a running cluster: audit that, and cause no faults")
	duration   = flag.Duration("for", 2*time.Minute, "with -cluster, how long to send traffic")
	firstCrash = flag.Duration("first-crash", 0, "with -cluster, for how long no node crashes; usage must have every call of over 15 s before that")
	clockError = flag.Duration("clock-error", 0, "how far this machine's clock may be from the gates'")
	saved      = flag.String("judge", "", "judge this saved record again, and run nothing")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	ok := run(ctx)
	stop()
	if !ok {
		fmt.Println("FAILED")
		os.Exit(1)
	}
	fmt.Println("Every promise held.")
}

func run(ctx context.Context) bool {
	if *saved != "" {
		r, err := loadRecord(*saved)
		return report(*saved, r, err)
	}
	if *running != "" {
		r, err := watch(ctx, *running, *duration)
		return report("running", r, err)
	}
	chosen := slices.DeleteFunc(slices.Clone(scenarios), func(s scenario) bool {
		return s.needs == earlierBuild && *earlier == "" || *only != "" && !slices.Contains(strings.Split(*only, ","), s.name)
	})
	fmt.Printf("%d scenarios, seed %d, records in %s\n", len(chosen), *seed, *out)
	var failed atomic.Bool
	var wg sync.WaitGroup
	for _, s := range chosen {
		if s.needs == quiet {
			wg.Wait()
		}
		wg.Go(func() {
			if r, err := s.play(ctx); !report(s.name, r, err) {
				failed.Store(true)
			}
		})
	}
	wg.Wait()
	return len(chosen) > 0 && !failed.Load()
}

// report judges a record, keeps it, and prints the verdict in one piece.
func report(name string, r *record, err error) bool {
	if err == nil && *saved == "" {
		err = r.save(filepath.Join(*out, name, "record.json.gz"))
	}
	if err != nil {
		fmt.Printf("%s: could not be audited: %v\n", name, err)
		return false
	}
	v := judge(r)
	if v.demandEvidence(); r.Platform {
		v.demand(platformClaims...)
	}
	fmt.Printf("%s: %d calls, %d edits, %d sessions, %d faults\n%s",
		name, len(r.Calls), len(r.Edits), len(r.Sessions), len(r.Faults), v)
	return len(v.broken) == 0
}
