package keeper

import (
	"log/slog"
	"os"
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

// The gate may allow the key or be stale. It must not decide by a policy that is empty only because every disk was lost.
func TestAGateWithNoCopyDoesNotFollowKeepersThatHaveLostEverything(t *testing.T) {
	play := func(t *testing.T, losesDisk bool) {
		n := alone(t)
		n.apply(`{"putTenant":{"id":"a","allowByDefault":true}}, {"putKey":{"id":"%s","tenant":"a"}}`, policy.HashKey([]byte("a-key")))
		if n.stop(); losesDisk {
			must(t, os.RemoveAll(n.cfg.Data))
		}
		n.start()

		dir := t.TempDir()
		files := config.TLS{CA: filepath.Join(dir, "ca"), Cert: filepath.Join(dir, "cert"), Key: filepath.Join(dir, "key")}
		must(t, get(n.ca.Issue(pki.Identity{Name: "a/gate", Role: pki.Gate}))(t).Save(files.CA, files.Cert, files.Key))
		g := get(gate.New(config.Gate{Name: "a/gate", Keepers: n.cfg.Keepers, TLS: files}, slog.Default()))(t)
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		running.Go(func() { g.Run(t.Context()) })
		time.Sleep(20 * time.Second)

		var a gate.Answer
		g.Decide(&gate.Call{Call: policy.Call{Key: []byte("a-key"), Method: []byte("GET"), URI: []byte("/"), IP: []byte("192.0.2.1")}}, &a)
		if waits := losesDisk && a.Reason == policy.Stale; a.Reason != policy.Allowed && !waits {
			t.Errorf("a good key gets %v", a.Reason)
		}
	}
	t.Run("with its disk", func(t *testing.T) { virtual.Test(t, func(t *testing.T) { play(t, false) }) })
	t.Run("emptied", func(t *testing.T) {
		if knownbug.Shows(t, "LE6", "a good key gets key_unknown") {
			return
		}
		virtual.Test(t, func(t *testing.T) { play(t, true) })
	})
}
