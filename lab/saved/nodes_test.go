package saved

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/gate"
	"github.com/tollgate/tollgate/internal/keeper"
	"github.com/tollgate/tollgate/internal/keeper/migrate"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/sys/socket"
	"github.com/tollgate/tollgate/internal/wire/pki"
	"github.com/tollgate/tollgate/lab/virtual"
)

const root = "the-root-token"

var quiet = slog.New(slog.DiscardHandler)

// A world is this build's nodes on the folders of a saved cluster, a minute after that stopped. Its windows are still open.
type world struct {
	*testing.T
	*Cluster
	keepers     []config.Keeper
	gateConfigs []config.Gate
	gates       []runningGate
	web         *http.Client
}

func newWorld(t *testing.T, name string, regions ...string) *world {
	if !virtual.Active() {
		t.Skip("only a virtual clock can go back to the day on which the cluster stopped")
	}
	w := &world{T: t}
	w.web = &http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
		return socket.Dial(ctx, address)
	}}}
	var err error
	w.Cluster, err = Unpack(name, t.TempDir())
	w.must(err)
	time.Sleep(time.Until(w.Stopped.Add(time.Minute)))

	ca, err := pki.NewAuthority()
	w.must(err)
	credentials := func(name string, role pki.Role) config.TLS {
		dir := t.TempDir()
		files := config.TLS{CA: filepath.Join(dir, "ca"), Cert: filepath.Join(dir, "cert"), Key: filepath.Join(dir, "key")}
		issued, err := ca.Issue(pki.Identity{Name: name, Role: role})
		w.must(err)
		w.must(issued.Save(files.CA, files.Cert, files.Key))
		return files
	}
	address := func(region, port int) string { return fmt.Sprintf("127.0.%d.1:%d", region, port) }
	var peers []config.Peer
	for i, region := range regions {
		peers = append(peers, config.Peer{Name: region + "/keeper-0", Address: address(i, 1)})
	}
	for i, p := range peers {
		w.keepers = append(w.keepers, config.Keeper{
			Name: p.Name, Data: w.Data(p.Name), Listen: p.Address, Admin: address(i, 2), Keepers: peers,
			AdminTokenSHA256: config.HashToken(root), TLS: credentials(p.Name, pki.Keeper),
		})
		saved, _ := filepath.Glob(w.Data(regions[i] + "/gate-*"))
		for n := range max(len(saved), 1) {
			name := fmt.Sprint(regions[i], "/gate-", n)
			w.gateConfigs = append(w.gateConfigs, config.Gate{Name: name, Data: w.Data(name), Listen: address(i, 3+n), Keepers: peers, TLS: credentials(name, pki.Gate)})
		}
	}
	return w
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) eventually(try func() error) {
	w.Helper()
	for deadline, err := time.Now().Add(3*time.Minute), try(); err != nil; err = try() {
		if time.Now().After(deadline) {
			w.Fatal(err)
		}
		time.Sleep(time.Second)
	}
}

type runningGate struct {
	*gate.Gate
	name string
	stop func()
}

// start runs the keepers and then the gates, until the test ends.
func (w *world) start() {
	w.startKeepers()
	for _, cfg := range w.gateConfigs {
		w.startGate(cfg)
	}
	time.Sleep(10 * time.Second)
}

func (w *world) startKeepers() {
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	w.Cleanup(func() { stop(); running.Wait() })
	for _, cfg := range w.keepers {
		running.Go(func() {
			if err := keeper.Run(ctx, cfg, quiet, nil); err != nil {
				w.Error(err)
			}
		})
	}
	w.eventually(func() error { return w.call(root, "Apply", `{}`, new(any)) })
}

// A noFront has no listeners, since the tests ask their gates directly.
type noFront struct{}

func (noFront) Serve(func(error))        {}
func (noFront) Drain()                   {}
func (noFront) Shutdown(context.Context) {}

func (w *world) startGate(cfg config.Gate) {
	w.must(migrate.Gate(cfg.Data))
	ctx, cancel := context.WithCancel(context.Background())
	made := make(chan *gate.Gate)
	var running sync.WaitGroup
	running.Go(func() {
		if err := gate.Run(ctx, cfg, quiet, func(g *gate.Gate, _ config.Gate, _ *slog.Logger) (gate.Front, error) {
			made <- g
			return noFront{}, nil
		}); err != nil {
			w.Error(err)
		}
	})
	stop := func() { cancel(); running.Wait() }
	w.Cleanup(stop)
	w.gates = append(w.gates, runningGate{<-made, cfg.Name, stop})
}

// call asks the last keeper, which in a migration is one that has copied another.
func (w *world) call(token, method, body string, answer any) error {
	req, err := http.NewRequest("POST", "http://"+w.keepers[len(w.keepers)-1].Admin+"/tollgate.v1.AdminService/"+method, strings.NewReader(body))
	w.must(err)
	req.Header.Set("Authorization", "Bearer "+token)
	req.Header.Set("Content-Type", "application/json")
	res, err := w.web.Do(req)
	if err != nil {
		return err
	}
	defer res.Body.Close()
	text, err := io.ReadAll(res.Body)
	if err != nil || res.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %d %s (%v)", method, res.StatusCode, text, err)
	}
	return json.Unmarshal(text, answer)
}

func (w *world) apply(format string, args ...any) {
	w.Helper()
	w.must(w.call(root, "Apply", `{"changes":[`+fmt.Sprintf(format, args...)+`]}`, new(any)))
}

func decide(g runningGate, key, method, session string) policy.Reason {
	var a gate.Answer
	g.Decide(&gate.Call{Call: policy.Call{Key: []byte(key), Session: []byte(session), Method: []byte(method), URI: []byte("/"), IP: []byte("192.0.2.1")}}, &a)
	return a.Reason
}

// drain calls every gate with each tenant's key, until some seconds pass with no call allowed. It returns how many each tenant was.
func (w *world) drain(tenants ...string) map[string]uint64 {
	allowed := map[string]uint64{}
	for last := time.Now(); time.Since(last) < 5*time.Second; time.Sleep(250 * time.Millisecond) {
		for _, tenant := range tenants {
			for _, g := range w.gates {
				for decide(g, tenant+"-key", "GET", "") == policy.Allowed {
					if last, allowed[tenant] = time.Now(), allowed[tenant]+1; allowed[tenant] > 200_000 {
						w.Fatalf("%s has no limit", tenant)
					}
				}
			}
		}
	}
	return allowed
}
