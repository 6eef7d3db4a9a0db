package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"
)

// A survivor is a cluster that loses acknowledged changes, as only an operator's remedy may make it, while its gates go on running.
type survivor struct {
	*player
	keys     []string // every key that has been put, whether or not that was lost
	lost     uint64   // a version that the last disaster lost
	allLost  []uint64 // that of each disaster so far
	highest  uint64   // of all versions that were acknowledged
	disaster string   // the last one
	allowed  []int64  // when each call of the tenant "once" was allowed
	shown    int      // the most of them that a whole bill has had
	billable int      // calls of the tenant "once"
}

// playDisasters restores a backup, rolls every disk back, and vouches for a disk that is behind, in turn.
// After each, every gate must agree with the keepers about every key, and enforce new revocations.
func playDisasters(c *cluster) {
	s := &survivor{player: &player{cluster: c}}
	s.apply(c.Token, nil, putTenant("doors"), putKey(steadyKey), putKey(sessionKey), putTenant("once"), putKey("once:k"))
	time.Sleep(2 * time.Second) // until then a gate may lack the keys
	ctx, stop := context.WithCancel(context.Background())
	var all sync.WaitGroup
	for _, g := range c.gates {
		all.Go(func() {
			every(ctx, 10*time.Millisecond, func() {
				if e := check(&Event{Who: "steady", Key: steadyKey}, g, "", time.Second); decided(e) {
					expect("D37 D75 a key from before every disaster is allowed, as its own tenant", e.Status == 200 && e.GotTenant == "doors", e)
				}
			})
		})
	}
	all.Go(func() { s.revokeUrgently(ctx) })
	disasters := []struct {
		name string
		play func()
	}{
		{"a restore", func() { s.restoreBackup(1) }},
		{"a rollback", func() { s.rollBack(len(s.keepers), false) }},
		{"a vouch", s.vouchForOldDisk},
		{"a rollback that one running gate outlives", func() { s.rollBack(len(s.keepers), false, s.gates[1:]...) }},
		{"two restores of one backup", func() { s.restoreBackup(2) }},
		{"a rollback of three disks", func() { s.rollBack(3, false, s.gates...) }},
		{"a rollback whose only witnesses are cut off", func() { s.rollBack(len(s.keepers), true, s.gates[*gateCount:]...) }},
	}
	for n, end := int(*seed), time.Now().Add(*length); time.Now().Before(end); n++ {
		s.edit(6)
		s.makeBillable()
		judgeSpending := s.spendThrough()
		s.disaster = disasters[n%len(disasters)].name
		disasters[n%len(disasters)].play()
		s.compare()
		judgeSpending()
		s.compareBills()
	}
	stop()
	all.Wait()
}

// spendThrough spends some new limits until the function that it returns is called. That then takes what is left of each, and
// compares each window with the highest limit that it stated, which includes any grant.
func (s *survivor) spendThrough() func() {
	ctx, stop := context.WithCancel(context.Background())
	var all sync.WaitGroup
	for _, window := range []int{30, 600, 86400} {
		for _, limit := range []int{100, 1500} {
			key := s.newLimited(limit, window)
			all.Go(func() {
				every(ctx, 25*time.Second/time.Duration(limit), func() { check(&Event{Key: key}, pick(s.gates), "", time.Second) })
				spendAll(key, pick(s.gates), 3*time.Second)
				eventsMu.Lock()
				allows := where(events, func(e *Event) bool { return e.Key == key && e.Status == 200 })
				eventsMu.Unlock()
				for _, its := range group(allows, func(e *Event) string { return fmt.Sprint(e.Window) }) {
					highest := *slices.MaxFunc(its, func(a, b *Event) int { return cmp.Compare(a.Limit, b.Limit) })
					highest.Text = fmt.Sprint(len(its), " were allowed in a window of ", window, " s, through ", s.disaster)
					expect("B5 D15 no window is overspent through a restore, a rollback or a vouch", int64(len(its)) <= highest.Limit, &highest)
				}
			})
		}
	}
	for _, b := range []bucket{{1000, 86400, 100, fmt.Sprint(s.ids.Add(1))}, {60, 60, 60, fmt.Sprint(s.ids.Add(1))}} {
		key := b.name() + ":k"
		s.apply(s.Token, nil, putTenant(b.name()), putKey(key), b.put(b.burst))
		all.Go(func() {
			every(ctx, 150*time.Millisecond, func() { check(&Event{Key: key}, pick(s.gates), "", time.Second) })
			for range 3 {
				atOnce(key, b.burst, s.gates...)
				time.Sleep(time.Second)
			}
			eventsMu.Lock()
			allows := where(events, func(e *Event) bool { return e.Key == key && e.Status == 200 })
			eventsMu.Unlock()
			slices.SortFunc(allows, bySending)
			for i := range allows {
				over, last := b.excess(allows[i:], float64(b.burst))
				expect("D16 no bucket is overspent through a restore, a rollback or a vouch", over <= 0, &Event{Key: key, Sent: allows[i].Sent, Got: last.Got, Text: fmt.Sprint(over, " too many, through ", s.disaster)})
			}
		})
	}
	time.Sleep(2 * time.Second)
	return func() {
		stop()
		all.Wait()
	}
}

