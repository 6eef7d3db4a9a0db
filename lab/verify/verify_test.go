package verify

import (
	"reflect"
	"strings"
	"testing"
	"time"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/lab/record"
)

// twins are pairs of records that differ in one detail. The good one must keep
// every promise, and the other must break just the one that it is listed under.
var twins = map[Promise]map[string]func(h *hand, good bool){
	Saved: {
		"a version is used once": func(h *hand, good bool) {
			h.change(100, 2)
			h.change(150, pick[uint64](good, 3, 2))
		},
		"only changes that overlap may swap": func(h *hand, good bool) {
			h.change(100, 3)
			h.change(pick[int64](good, 199, 201), 2)
		},
		"order holds between stretches": func(h *hand, good bool) {
			for i := range int64(3 * stretch) {
				h.change(100+i, uint64(10+i))
			}
			h.change(pick[int64](good, 100, 5000), 2).Attempts[0].Answered = ms(5000)
		},
		"a session is a change": func(h *hand, good bool) {
			h.change(100, 3)
			h.session(500, pick[uint64](good, 4, 2))
		},
		"sessions share a version only if they overlap": func(h *hand, good bool) {
			h.session(100, 2)
			h.session(pick[int64](good, 199, 201), 2)
			h.Sessions[1].Number = 2
		},
		"an id keeps its answer": func(h *hand, good bool) {
			h.change(100, 2, revoke(acmeKey))
			h.change(900, pick[uint64](good, 2, 3), revoke(acmeKey)).ID = "change-0"
		},
		"an id keeps its content": func(h *hand, good bool) {
			h.change(100, 2, revoke(acmeKey))
			again := h.change(900, 3, revoke(otherAcmeKey))
			again.ID, again.Attempts[0].Outcome = "change-0", pick(good, record.Conflict, record.Saved)
		},
		"a retry may bring the answer": func(h *hand, good bool) {
			h.change(500, 3)
			c := h.change(pick[int64](good, 100, 700), 0)
			c.Attempts = append(c.Attempts, attempt(900, 2))
		},
		"no version is seen before it is made": func(h *hand, good bool) {
			h.change(500, 2)
			h.call(pick[int64](good, 400, 398), 2)
		},
	},
	Forward: {
		"a gate's version only rises": func(h *hand, good bool) {
			h.change(100, 2)
			h.call(200, 2).took(10)
			h.call(pick[int64](good, 209, 211), 1)
		},
		"another gate may be behind": func(h *hand, good bool) {
			h.change(100, 2)
			h.call(200, 2)
			h.call(300, 1).at(pick[uint32](good, west, east))
		},
		"a new run may lack what was not acknowledged": func(h *hand, good bool) {
			h.change(100, 0)
			h.call(200, 2)
			h.fault(300, "kill", pick(good, "east", "west"))
			h.fault(400, "start", pick(good, "east", "west"))
			h.call(500, 1)
		},
		"a token is honoured": func(h *hand, good bool) {
			h.change(100, 2)
			h.call(200, 1).token(2).got(pick(good, record.VersionAhead, record.None))
		},
	},
	Revoked: {
		"a key is dead after 2 s": func(h *hand, good bool) {
			h.change(100, 2, revoke(acmeKey))
			h.call(pick[int64](good, 2099, 2100), 1)
		},
		"any change is in force after 2 s": func(h *hand, good bool) {
			h.change(100, 2, putRule("strict", "r", noDeletes))
			h.call(2100, pick[uint64](good, 2, 1))
		},
		"the clocks' error is allowed for": func(h *hand, good bool) {
			h.ClockError = 5 * time.Millisecond
			h.change(100, 2, revoke(acmeKey))
			h.call(pick[int64](good, 2109, 2110), 1)
		},
		"a dead key starts no session": func(h *hand, good bool) {
			h.change(100, 2, revoke(acmeKey))
			h.session(pick[int64](good, 2199, 2200), 3)
		},
	},
	Bounded: {
		"units, not calls, are counted over all regions": func(h *hand, good bool) {
			h.initially(putLimit("api", pick[uint64](good, 6, 5), 60, func(l *tollgatev1.Limit) { l.Cost = 3 }))
			h.call(100, 1).charged("api", 0)
			h.call(59_999, 1).at(west).took(5).charged("api", 0)
		},
		"by the client's clock": func(h *hand, good bool) {
			h.initially(putLimit("api", 1, 1))
			h.call(500, 1).charged("api", 0)
			h.call(990, 1).took(pick[int64](good, 11, 9)).charged("api", 1)
		},
		"the named window is the true one": func(h *hand, good bool) {
			h.initially(putLimit("api", 1, 1))
			h.call(pick[int64](good, 1020, 1030), 1).charged("api", 0)
		},
		"every matching limit is charged": func(h *hand, good bool) {
			h.initially(putLimit("api", 9, 1), putLimit("admin", 9, 60, func(l *tollgatev1.Limit) { l.Method, l.PathPrefix = "POST", "/adm" }))
			h.call(100, 1).route(pick[uint32](good, getOrders, postAdmin)).charged("api", 0)
		},
		"a limit on one key": func(h *hand, good bool) {
			h.initially(putLimit("one", 9, 1, func(l *tollgatev1.Limit) { l.Key = record.KeyID(7, otherAcmeKey) }))
			h.call(100, 1).key(pick[uint32](good, acmeKey, otherAcmeKey))
		},
		"a shadow is not enforced": func(h *hand, good bool) {
			h.initially(putLimit("api", 0, 1, func(l *tollgatev1.Limit) { l.Shadow = good }))
			h.call(100, 1).charged("api", 0)
		},
		"a lowered limit holds after 2 s": func(h *hand, good bool) {
			h.initially(putLimit("api", 9, 1))
			h.change(pick[int64](good, 1001, 1000), 2, putLimit("api", 1, 1))
			h.call(3100, 2).charged("api", 3)
			h.call(3200, 2).charged("api", 3)
		},
		"in an open window it holds after 5 s": func(h *hand, good bool) {
			h.initially(putLimit("api", 9, 60))
			h.call(100, 1).charged("api", 0)
			h.change(1000, 2, putLimit("api", 1, 60))
			h.call(pick[int64](good, 5999, 6000), 2).charged("api", 0)
		},
		"a call that overlaps another may have come first": func(h *hand, good bool) {
			h.initially(putLimit("api", 1, 60))
			h.call(100, 1).took(pick[int64](good, 10, 9)).charged("api", 0)
			h.call(110, 1).at(west).charged("api", 0)
			h.change(9000, 2, putLimit("api", 9, 60))
		},
		"what a shadow allowed stays spent, at once": func(h *hand, good bool) {
			h.initially(putLimit("api", 9, 60, func(l *tollgatev1.Limit) { l.Shadow = true }))
			h.call(100, 1)
			h.call(200, 1)
			h.change(500, 2, putLimit("api", pick[uint64](good, 3, 2), 60))
			h.call(600, 2).at(west).charged("api", 0)
		},
		"a gate need not know yet that its limit has become a shadow": func(h *hand, good bool) {
			h.initially(putLimit("api", 1, 60))
			h.change(500, 2, putLimit("api", 1, 60, func(l *tollgatev1.Limit) { l.Shadow = true }))
			h.call(510, 2)
			h.change(700, 3, putLimit("api", 1, 60))
			h.call(800, pick[uint64](good, 1, 3)).at(west).charged("api", 0)
		},
		"an edit does not reset what was spent": func(h *hand, good bool) {
			h.initially(putLimit("api", 1, 60))
			h.call(100, 1).charged("api", 0)
			h.change(500, 2, putLimit("api", pick[uint64](good, 2, 1), 60))
			h.call(900, 2).charged("api", 0)
		},
		"a raise of unknown outcome counts once it is sent": func(h *hand, good bool) {
			h.initially(putLimit("api", 1, 1))
			h.change(pick[int64](good, 150, 1500), 0, putLimit("api", 2, 1))
			h.call(100, 1).charged("api", 0)
			h.call(900, pick[uint64](good, 2, 1)).charged("api", 0)
		},
	},
	Sessions: {
		"one that is not here yet gets a retry": func(h *hand, good bool) {
			h.session(100, 2)
			h.call(101, 1).inSession().got(pick(good, record.SessionAhead, record.SessionInvalid))
		},
		"one that is here is honoured": func(h *hand, good bool) {
			h.session(100, 2)
			h.call(101, 2).at(west).inSession().got(pick(good, record.None, record.SessionInvalid))
		},
		"it is not treated as new": func(h *hand, good bool) {
			h.session(100, 2)
			h.call(101, 2).inSession().SessionID = pick[record.Digest](good, 77, 78)
		},
		"it belongs to its key": func(h *hand, good bool) {
			h.session(100, 2)
			h.call(101, 2).inSession().key(pick[uint32](good, acmeKey, otherAcmeKey))
		},
		"it ends": func(h *hand, good bool) {
			h.session(100, 2)
			h.end(500, 3)
			h.call(501, pick[uint64](good, 2, 3)).inSession()
		},
		"it may have ended": func(h *hand, good bool) {
			h.session(100, 2)
			h.end(pick[int64](good, 500, 900), 0)
			h.call(600, 3).inSession().got(record.SessionInvalid)
		},
		"it expires": func(h *hand, good bool) {
			h.session(100, 2)
			h.call(pick[int64](good, 60_020, 60_030), 2).inSession()
		},
		"an expired key gets none": func(h *hand, good bool) {
			h.session(pick[int64](good, 5120, 5130), 2)
			h.Sessions[0].Key = expiringKey
		},
		"a valid key gets one": func(h *hand, good bool) {
			h.session(100, 0)
			h.Sessions[0].Key, h.Sessions[0].Outcome, h.Sessions[0].Status = pick[uint32](good, revokedKey, acmeKey), record.Rejected, 401
		},
		"it can be ended anywhere": func(h *hand, good bool) {
			h.session(100, 2)
			h.end(pick[int64](good, 61_000, 500), 0)
			h.Ends[0].Outcome, h.Ends[0].Status = record.Rejected, 401
		},
		"a forged one is refused": func(h *hand, good bool) {
			h.Sessions = []record.Session{{Number: 1, Forged: true}}
			h.call(100, 1).inSession().got(pick(good, record.SessionInvalid, record.None))
		},
	},
	SameAnswer: {
		"a rule applies from its version": func(h *hand, good bool) {
			h.change(100, 5, putRule("acme", "r", noDeletes))
			h.call(200, pick[uint64](good, 4, 5)).route(deleteOrders)
		},
		"and until it is deleted": func(h *hand, good bool) {
			h.initially(putRule("", "r", noDeletes))
			h.change(100, 5, deleteRule("", "r"))
			h.call(200, pick[uint64](good, 4, 5)).route(deleteOrders).got(record.Rule)
		},
		"a shadow rule takes a rule's place, and refuses nothing": func(h *hand, good bool) {
			shadow := putRule("acme", "r", "forbid (principal, action, resource);")
			shadow.GetPutRule().Shadow = true
			h.initially(putRule("acme", "r", noDeletes))
			h.change(100, 5, shadow)
			h.call(200, 5).route(deleteOrders).got(pick(good, record.None, record.Rule))
		},
		"a forbid that errors denies": func(h *hand, good bool) {
			h.initially(putRule("acme", "r", `forbid (principal, action, resource) when { resource.depth + 9223372036854775807 < 0 };`))
			h.call(100, 1).got(pick(good, record.Rule, record.None))
		},
		"the reason counts": func(h *hand, good bool) {
			h.call(100, 1).key(strictKey).got(pick(good, record.NoRule, record.Rule))
		},
		"so does the tenant": func(h *hand, good bool) {
			h.change(100, 2, putKey(unknownKey, "acme"))
			h.call(200, 2).key(unknownKey).Tenant = record.DigestOf(pick(good, "acme", "strict"))
		},
		"and the status": func(h *hand, good bool) {
			h.call(100, 1).key(revokedKey).got(record.KeyRevoked).Status = pick[uint16](good, 401, 403)
		},
		"revocation is permanent": func(h *hand, good bool) {
			h.change(100, 2, revoke(unknownKey))
			h.change(300, 3, putKey(unknownKey, "acme"))
			h.call(400, 3).key(unknownKey).got(pick(good, record.KeyRevoked, record.None))
		},
		"a key expires by the clock": func(h *hand, good bool) {
			h.call(pick[int64](good, 4980, 4970), 1).key(expiringKey).got(record.KeyExpired)
		},
		"a tenant is suspended": func(h *hand, good bool) {
			h.change(100, 2, suspend("acme", good), putTenant("acme", true))
			h.call(200, 2).got(record.TenantSuspended)
		},
		"only a matching limit limits": func(h *hand, good bool) {
			h.initially(putLimit("api", 0, 1, func(l *tollgatev1.Limit) { l.Method = pick(good, "GET", "POST") }))
			h.call(100, 1).got(record.LimitReached)
		},
		"only a malformed call is a bad request": func(h *hand, good bool) {
			h.call(100, 1).route(pick[uint32](good, malformed, getOrders)).got(record.BadRequest)
		},
		"a gate that says that it is behind is": func(h *hand, good bool) {
			h.change(100, 2)
			h.call(200, 2)
			h.call(300, 0).token(pick[uint64](good, 3, 2)).got(record.VersionAhead)
		},
		"a rejected change changes nothing": func(h *hand, good bool) {
			h.change(100, 0, revoke(acmeKey)).Attempts[0].Outcome = pick(good, record.Unknown, record.Rejected)
			h.call(200, 2).got(record.KeyRevoked)
		},
		"an unknown change may land late, but once": func(h *hand, good bool) {
			h.change(100, 0, revoke(acmeKey))
			h.call(9000, pick[uint64](good, 5, 6))
			h.call(9000, pick[uint64](good, 6, 5)).got(record.KeyRevoked)
		},
		"an unknown change lands whole": func(h *hand, good bool) {
			h.change(100, 0, revoke(acmeKey), suspend("strict", true))
			h.call(200, 2).got(record.KeyRevoked)
			h.call(200, 2).key(strictKey).got(pick(good, record.TenantSuspended, record.NoRule))
		},
		"an unknown change excuses only what it could cause": func(h *hand, good bool) {
			h.change(100, 0, putRule("acme", "r", noDeletes))
			h.call(200, 2).route(pick[uint32](good, deleteOrders, getOrders)).got(record.Rule)
		},
		"an unknown change may overtake a saved one, but not be on both sides": func(h *hand, good bool) {
			h.change(100, 0, putRule("acme", "r", noDeletes))
			h.change(500, 5, deleteRule("acme", "r"))
			h.call(300, 3).route(deleteOrders).got(pick(good, record.None, record.Rule))
			h.call(600, 7).route(deleteOrders).got(record.Rule)
		},
	},
	Local: {
		"one kind of call is slow": func(h *hand, good bool) {
			for i := range int64(40) {
				h.call(i, 1).took(pick[int64](good, 1+i%2*70, 70))
				h.call(i, 1).key(unknownKey).got(record.KeyUnknown)
			}
		},
		"a caller may ask to wait": func(h *hand, good bool) {
			for i := range int64(40) {
				h.call(i, 1).token(1).took(70).MaxWait = pick[uint32](good, 100, 0)
			}
		},
		"a region that is cut off still answers": func(h *hand, good bool) {
			h.fault(0, pick(good, "pause", "cut"), "east")
			for i := range int64(40) {
				h.call(i, 1).took(1000).got(record.Stale)
			}
		},
	},
	CaughtUp: {
		"a new gate has no 2 s of grace": func(h *hand, good bool) {
			h.fault(0, "kill", "east/gate-0")
			h.change(100, 2)
			h.fault(pick[int64](good, 99, 101), "start", "east/gate-0")
			h.call(300, 1)
		},
	},
}

