package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// fault does one thing to each target, at the same moment.
func (c *cluster) fault(verb string, targets ...string) {
	var all sync.WaitGroup
	for _, t := range targets {
		all.Go(func() {
			e := &Event{Kind: "fault", Reason: verb, Node: t, Sent: now()}
			if out, err := exec.Command(program+"-lab", append([]string{"fault", "--dir", c.dir, verb}, strings.Fields(t)...)...).CombinedOutput(); err != nil {
				e.Text = string(out)
			}
			e.Got = now()
			record(e)
		})
	}
	all.Wait()
}

func (c *cluster) leader() string {
	for _, k := range c.keepers {
		var s struct{ Leader string }
		if c.admin(new(Event), k, c.Token, "Status", object{}, &s, 2*time.Second) && s.Leader != "" {
			return s.Leader
		}
	}
	return c.keepers[0].Name
}

// settle waits until every node is ready, and records whether that took over a minute, or a node had gone by itself.
func (c *cluster) settle() {
	e := &Event{Kind: "settle", Sent: now()}
	for _, n := range append(c.keepers[:len(c.keepers):len(c.keepers)], c.gates...) {
		for probe := new(Event); probe.Status != 200; time.Sleep(20 * time.Millisecond) {
			if exchange(probe, "GET", n.Admin+n.HTTP+"/readyz", nil, nil, time.Second); probe.Status != 200 && (now()-e.Sent > 60e6 || c.exits() != "") {
				e.Text += n.Name + " is not ready; "
				break
			}
		}
	}
	e.Text += c.exits()
	e.Got = now()
	record(e)
}

// exits names the nodes that are not running.
func (c *cluster) exits() (text string) {
	for _, r := range open(c.dir).Regions {
		retired := !slices.ContainsFunc(c.keepers, func(k node) bool { return regionOf(k.Name) == r.Name })
		for _, n := range append(r.Keepers, r.Gates...) {
			if !retired && (n.Pid == 0 || syscall.Kill(n.Pid, 0) != nil) {
				text += n.Name + " has exited; "
			}
		}
	}
	return text
}

// spoil damages a keeper's files of usage: it flips a bit in each, empties each or deletes each.
func (c *cluster) spoil(r *rand.Rand, name string) {
	how := []string{"flip", "empty", "delete"}[r.IntN(3)]
	for _, k := range c.keepers {
		if k.Name != name {
			continue
		}
		files, _ := filepath.Glob(filepath.Join(k.Data, "usage", "*"))
		for _, f := range files {
			switch data, _ := os.ReadFile(f); {
			case how == "delete":
				os.Remove(f)
			case how == "empty":
				os.Truncate(f, 0)
			case len(data) > 0:
				data[r.IntN(len(data))] ^= 1 << r.IntN(8)
				os.WriteFile(f, data, 0o600)
			}
		}
	}
	record(&Event{Kind: "fault", Reason: "spoil", Node: name, ID: how, Sent: now(), Got: now()})
}

// copyGates copies one folder of each gate over another, if the first is there.
func (c *cluster) copyGates(gates []string, from, to string) {
	for _, g := range gates {
		if _, err := os.Stat(filepath.Join(c.dir, g, from)); err == nil {
			must(os.RemoveAll(filepath.Join(c.dir, g, to)))
			must(os.CopyFS(filepath.Join(c.dir, g, to), os.DirFS(filepath.Join(c.dir, g, from))))
			if to == "data" {
				record(&Event{Kind: "fault", Reason: "old-copy", Node: g, Sent: now(), Got: now()})
			}
		}
	}
}

// storm harms two regions at a time without rest, often the leader's, and often again while the keeper is catching up.
// A region counts as one of the two until its keepers are ready.
func (c *cluster) storm(ctx context.Context) {
	c.fault("save", "all")
	var lanes sync.WaitGroup
	var busy sync.Map
	for lane := range uint64(2) {
		lanes.Go(func() {
			r := rand.New(rand.NewPCG(*seed, lane))
			pause := func(most int) { time.Sleep(time.Duration(r.IntN(most)) * time.Millisecond) }
			for ctx.Err() == nil {
				k := c.keepers[r.IntN(len(c.keepers))]
				if leader := c.leader(); r.IntN(3) > 0 {
					k = c.keepers[slices.IndexFunc(c.keepers, func(n node) bool { return n.Name == leader })]
				}
				region := regionOf(k.Name)
				if _, taken := busy.LoadOrStore(region, true); taken {
					continue
				}
				own := slices.DeleteFunc(slices.Clone(c.keepers), func(n node) bool { return regionOf(n.Name) != region })
				var promoting sync.WaitGroup
				for again := true; again; again = r.IntN(2) == 0 {
					if len(own) > 1 { // the region's vote moves while either of its keepers fails
						k = own[r.IntN(len(own))]
						request := object{"name": own[r.IntN(len(own))].Name}
						promoting.Go(func() {
							if e := (&Event{Kind: "fault", Reason: "promote"}); c.admin(e, pick(c.keepers), c.Token, "PromoteMember", request, nil, 6*time.Second) {
								e.Reason, e.Node = "promote", request["name"].(string)
								record(e)
							}
						})
						pause(500)
					}
					verb := []string{"kill", "wipe", "restore", "restore", "pause", "cut", "cut-out", "cut-in", "stall"}[r.IntN(9)]
					target, repair := k.Name, "start"
					if verb == "pause" || verb == "stall" {
						repair = "resume"
					} else if strings.HasPrefix(verb, "cut") {
						target, repair = region, "heal"
					}
					c.fault(verb, target)
					pause([]int{100, 2500}[r.IntN(2)])
					c.fault(repair, target)
					pause(1200)
				}
				e := &Event{Kind: "settle", Sent: now()}
				promoting.Wait()
				for _, k := range own {
					for probe := new(Event); probe.Status != 200 && e.Text == ""; time.Sleep(20 * time.Millisecond) {
						if exchange(probe, "GET", k.Admin+"/readyz", nil, nil, time.Second); now()-e.Sent > 60e6 {
							e.Text = k.Name + " is not ready"
						}
					}
				}
				e.Got = now()
				if record(e); r.IntN(3) == 0 {
					c.fault("save", k.Name)
				}
				busy.Delete(region)
			}
		})
	}
	lanes.Wait()
	c.settle()
}

