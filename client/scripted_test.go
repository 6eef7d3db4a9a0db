package client

import (
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tollgate/tollgate/api/batch"
	"github.com/tollgate/tollgate/internal/gate/front/overload"
)

// scripted returns a gate whose answers come from a function, with no network between.
func scripted(t *testing.T, answer func(*batch.Call) batch.Answer) *gate {
	c := &conn{room: semaphore.NewWeighted(maxUnsent), ctx: t.Context(), queued: make(chan struct{}, 1), pending: map[uint64]pending{}}
	g := &gate{tried: make(chan struct{})}
	g.conn.Store(c)
	close(g.tried)
	go func() {
		for {
			select {
			case <-c.ctx.Done():
				return
			case <-c.queued:
			}
			c.mu.Lock()
			msg := c.unsent
			c.unsent = nil
			c.mu.Unlock()
			var call batch.Call
			if _, err := batch.NextCall(msg, &call); err != nil { // these tests make one call at a time
				t.Error(err)
			}
			a := answer(&call)
			a.ID = call.ID
			if err := c.deliver(batch.AppendAnswer(nil, &a)); err != nil {
				t.Error(err)
			}
		}
	}()
	return g
}

// A gate confirms a change to a session as soon as a keeper has saved it, which may be before the feed brings it.
func TestASessionThatTheClientEndedIsNotAllowedByAGateThatLags(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callers, gates, ended = 5, 10, 11 // versions
		c := &Client{gates: []*gate{scripted(t, func(call *batch.Call) batch.Answer {
			switch {
			case call.Action == batch.EndSession:
				return batch.Answer{Reason: batch.Allowed, Version: ended}
			case call.MinVersion > gates:
				return batch.Answer{Reason: batch.VersionAhead}
			case len(call.Key) == 0:
				return batch.Answer{Reason: batch.KeyUnknown, Version: gates}
			}
			return batch.Answer{Reason: batch.Allowed, Version: gates}
		})}}
		if err := c.EndSession(t.Context(), "key", "session"); err != nil {
			t.Fatal(err)
		}
		a, err := c.Check(t.Context(), Call{Key: "key", Session: "session", MinVersion: callers})
		if err != nil || a.Reason != batch.VersionAhead {
			t.Errorf("the session ended at version %d, and its next call got %q at version %d (%v)", ended, a.Reason, a.Version, err)
		}
	})
}

// A tenant can bring these refusals on itself at will: by costly rules, by a flood of sessions, or by a forged token.
func TestOneTenantsRefusalsDoNotTurnOthersFromTheNearestGate(t *testing.T) {
	for name, c := range map[string]struct {
		reason batch.Reason
		cause  func(*testing.T, *Client)
	}{
		"costly rules":    {batch.Overloaded, func(t *testing.T, c *Client) { c.Check(t.Context(), Call{Key: "hostile"}) }},
		"many sessions":   {batch.Overloaded, func(t *testing.T, c *Client) { c.StartSession(t.Context(), "hostile", time.Minute) }},
		"a forged logout": {batch.SessionAhead, func(t *testing.T, c *Client) { c.EndSession(t.Context(), "hostile", "forged") }},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				at := func(place string, distance time.Duration) *gate {
					return scripted(t, func(call *batch.Call) batch.Answer {
						time.Sleep(distance)
						if string(call.Key) == "hostile" {
							return batch.Answer{Reason: c.reason, Detail: []byte("refused")}
						}
						return batch.Answer{Reason: batch.Allowed, Tenant: []byte(place)}
					})
				}
				client := &Client{gates: []*gate{at("near", 0)}, backups: []*gate{at("far", 100*time.Millisecond)}}
				go c.cause(t, client)
				synctest.Wait()
				if a, err := client.Check(t.Context(), Call{Key: "honest"}); err != nil || a.Tenant != "near" {
					t.Errorf("another tenant's call went to the %s gate (%v)", a.Tenant, err)
				}
				time.Sleep(time.Second)
			})
		})
	}
}

func TestAStaleGateIsLeftAloneForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		asked := 0
		c := &Client{gates: []*gate{
			scripted(t, func(*batch.Call) batch.Answer {
				asked++
				return batch.Answer{Reason: batch.Stale, Detail: []byte("stale")}
			}),
			scripted(t, func(*batch.Call) batch.Answer { return batch.Answer{Reason: batch.Allowed} }),
		}}
		check := func() {
			if a, err := c.Check(t.Context(), Call{Key: "key"}); err != nil || !a.Allowed() {
				t.Fatalf("got %q, %v", a.Reason, err)
			}
		}
		check()
		check()
		time.Sleep(restFor)
		if _, err := c.StartSession(t.Context(), "key", time.Minute); err != nil {
			t.Fatal(err)
		}
		check()
		if asked != 2 {
			t.Errorf("the stale gate was asked %d times; want once before its rest and once after", asked)
		}
	})
}

