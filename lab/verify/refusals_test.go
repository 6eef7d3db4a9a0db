package verify

import (
	"testing"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/lab/record"
)

// In each of these records acme may make two calls a minute, and has made one at 1 s.
var refusalTwins = map[string]func(h *hand, good bool){
	"with a unit left the share is empty": func(h *hand, good bool) {
		h.call(2000, 1).got(pick(good, record.ShareEmpty, record.LimitReached))
	},
	"only a call that was sent before the answer can have spent it": func(h *hand, good bool) {
		h.call(2000, 1).took(10).got(record.LimitReached)
		h.call(pick[int64](good, 2009, 2011), 1).at(west).charged("api", 0)
	},
	"a call with no answer may have spent it, and a 503 has not": func(h *hand, good bool) {
		if c := h.call(1500, 0).got(record.Overloaded); good {
			c.Status, c.Reason = 0, record.None
		}
		h.call(2000, 1).got(record.LimitReached)
	},
	"a paused gate may decide a call long after its client gave up": func(h *hand, good bool) {
		h.fault(1000, "pause", "west")
		h.call(1500, 0).at(west).got(record.Stale)
		h.calls[1].Status, h.calls[1].Reason = 0, record.None
		h.fault(pick[int64](good, 61_000, 5000), "resume", "west")
		h.call(62_000, 1).charged("api", 60)
		h.call(63_000, 1).got(record.LimitReached)
	},
	"a call at the edge is charged to both windows": func(h *hand, good bool) {
		h.call(pick[int64](good, 59_980, 59_900), 1).charged("api", 0)
		h.call(61_000, 1).charged("api", 60)
		h.call(62_000, 1).got(record.LimitReached)
	},
	"a call may cost more than is left": func(h *hand, good bool) {
		h.initially(putLimit("dear", pick[uint64](good, 5, 6), 60, func(l *tollgatev1.Limit) { l.Cost = 3 }))
		call{h.calls[0]}.charged("dear", 0)
		h.call(2000, 1).got(record.LimitReached)
	},
	"a crash may forfeit units, and a clean stop may not": func(h *hand, good bool) {
		h.fault(1500, pick(good, "kill", "stop"), "west")
		h.call(2000, 1).got(record.LimitReached)
	},
	"a keeper has no units of a minute to forfeit": func(h *hand, good bool) {
		h.fault(1500, "kill", pick(good, h.Gates[west], "west/keeper-0"))
		h.call(2000, 1).got(record.LimitReached)
	},
	"nor has its disk, though its region is cut off": func(h *hand, good bool) {
		h.Gates = append(h.Gates, "north/gate-0")
		h.fault(1200, "cut-in", "west")
		h.fault(1500, pick(good, "kill", "wipe"), "west")
		h.call(2000, 1).got(record.LimitReached)
	},
	"but the loss of most disks closes the window": func(h *hand, good bool) {
		h.Gates = append(h.Gates, "north/gate-0")
		h.fault(1200, "wipe", "west/keeper-0")
		h.fault(1500, "restore", pick(good, "north/keeper-0", "west/keeper-1"))
		h.call(2000, 1).got(record.LimitReached)
	},
	"and a keeper may be the broker of a long window": func(h *hand, good bool) {
		h.initially(putLimit("long", 100, pick[uint32](good, 3600, 1800)))
		call{h.calls[0]}.charged("long", 0)
		h.fault(1500, "kill", "west/keeper-0")
		h.call(2000, 1).got(record.LimitReached)
	},
	"a crash excuses nothing before it": func(h *hand, good bool) {
		h.fault(pick[int64](good, 1500, 2500), "kill", "west")
		h.call(2000, 1).got(record.LimitReached)
	},
	"nor a window that begins long after its repair": func(h *hand, good bool) {
		h.fault(1500, "kill", "west")
		h.fault(pick[int64](good, 55_000, 45_000), "start", "west")
		h.call(62_000, 1).got(record.LimitReached)
	},
	"a cut may cost units only of a window of a few seconds": func(h *hand, good bool) {
		h.initially(putLimit("burst", 100, pick[uint32](good, 10, 20)))
		call{h.calls[0]}.charged("burst", 0)
		h.fault(1500, "cut", "west")
		h.call(2000, 1).got(record.LimitReached)
	},
	"a gate that is paused for ten minutes forfeits units of a long window": func(h *hand, good bool) {
		h.initially(putLimit("long", 100, pick[uint32](good, 3600, 1800)))
		call{h.calls[0]}.charged("long", 0)
		h.fault(1500, "pause", h.Gates[west])
		h.call(602_000, 1).got(record.LimitReached)
	},
	"it is not taken for dead before that": func(h *hand, good bool) {
		h.initially(putLimit("long", 100, 3600))
		call{h.calls[0]}.charged("long", 0)
		h.fault(1500, "pause", h.Gates[west])
		h.call(pick[int64](good, 602_000, 600_000), 1).got(record.LimitReached)
	},
	"nor if it is back in time": func(h *hand, good bool) {
		h.initially(putLimit("long", 100, 3600))
		call{h.calls[0]}.charged("long", 0)
		h.fault(1500, "pause", h.Gates[west])
		h.fault(pick[int64](good, 601_000, 500_000), "resume", h.Gates[west])
		h.call(700_000, 1).got(record.LimitReached)
	},
	"nor if its broker is cut off with it": func(h *hand, good bool) {
		h.initially(putLimit("long", 100, 3600))
		call{h.calls[0]}.charged("long", 0)
		h.fault(1500, "cut", pick(good, h.Gates[west], "west"))
		h.call(602_000, 1).got(record.LimitReached)
	},
	"a gate that stops before it is heard again is taken for dead": func(h *hand, good bool) {
		h.initially(putLimit("long", 100, 3600))
		call{h.calls[0]}.charged("long", 0)
		h.fault(1500, "pause", h.Gates[west])
		h.fault(8000, "resume", h.Gates[west])
		h.fault(pick[int64](good, 9000, 19_000), "stop", h.Gates[west])
		h.call(30_000, 1).got(record.LimitReached)
	},
	"but not at once": func(h *hand, good bool) {
		h.initially(putLimit("long", 100, 3600))
		call{h.calls[0]}.charged("long", 0)
		h.fault(1500, "cut", h.Gates[west])
		h.fault(1600, "stop", h.Gates[west])
		h.call(pick[int64](good, 6000, 3000), 1).got(record.LimitReached)
	},
	"a gate that is only stopped forfeits none of it": func(h *hand, good bool) {
		h.initially(putLimit("long", 100, 3600))
		call{h.calls[0]}.charged("long", 0)
		h.fault(1500, pick(good, "cut", "stop"), h.Gates[west])
		h.call(602_000, 1).got(record.LimitReached)
	},
	"what was forfeited does not come back": func(h *hand, good bool) {
		h.fault(1500, "kill", "west")
		h.call(2000, 1).got(record.LimitReached)
		h.call(pick[int64](good, 63_000, 3000), 1).charged("api", pick[int64](good, 60, 0))
	},
	"unless the limit is raised": func(h *hand, good bool) {
		h.fault(1500, "kill", "west")
		h.call(2000, 1).got(record.LimitReached)
		h.change(2500, 2, putLimit(pick(good, "api", "other"), 3, 60, func(l *tollgatev1.Limit) { l.Method = pick(good, "", "POST") }))
		h.call(3000, 2).charged("api", 0)
	},
	"a raise has 2 s to come round": func(h *hand, good bool) {
		h.call(1100, 1).charged("api", 0)
		h.change(2000, 2, putLimit("api", 5, 60))
		h.call(pick[int64](good, 3900, 4100), 2).got(record.LimitReached)
		h.call(5000, 2).charged("api", 0)
	},
	"a cluster that ran before may have spent it": func(h *hand, good bool) {
		h.Used = true
		h.call(pick[int64](good, 2000, 62_000), 1).got(record.LimitReached)
	},
	"a spent window is said to be so within 20 s": func(h *hand, good bool) {
		h.call(1100, 1).charged("api", 0)
		for at := int64(2000); at < 30_000; at += 1000 {
			h.call(at, 1).got(pick(good && at > 21_000, record.LimitReached, record.ShareEmpty))
		}
	},
	"unless a region is silent": func(h *hand, good bool) {
		h.call(1100, 1).charged("api", 0)
		h.fault(1500, pick(good, "cut", "finish"), "west")
		for at := int64(2000); at < 30_000; at += 1000 {
			h.call(at, 1).got(record.ShareEmpty)
		}
	},
}

func TestOnlyOneOfTheTwo429sIsRight(t *testing.T) {
	for name, write := range refusalTwins {
		t.Run(name, func(t *testing.T) {
			for good, broken := range map[bool][]Promise{true: nil, false: {SameAnswer}} {
				h := newHand()
				h.initially(putLimit("api", 2, 60))
				h.call(1000, 1).charged("api", 0)
				write(h, good)
				expect(t, h.verify(t), broken...)
			}
		})
	}
}
