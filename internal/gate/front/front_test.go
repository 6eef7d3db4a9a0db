package front_test

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tollgate/tollgate/api/batch"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/gate"
	"github.com/tollgate/tollgate/internal/gate/front"
	"github.com/tollgate/tollgate/internal/keeper"
)

func TestNothingListensBeyondLoopbackInTheClear(t *testing.T) {
	for advice, tune := range map[string]func(*config.Gate){
		"grpc: keys would reach":  func(g *config.Gate) { g.GRPC = ":0" },
		"proxy: keys would reach": func(g *config.Gate) { g.Proxy = &config.Proxy{Listen: "0.0.0.0:0"} },
		"is not on loopback":      func(g *config.Gate) { g.Debug, g.Plaintext = ":0", true },
	} {
		s := newSite(t)
		tune(&s.gate)
		if err := gate.Run(t.Context(), s.gate, slog.New(slog.DiscardHandler), front.Listen); err == nil || !strings.Contains(err.Error(), advice) {
			t.Errorf("got %v, want %q", err, advice)
		}
	}
}

// loopbackPair writes out the certificate that net/http's own tests use.
func loopbackPair(t *testing.T) *config.KeyPair {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	private, _ := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	both := append(
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private})...)
	path := filepath.Join(t.TempDir(), "public.pem")
	if err := os.WriteFile(path, both, 0o600); err != nil {
		t.Fatal(err)
	}
	return &config.KeyPair{Cert: path, Key: path}
}

func trusting(t *testing.T, pair *config.KeyPair) *tls.Config {
	roots := x509.NewCertPool()
	if both, _ := os.ReadFile(pair.Cert); !roots.AppendCertsFromPEM(both) {
		t.Fatal("no certificate")
	}
	return &tls.Config{RootCAs: roots}
}

func secure(t *testing.T, pair *config.KeyPair) *http.Client {
	return &http.Client{Transport: &http.Transport{TLSClientConfig: trusting(t, pair), DisableKeepAlives: true, ForceAttemptHTTP2: true}}
}

func TestEveryPublicListenerServesTLS(t *testing.T) {
	s := up(t, func(g *config.Gate) {
		g.PublicTLS, g.Proxy = loopbackPair(t), &config.Proxy{Listen: freeAddress(t), Upstream: "http://127.0.0.1:1"}
	})
	if got := s.check(); got.StatusCode != http.StatusOK {
		t.Errorf("a check: %s", got.body)
	}
	// This client prefers HTTP/2, in which one connection could leave hundreds of answers unread.
	if got := s.send(secure(t, s.gate.PublicTLS), "https://"+s.gate.Proxy.Listen+"/admin", bearer); got.StatusCode != 403 || got.ProtoMajor != 1 {
		t.Errorf("the proxy: %s %s", got.Proto, got.body)
	}
	if got := s.send(web, "http://"+s.gate.HTTP+"/readyz"); got.StatusCode == http.StatusOK {
		t.Error("answered in the clear")
	}
	stream, err := batch.Dial(t.Context(), s.gate.GRPC, trusting(t, s.gate.PublicTLS))
	s.must(err)
	defer stream.Close()
	s.must(stream.Send(messageOf(call(1, "/"))))
	s.expect(stream, map[uint64]batch.Reason{1: batch.Allowed})
}

func (s *site) reports(metric string) bool {
	return strings.Contains(s.get("/metrics").body, "\ntollgate_gate_"+metric+"\n")
}

func TestMetricsAndProfiles(t *testing.T) {
	s := up(t, func(g *config.Gate) { g.Debug = freeAddress(t) })
	s.check()
	s.check("Tollgate-Amount: 101")
	for _, metric := range []string{
		`decisions_total{decision="allow",reason="none"} 1`, `decisions_total{decision="deny",reason="rule"} 1`,
		`ready 1`, `keeper_chosen{keeper="here/keeper"} 1`, fmt.Sprint("version ", s.version),
	} {
		if !s.reports(metric) {
			t.Errorf("no %s", metric)
		}
	}
	if s.send(web, "http://"+s.gate.Debug+"/debug/pprof/heap").StatusCode != 200 || s.get("/debug/pprof/heap").StatusCode != 404 {
		t.Error("want profiles on the debug address, and only there")
	}
}

func TestConnectionsAreBounded(t *testing.T) {
	const most = 8
	s := up(t, func(g *config.Gate) { g.MaxConnections = most })
	closed := make(chan error)
	var silent []net.Conn
	for range 5 * most {
		c, err := net.Dial("tcp", s.gate.HTTP)
		s.must(err)
		silent = append(silent, c)
		go func() { _, err := c.Read(make([]byte, 1)); closed <- err }()
	}
	for i := range silent {
		if i == 4*most {
			for _, c := range silent {
				c.Close()
			}
		}
		if err := <-closed; i < 4*most && err != io.EOF {
			t.Errorf("a connection past the bound got %v", err)
		}
	}
	s.eventually("there is room again", func() bool { return s.check().StatusCode == http.StatusOK })
}