// edit puts keys, each of a new tenant, and revokes every second one. It returns the last version.
func (s *survivor) edit(n int) (version uint64) {
	for i := range n {
		key := fmt.Sprint("t", s.ids.Add(1), ":k")
		s.keys, version = append(s.keys, key), s.apply(s.Token, nil, putTenant(tenantOf(key)), putKey(key))
		if i%2 == 1 {
			version = s.apply(s.Token, nil, object{"revokeKey": object{"id": keyID(pick(s.keys))}})
		}
		expect("D11 versions go on above all that a disaster lost", version > s.highest, &Event{Version: version, Min: s.highest, Text: s.disaster})
		s.highest = max(s.highest, version)
	}
	return version
}

// editInVain makes the changes that a disaster is about to lose.
func (s *survivor) editInVain() {
	s.lost = s.edit(6)
	s.allLost = append(s.allLost, s.lost)
}

// states asks the keepers what a call with each key should get.
func (s *survivor) states() map[string]string {
	states := map[string]string{}
	for _, key := range s.keys {
		var got struct{ Reason string }
		for i := 0; i < 100 && !s.admin(new(Event), pick(s.keepers), s.Token, "Explain", object{"keyId": keyID(key), "method": "POST", "uri": "/", "ip": "203.0.113.7"}, &got, 5*time.Second); i++ {
			time.Sleep(100 * time.Millisecond)
		}
		states[key] = got.Reason
	}
	return states
}

// compare does not wait for the gates, since one that has kept a lost past must refuse until it has the new one.
func (s *survivor) compare() {
	for range 2 {
		s.edit(10)
		time.Sleep(2 * time.Second)
		for key, want := range s.states() {
			for _, g := range s.gates {
				if e := check(&Event{Who: "compare", Key: key, Text: "expected " + want}, g, "", time.Second); decided(e) {
					expect("B4 D75 after a disaster every gate decides as the keepers do", e.Reason == want && (e.Status != 200 || e.GotTenant == tenantOf(key)), e)
				}
			}
		}
		s.settle()
	}
	for _, g := range s.gates {
		for _, lost := range s.allLost {
			e := check(&Event{Key: steadyKey, Min: lost, Text: s.disaster}, g, "", time.Second)
			expect("B3 D11 no token of a lost change is honoured, after a restore, a rollback or a vouch", e.Status != 200, e)
		}
	}
	s.compareBills()
	s.keys = s.keys[len(s.keys)-8:]
}

// compareBills asks that no call is counted twice. A disaster may lose some, and a bill must then be refused.
func (s *survivor) compareBills() {
	for _, k := range s.keepers {
		settled, _ := slices.BinarySearch(s.allowed, now()-60*second)
		if rows := s.allowedIn(k, "once", "DAY"); rows != nil {
			billed := 0
			for _, n := range rows {
				billed += n
			}
			expect("B7 D54 a bill that succeeds after a disaster has every call that was settled, or that a bill had shown", billed >= max(settled, s.shown),
				&Event{Node: k.Name, Text: fmt.Sprint(billed, " were billed, ", settled, " settled and ", s.shown, " shown, after ", s.disaster)})
			s.shown = max(s.shown, billed)
		} else {
			expect("bills that were refused after a disaster", true, &Event{Node: k.Name})
		}
		var got struct {
			Usage []struct {
				Allowed int `json:",string"`
			}
		}
		e := new(Event)
		if s.admin(e, k, s.Token, "ListUsage", object{"tenant": "once", "allowPartial": true}, &got, 8*time.Second) {
			billed := 0
			for _, row := range got.Usage {
				billed += row.Allowed
			}
			e.Text = fmt.Sprint(billed, " were billed of ", s.billable)
			expect("D51 no call is counted twice after a disaster", billed <= s.billable, e)
		}
	}
}

