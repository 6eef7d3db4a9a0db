package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"sync"
	"time"
)

// The profile restores follows the runbook's restore while tickets are open and balances are being spent. In turn the gates are stopped,
// killed, or left running. It holds each step to docs/credits.md and docs/settlement.md.

const (
	savedGrant, lostGrant, cancelledGrant, newGrant = 2000, 600, 400, 300

	placesHold = 25 * time.Second
	reportedIn = 5 * time.Second // with so few limits
)

// A saver has a balance. Every call that it settles costs its estimate.
type saver struct {
	*settler
	owner   string // of the balance: the tenant or its parent
	cancels bool   // it has one more grant in the backup, and cancels that afterwards
	open    []ticket

	paid, doubtful int64 // units since it was made
	early          int64 // those of paid that the backup must have known of, which are not those still held
}

func playRestores(c *cluster) {
	s := &survivor{player: &player{cluster: c}}
	var lines []*line
	for _, g := range c.gates {
		l := dial(g)
		defer l.close()
		lines = append(lines, l)
	}
	for n, end := *seed, time.Now().Add(*length); time.Now().Before(end); n++ {
		c.awaitPosts()
		s.restoreAmidTickets(lines, []string{"stop", "kill", ""}[n%3])
	}
}

func (s *survivor) restoreAmidTickets(lines []*line, gatesFate string) {
	var savers []*saver
	for i := range 12 {
		savers = append(savers, s.newSaver(lines, i))
	}
	opener := &settler{tenant: fmt.Sprint("opener-", s.ids.Add(1)), all: lines}
	s.apply(s.Token, nil, putTenant(opener.tenant), putKey(opener.tenant+":key"),
		object{"putLimit": object{"tenant": opener.tenant, "name": "api", "limit": 1, "open": true, "scope": "region", "holdSeconds": placesHold.Seconds()}})
	each := func(do func(*saver)) {
		var all sync.WaitGroup
		for _, v := range savers {
			all.Go(func() { do(v) })
		}
		all.Wait()
	}
	time.Sleep(2 * time.Second)
	each(func(v *saver) { v.spend(savedGrant/4, true); v.early = v.paid - estimate*int64(len(v.open)) })
	time.Sleep(reportedIn)
	file, trail := s.dir+"/backup", s.dir+"/lost.jsonl"
	os.Remove(file)
	backup := s.cli(program, "backup", file)
	expect("D75 a backup can be taken under load", backup.Limit == 0, backup)
	each(func(v *saver) {
		if v.grant("lost", lostGrant); v.cancels {
			s.apply(s.Token, nil, object{"cancelGrant": object{"tenant": v.owner, "limit": "api", "id": keyID("cancelled")}})
		}
		v.spend(savedGrant/4, true)
	})
	awaitPlaces := takePlaces(opener)
	must(os.WriteFile(trail, []byte(s.cli(program, "audit", "--since", "v"+backupsVersion.FindStringSubmatch(backup.Text)[1], "-n", "0", "--json").Text), 0o600))

	ctx, stop := context.WithCancel(context.Background())
	var calling sync.WaitGroup
	calling.Go(func() {
		each(func(v *saver) {
			for sleep(ctx, ms(50, 250)) {
				v.try(false)
			}
		})
	})
	var waiting sync.WaitGroup
	defer waiting.Wait()
	waiting.Go(awaitPlaces)
	if gatesFate != "" {
		s.fault(gatesFate, "gates")
	}
	s.restoreKeepers(file)
	replay := s.cli(program, "replay", trail, "--timeout", "60s")
	expect("a whole trail can be replayed after a restore", replay.Limit == 0 || replay.Limit == 3, replay)
	if gatesFate != "" {
		s.fault("start", "gates")
	}
	time.Sleep(2 * time.Second) // until then a gate that has kept running may be on its old lease
	s.settle()
	stop()
	calling.Wait()
	each(func(v *saver) { v.takeStock(gatesFate) })
}

var backupsVersion = regexp.MustCompile(`version v?(\d+)`)

func (s *survivor) newSaver(lines []*line, n int) *saver {
	tenant := fmt.Sprint("saver-", s.ids.Add(1))
	v := &saver{settler: &settler{p: s.player, tenant: tenant, all: lines, lines: lines}, owner: tenant, cancels: n%3 == 0}
	if n%2 == 0 {
		v.lines = linesOf(regionOf(pick(lines).Name), lines)
	}
	if n%4 == 1 {
		v.owner += "-parent"
	}
	s.apply(s.Token, nil, putTenant(tenant+"-parent"), object{"putTenant": object{"id": tenant, "allowByDefault": true, "parent": tenant + "-parent"}}, putKey(tenant+":key"),
		object{"putLimit": object{"tenant": v.owner, "name": "api", "forever": true, "cost": estimate, "costFromAnswer": n < 8, "holdSeconds": map[bool]int{true: 10}[n < 8]}})
	if v.grant("saved", savedGrant); v.cancels {
		v.grant("cancelled", cancelledGrant)
	}
	return v
}

