package main

import (
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// harm plays the faults of the chosen profile.
func (p *player) harm(ctx context.Context) {
	switch *profile {
	case "tangles", "knots", "frays", "snarls":
		p.tangle(ctx, tangles[*profile])
	case "splits":
		p.split(ctx)
	case "blackouts":
		p.blackout(ctx)
	case "farewells":
		p.bidFarewell(ctx)
	case "severs":
		p.estrange(ctx)
	case "storm":
		p.storm(ctx)
	case "upgrade":
		p.upgrade(ctx)
	case "replace":
		p.replace(ctx)
	case "vouch":
		p.loseThreeDisks(ctx)
	case "slow":
		p.slowness(ctx)
	case "floods":
		p.floods(ctx)
	case "far":
		p.moveApart(ctx)
	case "exile":
		p.exile(ctx)
	case "thief":
		p.steal(ctx)
	default:
		p.chaos(ctx)
	}
}

// cli runs a program's command against every keeper, and gives its exit status as Limit.
func (c *cluster) cli(binary string, words ...string) *Event {
	var urls []string
	for _, i := range rand.Perm(len(c.keepers)) {
		urls = append(urls, c.keepers[i].Admin)
	}
	cmd := exec.Command(binary, words...)
	cmd.Env = append(os.Environ(), "TOLLGATE_TOKEN="+c.Token, "TOLLGATE_ADMIN="+strings.Join(urls, ","))
	e := &Event{Kind: "cli", Who: binary, ID: strings.Join(words, " "), Sent: now()}
	out, _ := cmd.CombinedOutput()
	e.Got, e.Limit, e.Text = now(), int64(cmd.ProcessState.ExitCode()), string(out)
	return e
}

// expect records a comparison that is made on the spot, because it needs a file, a process or the steps of a script.
func expect(name string, holds bool, evidence *Event) {
	e := *evidence
	e.Kind, e.Check, e.Failed, e.Text = "expect", name, !holds, e.Text[:min(len(e.Text), 600)]
	if e.Sent == 0 {
		e.Sent, e.Got = now(), now()
	}
	record(&e)
}

// upgrade goes forward, back and forward again, one node at a time, and finishes. It then plays ordinary faults.
func (p *player) upgrade(ctx context.Context) {
	r := rand.New(rand.NewPCG(*seed, 1))
	p.fault("save", "all")
	roll := func(verb string, nodes ...node) {
		for _, n := range nodes {
			p.fault(verb, n.Name)
			p.fault("start", n.Name)
			if p.settle(); *amid != "" && r.IntN(3) == 0 {
				once, stop := context.WithTimeout(ctx, 4*time.Second)
				p.playRounds(once, r, profiles[*amid])
				stop()
			}
		}
		p.useCommands(program)
		p.useCommands(*oldProgram)
	}
	keepersFirst, gatesFirst := slices.Concat(p.keepers, p.gates), slices.Concat(p.gates, p.keepers)
	if *seed%2 == 0 {
		keepersFirst, gatesFirst = gatesFirst, keepersFirst
	}
	time.Sleep(10 * time.Second)
	roll("upgrade")
	roll("upgrade", keepersFirst[:3]...)
	before := p.format()
	e := p.cli(program, "upgrade", "finish")
	// If only gates are new, the keepers know no newer format, and the command says so.
	refused := e.Limit == 1 || keepersFirst[0].Admin == "" && strings.HasPrefix(e.Text, "nothing to do")
	expect("D76 an upgrade cannot be finished while a node is old", refused && p.format() == before, e)
	roll("upgrade", keepersFirst[3:]...)
	if !*straight {
		roll("downgrade", gatesFirst...)
		roll("upgrade", gatesFirst...)
	}
	finish, repair := []string{"upgrade", "finish"}, func() {}
	if *linger > 0 {
		finish, repair = append(finish, "--ignore-silent"), p.lingerInOldFormat(ctx, r)
	}
	for range 10 {
		if e = p.cli(program, finish...); e.Limit == 0 {
			break
		}
		time.Sleep(time.Second)
	}
	expect("D76 an upgrade can be finished once every node is new", e.Limit == 0 && p.format() > before, e)
	record(&Event{Kind: "finished", Sent: now(), Got: now()})
	p.finished.Store(true)
	repair()
	p.useCommands(program)
	if !*straight {
		time.Sleep(20 * time.Second)
	}
	if tangles[*then] != nil {
		p.tangle(ctx, tangles[*then])
	} else if *then == "blackouts" {
		p.blackout(ctx)
	} else {
		p.chaos(ctx)
	}
}

// lingerInOldFormat leaves one region cut off, with one of its gates stopped, and all gates of another stopped. It returns the repair.
func (p *player) lingerInOldFormat(ctx context.Context, r *rand.Rand) func() {
	record(&Event{Kind: "lingering", Sent: now(), Got: now()})
	ctx, stop := context.WithTimeout(ctx, *linger)
	defer stop()
	p.tangle(ctx, tangles["tangles"])
	order := r.Perm(len(p.Regions))
	cut := p.Regions[order[0]]
	stopped := []string{cut.Gates[0].Name}
	for _, g := range p.Regions[order[1]].Gates {
		stopped = append(stopped, g.Name)
	}
	p.fault("cut", cut.Name)
	p.fault("stop", stopped...)
	return func() {
		time.Sleep(5 * time.Second)
		p.fault("start", stopped...)
		p.fault("heal", cut.Name)
		p.settle()
	}
}

// format returns the cluster's format, once a keeper that is current tells it.
func (c *cluster) format() int {
	var got struct {
		Format  int
		Current bool
	}
	for i := 0; i < 100 && !got.Current; i++ {
		time.Sleep(300 * time.Millisecond)
		c.admin(new(Event), pick(c.keepers), c.Token, "Status", object{}, &got, 5*time.Second)
	}
	return got.Format
}

// useCommands tries what an operator may need at any stage of an upgrade, with either release's command.
func (p *player) useCommands(binary string) {
	key, file := fmt.Sprintf("cli:%016d", p.ids.Add(1)), p.dir+"/list.txt"
	must(os.WriteFile(file, []byte(key+"\n"), 0o600))
	for _, line := range []string{
		"status", "rule check", "tenant put commanded", "key import " + file + " --tenant commanded", "key show " + keyID(key),
		"key rotate " + keyID(key), "key revoke --wait --raw -f " + file, "key revoke --wait " + keyID(key), "key list commanded",
		"plan put commanded api=10/1m", "limit put commanded api 10/1m", "quota commanded", "audit -n 2", "backup " + p.dir + "/backup", "usage --all",
	} {
		os.Remove(p.dir + "/backup")
		e := p.cli(binary, strings.Fields(line)...)
		expect("D76 the commands of either release work at every stage of an upgrade", e.Limit == 0, e)
		expect("D76 no command waits out its timeout during an upgrade", e.Got-e.Sent < 20*second, e)
	}
}

// replace gives every keeper an empty disk in turn, and waits only until it says that it is ready.
func (p *player) replace(ctx context.Context) {
	for i := 0; sleep(ctx, time.Duration(i/len(p.keepers)%2*5)*time.Second); i++ {
		name := p.keepers[i%len(p.keepers)].Name
		if *seed%2 == 0 {
			p.fault("stop", name)
		}
		p.fault("wipe", name)
		p.fault("start", name)
		p.settle()
		if i%len(p.keepers) == 0 {
			sleep(ctx, 20*time.Second)
		}
	}
}

// loseThreeDisks spares the leader, whose disk has every acknowledged change, so nothing may be lost by the vouch.
func (p *player) loseThreeDisks(ctx context.Context) {
	for sleep(ctx, 25*time.Second) {
		leader := p.leader()
		var lost []string
		var kept []node
		for _, i := range rand.Perm(len(p.keepers)) {
			if k := p.keepers[i]; k.Name != leader && len(lost) < 3 {
				lost = append(lost, k.Name)
			} else {
				kept = append(kept, k)
			}
		}
		p.fault("wipe", lost...)
		stopped := &Event{Kind: "stopped", Sent: now()}
		p.fault("start", lost...)
		time.Sleep(10 * time.Second)
		stopped.Got = now()
		record(stopped)
		e := p.cli(program, "vouch", "--disk-is-intact", "--admin", pick(kept).Admin)
		expect("D3 a keeper that has its disk can be vouched for", e.Limit == 0, e)
		p.settle()
	}
}

// slowDisk makes each of a keeper's syncs take longer, until the function that it returns is called.
func (c *cluster) slowDisk(name string, by time.Duration) func() {
	keepers := open(c.dir).keepers
	pid := keepers[slices.IndexFunc(keepers, func(k node) bool { return k.Name == name })].Pid
	tracer := exec.Command("strace", "-qq", "--follow-forks", "--output=/dev/null", "--trace=fsync,fdatasync",
		fmt.Sprint("--inject=fsync,fdatasync:delay_enter=", by.Microseconds()), "--attach="+strconv.Itoa(pid))
	startTied(tracer)
	record(&Event{Kind: "fault", Reason: "stall", Node: name, ID: by.String(), Sent: now(), Got: now()})
	return func() {
		tracer.Process.Kill()
		tracer.Wait()
	}
}

// slowness makes the leader, its disk or its links slow and not dead, for long enough to need a remedy.
func (p *player) slowness(ctx context.Context) {
	kinds := []string{"disk", "delay-out", "starve", "stall", "delay-in", "slow", "two-links", "very-slow-disk"}
	for i := int(*seed); sleep(ctx, 4*time.Second); i++ {
		leader := p.leader()
		region, kind := regionOf(leader), kinds[i%len(kinds)]
		round := &Event{Kind: "round", Reason: kind, Names: []string{region}, Sent: now()}
		var out, in []string
		for _, r := range p.Regions {
			if r.Name != region {
				out, in = append(out, region+" "+r.Name+" 1500ms"), append(in, r.Name+" "+region+" 1500ms")
			}
		}
		var repair func()
		switch kind {
		case "disk":
			repair = p.slowDisk(leader, 700*time.Millisecond)
		case "very-slow-disk":
			repair = p.slowDisk(leader, 2500*time.Millisecond)
		case "starve", "stall":
			p.fault(kind, leader)
			repair = func() { p.fault("resume", leader) }
		case "slow":
			p.fault(kind, region)
			repair = func() { p.fault("heal", region) }
		default:
			links := map[string][]string{"delay-out": out, "delay-in": in, "two-links": out[:2]}[kind]
			p.fault("delay", links...)
			repair = func() {
				for _, link := range links {
					p.fault("heal", strings.TrimSuffix(link, " 1500ms"))
				}
			}
		}
		time.Sleep(16 * time.Second)
		round.Got = now()
		record(round)
		repair()
		p.settle()
	}
}

// floods harms no node. It moves many tenants between large plans, and floods with keys, rules, reads and connections.
func (p *player) floods(ctx context.Context) {
	var all sync.WaitGroup
	defer all.Wait()
	send := func(token string, changes []object) *Event {
		e := &Event{Kind: "flood", Limit: int64(len(changes))}
		p.admin(e, pick(p.keepers), token, "Apply", object{"changes": changes}, nil, 30*time.Second)
		return record(e)
	}
	many := func(n int, one func(int) object) (list []object) {
		for i := range n {
			list = append(list, one(i))
		}
		return list
	}
	plan := func(id string, n int) object {
		return object{"putPlan": object{"id": id, "limits": many(n, func(i int) object {
			return object{"name": fmt.Sprint(id, i), "limit": 1000, "windowSeconds": []int{60, 3600}[i%2]}
		})}}
	}
	p.apply(p.Token, nil, plan("big-a", 16), plan("big-b", 16), putTenant("flooder"))
	flooder := p.createToken("ROLE_TENANT", "flooder")
	all.Go(func() {
		const tenants = 3000
		for n := 0; sleep(ctx, time.Second); n++ {
			id := []string{"big-a", "big-b"}[n%2]
			// It asks for all at once, and for fewer each time that it is refused.
			for from, size := 0, tenants; from < tenants && size > 0 && ctx.Err() == nil; {
				part := many(min(size, tenants-from), func(i int) object { return object{"putTenant": object{"id": fmt.Sprint("mover", from+i), "plan": id}} })
				if e := send(p.Token, part); e.Status == 200 {
					from += size
				} else if e.Status == 400 {
					size = size * 2 / 3
				}
			}
			send(p.Token, []object{plan(id, 17+n%8)})
		}
	})
	for range 4 {
		all.Go(func() {
			for sleep(ctx, 200*time.Millisecond) {
				send(flooder, many(200, func(int) object { return putKey(fmt.Sprint("flooder:", rand.IntN(50_000))) }))
				send(flooder, many(100, func(int) object {
					n := rand.IntN(20_000)
					return object{"putRule": object{"tenant": "flooder", "id": fmt.Sprint("r", n), "cedar": fmt.Sprintf(`forbid (principal, action, resource) when { resource.path like "/*%d*" };`, n)}}
				}))
			}
		})
	}
	for _, address := range []string{p.keepers[0].Listen, strings.TrimPrefix(p.keepers[1].Admin, "http://"), proxyAddress(p.gates[0])} {
		all.Go(func() { holdConnections(ctx, address) })
	}
	for sleep(ctx, 5*time.Second) {
		for _, n := range slices.Concat(p.keepers, p.gates) {
			var size, resident int64
			text, _ := os.ReadFile(fmt.Sprint("/proc/", n.Pid, "/statm"))
			fmt.Sscan(string(text), &size, &resident)
			resident *= int64(os.Getpagesize())
			expect("D69 no node takes 1 GiB under floods", resident > 0 && resident < 1<<30, &Event{Node: n.Name, Limit: resident})
		}
	}
}

// exile keeps a region cut off, and a gate of another paused, for the whole run. Their keepers restart meanwhile.
func (p *player) exile(ctx context.Context) {
	cut, paused := p.Regions[*seed%5], p.Regions[(*seed+1)%5]
	sleep(ctx, 15*time.Second)
	p.fault("cut", cut.Name)
	p.fault("pause", paused.Gates[0].Name)
	sleep(ctx, 10*time.Second)
	for _, k := range []node{cut.Keepers[0], paused.Keepers[0]} {
		p.fault("kill", k.Name)
		p.fault("start", k.Name)
	}
	<-ctx.Done()
	p.fault("heal", cut.Name)
	p.fault("resume", paused.Gates[0].Name)
	p.settle()
}

// importOne imports one key for its tenant.
func (p *player) importOne(key string) *Event {
	file := p.dir + "/one.txt"
	must(os.WriteFile(file, []byte("id,tenant\n"+keyID(key)+","+tenantOf(key)+"\n"), 0o600))
	return p.cli(program, "key", "import", file, "--timeout", "3s")
}

// breakDisk makes a keeper's syncs fail as on a full disk, or flips bits in its files. It then does as the runbook says.
func (c *cluster) breakDisk(r *rand.Rand, how, name string) {
	find := func() node {
		keepers := open(c.dir).keepers
		return keepers[slices.IndexFunc(keepers, func(k node) bool { return k.Name == name })]
	}
	k := find()
	before, _ := os.ReadFile(k.Log)
	record(&Event{Kind: "fault", Reason: "wipe", Node: name, ID: how, Sent: now(), Got: now()})
	if how == "full" {
		tracer := exec.Command("strace", "-qq", "--follow-forks", "--output=/dev/null", "--trace=fsync,fdatasync", "--inject=fsync,fdatasync:error=ENOSPC", "--attach="+strconv.Itoa(k.Pid))
		startTied(tracer)
		defer tracer.Wait()
		defer tracer.Process.Kill()
	} else {
		c.fault([]string{"stop", "kill"}[r.IntN(2)], name)
		filepath.WalkDir(k.Data, func(path string, _ fs.DirEntry, _ error) error {
			if data, _ := os.ReadFile(path); len(data) > 0 && r.IntN(3) == 0 {
				data[r.IntN(len(data))] ^= 1 << r.IntN(8)
				must(os.WriteFile(path, data, 0o600))
			}
			return nil
		})
		c.fault("start", name)
	}
	time.Sleep(8 * time.Second)
	after, _ := os.ReadFile(k.Log)
	pid := find().Pid
	stopped, said := pid == 0 || syscall.Kill(pid, 0) != nil, string(after[len(before):])
	if how == "full" || stopped { // damage that is not read, or is at the end of the log, need not stop it
		expect("D40 a keeper whose disk is "+how+" stops, and says so", stopped && strings.Contains(said, how), &Event{Node: name, Text: said[max(0, len(said)-600):]})
	}
	if how != "full" {
		c.fault("wipe", name)
	}
	c.fault("kill", name)
	c.fault("start", name)
}
