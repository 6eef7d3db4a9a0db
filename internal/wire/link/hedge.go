package link

import (
	"context"
	"net"
	"time"

	"github.com/tollgate/tollgate/internal/sys/clock"
)

// hedgedDial connects, starting a fresh attempt at each hedgeEvery while none has been answered. TCP
// would repeat a lost SYN only after a second, which is half the time that a healed region has.
func hedgedDial(ctx context.Context, timeout time.Duration, connect func(context.Context) (net.Conn, error)) (net.Conn, error) {
	ctx, cancel := clock.WithTimeoutAwake(ctx, timeout)
	defer cancel()
	type result struct {
		conn net.Conn
		err  error
	}
	first := make(chan result)
	attempt := func() {
		try, stop := clock.WithTimeoutAwake(ctx, connectTime)
		defer stop()
		conn, err := connect(try)
		if timeout, ok := err.(net.Error); ok && timeout.Timeout() {
			return
		}
		select {
		case first <- result{conn, err}:
		case <-ctx.Done():
			if err == nil {
				conn.Close()
			}
		}
	}
	for {
		go attempt()
		select {
		case r := <-first:
			return r.conn, r.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(hedgeEvery):
		}
	}
}
