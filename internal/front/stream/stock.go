package stream

import (
	"bytes"
	"sync"

	"google.golang.org/grpc"

	"github.com/tollgate/tollgate/internal/gate"
)

// Stock serves checks on grpc-go, to measure our own server against. It has no sessions and sheds nothing.
func Stock(g *gate.Gate, trustFacts bool) grpc.StreamHandler {
	return func(_ any, peer grpc.ServerStream) error {
		d := &desk{stream: &stream{service: &service{gate: g, trustFacts: trustFacts}}}
		var sending sync.Mutex
		send := func(msg []byte) {
			sending.Lock()
			defer sending.Unlock()
			_ = peer.SendMsg(&msg)
		}
		for msg := []byte(nil); peer.RecvMsg(&msg) == nil; d.out = d.out[:0] {
			for calls, now := msg, g.Now(); len(calls) > 0; {
				var err error
				if calls, err = d.fill(calls, false); err != nil {
					return err
				}
				now = g.CheckAll(&d.batch, now)
				for i, c := range d.checks[:len(d.batch.Checks)] {
					if c.Done {
						d.out = c.appendAnswer(d.out)
						continue
					}
					d.checks[i] = nil
					_, _ = d.read(c, bytes.Clone(c.record))
					go func() {
						g.Wait(&c.Call, &c.Answer)
						send(c.appendAnswer(nil))
						checks.Put(c)
					}()
				}
			}
			send(d.out)
		}
		return nil
	}
}