// A gate that was cut off a moment ago still has its lease, but will not hear of a session that was made since.
func TestASessionThatOneGateLacksIsTakenToTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		says := func(reason batch.Reason) *gate {
			return scripted(t, func(*batch.Call) batch.Answer { return batch.Answer{Reason: reason} })
		}
		c := &Client{gates: []*gate{says(batch.SessionAhead)}, backups: []*gate{says(batch.Allowed)}}
		if a, err := c.Check(t.Context(), Call{Key: "key", Session: "session"}); err != nil || a.Reason != batch.Allowed {
			t.Errorf("the call got %q (%v)", a.Reason, err)
		}
		if err := c.EndSession(t.Context(), "key", "session"); err != nil {
			t.Errorf("the session was not ended: %v", err)
		}
		c.gates[0] = says(batch.VersionAhead)
		if a, err := c.Check(t.Context(), Call{Key: "key", MinVersion: 9}); err != nil || a.Reason != batch.Allowed || c.gates[0].resting() {
			t.Errorf("a call with its caller's token got %q (%v), and the first gate rests: %v", a.Reason, err, c.gates[0].resting())
		}
	})
}

func TestShareEmptyIsRetriedWhenItsUnitsShouldHaveCome(t *testing.T) {
	for patience, want := range map[time.Duration]time.Duration{0: 0, 700 * time.Millisecond: 600 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			empty := scripted(t, func(*batch.Call) batch.Answer {
				return batch.Answer{Reason: batch.ShareEmpty, RetryAfter: 1, RetryAfterMs: 300}
			})
			c, began := &Client{cfg: Config{RetryEmptyFor: patience}, gates: []*gate{empty}}, time.Now()
			if a, err := c.Check(t.Context(), Call{Key: "key"}); err != nil || a.Reason != batch.ShareEmpty || time.Since(began) != want {
				t.Errorf("with %v to spare, the call got %q (%v) after %v", patience, a.Reason, err, time.Since(began))
			}
		})
	}
}

// The gate sheds what a real one does in a flood of dead keys: all but the good key, and what it takes for the test of a token.
func TestAFloodOfDeadKeysDoesNotRefuseACallWithAnOlderToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		flooded := func(call *batch.Call) batch.Answer {
			caller := overload.Call{Key: call.Key, BadCredential: call.BadCredential, HasToken: call.MinVersion != 0, HasHost: len(call.Host) > 0}
			if isProbe := string(caller.Credential()) != string(call.Key); isProbe {
				return batch.Answer{Reason: batch.KeyUnknown, Version: 10}
			} else if string(call.Key) != "good" {
				return batch.Answer{Reason: batch.Overloaded}
			}
			return batch.Answer{Reason: batch.Allowed, Version: 10}
		}
		for _, token := range []uint64{0, 5} { // the first is the control
			c := &Client{gates: []*gate{scripted(t, flooded)}}
			c.Observe(10)
			if a, err := c.Check(t.Context(), Call{Key: "good", Host: "shop.example", MinVersion: token}); err != nil || !a.Allowed() {
				t.Fatalf("with the token %d, a good key got %q (%v)", token, a.Reason, err)
			}
		}
	})
}

func TestAffinitySpreadsCallsOverTheGatesThatAreNotBackups(t *testing.T) {
	for spreads, want := range map[bool][4]int{false: {6, 0, 0, 0}, true: {2, 2, 2, 0}} {
		synctest.Test(t, func(t *testing.T) {
			var calls [4]int
			var gates []*gate
			for i := range calls {
				gates = append(gates, scripted(t, func(*batch.Call) batch.Answer { calls[i]++; return batch.Answer{Reason: batch.Allowed} }))
			}
			c := &Client{cfg: Config{Affinity: spreads, Timeout: time.Second}, gates: gates[:3], backups: gates[3:]}
			for range 6 {
				if _, err := c.Check(t.Context(), Call{Key: "key"}); err != nil {
					t.Fatal(err)
				}
			}
			if calls != want {
				t.Errorf("with Affinity %v, the gates got %v calls", spreads, calls)
			}
		})
	}
}
