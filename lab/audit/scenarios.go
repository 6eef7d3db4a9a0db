package main

var scenarios = []scenario{
	{"calm", "normal", 1, 1, func(s *stage) { s.wait(60) }, details, nothing},
	{"leader", "harsh", 1, 1, leader, nil, nothing},
	{"links", "normal", 1, 1, links, costs, nothing},
	{"standbys", "normal", 2, 2, standbys, nil, nothing},
	{"disks", "normal", 1, 1, disks, nil, nothing},
	{"snapshots", "normal", 1, 1, snapshots, restore, nothing},
	{"majority", "normal", 1, 2, majority, nil, nothing},
	{"blackout", "harsh", 2, 1, blackout, nil, nothing},
	{"chaos", "harsh", 2, 2, chaos, nil, nothing},
	{"heirs", "normal", 2, 2, heirs, nil, hunger},
	{"gates", "normal", 1, 3, gates, nil, hunger},
	{"copies", "normal", 1, 2, copies, nil, nothing},
	{"emptied", "normal", 2, 1, emptied, caps, nothing},
	{"plans", "normal", 1, 2, plans, nil, platform},
	{"receipts", "normal", 1, 1, receipts, nil, platform},
	{"history", "normal", 1, 1, newDisks, longHistory, platform},
	{"month", "normal", 1, 1, month, nil, monthEnd},
	{"upgrade", "normal", 1, 2, upgrade, nil, nextRelease},
	{"unsynced", "normal", 1, 1, unsynced, nil, earlierBuild},
	{"neighbour", "normal", 1, 1, neighbour, streamDetails, quiet},
	{"costly", "normal", 2, 1, costly, takeover, quiet},
}

func voter(region string) string   { return region + "/keeper-0" }
func standby(region string) string { return region + "/keeper-1" }

// leader strikes the leader in every way, each time at an acknowledgement.
func leader(s *stage) {
	for _, verb := range []string{"kill", "pause", "cut", "cut-in", "cut-out", "wipe", "stop"} {
		a, _, _, _, _ := s.cast()
		s.acknowledged()
		s.do(verb, a)
		if verb == "wipe" { // which spares the gates, and they find a keeper elsewhere
			s.wait(5)
		} else {
			s.dark(5, a)
		}
		s.repair()
	}
	// The leader sleeps through an election while its gate stays up, and then its heir dies as it wakes.
	a, _, _, _, _ := s.cast()
	s.do("pause", voter(a))
	s.wait(4)
	s.acknowledged()
	s.do("kill", "leader")
	s.do("resume", voter(a))
	s.wait(4)
	s.repair()
}

// links breaks the network between pairs of regions, so that they disagree about who is there.
func links(s *stage) {
	a, b, c, d, e := s.cast() // the leader and one more, against the rest
	s.do("cut", a+" "+c, a+" "+d, a+" "+e, b+" "+c, b+" "+d, b+" "+e)
	s.dark(7, a, b)
	s.repair()

	a, b, c, d, e = s.cast() // two pairs, and one region that hears both
	s.do("cut", a+" "+d, a+" "+e, b+" "+d, b+" "+e)
	s.wait(6)
	s.do("cut", a+" "+c, b+" "+c)
	s.dark(4, a, b)
	s.repair()

	a, b, c, d, e = s.cast() // the leader reaches one region only
	s.do("cut-out", a+" "+b, a+" "+c, a+" "+d)
	s.do("slow", e)
	s.wait(7)
	s.repair()

	for _, seconds := range []float64{0.5, 1.4, 1.7, 2, 2.3} { // about as long as a lease
		_, b, c, _, _ = s.cast()
		s.edge()
		s.do("cut", b)
		s.do("pause", c)
		s.wait(seconds)
		s.do("heal", b)
		s.do("resume", c)
	}
	s.repair()

	_, b, _, _, _ = s.cast() // a gate wakes after its region was cut off, with proofs waiting in its sockets
	s.do("pause", b+"/gate-0")
	s.wait(0.5)
	s.do("cut", b)
	s.wait(3)
	s.do("resume", b)
	s.dark(3, b)
	s.repair()
}

// standbys hands gates from keeper to keeper, hoping that some units will be dealt twice.
func standbys(s *stage) {
	for _, verb := range []string{"pause", "kill", "stop"} {
		a, b, c, _, _ := s.cast()
		s.edge()
		s.do(verb, voter(a), voter(b), c+"/gate-0")
		s.wait(6)
		s.repair()
	}
	a, b, c, _, _ := s.cast()
	s.do("kill", voter(b), standby(b))
	s.do("pause", voter(c), standby(c))
	s.wait(6)
	s.repair()

	for range 5 { // a crash loop
		s.edge()
		s.do("kill", voter(b), c+"/gate-1")
		s.do("start", "all")
	}
	s.repair()

	s.do("cut", c) // two votes move while a region is away, and an old voter loses its disk
	s.do("promote", standby(a), standby(b))
	s.do("wipe", voter(a))
	s.dark(4, c)
	s.repair()
}

