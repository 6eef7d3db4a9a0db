package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

// This file aims faults at the nodes that have a part in a region's quota. forfeits.go says what each may cost.

// The profiles that -amid takes in the profile accounts. Only what docs/limits.md says may forfeit units is outside the first two.
var bankFaults = map[string][]string{
	"none": {"nothing"},
	"harmless": {"stop-bank", "stop-bank", "stop-backup", "stop-gates", "stop-region", "stop-all", "roll", "pause-backup", "pause-other",
		"kill-keeper", "pause-keeper", "wipe-keeper", "restore-keeper", "cut", "cut-in", "cut-out", "cut-link"},
	"takeovers": {"kill-bank", "kill-bank", "pause-bank", "pause-bank", "starve-bank", "wipe-bank", "restore-bank", "kill-backup", "kill-other",
		"kill-bank+backup", "pause-bank+backup", "kill-bank+keeper", "pause-bank+keeper", "kill-heirs", "pause-region", "cut-and-kill"},
	"rifts":  {"sever-gates", "sever-some", "sever-keeper", "sever-keepers", "sever-all", "sever-backup"},
	"losses": {"kill-region", "kill-all", "wipe-region", "old-will", "old-will", "stop-region", "kill-bank"},
}

// A post is what Status says of a region's bank.
type post struct {
	Region, Bank string
	Backups      []string
	Dealt        bool
	Tenure       int64
}

func (c *cluster) posts() []post {
	var status struct{ Banks []post }
	c.admin(new(Event), pick(c.keepers), c.Token, "Status", object{}, &status, 500*time.Millisecond)
	return status.Banks
}

// watchPosts records each new tenure, with its number as Limit. It began after Sent, unless the keepers that were asked lagged.
func (c *cluster) watchPosts(ctx context.Context) {
	tenures, seen := map[string]int64{}, map[string]int64{}
	for sleep(ctx, 100*time.Millisecond) {
		asked := now()
		for _, p := range c.posts() {
			if p.Tenure > tenures[p.Region] && tenures[p.Region] > 0 {
				record(&Event{Kind: "tenure", Node: p.Bank, Limit: p.Tenure, Cost: p.Tenure - tenures[p.Region], Names: p.Backups, Sent: seen[p.Region], Got: now()})
			}
			if p.Tenure >= tenures[p.Region] {
				tenures[p.Region], seen[p.Region] = p.Tenure, asked
			}
		}
	}
}

// awaitPosts returns once every region is dealt, and has a gate for its bank and all the backups that it can have.
func (c *cluster) awaitPosts() map[string]post {
	byRegion, began := map[string]post{}, now()
	whole := persist(func() bool {
		clear(byRegion)
		for _, p := range c.posts() {
			if p.Dealt && strings.Contains(p.Bank, "/gate") && len(p.Backups) >= min(*gateCount, 2) {
				byRegion[p.Region] = p
			}
		}
		return len(byRegion) == len(c.Regions)
	})
	expect("D71 every region has a bank and its backups within a minute of a repair", whole, &Event{Text: fmt.Sprint(byRegion), Sent: began, Got: now()})
	return byRegion
}

// harmBanks plays rounds of one kind of fault, in one region or two, and mends each before the next.
func (c *cluster) harmBanks(ctx context.Context, kinds []string) {
	c.fault("save", "all")
	for _, g := range c.gates {
		c.fault("save", g.Name)
	}
	r := rand.New(rand.NewPCG(*seed, 0))
	for order := []int(nil); sleep(ctx, time.Duration(1000+r.IntN(5000))*time.Millisecond); order = order[1:] {
		if len(order) == 0 {
			order = r.Perm(len(kinds))
		}
		kind, posts, regions := kinds[order[0]], c.awaitPosts(), r.Perm(len(c.Regions))
		if leader := regionOf(c.leader()); r.IntN(3) == 0 {
			i := slices.IndexFunc(regions, func(n int) bool { return c.Regions[n].Name == leader })
			regions[0], regions[i] = regions[i], regions[0]
		}
		if len(posts) < len(c.Regions) {
			return
		}
		round, hit := &Event{Kind: "bank-round", Reason: kind, Sent: now()}, regions[:1+r.IntN(2)]
		var all sync.WaitGroup
		if verb, _, _ := strings.Cut(kind, "-"); kind == "stop-all" || kind == "kill-all" {
			hit = regions
			c.fault(verb, "all")
			time.Sleep(time.Duration(r.IntN(4000)) * time.Millisecond)
			c.fault("start", "all")
		} else {
			for _, n := range hit {
				own := rand.New(rand.NewPCG(r.Uint64(), 0))
				all.Go(func() { c.harmRegion(own, kind, n, posts[c.Regions[n].Name], c.Regions[regions[4]].Name) })
			}
		}
		all.Wait()
		for _, n := range hit {
			round.Names = append(round.Names, c.Regions[n].Name)
		}
		c.settle()
		c.awaitPosts()
		round.Got = now()
		record(round)
	}
}

