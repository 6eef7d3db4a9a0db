package keeper

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/lease"
	"github.com/tollgate/tollgate/lab/virtual"
)

func TestAPageSkipsItsProofOnlyForAVersionThatTheKeeperHasAndWhileItIsCurrent(t *testing.T) {
	if virtual.Runs(t, TestAPageSkipsItsProofOnlyForAVersionThatTheKeeperHasAndWhileItIsCurrent) {
		return
	}
	nodes := up(plan(t, three...)...)
	a := nodes[0]
	version := a.apply(`{"putTenant":{"id":"acme"}}`)
	must(t, a.call(root, "ListTenants", `{}`, nil))
	list := func(version uint64) int {
		request := get(http.NewRequest("POST", a.url("/tollgate.v1.AdminService/ListTenants"), strings.NewReader(`{}`)))(t)
		request.Header = http.Header{"Authorization": {"Bearer " + root}, "Tollgate-Min-Version": {fmt.Sprint(version)}}
		answer := get(a.web.Do(request))(t)
		answer.Body.Close()
		return answer.StatusCode
	}
	nodes[1].stop()
	nodes[2].stop()
	had, lacked := list(version), list(version+1000)
	time.Sleep(lease.Length)
	if late := list(version); had != http.StatusOK || lacked != http.StatusServiceUnavailable || late != http.StatusServiceUnavailable {
		t.Errorf("with no majority, its own version got %d, a later one %d, and its own a lease later %d", had, lacked, late)
	}
}