func TestEachCheckPassesAndFails(t *testing.T) {
	for _, promise := range Promises {
		for name, write := range twins[promise] {
			t.Run(string(promise)+"/"+name, func(t *testing.T) {
				good, bad := newHand(), newHand()
				write(good, true)
				write(bad, false)
				expect(t, good.verify(t))
				expect(t, bad.verify(t), promise)
			})
		}
	}
}

func TestAnOldDiskThatAnswersIsToldAsAStory(t *testing.T) {
	h := newHand()
	h.fault(0, "restore", "east")
	h.change(100, 2, revoke(acmeKey))
	h.fault(1000, "start", "east/keeper-0")
	h.call(2600, 1)
	r := h.verify(t)
	expect(t, r, Revoked, CaughtUp)
	story := r.Promises[2].Stories[0]
	for _, part := range []string{"change-0", record.KeyID(7, acmeKey), "08:00:00.100000", "08:00:02.600000", "GET /orders", "east/gate-0"} {
		if !strings.Contains(story, part) {
			t.Errorf("the story lacks %q:\n%s", part, story)
		}
	}
}

func TestAdmissionIsMeasuredAgainstACentralCounter(t *testing.T) {
	h := newHand()
	h.initially(putLimit("second", 4, 1), putLimit("minute", 100, 60))
	allow := func(at int64) { h.call(at, 1).charged("second", at/1000).charged("minute", 0) }
	// The first second is within the limit.
	allow(100)
	allow(200)
	h.call(300, 1).got(record.ShareEmpty)
	h.call(400, 1).got(record.Overloaded)
	h.call(500, 1).key(revokedKey).got(record.Overloaded)
	h.call(600, 1).token(1 << 40).got(record.VersionAhead)
	// The next is over it.
	for i := range int64(3) {
		allow(1100 + i)
		h.call(1200+i, 1).got(record.ShareEmpty)
	}
	r := h.verify(t)
	expect(t, r)
	if want := (Admission{Within: 4, Allowed: 2, Limited: 1, Owed: 4, Got: 3}); r.Admission != want || r.ByTenant["acme"] != want || r.ByWindow[1] != want {
		t.Errorf("got %+v, want %+v", r.Admission, want)
	}
	if want := (map[Moment]Replay{{Second: epoch}: {Central: 4, Allowed: 2, Refused: 1}, {Second: epoch + 1}: {Central: 4, Allowed: 3, Refused: 1}}); !reflect.DeepEqual(r.Replays, want) {
		t.Errorf("got %+v, want %+v", r.Replays, want)
	}
	want := []WindowUse{{"acme", "minute", epoch, 60, 100, 10, 8, 5}, {"acme", "second", epoch, 1, 4, 4, 4, 2}, {"acme", "second", epoch + 1, 1, 4, 6, 4, 3}}
	if !reflect.DeepEqual(r.Windows, want) {
		t.Errorf("got %+v, want %+v", r.Windows, want)
	}
}

