package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
	"github.com/tollgate/tollgate/lab/cluster"
)

// This follows "A stolen node key" in docs/runbook.md, for a gate that is to go on serving.
func TestAStolenGateKeyCanBeShutOut(t *testing.T) {
	dir := t.TempDir()
	w := up(t, cluster.Options{Dir: dir})
	authority, err := pki.LoadAuthority(filepath.Join(dir, "ca.pem"), filepath.Join(dir, "ca-key.pem"))
	w.must(err)
	victim := w.gate("us-west")
	cfg, err := config.LoadGate(victim.Config)
	w.must(err)
	stolen, err := cfg.Credentials()
	w.must(err)
	follow := func(k cluster.Keeper) (*link.Conn, error) {
		conn, err := link.Dial(w.Context(), stolen, k.Name, k.Listen, link.Feed)
		if err != nil {
			return nil, err
		}
		w.Cleanup(func() { conn.Close() })
		conn.Send(new(nodev1.Follow))
		return conn, conn.Recv(new(nodev1.Feed))
	}
	ended := make(chan struct{}, len(w.Keepers()))
	for _, k := range w.Keepers() {
		w.eventually(func() error {
			conn, err := follow(k)
			if err == nil {
				go func() {
					for conn.Recv(new(nodev1.Feed)) == nil {
					}
					ended <- struct{}{}
				}()
			}
			return err
		})
	}

	revocation, err := w.command("tollgate", "certificate", "revocation", cfg.TLS.Cert).Output()
	w.must(err)
	renewed, err := authority.Issue(stolen.Identity())
	w.must(err)
	w.must(renewed.Save(cfg.TLS.CA, cfg.TLS.Cert, cfg.TLS.Key))
	nodes := []cluster.Node{victim.Node}
	for _, r := range w.Regions {
		nodes = append(nodes, r.Keepers[0].Node, r.Gates[0].Node)
	}
	contents := func(path string) []byte { b, err := os.ReadFile(path); w.must(err); return b }
	for _, n := range nodes {
		reloads := func() int { return bytes.Count(contents(n.Log), []byte("reloaded certificates")) }
		ca, before := filepath.Join(filepath.Dir(n.Config), "ca.pem"), reloads()
		w.must(os.WriteFile(ca, append(contents(ca), revocation...), 0o600))
		w.must(syscall.Kill(n.PID, syscall.SIGHUP))
		w.eventually(func() error {
			if reloads() == before {
				return fmt.Errorf("%s has not reloaded", n.Name)
			}
			return nil
		})
	}

	for _, k := range w.Keepers() {
		select {
		case <-ended:
		case <-time.After(patience):
			w.Fatal("the thief still has a feed")
		}
		if _, err := follow(k); err == nil {
			w.Errorf("%s let the thief in again", k.Name)
		}
	}
	_, key := w.customer() // which every gate must hear of
	w.eventually(func() error { return w.decide(victim, as(key)).unless(allow) })
}
