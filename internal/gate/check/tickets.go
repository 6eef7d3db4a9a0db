package check

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/wire/ticket"
)

// This file gives a ticket to an allow whose limits settle. settle.go takes it back.

// finishHolds is a part of finish, and comes before the call is counted.
func (k *Checker) finishHolds(a *Answer) {
	if a.Reason != policy.Allowed || len(a.charge.Holds) == 0 {
		return
	} else if a.ticket == nil {
		a.ticket = new(ticket.Ticket)
	}
	t, ch := a.ticket, &a.charge
	t.ID, t.Region, t.Payee, t.At, t.Holds = k.tickets.ids.Next(), k.tickets.region, ch.Payee, ch.At, ch.Holds
	t.Tenant, t.Terms = append(t.Tenant[:0], a.Tenant...), t.Terms[:0]
	for i := range ch.Holds {
		l, terms := a.limitOf(ch.Holds[i].Account), a.termsOf(ch.Holds[i].Account)
		t.Terms = append(t.Terms, ticket.Terms{Meter: l.Meter(), FromAnswer: terms.FromAnswer, Shadow: l.Shadow, FreeOn: terms.FreeOn})
	}
	a.bill(t)
	a.Ticket = a.ticketKey.Seal(a.Ticket[:0], t)
}

// bill says in a ticket what usage counts for its call. If the call has not said what it costs, that is the highest estimate of its limits.
func (a *Answer) bill(t *ticket.Ticket) {
	t.Bills = append(t.Bills[:0], ticket.Bill{Units: int64(max(a.Cost, 1))})
	for _, m := range a.Meters {
		t.Bills = append(t.Bills, ticket.Bill{Meter: m.Name, Units: m.Units})
	}
	said := len(t.Bills)
	for i := range t.Terms {
		terms, units := &t.Terms[i], t.Holds[i].Units
		if !terms.FromAnswer || terms.Shadow {
			continue
		}
		switch at := slices.IndexFunc(t.Bills, func(b ticket.Bill) bool { return string(b.Meter) == string(terms.Meter) }); {
		case at < 0:
			t.Bills = append(t.Bills, ticket.Bill{Meter: terms.Meter, Units: units})
		case at >= said || at == 0 && a.Cost == 0:
			t.Bills[at].Units = max(t.Bills[at].Units, units)
		}
	}
	a.Cost = uint32(t.Bills[0].Units)
	for _, b := range t.Bills[said:] {
		a.meter.Adjust(t.Tenant, b.Meter, b.Units, a.At.Wall)
	}
}

func (a *Answer) limitOf(account uint32) *policy.Limit {
	return &a.Limits[slices.IndexFunc(a.Limits, func(l policy.Limit) bool { return l.Account == account })]
}

// termsOf returns nil for a limit that does not settle.
func (a *Answer) termsOf(account uint32) *policy.HoldTerms {
	for i := range a.Holds {
		if a.Holds[i].Account == account {
			return &a.Holds[i]
		}
	}
	return nil
}

// describeOpen amends what answerByCharge has said of limits on open calls.
func (a *Answer) describeOpen() {
	for i := range a.Windows {
		w := &a.Windows[i]
		l := &a.Limits[slices.IndexFunc(a.Limits, func(l policy.Limit) bool { return string(l.Name) == string(w.Name) })]
		if terms := a.termsOf(l.Account); terms == nil || !terms.Open {
			continue
		}
		if w.Open, w.Seconds, w.NextRefill = true, 0, 0; a.Reason == policy.ShareEmpty {
			a.Reason = policy.TooManyOpen
		}
	}
}

var (
	ticketsMetric     = metric("tickets_total", "Allows that carried a ticket.")
	settlementsMetric = metric("settlements_total", "Settlements answered. One that is repeated counts as settled again.", "result")
)

func (t *tickets) collect(counter func(*prometheus.Desc, uint64, ...string)) {
	counter(ticketsMetric, t.ids.Given())
	for r := range t.results {
		counter(settlementsMetric, t.results[r].Load(), Result(r).String())
	}
}