func TestAGateThatDecidesOnlyProbesHasNotRecovered(t *testing.T) {
	h := newHand()
	h.fault(1000, "kill", "west")
	h.call(1001, 0).at(west).got(record.Stale)
	h.fault(2000, "start", "west")
	h.call(2100, 0).at(west).got(record.Stale).Probe = true
	for at := int64(2500); at <= 6500; at += 20 {
		h.call(at, 1).at(west).Probe = true
	}
	h.call(6520, 1).at(west)
	r := h.verify(t)
	if len(r.Recoveries) != 1 || r.Recoveries[0].Took != 510*time.Millisecond || r.Recoveries[0].Unready != 4*time.Second {
		t.Errorf("got %+v", r.Recoveries)
	}
	var sum Replay
	for _, replay := range r.Replays {
		sum = sum.Plus(replay)
	}
	if sum.Down != 2 || sum.DownProbes != 1 {
		t.Errorf("a call and a probe found the gate down, and the counts are %+v", sum)
	}
}

// Clients that stay with one gate send no probes. A spell of `stale` does not end the wait either.
func TestAGateThatIsNotReadyHasNotRecoveredThoughItsClientsStay(t *testing.T) {
	h := newHand()
	h.fault(1000, "kill", "west")
	h.fault(2000, "start", "west")
	for at := int64(2500); at <= 6500; at += 20 {
		if at > 3000 && at < 4000 {
			h.call(at, 0).at(west).got(record.Stale).Unready = true
		} else {
			h.call(at, 1).at(west).Unready = true
		}
	}
	h.call(6520, 1).at(west)
	if r := h.verify(t); len(r.Recoveries) != 1 || r.Recoveries[0].Unready != 4*time.Second {
		t.Errorf("got %+v", r.Recoveries)
	}
}