func (c *cluster) harmRegion(r *rand.Rand, kind string, n int, p post, peer string) {
	region := c.Regions[n]
	hold := func() { time.Sleep(time.Duration(100+r.IntN(among(r, 900, 6000, 6000))) * time.Millisecond) }
	roles := map[string][]string{"bank": {p.Bank}, "region": {region.Name}, "keeper": {region.Keepers[0].Name}}
	for _, g := range region.Gates {
		if roles["gates"] = append(roles["gates"], g.Name); slices.Contains(p.Backups, g.Name) {
			roles["backup"] = []string{g.Name}
		} else if g.Name != p.Bank {
			roles["other"] = []string{g.Name}
		}
	}
	do := func(verb, repair string, targets ...string) {
		c.fault(verb, targets...)
		hold()
		c.fault(repair, targets...)
	}
	switch verb, whom, _ := strings.Cut(kind, "-"); {
	case kind == "nothing":
	case kind == "roll":
		for _, g := range region.Gates {
			c.fault("stop", g.Name)
			c.fault("start", g.Name)
			awaitReady(g)
		}
	case kind == "cut-link":
		do("cut", "heal", region.Name+" "+peer)
	case kind == "cut-and-kill": // the log cannot appoint an heir until the cut has healed
		c.fault("cut", region.Name)
		time.Sleep(time.Duration(r.IntN(2000)) * time.Millisecond)
		do("kill", "start", p.Bank)
		c.fault("heal", region.Name)
	case verb == "cut":
		do(kind, "heal", region.Name)
	case kind == "kill-heirs":
		c.fault("kill", p.Bank)
		time.Sleep(time.Duration(r.IntN(1500)) * time.Millisecond)
		do("kill", "start", roles["backup"]...)
		c.fault("start", p.Bank)
	case kind == "wipe-region":
		c.fault("stop", region.Name)
		c.fault("wipe", slices.Concat(roles["gates"], roles["keeper"])...)
		c.fault("start", region.Name)
	case kind == "old-will": // the accounts that a clean stop left on the disks come back after the region has spent more
		everybody := slices.Concat(roles["gates"], roles["keeper"])
		c.fault("stop", region.Name)
		c.copyGates(everybody, "data", "data.old")
		c.fault("start", region.Name)
		awaitReady(slices.Concat(region.Keepers, region.Gates)...)
		time.Sleep(5 * time.Second)
		c.fault(among(r, "stop", "kill"), region.Name)
		c.copyGates(everybody, "data.old", "data")
		c.fault("start", region.Name)
	case verb == "sever":
		bank := node{Name: p.Bank}
		some, rest := node{Name: neighbours[0]}, node{Name: neighbours[1]}
		if whom == "backup" {
			bank = node{Name: roles["backup"][0]}
		}
		others := map[string][]node{"gates": {some, rest}, "some": {among(r, some, rest)}, "keeper": region.Keepers, "keepers": c.keepers,
			"all": append([]node{some, rest}, c.keepers...), "backup": region.Keepers}[whom]
		sever(bank, others...)
		hold()
		rejoin(bank, others...)
	default:
		var targets []string
		for role := range strings.SplitSeq(whom, "+") {
			targets = append(targets, roles[role]...)
		}
		do(verb, map[bool]string{true: "resume", false: "start"}[verb == "pause" || verb == "starve"], targets...)
	}
}

// A relay cannot tell which gate has dialled another, so it takes the connections for those of two neighbours in turn.
var neighbours = [2]string{"some neighbours", "other neighbours"}

// spliceGates restarts the gates with relays before their keepers, and between each other.
func (c *cluster) spliceGates(reserve func() string) {
	for _, g := range c.gates {
		spliceAddresses(g)
		if !g.Front {
			listen, dialled := reserve(), 0
			through := relay(func() direction { dialled++; return direction{neighbours[dialled%2], g.Name} }, listen)
			config, err := os.ReadFile(g.Config)
			must(err)
			must(os.WriteFile(g.Config, fmt.Appendf(config, "listen: %s\nadvertise: %s\n", listen, through), 0o600))
		}
	}
	c.fault("stop", "gates")
	c.fault("start", "gates")
	c.settle()
}