// disks has the one witness of some changes forget them, and then meet the two regions that never knew.
func disks(s *stage) {
	for _, forget := range []string{"wipe", "restore"} {
		a, b, c, d, e := s.cast()
		s.do("save", c)
		s.do("cut", d, e)
		s.dark(4, d, e)
		s.acknowledged()
		s.do("cut", a, b)
		s.do(forget, c)
		s.do("start", c)
		s.do("heal", d, e)
		s.dark(8)
		s.repair()
	}
	for _, forget := range []string{"restore", "wipe"} { // the leader and another, back before they are missed
		a, b, _, _, _ := s.cast()
		s.do("save", a, b)
		s.wait(3)
		s.acknowledged()
		s.do(forget, a, b)
		s.repair()
	}
}

// emptied takes a majority of disks. Nothing may go on until one of them is back, or an operator vouches for the rest.
func emptied(s *stage) {
	a, b, c, d, e := s.cast() // two regions that missed some changes meet three that forgot them, one at a time
	s.do("cut", a, b)
	s.dark(4, a, b)
	s.acknowledged()
	s.do("kill", c, d, e)
	s.do("save", c)
	s.do("wipe", c, d, e)
	s.do("heal", "all")
	for _, region := range []string{c, d, e} {
		s.do("start", region)
		s.dark(5)
	}
	s.do("kill", voter(a), voter(d))
	s.do("start", "all")
	s.dark(6)
	s.do("restore", c)
	s.repair()

	// Two regions are down first, so that every acknowledged change is on the disks that are left. The standbys keep theirs.
	for _, lost := range []int{3, 4} {
		a, b, c, d, e = s.cast()
		s.do("wipe", voter(d), voter(e))
		s.wait(2)
		s.acknowledged()
		s.do("wipe", []string{voter(a), voter(c)}[:lost-2]...)
		s.do("start", "all")
		s.dark(8)
		s.vouch(b)
		s.repair()
	}
}

// snapshots keeps so little log that whoever falls behind needs one, and interrupts it.
func snapshots(s *stage) {
	s.configure("log_retain_bytes: 65536")
	for _, verb := range []string{"cut", "pause", "wipe"} {
		a, b, c, _, _ := s.cast()
		s.do(verb, b, c)
		s.wait(8)
		s.undo()
		s.wait(0.3 + s.rand.Float64())
		s.do("kill", voter(b), voter(a))
		s.repair()
	}
	_, b, _, _, _ := s.cast() // a keeper stops cleanly, with edits waiting that it cannot save
	s.do("cut", b)
	s.dark(3, b)
	s.do("stop", b)
	s.repair()
}

// majority takes three regions away, and then all five.
func majority(s *stage) {
	for _, verb := range []string{"cut", "kill", "pause"} {
		a, b, c, d, _ := s.cast()
		s.acknowledged()
		s.do(verb, b, c)
		s.wait(4)
		s.do(verb, []string{a, d}[s.rand.IntN(2)])
		s.dark(5)
		s.repair()
	}
	s.edge()
	s.do("pause", "all")
	s.wait(5)
	s.repair()

	a, b, c, d, e := s.cast() // the gates outlive every keeper, and keep their units
	s.do("kill", voter(a), voter(b), voter(c), voter(d), voter(e))
	s.repair()
}

// blackout kills everything at once, and brings it back short of a region, or with old disks.
func blackout(s *stage) {
	a, b, c, d, _ := s.cast()
	s.acknowledged()
	s.do("kill", "all")
	s.do("start", a, b, c, d)
	s.dark(8)
	s.repair()

	for _, forget := range []string{"restore", "wipe"} {
		a, b, c, _, _ = s.cast()
		s.do("save", a, b)
		s.wait(3)
		s.acknowledged()
		s.do("kill", "all")
		s.do(forget, a, b)
		s.do("start", a, b, c)
		s.dark(5)
		s.repair()
	}
	_, _, c, d, e := s.cast() // three regions go on alone, on an operator's word
	s.acknowledged()
	s.do("kill", "all")
	s.do("start", c, d, e)
	s.dark(4)
	s.vouch(c, d, e)
	s.acknowledged()
	s.wait(3)
	s.repair()

	s.pester(func() { s.do("stop", "all") })
	s.repair()
}

// chaos harms two regions at a time, at random.
func chaos(s *stage) {
	verbs := []string{"kill", "stop", "pause", "cut", "cut-in", "cut-out", "slow", "wipe", "restore"}
	s.do("save", "all")
	for range 10 {
		for _, region := range s.regions[s.rand.IntN(2):][:2] {
			s.do(verbs[s.rand.IntN(len(verbs))], region)
			s.wait(4 * s.rand.Float64())
		}
		s.repair()
	}
}