func TestRevocationsPausesAndRecoveriesAreMeasured(t *testing.T) {
	h := newHand()
	h.change(100, 2, revoke(acmeKey))
	for _, at := range []int64{50, 150, 400} {
		h.call(at, 1)
	}
	h.call(500, 2).got(record.KeyRevoked)

	h.fault(1000, "cut", "west")
	h.change(1100, 0).Attempts[0].Answered = ms(1500)
	h.change(2600, 3)
	h.call(3000, 0).got(record.Stale)
	h.call(3000, 0).at(west).got(record.Stale)
	h.fault(5000, "heal", "all")
	h.call(5100, 0).at(west).got(record.Stale)
	h.call(5295, 3).at(west).key(otherAcmeKey)
	h.call(9000, 0).at(west).got(record.Stale)

	r := h.verify(t)
	expect(t, r)
	lag := 300 * time.Millisecond
	for _, pair := range [][2]any{
		{r.Revocation, Revocation{7, 2, 1, 0, lag, []RevocationLag{{"change-0", ms(100), lag}}}},
		{r.Stale, Stale{4, 2, 2, map[string]int64{"east": 1, "west": 3}}},
		{r.Pauses, []Pause{{ms(1000), 1600 * time.Millisecond}}},
		{r.Recoveries, []Recovery{{"west/gate-0", "heal", ms(5000), 300 * time.Millisecond, false, 0}}},
	} {
		if !reflect.DeepEqual(pair[0], pair[1]) {
			t.Errorf("got %+v, want %+v", pair[0], pair[1])
		}
	}
}

