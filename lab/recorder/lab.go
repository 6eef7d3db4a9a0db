package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/tollgate/tollgate/internal/config"
	lab "github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/port"
	"github.com/tollgate/tollgate/lab/skew"
	"github.com/tollgate/tollgate/lab/wan"
)

const (
	sessionsPerSecond = 60
	fewSessions       = 2000 // max_sessions, in the profile crowds
)

var program string // the path of tollgate

var (
	gateCount   = flag.Int("gates", 2, "in each region")
	frontCount  = flag.Int("fronts", 0, "in each region; the profile fronts needs some")
	largeCount  = flag.Int("large", 0, "if set, only so many regions have all those gates and fronts")
	keeperCount = flag.Int("keepers", 1, "in each region; the profiles members, renewals and severs need 2")
	network     = flag.String("wan", "normal", "normal or harsh")
	oldProgram  = flag.String("old", "", "the `program` of the release before, which the profile upgrade starts with")

	// A short log makes keepers take snapshots in a short run; with 64 KiB, run 35 of journal/audits/audit-6.md found C17. It is
	// off so that keepers retain what they do when shipped. Set it to test snapshots and rejoining.
	retain = flag.Int64("retain", 0, "the `bytes` of log that a keeper retains; a small number forces snapshots")

	labDir = flag.String("serve", "", "for the recorder's own use: run the cluster in this folder")
	apiURL = flag.String("api", "", "for the recorder's own use: the API behind the gates' proxies")
)

// serve runs the cluster. It has a process of its own, so that the clients' work cannot delay the network between the regions.
func serve() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	binary, err := filepath.Abs(program)
	must(err)
	opts := lab.Options{Dir: *labDir, Binary: binary, Keepers: *keeperCount, Gates: *gateCount, Fronts: *frontCount, Large: *largeCount, WAN: wan.Profile(*network), Crashed: func(err error) { fmt.Println(err) }}
	if *oldProgram != "" {
		opts.Binary, opts.Next, opts.Upgrades = *oldProgram, binary, true
	}
	if *profile == "clocks" || *profile == "leaps" || *profile == "ages" || *midnight > 0 || *drift {
		if opts.Clocks = true; skew.Check(binary) != nil {
			opts.Binary = "" // the lab builds one whose clock can be stepped
		}
	}
	if *profile == "retirements" || *profile == "farewells" {
		opts.Retiring = retiring()
	}
	opts.Tune.Keeper = func(k *config.Keeper) { k.LogRetainBytes = *retain }
	opts.Tune.Gate = func(g *config.Gate) {
		listen, err := port.Reserve("")
		must(err)
		context.AfterFunc(ctx, listen.Release)
		g.Proxy = &config.Proxy{Listen: listen.Address(), Upstream: *apiURL}
		if opts.Next == "" { // an earlier release does not know the setting
			spoe, err := port.Reserve("")
			must(err)
			context.AfterFunc(ctx, spoe.Release)
			g.SPOE = spoe.Address()
		}
		g.DecisionLog = &config.DecisionLog{Path: "decisions", Sample: 1}
		if g.SessionsPerSecond = sessionsPerSecond; *profile == "crowds" {
			g.MaxSessions = fewSessions
		} else if *profile == "details" {
			tuneForDetails(g)
		} else if slices.Contains([]string{"brief", "histories", "accounts", "settlements", "restores"}, *profile) {
			g.DrainDelay = 0
		}
	}
	l, err := lab.Up(ctx, opts)
	must(err)
	defer l.Close()
	<-ctx.Done()
}

// retiring names the live region that a run retires, and then the dead one.
func retiring() []string { return []string{wan.Regions[*seed%5], wan.Regions[(*seed+1)%5]} }

// startTied starts a process that dies with the recorder. The kernel ties it to the thread that starts it, so that thread is kept.
func startTied(cmd *exec.Cmd) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	started := make(chan error)
	go func() {
		runtime.LockOSThread()
		started <- cmd.Start()
		select {}
	}()
	must(<-started)
}

func up(dir, api string) (*cluster, func()) {
	self, err := os.Executable()
	must(err)
	child := exec.Command(self, append(os.Args[1:], "-serve", dir, "-api", api)...)
	child.Stdout, child.Stderr = os.Stdout, os.Stderr
	startTied(child)
	down := func() {
		child.Process.Signal(syscall.SIGTERM)
		defer time.AfterFunc(30*time.Second, func() { child.Process.Kill() }).Stop()
		child.Wait()
	}
	for range 3000 {
		if c := open(dir); c != nil {
			return c, down
		}
		time.Sleep(100 * time.Millisecond)
	}
	down()
	panic("the cluster did not come up")
}

// open reads where the nodes are, and which processes they have now.
func open(dir string) *cluster {
	data, err := os.ReadFile(filepath.Join(dir, lab.File))
	if err != nil {
		return nil
	}
	c := &cluster{dir: dir}
	must(json.Unmarshal(data, c))
	for _, r := range c.Regions {
		c.keepers, c.gates = append(c.keepers, r.Keepers...), append(c.gates, r.Gates...)
	}
	return c
}

func spoeAddress(g node) string {
	cfg, err := config.LoadGate(g.Config)
	must(err)
	return cfg.SPOE
}

func proxyAddress(g node) string {
	cfg, err := config.LoadGate(g.Config)
	must(err)
	return cfg.Proxy.Listen
}
