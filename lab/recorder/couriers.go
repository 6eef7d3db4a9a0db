package main

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// This file has the calls of settlements.go that the gate's proxy settles. Nobody hears the result, so the judge takes it for granted.

const pricedPath = "/priced"

// An order tells the API how to answer one call, and the API notes in it when it did.
type order struct {
	takes             time.Duration
	status            int
	cost              int64
	reached, answered atomic.Int64
}

var orders sync.Map // by the call's query

func answerWithCost(w http.ResponseWriter, r *http.Request) {
	found, _ := orders.Load(r.URL.RawQuery)
	o := found.(*order)
	expect("the gate's proxy passes a call on once, and without its ticket", o.reached.Swap(now()) == 0 && r.Header.Get("Tollgate-Ticket") == "", &Event{Path: r.RequestURI})
	io.Copy(io.Discard, r.Body)
	time.Sleep(o.takes)
	w.Header().Set("Tollgate-Cost", fmt.Sprintf("%d, tokens=%d", o.cost, o.cost))
	o.answered.Store(now())
	w.WriteHeader(o.status)
}

// callThroughProxy records an allow as answered when it reached the API, and a settlement as sent when the API answered.
func (s *settler) callThroughProxy(l *line) {
	id, o := fmt.Sprint(ticketsGiven.Add(1)), &order{takes: either(0, ms(0, 50), ms(0, 400), ms(0, 400), ms(0, 1500), ms(0, 3000))}
	o.status, o.cost = s.drawOutcome()
	orders.Store(id, o)
	e := &Event{Kind: "settler-call", Key: s.tenant + ":key", Path: pricedPath + "?" + id, Who: byProxy, Values: plainFacts, Echo: id}
	l.ask(e, e.Key, callTimeout+o.takes)
	if o.reached.Load() == 0 {
		return
	}
	time.Sleep(time.UnixMicro(o.reached.Load()).Add(o.takes + 10*time.Millisecond).Sub(wall()))
	record(&Event{Kind: "settlement", Who: byProxy, Node: l.Name, Key: e.Key, Echo: id, Limit: int64(o.status), Cost: o.cost,
		Sent: max(o.reached.Load(), o.answered.Load()), Got: e.Got, Failed: e.Status != o.status})
	if e.Status == o.status {
		e.Status, e.Got = 200, o.reached.Load()
		expect("no caller of the gate's proxy sees a ticket", e.ticket == "", e)
	} else {
		e.Status = 0
	}
}

// withProxiesResults gives a proxy's settlement its 204 a second after the answer, or 2 s after the faults that it met were mended.
// It stays unknown if the answer was lost, the gate was killed meanwhile, or the region lost its bank with every backup.
func (c *checker) withProxiesResults(tries []*Event) []*Event {
	if len(tries) == 0 || tries[0].Who != byProxy || tries[0].Failed {
		return tries
	}
	e, region := *tries[0], regionOf(tries[0].Node)
	e.Got += second
	troubles := slices.Clone(c.by["bank-round"])
	for _, l := range c.lost(costsAGate, region, 0, never) {
		troubles = append(troubles, l.Event)
	}
	slices.SortFunc(troubles, bySending)
	for _, t := range troubles {
		if t.Sent <= e.Got && t.Got+2*second >= e.Sent && (t.Names == nil || slices.Contains(t.Names, region)) {
			e.Got = max(e.Got, t.Got+2*second)
		}
	}
	if c.struck(e.Node, e.Sent, e.Got, "kill", "wipe", "restore") || len(c.lostLines(region, e.Sent-3*second, e.Got)) > 0 {
		return tries
	}
	e.Status = 204
	return []*Event{&e}
}
