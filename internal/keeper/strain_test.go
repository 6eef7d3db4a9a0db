package keeper

import (
	"fmt"
	"strings"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/wire/link"
)

// Each of these edits is estimated at over 130 ms and takes far less, so the time is that of their turns: usually 260 ms, and now three times that.
func TestCostlyEditsSlowDownWhileAnyKeepersGateIsShortOfLease(t *testing.T) {
	nodes := up(plan(t, three...)...)
	nodes[0].apply(`{"putTenant":{"id":"a"}}, {"putKey":{"id":%q,"tenant":"a"}}`, hexID(1))
	expiry := fmt.Sprintf(`{"expireKey":{"id":%q}}`, hexID(1))
	gate := nodes[1].dial("b/gate", link.Proof)
	began := time.Now()
	for range 7 {
		must(t, gate.Send(&nodev1.Ask{Asked: 1, LeaseNanos: int64(500 * time.Millisecond)}))
		must(t, gate.Recv(new(nodev1.Proof)))
		nodes[0].apply("%s", strings.Repeat(expiry+",", 999)+expiry)
	}
	// The first may go before its keeper has heard of the gate, and the last does not wait for its own turn to end.
	if took := time.Since(began); took < 3500*time.Millisecond {
		t.Errorf("seven edits took only %v", took)
	}
}
