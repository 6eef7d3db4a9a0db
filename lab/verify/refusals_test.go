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
	"a stale may have spent it, unless its lease had long gone": func(h *hand, good bool) {
		h.call(pick[int64](good, 3900, 2500), 0).at(west).key(revokedKey).got(record.Stale)
		h.call(4000, 0).at(west).got(record.Stale)
		h.call(5000, 1).got(record.LimitReached)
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
	"nor has it any of an hour, unless a gate fails with it": func(h *hand, good bool) {
		h.only(2, 3600)
		h.fault(1500, "kill", "west/keeper-0")
		if good {
			h.fault(1500, "kill", h.Gates[west])
		}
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
	"a gate that is paused forfeits nothing of a long window, for however long": func(h *hand, good bool) {
		h.only(100, 3600)
		h.call(1100, 1).at(west).charged("api", 0)
		h.fault(1500, pick(good, "kill", "pause"), "west")
		h.call(602_000, 1).got(record.LimitReached)
	},
	"nor does one that stops before it is heard again": func(h *hand, good bool) {
		h.only(100, 3600)
		h.call(1100, 1).at(west).charged("api", 0)
		h.fault(1500, "cut", h.Gates[west])
		h.fault(1600, "stop", h.Gates[west])
		if good {
			h.fault(1700, "kill", "west/keeper-0")
		}
		h.call(30_000, 1).got(record.LimitReached)
	},
	"a region that had no calls loses only its share": func(h *hand, good bool) {
		h.only(100, 60)
		h.allowsAt(pick(good, 49, 40), 1100, east)
		h.fault(1500, "kill", "west")
		h.call(2000, 1).got(record.LimitReached)
	},
	"one that had any may have drawn the whole window": func(h *hand, good bool) {
		h.only(100, 60)
		h.allowsAt(1, 1100, pick[uint32](good, west, east))
		h.fault(1500, "kill", "west")
		h.call(2000, 1).got(record.LimitReached)
	},
	"a gate whose keeper lives loses only its seat of a long window": func(h *hand, good bool) {
		h.only(100, 3600)
		h.allowsAt(pick(good, 96, 95), 1100, east)
		h.fault(1500, "kill", h.Gates[west])
		h.call(2000, 1).got(record.LimitReached)
	},
	"and what its recent calls had earned it": func(h *hand, good bool) {
		h.only(100, 3600)
		h.allowsAt(50, pick[int64](good, 40_000, 1100), west)
		h.fault(45_000, "kill", h.Gates[west])
		h.call(46_000, 1).got(record.LimitReached)
	},
	"a region that was given up opens a window again when it returns, and no sooner": func(h *hand, good bool) {
		h.comesBack("retire", 2000)
		h.allowsAt(1, pick[int64](good, 5500, 3000), east)
	},
	"nor does one that was never given up": func(h *hand, good bool) {
		h.Gates = append(h.Gates, "west/gate-1")
		h.fault(1300, "kill", h.Gates[west])
		h.comesBack(pick(good, "retire", "weigh"), 2000)
	},
	"nor is a refusal excused that came before it was given up": func(h *hand, good bool) {
		h.Gates = append(h.Gates, "west/gate-1")
		h.fault(1300, "kill", h.Gates[west])
		h.comesBack("retire", pick[int64](good, 2000, 1400))
	},
	"or long after its return": func(h *hand, good bool) {
		h.comesBack("retire", pick[int64](good, 6000, 16_000))
	},
	"a gate that was killed brings nothing back": func(h *hand, good bool) {
		h.fault(1300, pick(good, "pause", "kill"), h.Gates[west])
		h.fault(4000, pick(good, "resume", "start"), h.Gates[west])
		h.comesBack("retire", 2000)
	},
	"nor has a region any of a window that began long after it was given up": func(h *hand, good bool) {
		h.call(1100, 1).at(west).charged("api", 0)
		h.fault(1200, "cut", "west")
		h.fault(pick[int64](good, 55_000, 45_000), "retire", "west")
		h.call(62_000, 1).got(record.LimitReached)
		h.fault(65_000, "heal", "west")
		h.call(70_000, 1).charged("api", 60)
	},
	"a region that had no calls brings back only its share": func(h *hand, good bool) {
		h.only(100, 60)
		h.Gates = append(h.Gates, "east/gate-1")
		h.fault(1100, "kill", "east/gate-1")
		h.fault(1200, "cut", "west")
		h.fault(1500, "retire", "west")
		h.call(2000, 1).got(record.LimitReached)
		h.fault(5000, "heal", "west")
		h.allowsAt(pick(good, 51, 52), 20_000, east)
	},
	"a bucket that is half full is not empty": func(h *hand, good bool) {
		h.onlyBucket()
		h.drains(pick(good, 60, 30), 1100)
		h.call(2000, 1).got(record.LimitReached)
	},
	"nor is one that has had time to fill": func(h *hand, good bool) {
		h.onlyBucket()
		h.drains(98, 1100)
		h.call(pick[int64](good, 20_000, 80_000), 1).got(record.LimitReached)
	},
	"unless a fault may have taken its units": func(h *hand, good bool) {
		h.onlyBucket()
		h.fault(1500, pick(good, "kill", "finish"), "west")
		h.call(2000, 1).got(record.LimitReached)
	},
	"its units come to a client that retries": func(h *hand, good bool) {
		h.onlyBucket()
		for at := int64(2000); at < pick[int64](good, 20_000, 30_000); at += 1000 {
			h.call(at, 1).got(record.ShareEmpty)
		}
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

// only replaces acme's limit.
func (h *hand) only(units uint64, seconds uint32) { h.initially(putLimit("api", units, seconds)) }

// onlyBucket replaces it with a bucket of 100, which gains one call a second.
func (h *hand) onlyBucket() {
	h.initially(putLimit("api", 60, 60, func(l *tollgatev1.Limit) { l.Burst = 100 }))
	h.calls = nil
}

func (h *hand) allowsAt(calls int, at int64, gate uint32) {
	for range calls {
		h.call(at, 1).at(gate).charged("api", 0)
	}
}

func (h *hand) drains(calls int, at int64) {
	for range calls {
		h.call(at, 1).charged("api", at/1000)
	}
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

// comesBack cuts the west off, does something to it, and heals it at 5 s. A call is told limit_reached, and one at 20 s is allowed.
func (h *hand) comesBack(verb string, refusedAt int64) {
	h.only(100, 60)
	h.allowsAt(1, 1100, west)
	h.fault(1200, "cut", "west")
	h.fault(1500, verb, "west")
	h.fault(5000, "heal", "west")
	h.call(refusedAt, 1).got(record.LimitReached)
	h.allowsAt(1, 20_000, east)
}
