package link

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

func TestAGatesMessageOfVeryManyItemsIsNotDecoded(t *testing.T) {
	if runsVirtually(t, TestAGatesMessageOfVeryManyItemsIsNotDecoded) {
		return
	}
	moves := func(n int, m *nodev1.Move) proto.Message {
		return &nodev1.BankCommand{Moves: slices.Repeat([]*nodev1.Move{m}, n)}
	}
	const large = 1 << 50
	for name, c := range map[string]struct {
		message proto.Message
		want    error
	}{
		"many large moves":               {moves(11_000, &nodev1.Move{Account: 1, WindowEnd: large, Drawn: large, Deposited: large, Spent: large, Lost: large}), nil},
		"the most sessions":              {&nodev1.SessionBatch{Start: &nodev1.Sessions{Expiries: slices.Repeat([]int64{time.Now().UnixMilli()}, 16<<10), Ids: make([]byte, 16*16<<10)}}, nil},
		"empty balances, one level down": {&nodev1.Survey{Bank: &nodev1.BankSurvey{Balances: slices.Repeat([]*nodev1.Balance{{}}, 70_000)}}, ErrTooLarge},
		"empty moves":                    {moves(70_000, new(nodev1.Move)), ErrTooLarge},
		"packed numbers":                 {&nodev1.UsageReport{Activity: &nodev1.Activity{Latency: make([]uint64, 2<<20)}}, ErrTooLarge},
	} {
		// Send would marshal it while no ping can leave, and under the race detector that can outlast maxSilence.
		encoded := must(proto.Marshal(c.message))
		received := make(chan error, 1)
		conn := dial(t, serve(t, func(_ context.Context, conn *Conn) { received <- conn.Recv(c.message.ProtoReflect().New().Interface()) }))
		conn.SendBytes(encoded)
		if err := <-received; !errors.Is(err, c.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestGatesThatShareACertificateHoldOnlyAFewLargeMessagesAtOnce(t *testing.T) {
	if runsVirtually(t, TestGatesThatShareACertificateHoldOnlyAFewLargeMessagesAtOnce) {
		return
	}
	const gates = 3 * maxGateConns
	holding, finish := make(chan int, gates+1), make(chan struct{})
	address := serve(t, func(ctx context.Context, c *Conn) {
		if m := new(wrapperspb.BytesValue); c.Recv(m) == nil {
			holding <- len(m.Value)
			select {
			case <-finish:
			case <-ctx.Done():
			}
		}
	})
	send := func(gate, size int) {
		c := must(Dial(t.Context(), sharing(fmt.Sprint("a/gate-", gate)), server, address, Feed))
		t.Cleanup(func() { c.Close() })
		go c.Send(wrapperspb.Bytes(make([]byte, size)))
	}
	for gate := range gates {
		send(gate, 20<<10)
	}
	for range maxGateConns {
		<-holding
	}
	if send(gates, 1); <-holding != 1 {
		t.Fatal("one large message too many was read")
	}
	close(finish)
	for range gates - maxGateConns {
		<-holding
	}
}
