package verify

import (
	"testing"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/lab/record"
)

func holdingTen(l *tollgatev1.Limit) { l.CostFromAnswer, l.Cost, l.HoldSeconds = true, 10, 5 }
func open(l *tollgatev1.Limit)       { l.Open, l.Scope, l.HoldSeconds = true, "region", 5 }

// settle is answered 1 ms after it is sent.
func (h *hand) settle(c call, sent int64, cost uint32, status uint16) {
	try := record.Attempt{Node: h.Gates[c.Gate], Sent: ms(sent), Answered: ms(sent + 1), Status: status}
	h.Settlements = append(h.Settlements, record.Settlement{Of: c.Mark(), Cost: cost, Tries: []record.Attempt{try}})
}

var holdTwins = map[Promise]map[string]func(h *hand, good bool){
	Bounded: {
		"a refund counts once it has been sent": func(h *hand, good bool) {
			h.initially(putLimit("api", 12, 60, holdingTen))
			h.settle(h.call(1000, 1).charged("api", 0), pick[int64](good, 1500, 2500), 2, 503)
			h.call(2000, 1).charged("api", 0)
		},
		"and only as far as it goes": func(h *hand, good bool) {
			h.initially(putLimit("api", 12, 60, holdingTen, per("key"), global))
			h.settle(h.call(1000, 1).charged("api", 0), 1500, pick[uint32](good, 2, 3), 204)
			h.call(2000, 1).at(west).charged("api", 0)
		},
		"and only within its hold": func(h *hand, good bool) {
			h.initially(putLimit("api", 12, 60, holdingTen))
			h.settle(h.call(1000, 1).charged("api", 0), pick[int64](good, 5900, 6300), 2, 204)
			h.call(7000, 1).charged("api", 0)
		},
		"an excess refuses later calls": func(h *hand, good bool) {
			h.initially(putLimit("api", 30, 60, holdingTen))
			h.settle(h.call(1000, 1).charged("api", 0), 9000, pick[uint32](good, 20, 21), 204)
			h.call(15_000, 1).at(west).charged("api", 0)
		},
		"a bucket's span has only its own refunds": func(h *hand, good bool) {
			h.initially(putLimit("api", 10, 1, holdingTen, func(l *tollgatev1.Limit) { l.Burst = 10 }))
			h.settle(h.call(1000, 1).charged("api", 1), pick[int64](good, 3005, 2900), 0, 204)
			h.call(3000, 1).charged("api", 3)
			h.call(3010, 1).charged("api", 3)
		},
		"a place is taken until it is settled": func(h *hand, good bool) {
			h.initially(putLimit("api", 1, 0, open))
			h.settle(h.call(1000, 1), pick[int64](good, 1500, 2500), 0, 204)
			h.call(2000, 1)
			h.call(2000, 1).at(west)
		},
		"or until its hold ends": func(h *hand, good bool) {
			h.initially(putLimit("api", 1, 0, open))
			h.call(1000, 1)
			h.call(pick[int64](good, 6000, 5900), 1)
		},
	},
	SameAnswer: {
		"a place that is settled is free": func(h *hand, good bool) {
			h.initially(putLimit("api", 1, 0, open))
			h.settle(h.call(1000, 1), 1500, 0, pick[uint16](good, 503, 204))
			h.call(2000, 1).got(record.TooManyOpen)
		},
		"a refund that is confirmed leaves room": func(h *hand, good bool) {
			h.initially(putLimit("api", 12, 3600, holdingTen))
			h.settle(h.call(1000, 1).charged("api", 0), 1500, 2, pick[uint16](good, 503, 204))
			h.call(9000, 1).got(record.LimitReached)
		},
		"only a fault makes a ticket too old": func(h *hand, good bool) {
			h.initially(putLimit("api", 12, 60, holdingTen))
			if h.settle(h.call(1000, 1).charged("api", 0), 1500, 2, 410); good {
				h.fault(1200, "kill", "east")
			}
		},
	},
}

func TestEachLieAboutAHoldIsCaught(t *testing.T) {
	for promise, twins := range holdTwins {
		for name, write := range twins {
			t.Run(name, func(t *testing.T) {
				for _, good := range []bool{true, false} {
					h := newHand()
					write(h, good)
					expect(t, h.verify(t), pick(good, nil, []Promise{promise})...)
				}
			})
		}
	}
}
