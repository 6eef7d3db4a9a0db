package limiter

import (
	"context"
	"crypto/tls"
	"math"
	"net"
	"sync/atomic"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/sys/socket"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
	"github.com/tollgate/tollgate/lab/virtual"
)

const theLender = 7

// withLender returns a gate's quota with a lane to one lender, whose end is played by lend. closed is closed when the lane is.
func withLender(t *testing.T, lend func(context.Context, *link.Conn)) (q *Limiter, closed <-chan struct{}) {
	b := newBench(t, config.Gate{})
	listener, err := socket.Listen("127.0.0.1:0")
	b.must(err)
	server := link.NewServer(b.creds)
	server.Handle(link.NeighbourLoans, pki.Gate, lend)
	go server.Serve(t.Context(), listener)
	conn, err := link.Dial(t.Context(), b.creds, "home/gate", listener.Addr().String(), link.NeighbourLoans)
	b.must(err)
	go b.quota.borrowFrom(t.Context(), conn, theLender)
	for b.quota.lenders.find(theLender) == nil {
		time.Sleep(time.Millisecond)
	}
	return b.quota, conn.Done()
}

// borrowed asks the lender for a unit of each of so many accounts. The channel is closed when the calls may go on.
func borrowed(q *Limiter, accounts int) <-chan struct{} {
	needs, done := make([]grant.Need, accounts), make(chan struct{})
	for i := range needs {
		needs[i] = grant.Need{Lender: theLender, Account: uint32(i + 1), End: 1 << 40, Units: 1 << 40}
	}
	q.Borrow(needs, func() { close(done) })
	return done
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// If a wait in these tests is not bounded, the test never returns.
func TestNoCallWaitsForALenderThatIsBehind(t *testing.T) {
	if virtual.Runs(t, TestNoCallWaitsForALenderThatIsBehind) {
		return
	}
	catchUp, heard := make(chan struct{}), make(chan int, 16)
	q, _ := withLender(t, func(_ context.Context, conn *link.Conn) {
		<-catchUp
		for loans := new(nodev1.Loans); conn.Recv(loans) == nil && conn.Send(loans) == nil; {
			heard <- len(loans.Loans)
		}
	})
	<-borrowed(q, 1)
	if !isClosed(borrowed(q, 2)) {
		t.Error("a call waits for a lender whose answer is overdue")
	}
	close(catchUp)
	if n := <-heard; n != 1 {
		t.Errorf("the first message had %d loans", n)
	}
	for l, silent := q.lenders.find(theLender), true; silent; time.Sleep(time.Millisecond) {
		l.mu.Lock()
		silent = l.silent
		l.mu.Unlock()
	}
	<-borrowed(q, maxLoans+3)
	if n := <-heard; n != maxLoans {
		t.Errorf("a long request began with a message of %d loans", n)
	}
}

func TestALenderThatAnswersUnaskedLosesItsLane(t *testing.T) {
	if virtual.Runs(t, TestALenderThatAnswersUnaskedLosesItsLane) {
		return
	}
	asked := make(chan struct{})
	_, closed := withLender(t, func(ctx context.Context, conn *link.Conn) {
		<-asked
		conn.Send(new(nodev1.Loans))
		conn.Drain()
	})
	close(asked)
	<-closed
}

// Such a thief would otherwise hold a stream's reader in a write for as long as a link may stall, which is 10 s.
func TestALenderThatAnswersWithoutReadingHoldsNoCaller(t *testing.T) {
	if virtual.Runs(t, TestALenderThatAnswersWithoutReadingHoldsNoCaller) {
		return
	}
	answer := make(chan struct{}, maxAsks)
	q, closed := withLender(t, func(ctx context.Context, conn *link.Conn) {
		for {
			select {
			case <-answer:
				conn.Send(new(nodev1.Loans))
			case <-ctx.Done():
				return
			}
		}
	})
	l := q.lenders.find(theLender)
	go func() {
		for answered := (*ask)(nil); !isClosed(closed); time.Sleep(50 * time.Microsecond) {
			l.mu.Lock()
			if l.sent > 0 && l.asks[0] != answered {
				answered = l.asks[0]
				answer <- struct{}{}
			}
			l.mu.Unlock()
		}
	}()
	for !isClosed(closed) {
		began := time.Now()
		if <-borrowed(q, maxLoans); time.Since(began) > 5*time.Second {
			t.Fatalf("a caller was held for %v", time.Since(began))
		}
	}
}

func TestAGateLendsOnlyWithinItsRegion(t *testing.T) {
	if virtual.Runs(t, TestAGateLendsOnlyWithinItsRegion) {
		return
	}
	for region, answers := range map[string]bool{"home": true, "abroad": false} {
		b := newBench(t, config.Gate{})
		b.quota.neighbours.region = region // the borrower is in home
		listener, err := socket.Listen("127.0.0.1:0")
		b.must(err)
		server := link.NewServer(b.creds)
		server.Handle(link.NeighbourLoans, pki.Gate, b.quota.lend)
		go server.Serve(t.Context(), listener)
		conn, err := link.Dial(t.Context(), b.creds, "home/gate", listener.Addr().String(), link.NeighbourLoans)
		b.must(err)
		loans := &nodev1.Loans{Loans: []*nodev1.Loan{{Account: 1, End: 1000, Units: 5}}}
		conn.Send(loans)
		if err := conn.Recv(loans); (err == nil) != answers || answers && loans.Loans[0].Units != 0 {
			t.Errorf("a gate in %s answered %v, %v", region, loans, err)
		}
		conn.Close()
	}
}

func TestAllBorrowersTogetherTakeOnlyAPartOfAGatesTime(t *testing.T) {
	if virtual.Runs(t, TestAllBorrowersTogetherTakeOnlyAPartOfAGatesTime) {
		return
	}
	const lanes, messages = 8, 50
	b := newBench(t, config.Gate{})
	b.quota.neighbours.region = "home"
	b.quota.lending = link.NewPace(0.005) // 500 small messages a second, and 20 at once
	listener, err := socket.Listen("127.0.0.1:0")
	b.must(err)
	server := link.NewServer(b.creds)
	server.Handle(link.NeighbourLoans, pki.Gate, b.quota.lend)
	go server.Serve(t.Context(), listener)
	var conns []*link.Conn
	for range lanes {
		conn, err := link.Dial(t.Context(), b.creds, "home/gate", listener.Addr().String(), link.NeighbourLoans)
		b.must(err)
		defer conn.Close()
		conns = append(conns, conn)
	}
	began := time.Now()
	for _, conn := range conns {
		b.must(conn.SendBytes(make([][]byte, messages)...))
	}
	for _, conn := range conns {
		for range messages {
			b.must(conn.Recv(new(nodev1.Loans)))
		}
	}
	if took := time.Since(began); took < 700*time.Millisecond {
		t.Errorf("%d messages were answered in %v", lanes*messages, took)
	}
}

// The thief of one key can be listed 40 times, at an address of its choice, and this gate dials each of those.
func TestAGateKeepsFewLanesToOneNameHoweverOftenItIsListed(t *testing.T) {
	const listings, most = 40, 8
	for lane, dial := range map[link.Lane]func(*Limiter, context.Context, *ledger.Gate){
		link.Neighbour: (*Limiter).dial, link.NeighbourLoans: (*Limiter).dialLender,
	} {
		b := newBench(t, config.Gate{})
		b.quota.neighbours.region = "home"
		listener, err := tls.Listen("tcp", "127.0.0.1:0", thiefsTLS(b.creds, lane))
		b.must(err)
		defer listener.Close()
		var open, ended atomic.Int32
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				go keepOpen(conn, &open, &ended)
			}
		}()
		for i := range uint64(listings) {
			go dial(b.quota, t.Context(), &ledger.Gate{Name: "home/gate", Address: listener.Addr().String(), Incarnation: math.MaxUint64 - i})
		}
		eventually(t, "the lanes beyond the allowance to be closed", func() bool { return ended.Load() >= listings-most && open.Load() == most })
	}
}

func thiefsTLS(stolen *pki.Credentials, lane link.Lane) *tls.Config {
	config := stolen.TLS()
	config.NextProtos = []string{"tollgate/1/" + string(lane)}
	return config
}

// keepOpen sends pings until the other end closes the connection.
func keepOpen(conn net.Conn, open, ended *atomic.Int32) {
	defer conn.Close()
	open.Add(1)
	for err := error(nil); err == nil; time.Sleep(10 * time.Millisecond) {
		_, err = conn.Write([]byte{0})
	}
	open.Add(-1)
	ended.Add(1)
}
