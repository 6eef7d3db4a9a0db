package admin

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	rpc "github.com/tollgate/tollgate/api/tollgate/v1/tollgatev1connect"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/replog"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// withLog returns the service of a keeper that is its cluster's only one, and a function that saves a command there.
func withLog(t *testing.T) (*Service, func(*nodev1.Command)) {
	s, run := withIdleLog(t)
	run()
	return s, func(c *nodev1.Command) {
		c.Author = &nodev1.Author{Actor: "root"}
		payload, _ := proto.Marshal(c)
		if _, err := s.resultOf(s.Log.Propose(t.Context(), payload)); err != nil {
			t.Fatal(err)
		}
	}
}

// withIdleLog returns such a service before its log runs. run starts that, and waits for its first proof.
func withIdleLog(t *testing.T) (_ *Service, run func()) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	const name = "a/keeper"
	logger, now := slog.New(slog.DiscardHandler), clock.New(time.Second)
	authority, err := pki.NewAuthority()
	check(err)
	credentials, err := authority.Issue(pki.Identity{Name: name, Role: pki.Keeper})
	check(err)
	state, err := store.Open(vfs.NewMem(), "state", logger)
	check(err)
	keepers := []replog.Peer{{Name: name, Address: "127.0.0.1:1"}}
	log, err := replog.Open(replog.Config{
		Name: name, Dir: t.TempDir(), Keepers: keepers, Credentials: credentials, Clock: now, Logger: logger,
	}, state)
	check(err)
	s := New(Config{Keeper: config.Keeper{AdminTokenSHA256: config.HashToken("root")}, Store: state, Log: log, Clock: now, Metrics: prometheus.NewRegistry()})
	var running sync.WaitGroup
	t.Cleanup(func() {
		running.Wait()
		state.Close()
	})
	return s, func() {
		running.Go(func() { log.Run(t.Context()) })
		check(log.Prove(t.Context()))
	}
}

// A stallingClient takes a few writes, and then no more. It does not wait for its deadline, and only notes whether there is one.
type stallingClient struct {
	*httptest.ResponseRecorder
	deadlines []time.Duration // how far ahead each was set
	stalled   bool
}

func (c *stallingClient) SetWriteDeadline(at time.Time) error {
	c.deadlines = append(c.deadlines, time.Until(at))
	return nil
}

func (c *stallingClient) Write(p []byte) (int, error) {
	if c.stalled = c.Body.Len() > 2<<20; c.stalled {
		return 0, os.ErrDeadlineExceeded
	}
	return c.ResponseRecorder.Write(p)
}

// A keeper takes only two backups at once, so a client that stops reading must not keep its place.
func TestABackupsClientHasAMinuteForEachPart(t *testing.T) {
	s, save := withLog(t)
	save(editOf(&v1.Change{Kind: &v1.Change_PutTenant{PutTenant: &v1.Tenant{Id: "a"}}}))
	for n := range 8 {
		save(editOf(&v1.Change{Kind: &v1.Change_PutRule{PutRule: &v1.Rule{Tenant: "a", Id: fmt.Sprint(n), Cedar: noise(512 << 10)}}}))
	}
	_, handler := s.Handler()
	for stalls := 0; stalls < 3; {
		r := httptest.NewRequest(http.MethodPost, rpc.AdminServiceBackupProcedure, bytes.NewReader(make([]byte, 5)))
		r.Header.Set("Authorization", "Bearer root")
		r.Header.Set("Content-Type", "application/connect+proto")
		client := &stallingClient{ResponseRecorder: httptest.NewRecorder()}
		if handler.ServeHTTP(client, r); !client.stalled {
			if answer := client.Body.String(); !strings.Contains(answer, "with the same id") { // which a slow disk can cause
				t.Fatalf("after %d stalls, a backup got %d bytes: %.200q", stalls, len(answer), answer)
			}
			continue
		}
		stalls++
		if len(client.deadlines) < 2 || slices.Max(client.deadlines) > time.Minute || slices.Max(client.deadlines) < 30*time.Second {
			t.Fatalf("for %d bytes the deadlines were %v; want a new minute for each megabyte", client.Body.Len(), client.deadlines)
		}
	}
}

