package keeper

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/gate"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/wire/pki"
	"github.com/tollgate/tollgate/lab/knownbug"
	"github.com/tollgate/tollgate/lab/virtual"
)

// A tenant may have 256 limits. The control has 32.
func TestACallThatIsChargedToManyLimitsPasses(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, many bool) {
		limits := 32
		if many {
			limits = 80
		}
		virtual.Test(t, func(t *testing.T) { callWithDailyLimits(t, limits) })
	})
}

func callWithDailyLimits(t *testing.T, limits int) {
	n, dir := alone(t), t.TempDir()
	files := config.TLS{CA: filepath.Join(dir, "ca"), Cert: filepath.Join(dir, "cert"), Key: filepath.Join(dir, "key")}
	must(t, get(n.ca.Issue(pki.Identity{Name: "a/gate", Role: pki.Gate}))(t).Save(files.CA, files.Cert, files.Key))
	keepers := []config.Peer{{Name: n.cfg.Name, Address: n.cfg.Listen}}
	g := get(gate.New(config.Gate{Name: "a/gate", Keepers: keepers, TLS: files}, slog.New(slog.DiscardHandler)))(t)
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer func() { stop(); running.Wait() }()
	running.Go(func() { g.Run(ctx) })
	time.Sleep(5 * time.Second)

	n.apply(`{"putTenant":{"id":"a","allowByDefault":true}},{"putKey":{"id":"%s","tenant":"a"}}`, policy.HashKey([]byte("a-key")))
	for i := range limits {
		n.apply(`{"putLimit":{"tenant":"a","name":"day-%d","limit":1000,"windowSeconds":86400}}`, i)
	}
	time.Sleep(5 * time.Second)
	call, a := &gate.Call{Call: policy.Call{Key: []byte("a-key"), Method: []byte("GET"), URI: []byte("/"), IP: []byte("192.0.2.1")}}, new(gate.Answer)
	if g.Decide(call, a); a.Reason != policy.Allowed {
		t.Errorf("with %d unused limits, a call got %q", limits, a.Reason)
	}
}
