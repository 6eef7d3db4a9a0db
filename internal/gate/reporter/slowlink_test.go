package reporter

import (
	"context"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/sys/socket"
	"github.com/tollgate/tollgate/internal/usage"
	"github.com/tollgate/tollgate/lab/virtual"
)

// A slowConn sends 160 KiB a second.
type slowConn struct{ net.Conn }

func (c slowConn) Write(p []byte) (int, error) {
	time.Sleep(time.Duration(len(p)) * time.Second / (160 << 10))
	return c.Conn.Write(p)
}

// The counts of 30,000 tenants take 1.2 MB, which the link carries in under 8 s.
func TestCountsArriveOverASlowLink(t *testing.T) {
	play := func(t *testing.T, areMany bool) {
		if !virtual.Active() {
			t.Skip("it slows every connection of its process")
		}
		dial, tenants := socket.Dial, 6000
		if areMany {
			tenants = 30_000
		}
		socket.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := dial(ctx, address)
			if err != nil {
				return nil, err
			}
			return slowConn{conn}, nil
		}
		b := newLoadedBench(t)
		newBiller(b)
		r := startFrom(b, "")
		for i := range tenants {
			r.unreported[tenantHour{fmt.Sprintf("%036d", i), usage.HourOf(b.clock.Now().Wall)}] = usage.Counts{Allowed: 1}
		}
		r.sealRows(false)
		for end := time.Now().Add(time.Minute); len(r.backlog.list()) > 0; time.Sleep(time.Second) {
			if r.round(t.Context(), false); time.Now().After(end) {
				t.Fatalf("after a minute, the counts of %d tenants are not entered", tenants)
			}
		}
	}
	t.Run("a small report", func(t *testing.T) { virtual.Test(t, func(t *testing.T) { play(t, false) }) })
	t.Run("a large report", func(t *testing.T) {
		virtual.Test(t, func(t *testing.T) { play(t, true) })
	})
}
