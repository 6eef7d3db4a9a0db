package policy

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

func TestAnUpdateCopiesATenantsLimitsOnce(t *testing.T) {
	p := New(Sizes{})
	defer p.Close()
	u := &nodev1.Update{Version: 1}
	for i := range 1000 {
		l := &tollgatev1.Limit{Tenant: "a", Name: fmt.Sprint("l", i%250), PathPrefix: strings.Repeat("/p", 1000)}
		u.Changes = append(u.Changes, &tollgatev1.Change{Kind: &tollgatev1.Change_PutLimit{PutLimit: l}})
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	if err := p.Apply(u); err != nil {
		t.Fatal(err)
	}
	runtime.ReadMemStats(&after)
	if copied := after.TotalAlloc - before.TotalAlloc; copied > 50<<20 {
		t.Errorf("an update of 2 MB allocated %d MB", copied>>20)
	}
}