func (v *saver) grant(id string, units int64) {
	v.p.apply(v.p.Token, nil, object{"grantUnits": object{"tenant": v.owner, "limit": "api", "units": units, "id": keyID(id)}})
}

// try makes one call. If it keeps some tickets, those stay open.
func (v *saver) try(keepsSome bool) *Event {
	t := v.call(pick(v.lines), v.tenant)
	if !decided(t.call) && t.call.Reason != "unsent" && t.call.Reason != "stale" {
		v.doubtful += estimate
	}
	if t.call.Status == 200 {
		v.paid += estimate
	}
	if t.text != "" && keepsSome && rand.IntN(4) == 0 {
		v.open = append(v.open, t)
	} else if t.text != "" {
		v.settle(t, 200, estimate)
	}
	return t.call
}

// spend retries until it has so many units, is told limit_reached, or loses patience. It returns the units, and the last call.
func (v *saver) spend(most int64, keepsSome bool) (got int64, last *Event) {
	for lastAllow := now(); got < most && now() < lastAllow+drainPatience.Microseconds(); {
		if last = v.try(keepsSome); last.Status == 200 {
			got, lastAllow = got+estimate, last.Got
		} else if last.Reason == "limit_reached" {
			break
		} else {
			time.Sleep(200 * time.Millisecond)
		}
	}
	return got, last
}

// takeStock goes through what an operator and a tenant would do after a restore.
func (v *saver) takeStock(gatesFate string) {
	const all, granted = 1 << 20, savedGrant + lostGrant
	drain := func(check string, least, most int64) int64 {
		time.Sleep(2 * time.Second) // for the last change to hold
		v.doubtful = 0
		got, last := v.spend(all, false)
		e := *last
		e.Text = fmt.Sprint(got, " units passed, and from ", least, " to ", most, " should; gates: ", gatesFate, "; cancels: ", v.cancels)
		expect(check+" (no more)", got <= most, &e)
		expect(check+" (no fewer)", got+v.doubtful >= least, &e)
		expect("a balance ends in limit_reached after a restore", last.Reason == "limit_reached", &e)
		return got
	}
	for _, t := range v.open {
		var e *Event
		persist(func() bool { e = v.settle(t, 200, 0); return decided(e) })
		expect("a ticket from before a restore gets 400", e.Status == map[string]int{byHTTP: 400, byStream: 410}[e.Who], e)
	}
	spent := v.paid + v.doubtful
	expect("B5 a balance pays no more than its grants through a restore", v.paid <= granted, &Event{Key: v.tenant, Cost: v.paid})
	drain("a balance is withheld after a restore, whatever old tickets say", 0, 0)
	v.grant("saved", savedGrant)
	v.grant("lost", lostGrant)
	if v.cancels {
		v.grant("cancelled", cancelledGrant)
	}
	drain("a grant that is repeated after a restore and a replay adds nothing", 0, 0)
	v.grant("new", newGrant)
	owed := map[bool]int64{true: newGrant}[v.cancels] // the cancelled grant may have been spent, so the next one pays for it
	rest := granted + newGrant - drain("a new grant can be spent after a restore", newGrant-owed, newGrant)
	e := v.p.cli(program, "limit", "reopen", v.owner, "--yes")
	expect("a balance can be reopened after a restore", e.Limit == 0, e)
	drain("reopening gives back what the backup did not know to be spent of a balance", rest-spent, rest-v.early+int64(len(v.p.Regions))*granted/100) // 1% may be unreported in each region
	v.p.cli(program, "limit", "reopen", v.owner, "--yes")
	drain("reopening a balance again gives nothing", 0, 0)
}

// takePlaces fills a limit on open calls in every region. The function that it returns calls until each region has a place again.
func takePlaces(v *settler) func() {
	regions := map[string]*Event{} // the call that has the place
	for _, l := range v.all {
		if e := v.call(l, v.tenant).call; e.Status == 200 {
			regions[regionOf(l.Name)] = e
		}
	}
	return func() {
		var all sync.WaitGroup
		for region, first := range regions {
			all.Go(func() {
				e := new(Event)
				for end := time.Now().Add(3 * placesHold); e.Status != 200 && time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
					e = v.call(pick(linesOf(region, v.all)), v.tenant).call
				}
				expect("a place that was taken before a restore stays taken until its hold ends", e.Got >= first.Sent+placesHold.Microseconds()-2*edge, e)
				expect("a limit on open calls allows again within three holds of a restore", e.Status == 200, e)
			})
		}
		all.Wait()
	}
}
