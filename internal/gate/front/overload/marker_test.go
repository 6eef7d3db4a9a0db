package overload

import (
	"testing"
	"time"
)

func TestAProbeTimesTheWaitForATurn(t *testing.T) {
	m, turn := NewMarker(), make(chan struct{})
	p, err := m.NewProbe(func() { <-turn })
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	for range probeEvery {
		p.Count()
	}
	if time.Sleep(2 * overdue); m.Waited() < 2*overdue {
		t.Errorf("the marker has waited only %v", m.Waited())
	}
	for turn <- struct{}{}; m.Waited() > 0; {
		time.Sleep(time.Millisecond)
	}
}

// The socket is emptied at each read, and its last byte is always fresh.
func TestArrivalsCountAReadersWaitForACore(t *testing.T) {
	const lap = 20 * time.Millisecond
	turn := make(chan struct{})
	p, err := NewMarker().NewProbe(func() { <-turn })
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	defer close(turn)
	a := Arrivals{probe: p, unread: func() (int, time.Duration) { return 0, 0 }}
	if arrived := a.Read(askEvery, time.Second); arrived != time.Second {
		t.Errorf("with no sign of a wait, a burst that is read at 1s came at %v", arrived)
	}
	time.Sleep(lap)
	if arrived := a.Read(askEvery, time.Second+lap); arrived != time.Second {
		t.Errorf("while the marker has waited a whole lap, the next came at %v", arrived)
	}
}