var profiles = map[string][]string{
	"none":    {"nothing"},
	"reloads": {"reload"},
	"upgrade": {"roll", "stop-keeper", "stop-keeper", "cut"}, // once it is finished
	"clean":   {"stop-gate", "stop-gate", "stop-gates", "stop-keeper", "roll", "damage"},
	"fronts":  {"kill-fronts"},
	"rolls":   {"roll"},
	"deaths":  {"kill-region", "kill-region", "roll"},
	"deploys": {"stop-gate", "stop-gates", "roll"},
	"gates":   {"kill-gate", "kill-gate", "stop-gate", "stop-gates", "kill-gates", "pause-gate", "damage"},
	"keepers": {"kill-keeper", "kill-keeper", "pause-keeper", "stop-keeper", "wipe", "restore", "cut", "cut-out", "cut-in"},
	"cuts":    {"cut", "cut", "cut-out", "cut-in", "cut-link", "cut-link", "delay", "slow"},
	"bills":   {"wipe", "restore", "spoil", "spoil", "spoil-live", "kill-keeper", "long-pause", "cut"},
	"mixed": {"kill-gate", "stop-gate", "pause-gate", "kill-keeper", "pause-keeper", "stop-keeper", "wipe", "restore", "spoil",
		"kill-region", "pause-region", "cut", "cut-out", "cut-in", "cut-link", "slow", "delay"},
	"members":  {"promote", "promote", "promote-kill", "kill-keeper", "kill-both", "wipe", "restore", "cut", "pause-keeper"}, // needs -keepers 2
	"renewals": {"renew", "renew", "promote-kill", "kill-keeper", "wipe"},                                                    // the same
	"disks":    {"full", "corrupt", "corrupt"},
	"clocks":   {"skew", "skew", "skew-restart", "skew-restart", "starve-gate", "starve-keeper", "starve-region"},
	"partings": {"orphan", "orphan", "orphan-all", "cut", "stop-gates"},             // no gate is killed
	"outages":  {"kill-keeper", "pause-keeper", "stop-gate", "pause-region", "cut"}, // it copies no disk, so it suits the full size
	"naps":     {"pause-all"},
	"copies":   {"orphan", "orphan", "orphan-all", "old-gates", "old-gates", "old-region", "restore"},
	"power":    {"kill-all", "kill-keepers", "stop-all", "pause-all", "wipe", "restore", "kill-region"},
}

// chaos harms one or two regions in each round, or all in the profile "power", and repairs them before the next.
func (c *cluster) chaos(ctx context.Context) {
	kinds := profiles[cmp.Or(*then, *profile)]
	if slices.Contains(kinds, "restore") {
		c.fault("save", "all")
	}
	c.playRounds(ctx, rand.New(rand.NewPCG(*seed, 0)), kinds)
}

