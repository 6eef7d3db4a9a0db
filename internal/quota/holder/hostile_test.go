package holder

import (
	"math/rand/v2"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/custody"
	"github.com/tollgate/tollgate/internal/quota/tuning"
)

// mustEnd fails the test if work never returns. The work takes milliseconds, so the timeout is no measure of speed.
func mustEnd(t *testing.T, work func()) {
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		work()
	}()
	select {
	case <-ended:
	case <-time.After(20 * time.Second):
		t.Fatal("the holder hangs")
	}
}

// Forged units once raised a balance past 2^52, where a float64 cannot count by ones and a bisection never ended.
func TestForgedBalancesDoNotHangTheHolder(t *testing.T) {
	h, now := firstGate(), at(500*time.Millisecond)
	mustEnd(t, func() {
		for account, period := range testPeriods {
			m := custody.Message{Note: custody.Note{Account: uint32(account + 1), Demand: tuning.Demand{Mid: 80, Fast: 200, Backlog: custody.MaxField}}, End: period.At(noon).End}
			for i := range 132 {
				if m.Kind, m.Units, m.Want = custody.Reply, custody.MaxField, 0; i%12 == 11 {
					m.Kind, m.Units, m.Want = custody.Request, 0, custody.MaxField
				}
				h.Receive(frame(3, uint64(132*account+i+1), m), now)
			}
			allowed(h, m.Account, now)
			m.Demand = tuning.Demand{Fast: 1e30}
			h.Receive(frame(4, uint64(account+1), m), at(900*time.Millisecond))
		}
	})
}

// A frame is read under the holder's lock, so its length bounds how long the feed and waiting calls are kept out.
func TestOnlySoManyMessagesOfAFrameAreRead(t *testing.T) {
	h, now, halfHour := firstGate(), at(500*time.Millisecond), testPeriods[2].At(noon)
	had := h.table.Holding(3, halfHour).Units
	messages := make([]custody.Message, 10*custody.MaxFrameMessages)
	for i := range messages {
		messages[i] = custody.Message{Note: custody.Note{Kind: custody.Order, Account: 3}, End: halfHour.End, Units: 1}
	}
	h.Receive(frame(2, 1, messages...), now)
	if read := h.table.Holding(3, halfHour).Units - had; read != custody.MaxFrameMessages {
		t.Errorf("%d messages were read", read)
	}
}

func TestAnHonestGateSendsNoFrameThatIsTooLong(t *testing.T) {
	const sent = 2*custody.MaxFrameMessages + 1
	h, read := firstGate(), 0
	for range sent {
		h.Send(h.neighbours[1].gate, custody.Note{Kind: custody.Order, Account: 3}, testPeriods[2].At(noon), 0)
	}
	for i, p := range h.Flush().Near {
		count := 0
		for range custody.Decode(p.Frame.Messages) {
			count++
		}
		if read += count; count > custody.MaxFrameMessages || p.Frame.Sequence != uint64(i+1) {
			t.Errorf("frame %d has %d messages, and the sequence number %d", i, count, p.Frame.Sequence)
		}
	}
	if read != sent {
		t.Errorf("%d of %d messages were sent", read, sent)
	}
}

// FuzzHostilePeers plays a long exchange with peers whose messages are well formed, and whose numbers are extreme.
// FuzzFrames tries arbitrary bytes, but with two frames it cannot build up a balance or reach a timer's work.
// The holder must not panic or hang.
func FuzzHostilePeers(f *testing.F) {
	for seed := range uint64(200) {
		f.Add(seed, uint8(seed))
	}
	f.Fuzz(func(t *testing.T, seed uint64, size uint8) {
		r, h := rand.New(rand.NewPCG(seed, 0)), firstGate()
		limits := []uint64{0, 1, limit, 1_000_000, 999_999_999_999_999}
		for i, p := range testPeriods {
			row := &nodev1.AccountRow{Id: uint32(i + 1), Epoch: 1, Created: 1, Seconds: uint32(p), Limit: int64(limits[int(size)%len(limits)]), Shard: uint32(i)}
			h.Apply(&nodev1.LedgerUpdate{Accounts: []*nodev1.AccountRow{row}}, at(0))
		}
		mustEnd(t, func() {
			elapsed := time.Duration(0)
			for sequence := range uint64(600) {
				elapsed += []time.Duration{0, 0, time.Millisecond, 30 * time.Millisecond, 300 * time.Millisecond}[r.IntN(5)]
				now := at(elapsed)
				h.table.SetHorizon(horizonAt(noon.Add(elapsed)))
				m := hostileMessage(r, account.TimeOf(now.Wall))
				if f := frame(1+r.Uint32N(4), sequence+1, m); r.IntN(20) == 0 {
					h.Apply(&nodev1.LedgerUpdate{Deliveries: []*nodev1.Deposit{{Gate: 1, Messages: f.Messages}}}, now)
				} else {
					h.Receive(f, now)
				}
				if r.IntN(4) == 0 {
					allowed(h, m.Account, now)
				}
				for h.Work(now, 64) {
				}
				h.Flush()
			}
			h.HandOver(1, at(elapsed))
		})
	})
}

func hostileMessage(r *rand.Rand, now account.Time) custody.Message {
	number := func() int64 { return []int64{0, 0, 1, r.Int64N(200), 1 << r.IntN(51), custody.MaxField}[r.IntN(6)] }
	var fields custody.Fields
	for i := range fields {
		fields[i] = number()
	}
	id := r.IntN(len(testPeriods))
	period := testPeriods[id]
	m := custody.Message{Note: custody.Note{Kind: custody.Kind(r.IntN(int(custody.Kinds))), Account: uint32(id + 1)}, End: period.At(now).End}
	if r.IntN(4) == 0 {
		m.End = period.Window(period.Number(now) + r.Uint32N(5) - 2).End
	}
	m.SetFields(&fields)
	return m
}
