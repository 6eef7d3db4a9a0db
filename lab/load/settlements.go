package load

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/tollgate/tollgate/internal/wire/pki"
	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/record"
)

// This file settles tickets as careless backends would: soon, late or never, at any gate of the region, and often twice.

const (
	longestCall = 4 * time.Second
	settleFor   = 20 * time.Second
	// A call costs up to usualCost. With Clients.Excesses, one in ten costs up to highestCost.
	usualCost, highestCost = 4, 40
)

var backends = &http.Client{Timeout: 3 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

// A backend runs one allowed call.
type backend struct {
	ticket string
	gates  []cluster.Gate // of its region

	mu sync.Mutex // guards Tries
	record.Settlement
}

// runCall settles an allow in the background, unless its backend loses the ticket.
func (c *client) runCall(p *pending, ticket string) {
	r := c.rand
	if r.IntN(12) == 0 {
		return
	}
	region := pki.Region(c.gates[p.Gate].Name)
	b := &backend{
		ticket: ticket, gates: slices.DeleteFunc(slices.Clone(c.gates), func(g cluster.Gate) bool { return pki.Region(g.Name) != region }),
		Settlement: record.Settlement{Of: p.Mark(), Failed: r.IntN(4) == 0, Cost: r.Uint32N(usualCost + 1)},
	}
	if c.Scenario.Clients.Excesses && r.IntN(10) == 0 {
		b.Cost = r.Uint32N(highestCost + 1)
	}
	lasts, twiceAtOnce, againLater := longestCall>>r.IntN(10), r.IntN(4) == 0, r.IntN(4) == 0
	c.settling.Go(func() {
		var tries sync.WaitGroup
		if time.Sleep(rand.N(lasts)); twiceAtOnce {
			tries.Go(func() { b.try(b.Failed, b.Cost) })
		}
		status := b.insist()
		if tries.Wait(); againLater && status == http.StatusNoContent {
			time.Sleep(rand.N(longestCall))
			b.try(true, 0)
		}
		c.events.Settlement(b.Settlement)
	})
}

func (b *backend) insist() (status uint16) {
	for ends := time.Now().Add(settleFor); ; time.Sleep(rand.N(400 * time.Millisecond)) {
		if status = b.try(b.Failed, b.Cost); status != 0 && status != http.StatusServiceUnavailable || time.Now().After(ends) {
			return status
		}
	}
}

// try returns the status of a gate's answer, or zero if there was none.
func (b *backend) try(failed bool, cost uint32) uint16 {
	g := b.gates[rand.IntN(len(b.gates))]
	try := record.Attempt{Node: g.Name, Sent: record.Now()}
	req, err := http.NewRequest(http.MethodPost, g.HTTP+"/v1/settle", nil)
	if err != nil {
		panic(err)
	}
	req.Header.Set("Tollgate-Ticket", b.ticket)
	req.Header.Set("Tollgate-Status", map[bool]string{false: "200", true: "500"}[failed])
	req.Header.Set("Tollgate-Cost", fmt.Sprint(cost))
	if res, err := backends.Do(req); err == nil {
		io.Copy(io.Discard, res.Body)
		res.Body.Close()
		try.Status = uint16(res.StatusCode)
	}
	try.Answered = record.Now()
	b.mu.Lock()
	defer b.mu.Unlock()
	b.Tries = append(b.Tries, try)
	return try.Status
}