func TestADrainAnswersWhatIsInFlight(t *testing.T) {
	s := up(t, func(g *config.Gate) { g.DrainDelay = time.Second })
	stream, slow := s.dial(), make(chan response, 1)
	s.must(stream.Send(messageOf(waiting(call(1, "/"), math.MaxUint64))))
	go func() { slow <- s.checkOnce("Tollgate-Min-Version: 99999999", "Tollgate-Max-Wait: 2000") }()
	s.eventually("both wait", func() bool { return s.reports("waiting_calls 2") })

	go s.stopGate()
	s.eventually("it drains", func() bool { return s.get("/readyz").body == "draining\n" })
	during, streamed := s.checkOnce(), s.reasons(stream, 1)[1]
	if _, err := stream.Recv(); status.Code(err) != codes.Unavailable {
		t.Errorf("the stream ended with %v", err)
	}
	inFlight := <-slow
	if during.StatusCode != http.StatusOK && !s.excused(isStale(during.Header)) {
		t.Errorf("during the delay: %s", during.body)
	}
	if streamed != batch.VersionAhead && !s.excused(streamed == batch.Stale) { // it must have kept its lease
		t.Errorf("on the stream: %v", streamed)
	}
	if reason := inFlight.Header.Get("Tollgate-Reason"); reason != "version_ahead" && !s.excused(reason == "stale") {
		t.Errorf("in flight: %s", inFlight.body)
	}
}

// One slow answer keeps a stream open after its gate has stopped taking calls. The calls behind it must not wait for that.
func TestAStoppingStreamTurnsNewCallsAwayAtOnce(t *testing.T) {
	s := up(t, nil)
	stream, slow := s.dial(), waiting(call(1, "/"), math.MaxUint64)
	s.must(stream.Send(messageOf(slow)))
	s.eventually("it waits", func() bool { return s.reports("waiting_calls 1") })

	go s.stopGate()
	for id, got := uint64(2), new(batch.Answer); got.Reason != batch.Stale; id++ {
		s.must(stream.Send(messageOf(call(id, "/"))))
		msg, err := stream.Recv()
		s.must(err)
		_, err = batch.NextAnswer(msg, got)
		if s.must(err); got.ID != id {
			t.Fatalf("call %d had no answer before the slow one ended", id)
		}
	}
	// A client takes a session's refusal with no detail for that of a gate that is too old.
	s.must(stream.Send(messageOf(&batch.Call{ID: 2, Action: batch.StartSession, Key: []byte(key), TTLSeconds: 60}, call(3, "/"))))
	if got := s.answers(stream, 2); got[2].Reason != batch.Stale || len(got[2].Detail) == 0 || len(got[3].Detail) > 0 {
		t.Errorf("a session got %+v, and a check %+v", got[2], got[3])
	}
	s.expect(stream, map[uint64]batch.Reason{1: batch.VersionAhead})
	if _, err := stream.Recv(); status.Code(err) != codes.Unavailable {
		t.Errorf("the stream ended with %v", err)
	}
}

func TestARunningGateFollowsARestore(t *testing.T) {
	s := up(t, nil)
	kept := s.version
	var backup bytes.Buffer
	parts, err := s.admin.Backup(t.Context(), authorized(s, new(tollgatev1.BackupRequest)))
	s.must(err)
	for parts.Receive() {
		backup.Write(parts.Msg().Chunk)
	}
	s.must(parts.Err())
	lost := fmt.Sprint("Tollgate-Min-Version: ", s.apply(forbid("all", "true")))
	s.eventually("the gate denies", func() bool { return s.check(lost).StatusCode == http.StatusForbidden })

	s.stopKeeper()
	s.keeper.Data += "-restored"
	restored, err := keeper.Restore(s.keeper, &backup)
	s.must(err)
	s.startKeeper()
	s.eventually("the gate reloads", func() bool { return s.check().StatusCode == http.StatusOK })
	if got := s.check(lost); got.StatusCode != http.StatusUnauthorized || got.Header.Get("Tollgate-Reason") != "version_lost" {
		t.Errorf("a lost token got %s", got.body)
	}
	for _, token := range []uint64{kept, restored.Next} {
		if got := s.check(fmt.Sprint("Tollgate-Min-Version: ", token)); got.StatusCode != http.StatusOK {
			t.Errorf("token %d got %s", token, got.body)
		}
	}
}

func TestASocketThatIsInUseOrIsNoSocketIsLeftAlone(t *testing.T) {
	dir := t.TempDir()
	t.Chdir(dir) // since the path of a socket must be short
	l, err := net.Listen("unix", "taken")
	if err != nil || os.WriteFile("file", nil, 0o600) != nil {
		t.Fatal(err)
	}
	defer l.Close()
	for _, path := range []string{"taken", "file"} {
		s := newSite(t)
		s.gate.HTTPSocket = path
		err := gate.Run(t.Context(), s.gate, slog.New(slog.DiscardHandler), front.Listen)
		if _, gone := os.Stat(path); err == nil || !strings.Contains(err.Error(), "http_socket") || gone != nil {
			t.Errorf("%s: got %v, and then %v", path, err, gone)
		}
	}
}
