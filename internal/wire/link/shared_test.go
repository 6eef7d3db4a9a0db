package link

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/tollgate/tollgate/internal/wire/pki"
)

func sayWhoAsks(_ context.Context, c *Conn) {
	c.Send(wrapperspb.String(c.Peer().Name))
	c.Drain()
}

// knownAs returns the name by which the other end knows whoever dials it, or nothing if it hangs up.
func knownAs(t *testing.T, creds *pki.Credentials, address string) string {
	c, err := Dial(t.Context(), creds, server, address, Feed)
	if err != nil {
		return ""
	}
	defer c.Close()
	var known wrapperspb.StringValue
	c.Recv(&known)
	return known.Value
}

func sharing(name string) *pki.Credentials {
	creds, _ := regionsGates.As(pki.Identity{Name: name, Role: pki.Gate})
	return creds
}

func TestGatesThatShareACertificateAreToldApart(t *testing.T) {
	if runsVirtually(t, TestGatesThatShareACertificateAreToldApart) {
		return
	}
	address := serve(t, sayWhoAsks)
	for i := range maxSharers + 1 {
		name := fmt.Sprint("a/gate-", i)
		if got := knownAs(t, sharing(name), address); (got == name) != (i < maxSharers) {
			t.Fatalf("%s is known as %q", name, got)
		}
	}
	// Those that came first can come back, and a gate with a certificate of its own is not counted.
	for _, creds := range []*pki.Credentials{sharing("a/gate-0"), gate} {
		if got := knownAs(t, creds, address); got != creds.Identity().Name {
			t.Errorf("%s is known as %q", creds.Identity(), got)
		}
	}
}

func TestASharedCertificateCoversOnlyItsRegionsGates(t *testing.T) {
	if runsVirtually(t, TestASharedCertificateCoversOnlyItsRegionsGates) {
		return
	}
	for _, node := range []pki.Identity{{Name: "b/gate", Role: pki.Gate}, {Name: server, Role: pki.Keeper}, {Name: "a/*", Role: pki.Gate}} {
		if _, ok := regionsGates.As(node); ok {
			t.Errorf("it covers %s", node)
		}
	}
	if _, err := authority.Issue(pki.Identity{Name: "a/*", Role: pki.Keeper}); err == nil {
		t.Error("keepers can share a certificate")
	}

	address := serve(t, sayWhoAsks)
	for _, name := range []string{"b/gate", "a/*", "a/", "", "a/x\ny"} {
		config := regionsGates.TLS()
		config.NextProtos = []string{Feed.protocol()}
		raw := must(dialTLS(address, config)) // as a thief would, who can say any name
		sayName(raw, name)
		c := newConn(raw, pki.Identity{})
		if known := new(wrapperspb.StringValue); c.Recv(known) == nil {
			t.Errorf("%q is known as %q", name, known.Value)
		}
		c.Close()
	}
}

func TestANameIsForgottenLongAfterItsGateHasGone(t *testing.T) {
	if runsVirtually(t, TestANameIsForgottenLongAfterItsGateHasGone) {
		return
	}
	var s sharers
	now := time.Now()
	for i := range maxSharers {
		s.enter("a/*", fmt.Sprint(i), now)
	}
	s.leave("a/*", "0", now)
	later := now.Add(sharerMemory + time.Second)
	if s.enter("a/*", "new", now.Add(sharerMemory)) || !s.enter("b/*", "new", now) || !s.enter("a/*", "new", later) || s.enter("a/*", "newer", later) {
		t.Error("a name must count while it is connected and for sharerMemory after, and only under its own certificate")
	}
}

func TestASharedCertificateHasOnlySoManyConnectionsToALane(t *testing.T) {
	if runsVirtually(t, TestASharedCertificateHasOnlySoManyConnectionsToALane) {
		return
	}
	const most = 256
	address := serve(t, sayWhoAsks)
	for i := range most + 1 {
		c := must(Dial(t.Context(), sharing(fmt.Sprint("a/gate-", i%64)), server, address, Feed))
		t.Cleanup(func() { c.Close() })
		if err := c.Recv(new(wrapperspb.StringValue)); (err == nil) != (i < most) {
			t.Fatalf("connection %d: %v", i, err)
		}
	}
	if knownAs(t, gate, address) == "" {
		t.Error("a gate with a certificate of its own was refused")
	}
}