// noise returns text that does not compress well.
func noise(size int) string {
	b := make([]byte, size*3/4)
	rand.Read(b)
	return base64.StdEncoding.EncodeToString(b)
}

// A keeper that lags or is cut off may not know that the edit is saved already, and a refusal says that nothing changed.
func TestAnEditIsTooLargeForTheStateOnlyAfterAProof(t *testing.T) {
	s, save := withLog(t)
	plan, none := &v1.Plan{Id: "p"}, ""
	for n := range 32 {
		plan.Limits = append(plan.Limits, &v1.Limit{Name: fmt.Sprint("l", n), Limit: 1, WindowSeconds: 60})
	}
	save(editOf(&v1.Change{Kind: &v1.Change_PutPlan{PutPlan: plan}}))
	var on, off []*v1.Change
	for n := range 900 {
		on = append(on, &v1.Change{Kind: &v1.Change_PutTenant{PutTenant: &v1.Tenant{Id: fmt.Sprint("t", n), Plan: &plan.Id}}})
		off = append(off, &v1.Change{Kind: &v1.Change_PutTenant{PutTenant: &v1.Tenant{Id: fmt.Sprint("t", n), Plan: &none}}})
	}
	save(editOf(on[:450]...))
	save(editOf(on[450:]...))
	ctx := context.WithValue(t.Context(), callerKey{}, caller{actor: "root", role: roleAdmin, doneReading: func() {}})
	unproven, cancel := context.WithCancel(ctx)
	cancel() // so no proof can come
	if _, err := s.save(unproven, &nodev1.Edit{Id: "move", Changes: off}); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("with no proof, the answer is %v", err)
	}
	for {
		_, err := s.save(ctx, &nodev1.Edit{Id: "move", Changes: off})
		if connect.CodeOf(err) == connect.CodeUnavailable && strings.Contains(err.Error(), "cannot confirm") { // the disk is slow
			continue
		} else if connect.CodeOf(err) != connect.CodeInvalidArgument || !strings.Contains(err.Error(), "too large") {
			t.Errorf("with a proof, the answer is %v", err)
		}
		return
	}
}

// A full trail drops its oldest record for each new one, so an undo can push out the very edit that it undoes.
func TestTheRepeatOfAnUndoIsAnsweredOnceTheUndoneRecordIsGone(t *testing.T) {
	s, save := withLog(t)
	const dropped = 1 // the trail has no record of this version
	undo := editOf(&v1.Change{Kind: &v1.Change_PutTenant{PutTenant: &v1.Tenant{Id: "a"}}})
	undo.GetEdit().Id, undo.GetEdit().Undoes = "u", dropped
	save(undo)
	ctx := context.WithValue(t.Context(), callerKey{}, caller{actor: "root", role: roleAdmin, secret: "root"})
	ask := func(id string, version uint64) (*connect.Response[v1.UndoResponse], error) {
		for {
			answer, err := s.Undo(ctx, connect.NewRequest(&v1.UndoRequest{Id: id, Version: version}))
			if connect.CodeOf(err) != connect.CodeUnavailable { // which a slow disk can cause
				return answer, err
			}
		}
	}
	if answer, err := ask("u", dropped); err != nil || answer.Msg.Version <= dropped {
		t.Errorf("the repeat got %v, %v", answer, err)
	}
	if _, err := ask("another", dropped); connect.CodeOf(err) != connect.CodeNotFound {
		t.Errorf("a new undo got %v", err)
	}
	if _, err := ask("u", 1<<62); connect.CodeOf(err) != connect.CodeNotFound {
		t.Errorf("an undo of another version got %v", err)
	}
}
