package jwks

import (
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/keeper/outbound"
	"github.com/tollgate/tollgate/internal/policy/jwt"
	"github.com/tollgate/tollgate/internal/policy/jwt/jwttest"
)

var loopback = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}

func TestWhichAddressesMayBeDialled(t *testing.T) {
	listed := []netip.Prefix{netip.MustParsePrefix("10.1.0.0/16")}
	for want, addresses := range map[bool]string{
		true: "8.8.8.8 2606:4700::1 ::ffff:8.8.8.8 64:ff9b::808:808 10.1.2.3 ::ffff:10.1.2.3",
		false: "127.0.0.1 ::1 0.0.0.0 :: 0.1.2.3 10.2.0.1 172.16.0.1 192.168.0.1 169.254.0.1 100.64.0.1 198.18.0.1 224.0.0.1 255.255.255.255 " +
			"fe80::1%eth0 fd00::1 fec0::1 ff02::1 ::ffff:127.0.0.1 ::127.0.0.1 64:ff9b::a02:1 64:ff9b:1::1 2002:7f00:1:: 2001::1",
	} {
		for address := range strings.FieldsSeq(addresses) {
			if outbound.MayDial(netip.MustParseAddr(address), listed) != want {
				t.Errorf("%s may be dialled: %v", address, !want)
			}
		}
	}
}

func TestFetch(t *testing.T) {
	set := jwttest.Set(jwttest.NewKey("EdDSA", "one"))
	var connections, served atomic.Int32
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/keys":
			served.Add(1)
			fmt.Fprint(w, set)
		case "/moved":
			http.Redirect(w, r, "/keys", http.StatusFound)
		case "/endless":
			for err := error(nil); err == nil; _, err = fmt.Fprint(w, strings.Repeat(" ", 4096)) {
			}
		case "/page":
			fmt.Fprint(w, "an internal secret")
		default:
			http.Error(w, "an internal secret", http.StatusServiceUnavailable)
		}
	}))
	server.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	server.Config.ConnState = func(net.Conn, http.ConnState) { connections.Add(1) }
	server.StartTLS()
	defer server.Close()
	ca := filepath.Join(t.TempDir(), "ca.pem")
	if err := os.WriteFile(ca, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	fetch := func(cfg config.JWKS, url, fault string) {
		t.Helper()
		f, err := NewFetcher(cfg)
		if err != nil {
			t.Fatal(err)
		}
		answer, err := f.Fetch(t.Context(), url)
		keys := answer.Keys
		if got := fmt.Sprint(err); (err == nil) != (len(keys) == 1) || !strings.Contains(got, fault) || strings.Contains(got, "secret") {
			t.Errorf("%s: %v, %v; want %q", url, keys.Names(), err, fault)
		}
	}
	fetch(config.JWKS{CA: ca}, server.URL+"/keys", "allow_private")
	fetch(config.JWKS{CA: ca}, strings.Replace(server.URL, "127.0.0.1", "localhost", 1)+"/keys", "allow_private")
	if connections.Load() > 0 {
		t.Error("a private address was dialled")
	}
	allowed := config.JWKS{CA: ca, AllowPrivate: loopback}
	fetch(config.JWKS{AllowPrivate: loopback}, server.URL+"/keys", "certificate")
	fetch(allowed, strings.Replace(server.URL, "https", "http", 1)+"/keys", "https://")
	fetch(allowed, server.URL+"/moved", "redirect")
	fetch(allowed, server.URL+"/endless", "longer than")
	fetch(allowed, server.URL+"/page", "not a JSON Web Key Set")
	fetch(allowed, server.URL+"/down", "503")
	if served.Load() > 0 {
		t.Error("the keys were asked for in a way that is not allowed")
	}
	fetch(allowed, server.URL+"/keys", "<nil>")
}

func TestKeysAreFollowedThroughRotationsAndOutages(t *testing.T) {
	first, _ := jwt.ParseKeySet(jwttest.Set(jwttest.NewKey("EdDSA", "first")))
	second, _ := jwt.ParseKeySet(jwttest.Set(jwttest.NewKey("EdDSA", "second")))
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		published, saved, fetches := first, Source{ID: "main", URL: "main"}, 0
		f := &Follower{Every: 30 * time.Second, Log: slog.New(slog.DiscardHandler)}
		f.Sources = func() ([]Source, error) {
			mu.Lock()
			defer mu.Unlock()
			return []Source{{ID: "hangs", URL: "hangs"}, saved}, nil
		}
		f.Fetch = func(ctx context.Context, url string) (Answer, error) {
			if url == "hangs" {
				<-ctx.Done()
				return Answer{}, ctx.Err()
			}
			mu.Lock()
			defer mu.Unlock()
			if fetches++; published == nil {
				return Answer{}, errors.New("down")
			}
			return Answer{Keys: published}, nil
		}
		f.Save = func(_ context.Context, _ Source, c Change) error {
			mu.Lock()
			defer mu.Unlock()
			saved.Keys = c.Keys.String()
			saved.Version++
			return nil
		}
		go f.Run(t.Context())
		step := func(publish jwt.KeySet, lasts time.Duration, want jwt.KeySet, saves uint64, failing int) {
			t.Helper()
			mu.Lock()
			published, fetches = publish, 0
			mu.Unlock()
			time.Sleep(lasts)
			synctest.Wait()
			mu.Lock()
			defer mu.Unlock()
			if saved.Keys != want.String() || saved.Version != saves || f.Failing() != failing || fetches > 6+int(lasts/(20*time.Second)) {
				t.Errorf("after %d fetches and %d saves, with %d failing, the keys are %s", fetches, saved.Version, f.Failing(), saved.Keys)
			}
		}
		step(first, 2*time.Second, first, 1, 0)
		step(first, time.Hour, first, 1, 0)
		step(nil, time.Hour, first, 1, 1)
		step(second, 31*time.Second, second, 2, 0)
		step(first, 31*time.Second, first, 3, 0)
	})
}
