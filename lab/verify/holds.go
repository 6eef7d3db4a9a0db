package verify

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tollgate/tollgate/lab/record"
)

// This file judges the limits whose calls are settled: their bounds, and some of their refusals. No other check counts their units.
// A settlement may have taken effect from when it was first sent, and surely has once it is answered 204.

const (
	// holdStep is by how much a bank may round a hold up.
	holdStep = int64(100 * time.Millisecond)
	// collectedIn is how soon an excess must refuse calls in every region, and promptly is how long such a call may have taken.
	collectedIn, promptly = int64(5 * time.Second), int64(time.Second)
)

// holds is what a ledger has more if any of its definitions settles.
type holds struct {
	settles, isOpen bool
	held            map[subject][]hold // in order of sending
}

// A hold is one call's charge to such a ledger, whatever the answer was.
type hold struct {
	subjectCharge
	*settlement
	sent, answered int64
	outcome        outcome
	reason         record.Reason
	alone          bool // the call met no other limit
}

// real returns what the call has cost if its settlement took effect.
func (h hold) real() int64 {
	switch {
	case h.tried == never:
	case h.Failed && len(h.FreeOn) > 0:
		return 0
	case h.CostFromAnswer:
		return int64(h.Settlement.Cost)
	}
	return h.cost
}

func (h hold) lasts() int64 { return int64(cmp.Or(h.HoldSeconds, 60)) * 1e9 }

// ends returns the earliest and the latest time at which a hold can have run out.
func (v *verifier) ends(h hold) (first, last int64) {
	return h.sent + h.lasts() - 2*v.slack, h.answered + h.lasts() + holdStep + 4*v.slack
}

// mostRefunded returns the most that an allow can have been given back.
func (v *verifier) mostRefunded(h hold) int64 {
	_, ends := v.ends(h)
	return max(h.cost-h.real(), 0) * count(h.tried <= ends)
}

// noteHolds adds a call to the ledgers that settle.
func (v *verifier) noteHolds(d *demand) {
	for _, c := range d.holds {
		var who subject // the tenant as a whole
		if c.per != "" || c.isOpen {
			who = c.subjectAt(v.gates[d.gate])
		}
		if c.held == nil {
			c.held = map[subject][]hold{}
		}
		alone := len(d.holds)+len(d.subjects)+len(d.charges) == 1
		c.held[who] = append(c.held[who], hold{c, d.settlement, d.sent, max(d.sent, d.answered), d.outcome(), d.reason, alone})
	}
	v.noteBill(d)
}

// A heldCount is all the holds of one tenant or subject under one ledger.
type heldCount struct {
	*verifier
	name   *namedLimit
	ledger *ledger
	who    subject
	all    []hold
}

func (s heldCount) String() string {
	text := fmt.Sprintf("tenant %s, limit %q", s.name.owner.id, s.name.name)
	if s.ledger.per != "" {
		text += fmt.Sprintf(", subject %x", s.who.digest)
	}
	if s.ledger.isOpen || s.ledger.per != "" && !s.ledger.isGlobal {
		text += " in " + s.gates[s.who.region].region
	}
	return text
}

func (v *verifier) checkHolds(n *namedLimit, l *ledger) {
	for who, all := range l.held {
		s := heldCount{v, n, l, who, all}
		allows := slices.DeleteFunc(slices.Clone(all), func(h hold) bool { return h.outcome != allowed })
		switch v.checked(Bounded, int64(len(allows))); {
		case l.isOpen:
			s.checkPlaces(allows)
			s.checkTooManyOpen()
		case l.refillSeconds > 0:
			s.checkBucket(allows)
		default:
			s.checkWindows(allows)
			s.checkReached()
		}
	}
}

// A posting changes a running count. At one with an allow, the count must fit the limit.
type posting struct {
	at, units int64
	allow     *hold
}

// checkPostings reports the first allow that does not. A lowering counts only for what begins after it.
func (s heldCount) checkPostings(headline string, postings []posting, since func(*hold) int64) {
	slices.SortFunc(postings, func(a, b posting) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.units, b.units)) })
	var total int64
	for _, next := range postings {
		h := next.allow
		if total += next.units; h == nil || total <= h.units {
			continue
		}
		most := h.units
		for _, w := range s.definitions(s.name.owner, s.name, s.ledger, since(h), h.answered) {
			most = max(most, w.value.units)
		}
		if total > most {
			s.broke(Bounded, headline, func() []string {
				return []string{s.String(), fmt.Sprintf("with the allow that was answered at %s the count was at least %d, and the limit at most %d", clock(h.answered), total, most)}
			})
			return
		}
	}
}

func (s heldCount) checkPlaces(allows []hold) {
	var postings []posting
	var longest int64
	for i, h := range allows {
		ends, _ := s.ends(h)
		if ends = min(ends, h.tried-s.skew); ends > h.answered {
			postings, longest = append(postings, posting{h.answered, 1, &allows[i]}, posting{ends, -1, nil}), max(longest, h.lasts())
		}
	}
	s.checkPostings("A region had more calls open than their limit.", postings, func(h *hold) int64 { return h.sent - longest })
}