func TestARestartedGateIsUpFromItsFirstDecision(t *testing.T) {
	h := newHand()
	h.fault(1000, "stop", "west/gate-0")
	h.fault(2000, "start", "west/gate-0")
	h.call(2100, 0).at(west).got(record.Stale)
	h.call(2400, 1).at(west)
	h.call(2500, 0).at(west).got(record.Stale)
	if got := h.verify(t).Stale; got.Total != 2 || got.Up != 1 {
		t.Errorf("got %+v, want one of the two counted against a gate that was up", got)
	}
}

func TestADelayedLinkExcusesNoGate(t *testing.T) {
	h := newHand()
	h.fault(1000, "delay", "west")
	h.call(2000, 0).at(west).got(record.Stale)
	h.fault(3000, "heal", "west")
	h.call(3100, 1).at(west)
	if got := h.verify(t).Stale; got.Up != 1 {
		t.Errorf("got %+v, want it counted against a gate that was up", got)
	}
}

// Otherwise a cluster that refused more would be owed more.
func TestTheCentralCounterIsNotHandedRetries(t *testing.T) {
	h := newHand()
	h.initially(putLimit("minute", 100, 60))
	h.call(100, 1).got(record.ShareEmpty)
	h.call(200, 1).charged("minute", 0).Retry = true
	r := h.verify(t)
	expect(t, r)
	if got, want := r.Replays[Moment{Second: epoch}], (Replay{Central: 1, Allowed: 1, Refused: 1}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
