package check

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tollgate/tollgate/api/batch"
	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

func TestACostlyCallStepsAsideAndGetsTheSameAnswer(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		u := &nodev1.Update{Version: 11}
		for depth := range 500 {
			cedar := fmt.Sprintf(`forbid (principal, action, resource) when { resource.path like "/a*" && resource.depth - 2 == %d };`, depth)
			rule := &tollgatev1.Rule{Tenant: "acme", Id: fmt.Sprint(depth), Cedar: cedar}
			u.Changes = append(u.Changes, &tollgatev1.Change{Kind: &tollgatev1.Change_PutRule{PutRule: rule}})
		}
		b.must(b.update(u))
		to := func(uri string) *Call {
			c := callWith(0, -1)
			c.URI = []byte(uri)
			return c
		}
		var a Answer
		if b.Check(to("/a"), b.Now(), &a) {
			b.Fatalf("500 rules ran while other calls waited, and said %q", a.Reason)
		}
		b.Wait(to("/a"), &a)
		both := Batch{Checks: []*Check{{Call: *to("/a")}, {Call: *to("/cheap")}}}
		if b.CheckAll(&both, b.Now()); both.Checks[0].Done || !both.Checks[1].Done {
			b.Fatal("in a batch, the costly call and no other should step aside")
		}
		b.Wait(&both.Checks[0].Call, &both.Checks[0].Answer)
		b.want(to("/a"), batch.Allowed, 11)
		for uri := "/a/b"; len(uri) < 20; uri += "/c" {
			b.want(to(uri), batch.Rule, 11)
		}

		b.costlyTurns.freeCores = 0
		b.want(to("/a"), batch.Overloaded, 0)
		b.want(to("/cheap"), batch.Allowed, 11)
	})
}

func TestATenantsFloodOfCostlyCallsDelaysAnotherByOneCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const each = 10 * time.Millisecond
		turns := newCostlyTurns()
		other := "other"
		for turns.line(other) == turns.line("flood") {
			other += "x"
		}
		var flood sync.WaitGroup
		defer flood.Wait()
		for range 2 * costlyPlaces {
			flood.Go(func() { turns.take("flood", func() { time.Sleep(each) }) })
		}
		synctest.Wait()
		if turns.hasRoom("flood") || !turns.hasRoom(other) {
			t.Error("a flood should fill its own places, and only those")
		}
		began, ran := time.Now(), false
		turns.take(other, func() { ran = true })
		if !ran || time.Since(began) > each {
			t.Errorf("after %v, the other tenant's call has run: %v", time.Since(began), ran)
		}
	})
}