// slowToDecode calls a function whenever the decoder looks at it.
type slowToDecode struct{ meanwhile func() }

func (s slowToDecode) ProtoReflect() protoreflect.Message {
	s.meanwhile()
	return new(wrapperspb.StringValue).ProtoReflect()
}

func TestASharedCertificateHasOnlySoManyMessagesDecodedAtOnce(t *testing.T) {
	if runsVirtually(t, TestASharedCertificateHasOnlySoManyMessagesDecodedAtOnce) {
		return
	}
	var decoding atomic.Int32
	address := serve(t, func(ctx context.Context, c *Conn) {
		c.Recv(slowToDecode{func() {
			defer decoding.Add(-1)
			if n := decoding.Add(1); n > maxGateConns {
				t.Errorf("%d messages are being decoded", n)
			}
			time.Sleep(20 * time.Millisecond)
		}})
		sayWhoAsks(ctx, c)
	})
	var conns []*Conn
	for i := range 2 * maxGateConns {
		c := must(Dial(t.Context(), sharing(fmt.Sprint("a/gate-", i)), server, address, Feed))
		defer c.Close()
		conns = append(conns, c)
	}
	for _, c := range conns {
		c.Send(new(wrapperspb.StringValue))
	}
	for _, c := range conns {
		if err := c.Recv(new(wrapperspb.StringValue)); err != nil {
			t.Error(err)
		}
	}
}

// The feed discards all that a gate sends after its request, so turns at decoding would not hold such a flood back.
func TestASharedCertificateWaitsForTurnsEvenIfNothingIsDecoded(t *testing.T) {
	if runsVirtually(t, TestASharedCertificateWaitsForTurnsEvenIfNothingIsDecoded) {
		return
	}
	lane, drained := make(chan *sharedLane), make(chan error, 1)
	address := serve(t, func(_ context.Context, c *Conn) {
		for range cap(c.shared.turns) {
			c.shared.turns <- struct{}{}
		}
		lane <- c.shared
		drained <- c.Drain()
	})
	c := must(Dial(t.Context(), sharing("a/thief"), server, address, Feed))
	defer c.Close()
	go func() {
		c.SendBytes(make([][]byte, 8*bytesPerTurn)...)
		c.Finish()
	}()
	shared := <-lane
	time.Sleep(500 * time.Millisecond)
	if len(drained) > 0 {
		t.Error("the flood was read while every turn was taken")
	}
	<-shared.turns
	if err := <-drained; !errors.Is(err, io.EOF) {
		t.Errorf("the flood was not read to its end: %v", err)
	}
}

func TestAFrontOpensOnlyTheLanesThatAreListedForIt(t *testing.T) {
	front := pki.Identity{Name: "a/front", Role: pki.Gate, Front: true}
	shared := must(authority.Issue(pki.Identity{Name: "a/*", Role: pki.Gate, Front: true}))
	if _, ok := shared.As(pki.Identity{Name: front.Name, Role: pki.Gate}); ok {
		t.Error("the fronts' certificate covers a gate")
	}
	for lane, opens := range map[Lane]bool{
		Proof: true, Feed: true, Bank: true, NeighbourBank: true, "of-a-later-release": false,
	} {
		s := NewServer(gate)
		s.Handle(lane, pki.Gate, sayWhoAsks)
		for _, creds := range []*pki.Credentials{shared, must(authority.Issue(front))} {
			err := s.admit(tls.ConnectionState{NegotiatedProtocol: lane.protocol(), PeerCertificates: []*x509.Certificate{creds.TLS().Certificates[0].Leaf}})
			if (err == nil) != opens {
				t.Errorf("%s on the lane %s: %v", creds, lane, err)
			}
		}
	}
}
