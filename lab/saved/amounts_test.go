package saved

import (
	"encoding/json"
	"strings"
	"time"

	"github.com/tollgate/tollgate/internal/gate"
	"github.com/tollgate/tollgate/internal/policy"
)

// wantTheAmountsLeft spends every limit to its end. None may allow more than it had left, and those that are kept no less.
func (w *world) wantTheAmountsLeft(amounts []Amount, isKept func(Amount) bool) {
	if len(amounts) < 30 {
		w.Fatalf("only %d amounts were saved", len(amounts))
	}
	for _, a := range amounts {
		if a.Shadow || a.Deleted {
			w.enforce(a)
		}
	}
	time.Sleep(5 * time.Second)

	allowed := make([]uint64, len(amounts))
	// While every region asks, each keeps its fraction of a bucket's next call. So one gate goes on alone, and gathers those.
	for _, gates := range [][]*gate.Gate{w.gates, w.gates[:1]} {
		for last := time.Now(); time.Since(last) < 10*time.Second; time.Sleep(250 * time.Millisecond) {
			for i, a := range amounts {
				for n, g := range gates {
					for strings.HasPrefix(w.gateConfigs[n].Name, a.Region) && allowed[i] <= a.Size && isAllowed(g, a) {
						last, allowed[i] = time.Now(), allowed[i]+1
					}
				}
			}
		}
	}
	if quarter := 15 * time.Minute; !time.Now().Truncate(quarter).Equal(w.Stopped.Truncate(quarter)) {
		w.Fatal("the shortest windows have ended, so this shows nothing")
	}
	for i, a := range amounts {
		least := a.CallsLeft()
		if a.Refill != 0 && a.Per == "" { // a bucket that regions share holds back a fraction of a unit, even when it is full
			least = max(least, 1) - 1
		}
		if allowed[i] > a.CallsLeft() || isKept(a) && allowed[i] < least {
			w.Errorf("%d calls were allowed, and %d were left, of %+v", allowed[i], a.CallsLeft(), a)
		}
	}
}

func (w *world) enforce(a Amount) {
	limit := map[string]any{"tenant": a.Tenant, "name": a.Limit, "limit": a.Size, "windowSeconds": a.WindowSeconds}
	if a.Refill != 0 {
		limit["limit"], limit["burst"] = a.Refill, a.Size
	}
	if a.Per != "" {
		limit["per"], limit["scope"] = a.Per, "region"
	}
	text, err := json.Marshal(limit)
	w.must(err)
	w.apply(`{"putLimit":%s}`, text)
}

func isAllowed(g *gate.Gate, a Amount) bool {
	call := gate.Call{Call: policy.Call{Key: []byte(a.Key), Method: []byte("GET"), URI: []byte("/"), IP: []byte(a.IP)}}
	if a.Account != "" {
		call.Attrs = []policy.Attr{{Name: []byte("account"), Value: []byte(a.Account)}}
	}
	var answer gate.Answer
	g.Decide(&call, &answer)
	return answer.Reason == policy.Allowed
}