func (s heldCount) checkWindows(allows []hold) {
	net, withExcesses := map[int64][]posting{}, map[int64][]posting{} // by window
	for i, h := range allows {
		postings := []posting{{h.answered, h.cost, &allows[i]}, {max(h.answered+1, h.tried-s.skew), -s.mostRefunded(h), nil}}
		if net[h.named] = append(net[h.named], postings...); h.answered-h.sent > promptly {
			postings[0].allow = nil
		}
		withExcesses[h.named] = append(withExcesses[h.named], postings...)
		if excess, start := h.real()-h.cost, h.startOf((h.tried-2*s.slack)/1e9); excess > 0 && h.confirmed != never && start == h.startOf((h.confirmed+2*s.slack)/1e9) {
			if from, until := h.confirmed+collectedIn, s.calmUntil(h.tried); from < until {
				withExcesses[start] = append(withExcesses[start], posting{from, excess, nil}, posting{until, -excess, nil})
			}
		}
	}
	since := func(h *hold) int64 { return h.named * 1e9 }
	for start, postings := range net {
		if s.checkPostings("The units that allows held, less their refunds, were over the limit.", postings, since); len(withExcesses[start]) > len(postings) {
			s.checkPostings("A call was allowed though excesses had spent its limit.", withExcesses[start], since)
		}
	}
}

// calmUntil returns when a fault can first have had an effect, from some time on.
func (v *verifier) calmUntil(from int64) int64 {
	if i := slices.IndexFunc(v.spells, func(s spell) bool { return s.to >= from }); i >= 0 {
		return v.spells[i].from - v.skew
	}
	return never
}

// checkBucket takes a refund off every span that it may have been made in.
func (s heldCount) checkBucket(allows []hold) {
	if len(allows) == 0 {
		return
	}
	var all []allow
	var end int64
	for _, h := range allows {
		all, end = append(all, allow{h.sent, h.answered, h.cost}), max(end, h.answered)
		if units := s.mostRefunded(h); units > 0 {
			all = append(all, allow{h.confirmed + s.skew, h.tried - s.skew, -units})
		}
	}
	slices.SortFunc(all, func(a, b allow) int { return cmp.Compare(a.sent, b.sent) })
	terms := s.bucketTerms(s.name.owner, s.name, s.ledger, allows[0].sent, end)
	s.checkSpan(all, terms, s.String)
}

// checkTooManyOpen leaves out the calls near a fault, after which a region may not know what is open.
func (s heldCount) checkTooManyOpen() {
	var open []spending
	for _, h := range s.all {
		if _, ends := s.ends(h); h.outcome == allowed {
			open = append(open, spending{h.sent, min(ends, h.confirmed), 1})
		} else if h.outcome == unsure {
			open = append(open, spending{h.sent, s.decidedBy(h.sent, h.answered) + h.lasts(), 1})
		}
	}
	begun, ended := runningTotal(open, earliest), runningTotal(open, latest)
	for _, h := range s.all {
		most := begun(h.answered+s.skew+1) - ended(h.sent-s.skew)
		if h.reason == record.TooManyOpen && h.alone && most < h.units && !s.troubled(h.sent-h.lasts(), h.answered) {
			s.broke(SameAnswer, "A call was told too_many_open while a place was free.", func() []string {
				return []string{s.String(), fmt.Sprintf("at %s at most %d of %d were taken", clock(h.answered), most, h.units)}
			})
			return
		}
	}
}

// checkReached demands a cause for limit_reached in a long window that has met no fault and no edit.
func (s heldCount) checkReached() {
	var spent, refunded []spending
	for _, h := range s.all {
		if h.outcome == allowed || h.outcome == unsure {
			spent = append(spent, spending{h.sent, h.answered, max(h.cost, h.real())})
		}
		if ends, _ := s.ends(h); h.confirmed < ends && h.real() < h.cost {
			refunded = append(refunded, spending{h.tried, h.confirmed, h.cost - h.real()})
		}
	}
	begun, back := runningTotal(spent, earliest), runningTotal(refunded, latest)
	for _, h := range s.all {
		isFirstWindow := h.startOf((h.answered+s.slack)/1e9) == h.startOf((s.began-s.slack)/1e9)
		if h.reason != record.LimitReached || !h.alone || !isFirstWindow || s.setup.Used || s.ledger.redefined || s.troubled(s.began, h.answered) {
			continue
		}
		units, most := h.units, begun(h.answered+s.skew+1)-back(h.sent-s.skew)
		if h.Forever {
			units, _ = s.granted(s.name, h.sent, h.answered)
		}
		if most+h.cost <= units {
			s.broke(SameAnswer, "A call was told limit_reached though refunds had left room for it.", func() []string {
				return []string{s.String(), fmt.Sprintf("at %s calls had cost at most %d of %d", clock(h.answered), most, units)}
			})
			return
		}
	}
}
