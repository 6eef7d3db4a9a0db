package wan

import (
	"net"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"
)

func TestANetworkApartObeysEveryOrder(t *testing.T) {
	a, err := NewApart(exec.Command(os.Args[0], "carry"), Harsh, func(err error) { t.Error(err) })
	must(t, err)
	defer a.Close()
	server, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer server.Close()
	l := link{t: t, server: server}
	l.address, err = a.Proxy(here, there, server.Addr().String())
	must(t, err)
	near, far := l.dial(), l.accept()
	takes := func(atLeast time.Duration) {
		t.Helper()
		began := time.Now()
		say(t, near, "x")
		if hears(t, far, "x"); time.Since(began) < atLeast {
			t.Errorf("it took %v, want at least %v", time.Since(began), atLeast)
		}
	}
	takes(rtt) // one way, on a harsh network
	a.Slow(here, there)
	takes(rtt + slowDelay)
	a.Delay(here, there, slowDelay)
	takes(rtt + 2*slowDelay)
	a.Heal(here, there)

	a.Cut(here, there)
	say(t, near, "y")
	hearsNothing(t, far)
	a.Heal(here, Any)
	hears(t, far, "y")
	if got := a.Traffic(); !slices.Contains(got, Traffic{here, there, 4}) {
		t.Errorf("the traffic is %v", got)
	}

	a.Close()
	hearsTheEnd(t, far)
}

func TestAFaultThatADeadCarrierMissedIsReported(t *testing.T) {
	var failures []error
	carrier := exec.Command(os.Args[0], "carry")
	a, err := NewApart(carrier, Normal, func(err error) { failures = append(failures, err) })
	must(t, err)
	must(t, carrier.Process.Kill())
	a.Cut(here, there)
	if a.Close(); len(failures) == 0 {
		t.Error("nobody was told")
	}
}