// makeBillable sends some calls to every gate, and no more until the disaster is over, so that a count too many shows.
func (s *survivor) makeBillable() {
	for range 20 {
		for _, g := range s.gates {
			if e := check(&Event{Key: "once:k"}, g, "", time.Second); e.Status == 200 || e.Status == 0 {
				if s.billable++; e.Status == 200 {
					s.allowed = append(s.allowed, e.Got)
				}
			}
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func (s *survivor) keeperNames() (names []string) {
	for _, k := range s.keepers {
		names = append(names, k.Name)
	}
	return names
}

// spendSome spends up to n units, and gives up after 4 s without one.
func (s *survivor) spendSome(key string, n int) (spent int) {
	for last := time.Now(); spent < n && time.Since(last) < 4*time.Second; {
		if check(&Event{Who: "spend", Key: key}, pick(s.gates), "", time.Second).Status == 200 {
			spent, last = spent+1, time.Now()
		} else {
			time.Sleep(100 * time.Millisecond)
		}
	}
	return spent
}

func (s *survivor) restoreBackup(times int) {
	tenant, file := fmt.Sprint("daily", s.ids.Add(1)), s.dir+"/backup"
	s.apply(s.Token, nil, putTenant(tenant), putKey(tenant+":k"), object{"putLimit": object{"tenant": tenant, "name": "api", "limit": 100, "windowSeconds": 86400}})
	spent := s.spendSome(tenant+":k", 30)
	kept, _ := startSession("kept", pick(s.gates), 900)
	saved, trail := s.states(), s.trail(pick(s.keepers))
	os.Remove(file)
	e := s.cli(program, "backup", file)
	expect("D75 a backup can be taken under load", e.Limit == 0, e)
	s.editInVain()
	lostSession, _ := startSession("lost", pick(s.gates), 900)
	spent += s.spendSome(tenant+":k", 20)
	for n := range times {
		if n > 0 {
			s.editInVain()
		}
		s.restoreKeepers(file, "--none-missing")
		s.settle()
	}
	after := s.states()
	restoredTrail := s.trail(pick(s.keepers))
	for id, version := range trail.Values {
		expect("D50 a backup has the audit trail", id == "" || restoredTrail.Values[id] == version, &Event{ID: id, Text: version + " became " + restoredTrail.Values[id]})
	}
	for key, was := range saved {
		expect("D75 a restore brings back all that the backup had", after[key] == was, &Event{Key: key, Text: was + " became " + after[key]})
	}
	for _, g := range s.gates {
		e := check(&Event{Key: steadyKey, Min: s.lost}, g, "", time.Second)
		expect("D11 a version from the lost range gets version_lost", e.Reason == "version_lost", e)
		e = check(&Event{Key: sessionKey, Session: lostSession.ID}, g, lostSession.Token, time.Second)
		expect("D11 a session from the lost range gets version_lost", e.Reason == "version_lost", e)
		e = check(&Event{Key: sessionKey, Session: kept.ID}, g, kept.Token, time.Second)
		expect("D75 a session from before the backup is honoured", e.Status == 200 && e.GotSession == kept.ID, e)
	}
	closed := s.spendSome(tenant+":k", 200)
	expect("D32 a window from before a restore allows no call", closed == 0, &Event{Key: tenant, Limit: int64(closed)})
	e = s.cli(program, "limit", "reopen", "--all", "--yes")
	reopened := s.spendSome(tenant+":k", 200)
	e.Text += fmt.Sprint(spent, " were spent before, and ", reopened, " after")
	expect("D32 reopen gives back what is not known to be spent, and no more than the limit", e.Limit == 0 && reopened >= 100-spent && reopened <= 100, e)
}

// restoreKeepers kills every keeper, and starts them from a backup and one keeper's usage.
func (s *survivor) restoreKeepers(file string, flags ...string) {
	s.fault("kill", s.keeperNames()...)
	usage, restored := fmt.Sprint(s.dir, "/usage", s.ids.Add(1)), pick(s.keepers)
	must(os.CopyFS(usage, os.DirFS(restored.Data+"/usage")))
	s.fault("wipe", s.keeperNames()...)
	out, err := exec.Command(program, append([]string{"restore", file, "--config", restored.Config}, flags...)...).CombinedOutput()
	expect("D75 a backup can be restored", err == nil, &Event{Text: string(out)})
	must(os.CopyFS(restored.Data+"/usage", os.DirFS(usage)))
	s.fault("start", s.keeperNames()...)
}

// rollBack puts back old copies of some keepers' disks, and empties the rest, while some gates are stopped.
// If unseen, those gates lose their disks, and the first region is cut off for a while, so that nobody tells of the loss.
func (s *survivor) rollBack(disks int, unseen bool, stopped ...node) {
	var gates []string
	for _, g := range stopped {
		gates = append(gates, g.Name)
	}
	s.fault("stop", s.keeperNames()...)
	for _, k := range s.keepers {
		must(os.RemoveAll(k.Data + ".saved"))
		must(os.CopyFS(k.Data+".saved", os.DirFS(k.Data)))
	}
	s.fault("start", s.keeperNames()...)
	s.settle()
	s.editInVain()
	time.Sleep(5 * time.Second) // for units to be drawn
	s.fault("stop", gates...)
	s.fault("restore", s.keeperNames()[:disks]...)
	s.fault("wipe", s.keeperNames()[disks:]...)
	if unseen {
		s.emptyGates(gates...)
		s.fault("cut", s.Regions[0].Name)
	}
	s.fault("start", append(s.keeperNames(), gates...)...)
	if unseen {
		time.Sleep(30 * time.Second)
		s.fault("heal", s.Regions[0].Name)
	}
}

func (s *survivor) vouchForOldDisk() {
	names := s.keeperNames()
	s.fault("kill", names[:2]...)
	s.editInVain()
	s.fault("wipe", names[2:]...)
	s.fault("start", names...)
	time.Sleep(5 * time.Second)
	e := s.cli(program, "vouch", "--disk-is-intact", "--admin", s.keepers[0].Admin)
	expect("D3 a keeper that has its disk can be vouched for", e.Limit == 0, e)
}

// playLeaps steps the clocks of one region, of two and of all, by an hour or a month, and puts them right again.
func playLeaps(c *cluster) {
	s := &survivor{player: &player{cluster: c}}
	const limit = 100
	s.apply(c.Token, nil, putTenant("doors"), putKey(sessionKey), putTenant("daily"), putKey("daily:k"), object{"putLimit": object{"tenant": "daily", "name": "api", "limit": limit, "windowSeconds": 86400}})
	time.Sleep(3 * time.Second)
	session, _ := startSession("kept", pick(s.gates), 3000)
	leap := func(by string, restart bool, regions ...string) {
		for _, r := range regions {
			s.fault("skew", r+" "+by)
		}
		if restart {
			s.fault("stop", regions...)
			s.fault("start", regions...)
		}
		time.Sleep(8 * time.Second)
		var got struct {
			Time struct {
				Log  time.Time
				Held bool
			}
		}
		e := &Event{ID: fmt.Sprint(regions, by, restart)}
		s.admin(e, pick(s.keepers), s.Token, "Status", object{}, &got, 5*time.Second)
		e.Text = fmt.Sprint(got.Time)
		expect("D74 the log's time follows no leap of the clocks", time.Since(got.Time.Log).Abs() < 90*time.Second, e)
		expect("D74 the log's time is held for a leap of all clocks, and not of a few", got.Time.Held == (regions[0] == "all" && by[0] != '-'), e)
		key := fmt.Sprint("doors:", s.ids.Add(1))
		s.apply(s.Token, nil, putKey(key))
		began := time.Now()
		s.apply(s.Token, nil, object{"revokeKey": object{"id": keyID(key)}})
		expect("D74 changes go on during a leap", time.Since(began) < 5*time.Second, e)
		time.Sleep(2 * time.Second)
		for _, g := range s.gates {
			call := check(&Event{Key: key, Text: e.ID}, g, "", time.Second)
			expect("D74 revocations hold during a leap", call.Reason == "key_revoked", call)
		}
		s.spendSome("daily:k", 10)
		for _, r := range regions {
			s.fault("skew", r+" 0s")
		}
		time.Sleep(8 * time.Second)
		for _, g := range s.gates {
			call := check(&Event{Key: sessionKey, Session: session.ID, Text: e.ID}, g, session.Token, time.Second)
			expect("D74 a session outlasts a leap", call.Status == 200, call)
		}
	}
	leap("720h", false, regionOf(s.leader()))
	leap("720h", true, regionOf(s.leader()))
	leap("-720h", true, regionOf(s.leader()))
	leap("720h", true, s.Regions[1].Name, s.Regions[3].Name)
	leap("720h", false, "all")
	leap("-1h", false, "all")
	leap("720h", true, "all")
	s.spendSome("daily:k", 2*limit)
	allows := where(events, func(e *Event) bool { return e.Key == "daily:k" && e.Status == 200 })
	note("D74 wrong clocks neither overspend a window nor lose its units", len(allows) == limit, fmt.Sprint(len(allows), " were allowed"))
}
