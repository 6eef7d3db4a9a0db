package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// This file holds each fault of takeovers.go to what docs/limits.md and docs/subjects.md say that it may cost.

type cost int

const (
	costsNothing cost = iota
	costsAGate        // what a gate held
	costsABank        // that, and what the bank's backups had not heard of
	costsARegion      // its share, and its subjects' counts
)

// A loss is a time in which a region may have forfeited units.
type loss struct {
	*Event
	cost
	region string
	times  int64 // how many gates or banks were lost
}

func costOf(kind string) (_ cost, times int64) {
	switch kind {
	case "kill-backup", "kill-other":
		return costsAGate, 1
	case "kill-region", "kill-all", "wipe-region", "old-will":
		return costsARegion, 1
	case "kill-heirs", "kill-bank+backup", "pause-bank+backup":
		return costsABank, 2
	case "sever-backup":
		return costsNothing, 0
	}
	if slices.Contains(bankFaults["takeovers"], kind) || slices.Contains(bankFaults["rifts"], kind) {
		return costsABank, 1
	}
	return costsNothing, 0
}

// findLosses takes a bank that was replaced with no fault for one that paused, and reports that too.
func (c *checker) findLosses() (losses []loss) {
	for _, round := range c.by["bank-round"] {
		for _, region := range round.Names {
			if cost, times := costOf(round.Reason); cost != costsNothing {
				losses = append(losses, loss{round, cost, region, times})
			}
		}
	}
	for _, e := range c.by["tenure"] {
		from, region := e.Sent-second, regionOf(e.Node)
		asked := slices.ContainsFunc(c.by["bank-round"], func(round *Event) bool {
			return slices.Contains(round.Names, region) && round.Sent <= e.Got && round.Got >= from
		}) || slices.ContainsFunc(c.by["fault"], func(f *Event) bool {
			return regionOf(f.Node) == region && f.Sent <= e.Got && f.Got >= from
		})
		if c.test("no bank is replaced but for a fault (a busy machine also does this)", asked, 0, c.stallsNear(e), e); !asked {
			losses = append(losses, loss{&Event{Reason: "a takeover", Sent: from - second, Got: e.Got}, costsABank, region, e.Cost})
		}
	}
	return losses
}

func (c *checker) stallsNear(e *Event) string {
	var longest int64
	for _, stall := range c.by["stall"] {
		if stall.Got >= e.Sent-2*second && stall.Sent <= e.Got {
			longest = max(longest, stall.Got-stall.Sent)
		}
	}
	return fmt.Sprint("the recorder stalled for ", longest/1000, " ms")
}

// lossesOf returns those that can have reached a book between two times.
func (c *checker) lossesOf(b *book, e entry, from, to int64) (losses []loss) {
	from = max(from, b.editions[0].Sent)
	for _, l := range c.losses {
		reaches := b.per == "" || (b.global || l.region == regionOf(e.Node)) && l.cost >= costsABank
		if reaches && l.Sent <= to && l.Got >= from {
			losses = append(losses, l)
		}
	}
	return losses
}

// mostLost returns the most that some losses may take of a window, or false if the manual gives no figure.
func (b *book) mostLost(losses []loss, until entry) (units int64, stated bool) {
	var limit int64
	for _, t := range b.termsBetween(0, until.Got) {
		limit = max(limit, cmp.Or(t.Burst, t.Limit))
	}
	for _, l := range losses {
		switch {
		case l.cost == costsARegion, b.per == "" && b.length < 86400:
			return 0, false
		case b.per != "":
			units += l.times * ((limit + 3) / 4)
		default:
			units += l.times * ((limit + 1999) / 2000)
			for _, e := range b.calls {
				if regionOf(e.Node) == l.region && e.Got >= l.Sent-10*second && e.Sent <= l.Sent+2*second {
					units += e.units
				}
			}
		}
	}
	return units, true
}

// mayStayCharged is false of a 503 that must have been refunded by some time.
func (c *checker) mayStayCharged(e entry, by int64) bool {
	if e.Status != 503 || e.Got > by-2*second && e.terms.Per != "" {
		return true
	}
	return slices.ContainsFunc(c.by["bank-round"], func(round *Event) bool {
		stopsAGate := strings.HasPrefix(round.Reason, "pause-") && round.Reason != "pause-keeper" // its link is down for over a second
		return stopsAGate && slices.Contains(round.Names, regionOf(e.Node)) && round.Sent <= e.Got && round.Got >= e.Sent
	})
}

// faultsNear lists the rounds between two times, for a note.
func (c *checker) faultsNear(from, to int64) (text string) {
	for _, round := range c.by["bank-round"] {
		if round.Sent <= to && round.Got >= from {
			text += fmt.Sprint("\n        ", clock(round.Sent), " to ", clock(round.Got), " ", round.Reason, " ", round.Names)
		}
	}
	return text
}

