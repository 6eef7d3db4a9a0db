package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// What may befall each gate of a region in the profiles that tangle faults.
var tangles = map[string][]string{
	"tangles": {"stop"},
	"knots":   {"stop", "stop", "pause", "starve", "damage-copy"},
	"frays":   {"stop", "stop", "pause", "starve", "damage"}, // with no kill to excuse a loss
	"snarls":  {"stop", "kill", "kill", "pause", "damage"},
}

// tangle harms two regions at a time. Each one's links, keepers and gates fail and are repaired independently, so the faults
// overlap in every order. Meanwhile the other regions' gates are deployed without rest.
func (c *cluster) tangle(ctx context.Context, ofGates []string) {
	c.fault("save", "all")
	var lanes sync.WaitGroup
	var busy sync.Map
	for lane := range uint64(3) {
		lanes.Go(func() {
			r := rand.New(rand.NewPCG(*seed, lane))
			for sleep(ctx, time.Duration(r.IntN(3000))*time.Millisecond) {
				n := r.IntN(len(c.Regions))
				if leader := regionOf(c.leader()); r.IntN(3) == 0 {
					n = slices.IndexFunc(c.keepers, func(k node) bool { return regionOf(k.Name) == leader }) / *keeperCount
				}
				region := c.Regions[n]
				if _, taken := busy.LoadOrStore(n, true); taken {
					continue
				}
				if lane == 0 {
					for _, g := range region.Gates {
						c.fault("stop", g.Name)
						c.fault("start", g.Name)
						awaitReady(g)
					}
				} else {
					c.tangleRegion(r, n, ofGates)
					awaitReady(slices.Concat(region.Keepers, region.Gates)...)
				}
				busy.Delete(n)
			}
		})
	}
	lanes.Wait()
	c.settle()
}

func (c *cluster) tangleRegion(r *rand.Rand, n int, ofGates []string) {
	var parts sync.WaitGroup
	defer parts.Wait()
	region := c.Regions[n]
	harm := func(target string, verbs ...string) {
		r := rand.New(rand.NewPCG(r.Uint64(), 0))
		wait := func(most ...int) { time.Sleep(time.Duration(r.IntN(most[r.IntN(len(most))])) * time.Millisecond) }
		parts.Go(func() {
			for range r.IntN(3) {
				wait(300, 5000)
				verb, repair := verbs[r.IntN(len(verbs))], "start"
				switch verb {
				case "slow-disk":
					mend := c.slowDisk(target, time.Duration(100+r.IntN(2000))*time.Millisecond)
					wait(8000)
					mend()
					continue
				case "damage-copy":
					c.fault("stop", target)
					c.damageCopy(target)
					wait(300, 4000, 9000)
					c.fault(repair, target)
					continue
				case "promote":
					e := &Event{Kind: "fault"}
					if c.admin(e, pick(c.keepers), c.Token, "PromoteMember", object{"name": target}, nil, 6*time.Second) {
						e.Reason, e.Node = verb, target
						record(e)
					}
					continue
				case "pause", "stall", "starve":
					repair = "resume"
				case "cut", "cut-in", "cut-out", "slow":
					repair = "heal"
				}
				if c.fault(verb, target); verb == "damage" {
					c.noteSpoiltUnits(target)
				}
				wait(300, 4000, 9000)
				c.fault(repair, target)
				if strings.Contains(target, "keeper") {
					time.Sleep(300 * time.Millisecond) // its process must be there for the next fault
				}
			}
		})
	}
	harm(region.Name, "cut", "cut", "cut-in", "cut-out", "slow")
	for _, k := range region.Keepers {
		verbs := []string{"stop", "kill", "pause", "wipe", "restore", "stall", "starve", "slow-disk"}
		if len(region.Keepers) > 1 {
			verbs = append(verbs, "promote", "promote", "promote")
		}
		harm(k.Name, verbs...)
	}
	for _, g := range region.Gates {
		if ofGates != nil {
			harm(g.Name, ofGates...)
		}
	}
}

// noteSpoiltUnits records whether a gate whose files have been damaged had left units among them. Only then may it have lost any.
func (c *cluster) noteSpoiltUnits(gate string) {
	if _, err := os.Stat(filepath.Join(c.dir, gate, "data", "bank")); err == nil {
		record(&Event{Kind: "fault", Reason: "spoilt-units", Node: gate, Sent: now(), Got: now()})
	}
}