func (c *cluster) playRounds(ctx context.Context, r *rand.Rand, kinds []string) {
	between := func(lo, hi int) time.Duration { return time.Duration(lo+r.IntN(hi-lo+1)) * time.Millisecond }
	voter, rolled := make([]int, len(c.Regions)), 0
	for ; sleep(ctx, between(500, 4000)); c.settle() {
		order := r.Perm(len(c.Regions))
		if leader := regionOf(c.leader()); r.IntN(2) == 0 {
			for i, n := range order {
				if c.Regions[n].Name == leader {
					order[0], order[i] = order[i], order[0]
				}
			}
		}
		var regions, keepers, both, gate, gates []string
		for _, n := range order[:1+r.IntN(2)] {
			region := c.Regions[n]
			regions, keepers = append(regions, region.Name), append(keepers, region.Keepers[voter[n]].Name)
			for _, k := range region.Keepers {
				both = append(both, k.Name)
			}
			gate = append(gate, region.Gates[r.IntN(len(region.Gates))].Name)
			for _, g := range region.Gates {
				gates = append(gates, g.Name)
			}
		}
		hold := between(200, 7000)
		do := func(verb, repair string, targets ...string) {
			round := &Event{Kind: "round", Reason: verb, Names: regions, Sent: now()}
			c.fault(verb, targets...)
			time.Sleep(hold)
			if round.Got = now(); len(targets) < len(c.Regions) && targets[0] != "all" {
				record(round)
			}
			c.fault(repair, targets...)
		}
		kind := kinds[r.IntN(len(kinds))]
		verb, whom, _ := strings.Cut(kind, "-")
		repair := map[string]string{"kill": "start", "stop": "start", "pause": "resume", "starve": "resume"}[verb]
		targets := map[string][]string{"gate": gate, "gates": gates, "keeper": keepers, "both": both, "region": regions, "all": {"all"}}
		for _, k := range c.keepers {
			targets["keepers"] = append(targets["keepers"], k.Name)
		}
		for _, g := range c.gates {
			if g.Front && (targets["fronts"] == nil || r.IntN(2) == 0) {
				targets["fronts"] = append(targets["fronts"], g.Name)
			}
		}
		switch peer := c.Regions[order[4]].Name; kind {
		case "nothing":
		case "reload":
			c.reload()
		case "promote", "promote-kill":
			voter[order[0]] ^= 1
			c.fault("promote", c.Regions[order[0]].Keepers[voter[order[0]]].Name)
			if kind == "promote-kill" {
				do("kill", "start", c.Regions[order[0]].Keepers[r.IntN(2)].Name)
			}
		case "full", "corrupt":
			c.breakDisk(r, kind, keepers[0])
		case "renew": // the voter is demoted and removed, runs on for a while, and is added again with an empty disk
			voter[order[0]] ^= 1
			c.fault("promote", c.Regions[order[0]].Keepers[voter[order[0]]].Name)
			c.fault("remove", keepers[0])
			time.Sleep(hold)
			for _, verb := range []string{"wipe", "add", "start"} {
				c.fault(verb, keepers[0])
			}
		case "skew", "skew-restart":
			for _, region := range regions {
				c.fault("skew", region+" "+[]string{"-2h", "-30s", "-2s", "-200ms", "200ms", "2s", "30s", "2h"}[r.IntN(8)])
			}
			if kind == "skew-restart" {
				c.fault("stop", regions...)
				c.fault("start", regions...)
				time.Sleep(5 * time.Second)
			}
			time.Sleep(hold)
			for _, region := range regions {
				c.fault("skew", region+" 0s")
			}
		case "orphan", "orphan-all": // gates stop with no keeper in reach, and what they leave on their disks is copied
			verb, repair, harmed := "cut", "heal", regions
			if kind == "orphan-all" {
				verb, repair, harmed = "stop", "start", targets["keepers"]
			}
			c.fault(verb, harmed...)
			c.fault("stop", gates...)
			c.copyGates(gates, "data", "data.old")
			c.fault(repair, harmed...)
			c.fault("start", gates...)
		case "old-gates", "old-region":
			c.fault([]string{"stop", "kill"}[r.IntN(2)], gates...)
			if kind == "old-region" {
				c.fault("restore", keepers...)
			}
			c.copyGates(gates, "data.old", "data")
			c.fault("start", regions...)
		case "roll":
			if *profile == "rolls" && !slices.Contains(regions, c.Regions[0].Name) { // where the uploads go
				gates = append(gates, c.Regions[0].Gates[rolled%len(c.Regions[0].Gates)].Name)
				rolled++
			}
			for _, g := range gates {
				c.fault("stop", g)
				c.fault("start", g)
				c.settle()
			}
		case "damage":
			do("damage", "start", gate...)
		case "wipe", "restore":
			do(kind, "start", keepers...)
			if r.IntN(3) == 0 {
				c.settle()
				c.fault("save", c.keepers[r.IntN(len(c.keepers))].Name)
			}
		case "spoil":
			c.fault("stop", keepers...)
			for _, k := range keepers {
				c.spoil(r, k)
			}
			c.fault("start", keepers...)
		case "spoil-live":
			for _, k := range keepers {
				c.spoil(r, k)
			}
			time.Sleep(hold)
		case "long-pause":
			hold = 20*time.Second + 8*hold
			do("pause", "resume", keepers...)
		case "cut", "cut-out", "cut-in", "slow":
			do(kind, "heal", regions...)
		case "cut-link":
			do("cut", "heal", regions[0]+" "+peer)
		case "delay":
			c.fault("delay", fmt.Sprint(regions[0], " ", peer, " ", between(500, 3000)))
			time.Sleep(hold)
			c.fault("heal", regions[0]+" "+peer)
		default:
			do(verb, repair, targets[whom]...)
		}
	}
}