// judgeFinality looks for an allow after limit_reached, in one window and with no edit since the window was last at rest.
func (c *checker) judgeFinality(b *book) {
	judged := map[[2]int64]bool{}
	for _, told := range b.reached {
		start, known := b.window(told)
		occasion := [2]int64{start, int64(told.edition)}
		if !known || judged[occasion] || told.terms.CostFromCall || told.terms.Meter != "" && !told.terms.CostFromAnswer || told.Sent < b.editions[told.edition].Got+loweringGrace && told.edition > 0 {
			continue
		}
		judged[occasion] = true
		late := slices.DeleteFunc(slices.Clone(b.allowed), func(e entry) bool {
			its, known := b.window(e)
			edited := told.edition+1 < len(b.editions) && b.editions[told.edition+1].Sent <= e.Got
			return !known || its != start || e.Sent <= told.Got || e.units < told.units || edited
		})
		evidence := []*Event{told.Event}
		if len(late) > 0 {
			evidence = append(evidence, late[0].Event)
		}
		c.test("D25 no allow follows limit_reached in its window, with no edit"+b.kind(), len(late) == 0, float64(len(late)),
			fmt.Sprint(len(late), " did", b.story(told), c.faultsNear(b.editions[0].Sent, told.Got)), evidence...)
	}
}

// judgeShutOut checks that no subject is shut out, unless its region has lost its counts.
func (c *checker) judgeShutOut(b *book) {
	for _, e := range b.calls {
		start, _ := windowAt(b.length, e.Sent-2*edge)
		if b.per == "" || b.global || e.Status != 429 || len(e.Named) != 1 || !e.terms.namedIn(e.Event) {
			continue
		}
		if b.bucket {
			start = 0
		}
		losses := c.lossesOf(b, e, start, e.Got)
		lost, stated := b.mostLost(losses, e)
		if !stated {
			continue
		}
		right := e.Reason == "limit_reached" || b.mayBeHeld(e)
		if !right && lost > 0 {
			right = b.mostSpent(slices.Concat(b.allowed, b.unsure), start, e.Got)+lost+e.units > cmp.Or(e.terms.Burst, e.terms.Limit)
		}
		c.test("D105 a subject gets share_empty only for what a lost bank may have cost it", right, 0, b.story(e)+c.faultsNear(b.editions[0].Sent, e.Got), e.Event)
	}
}

// judgeEmptyBuckets takes the first limit_reached of a bucket that has had no edit or loss. A subject's is exact.
// The parts of a tenant's can overflow while others are empty, so it need only have lacked half of its burst.
func (c *checker) judgeEmptyBuckets(b *book) {
	if len(b.reached) == 0 {
		return
	}
	e := slices.MinFunc(b.reached, func(x, y entry) int { return bySending(x.Event, y.Event) })
	if len(b.editions.between(0, e.Got)) > len(b.editions[0].Limits) || len(c.lossesOf(b, e, 0, e.Got)) > 0 {
		return
	}
	var lacks float64
	charged := slices.Concat(b.allowed, b.unsure)
	for _, first := range charged {
		spent := b.mostSpent(charged, first.Got, e.Got)
		lacks = max(lacks, float64(spent)-float64(max(0, e.Sent-first.Got-4*edge)*e.terms.Limit)/float64(b.length*second))
	}
	least := float64(e.terms.Burst - e.units)
	if b.per == "" || b.global {
		least /= 2
	}
	c.test("D25 D101 a bucket says limit_reached only once it has been emptied"+b.kind(), lacks >= least, least-lacks,
		fmt.Sprintf("it lacked at most %.1f%s%s", lacks, b.story(e), c.faultsNear(b.editions[0].Sent, e.Got)), e.Event)
}

// judgeQuota checks what keepers say is spent. That is all that a client can know of what a shadow has charged.
func (c *checker) judgeQuota(b *book, reads []*Event) {
	for _, read := range reads {
		start := read.Window * second
		var doubtful, later, highest int64
		for _, e := range b.unsure {
			if e.Sent <= read.Got {
				doubtful += e.units
			}
		}
		last := read
		for _, e := range b.allowed {
			if its, known := b.window(e); known && its == start && e.Sent > read.Got && !e.terms.Shadow {
				later, last = later+e.units, e.Event
			}
		}
		shadowed := false
		for _, t := range b.editions.binding(b.count, read.Sent-loweringGrace, last.Got) {
			highest, shadowed = max(highest, t.Limit), shadowed || t.Shadow
		}
		note := fmt.Sprint(read.Cost, " were shown as spent, and ", later, " more were allowed, of ", highest, b.story(entry{Event: last}), c.faultsNear(b.editions[0].Sent, last.Got))
		if name := "D19 D83 what quota shows as spent stays spent"; later > 0 {
			if shadowed {
				name = "D81 what a shadow has charged stays spent once it is enforced"
			}
			c.test(name, read.Cost-doubtful+later <= highest, float64(read.Cost+later-highest), note, read)
		}
		if len(c.lossesOf(b, entry{}, start, read.Got)) == 0 {
			most := b.mostSpent(b.allowed, start, read.Got) + doubtful
			c.test("D18 D83 quota shows no more as spent than calls can have spent, with no loss", read.Cost <= most, float64(read.Cost-most), fmt.Sprint("at most ", most, b.story(entry{Event: read})), read)
		}
	}
}

func (c *checker) judgeDrains() {
	for _, e := range c.by["account-drained"] {
		shutOut := strings.Contains(e.Text, `"Per"`) && slices.ContainsFunc(c.losses, func(l loss) bool {
			return l.cost == costsARegion && (l.region == regionOf(e.Node) || strings.Contains(e.Text, `"global"`)) && l.Sent <= e.Got
		})
		if !shutOut {
			c.test("B14 D25 D26 a client that retries gets its units or limit_reached within 25 s, amid faults", !e.Failed, 0, c.faultsNear(e.Expires-accountLife.Microseconds(), e.Got), e)
		}
	}
}