// damageCopy flips a bit in each file of a stopped gate's copy of the policy. Unlike the fault damage, it spares the units
// and the counts that the gate has left beside them, so it excuses nothing.
func (c *cluster) damageCopy(gate string) {
	e := &Event{Kind: "fault", Reason: "damage-copy", Node: gate, Sent: now()}
	for _, pattern := range []string{"checkpoint*", "journal*"} {
		files, _ := filepath.Glob(filepath.Join(c.dir, gate, "data", pattern))
		for _, file := range files {
			if data, _ := os.ReadFile(file); len(data) > 0 {
				data[len(data)*9/10] ^= 1
				must(os.WriteFile(file, data, 0o600))
				e.Names = append(e.Names, filepath.Base(file))
			}
		}
	}
	if e.Got = now(); e.Names != nil {
		record(e)
	}
}

// split often leaves no majority: it cuts any set of links, or holds three keepers up, at times for over 30 s. Gates are deployed meanwhile.
func (c *cluster) split(ctx context.Context) {
	for r := rand.New(rand.NewPCG(*seed, 0)); sleep(ctx, time.Duration(r.IntN(8000))*time.Millisecond); c.settle() {
		verb, repair, targets := "cut", "heal", []string{}
		switch order, kind := r.Perm(len(c.Regions)), r.IntN(4); kind {
		case 0:
			verb, repair = []string{"pause", "stall", "starve"}[r.IntN(3)], "resume"
			for _, n := range order[:3] {
				targets = append(targets, c.Regions[n].Keepers[0].Name)
			}
		default:
			for i, a := range order {
				for j, b := range order[:i] {
					// The sides are of two and three, or of two, two and one, or there are none.
					if []bool{1: i < 2 != (j < 2), 2: i/2 != j/2, 3: r.IntN(2) == 0}[kind] {
						targets = append(targets, c.Regions[a].Name+" "+c.Regions[b].Name)
					}
				}
			}
		}
		end := time.Now().Add(time.Duration(r.IntN([]int{4000, 12_000, 45_000}[r.IntN(3)])) * time.Millisecond)
		c.fault(verb, targets...)
		for r.IntN(3) > 0 && time.Now().Before(end) {
			g := c.gates[r.IntN(len(c.gates))]
			c.fault("stop", g.Name)
			c.fault("start", g.Name)
		}
		time.Sleep(time.Until(end))
		c.fault(repair, targets...)
	}
}

// blackout stops every gate of some regions, or of all, together or one after another, and starts them in any order.
// Either two regions' keepers or links fail meanwhile, or some of the gates come back on new disks. No gate is killed.
func (c *cluster) blackout(ctx context.Context) {
	c.fault("save", "all")
	for r := rand.New(rand.NewPCG(*seed, 0)); sleep(ctx, time.Duration(2000+r.IntN(10_000))*time.Millisecond); c.settle() {
		var all sync.WaitGroup
		newDisks, spread := r.IntN(2) == 0, []int{1, 1500, 6000}[r.IntN(3)]
		if !newDisks {
			for _, n := range r.Perm(len(c.Regions))[:2] {
				own := rand.New(rand.NewPCG(r.Uint64(), 0))
				all.Go(func() { c.tangleRegion(own, n, nil) })
			}
		}
		for _, n := range r.Perm(len(c.Regions))[:[]int{1, 3, 5, 5}[r.IntN(4)]] {
			for _, g := range c.Regions[n].Gates {
				before, down, empty := r.IntN(spread), r.IntN(9000), newDisks && r.IntN(3) > 0
				all.Go(func() {
					time.Sleep(time.Duration(before) * time.Millisecond)
					if c.fault("stop", g.Name); empty {
						c.emptyGates(g.Name)
					}
					time.Sleep(time.Duration(down) * time.Millisecond)
					c.fault("start", g.Name)
				})
			}
		}
		all.Wait()
	}
}

// emptyGates gives stopped gates new disks.
func (c *cluster) emptyGates(gates ...string) {
	for _, g := range gates {
		must(os.RemoveAll(filepath.Join(c.dir, g, "data")))
		record(&Event{Kind: "fault", Reason: "new-disk", Node: g, Sent: now(), Got: now()})
	}
}

// awaitReady is settle for some nodes, while others may be down.
func awaitReady(nodes ...node) {
	e := &Event{Kind: "settle", Sent: now()}
	for _, n := range nodes {
		for probe := new(Event); probe.Status != 200; time.Sleep(20 * time.Millisecond) {
			if exchange(probe, "GET", n.Admin+n.HTTP+"/readyz", nil, nil, time.Second); now()-e.Sent > 60*second && probe.Status != 200 {
				e.Text += fmt.Sprint(n.Name, " is not ready; ")
				break
			}
		}
	}
	e.Got = now()
	record(e)
}
