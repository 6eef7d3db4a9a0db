package holder

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/custody"
)

// A gate's serial may be anything after a lost or late order, a restart, or an order from a gate that stood in.
func TestAGateThatWaitsIsSentUnitsWhateverOrderItNames(t *testing.T) {
	const every, within = 100 * time.Millisecond, 700 * time.Millisecond
	for _, first := range []int64{0, serials / 2, serials - 1, serials} {
		for named := range int64(serials + 1) {
			g := newSpentGate()
			g.hear(2, custody.Message{Note: custody.Note{Kind: custody.Report}}, time.Second)
			g.table.Receive(halfHourly, g.w, 5, 0, g.Now())
			s, place := g.view()
			s.gates[1].serial = first
			g.order(s, 1, g.w, place, custody.Note{}, 1)
			g.acknowledgeAll(time.Second)
			sent := false
			for after := every; after <= within && !sent; after += every {
				g.hear(2, custody.Message{Note: custody.Note{Kind: custody.Report, Serial: named, Want: 1}}, time.Second+after)
				for _, p := range g.Flush().Near {
					for m := range custody.Decode(p.Frame.Messages) {
						sent = sent || m.Kind == custody.Order && m.Units > 0
					}
				}
			}
			if !sent {
				t.Errorf("the holder's count was %d, and a gate that names order %d is sent nothing", first, named)
			}
		}
	}
}
