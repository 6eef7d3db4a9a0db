package admin

import (
	"context"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/wire/snapcodec"
	"github.com/tollgate/tollgate/lab/virtual"
)

// A trial is a lone keeper in virtual time, whose policy decides calls as a gate would. Its tenants, acme and globex, allow by default.
type trial struct {
	*testing.T
	*Service
}

func inTrial(t *testing.T, body func(trial)) {
	virtual.Test(t, func(t *testing.T) {
		s, _ := withLog(t)
		mustApply(t, s, `{"putTenant": {"id": "acme", "allowByDefault": true}}, {"putTenant": {"id": "globex", "allowByDefault": true}}`)
		body(trial{t, s})
	})
}

func (t trial) must(err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func (t trial) edit(changes string, args ...any) *v1.ApplyResponse {
	t.Helper()
	return mustApply(t.T, t.Service, changes, args...)
}

// savesInSilence reports whether an edit is neither rejected nor warned of.
func (t trial) savesInSilence(changes string, args ...any) bool {
	answer, err := applyAsRoot(t.T, t.Service, `{"changes": [`+changes+`]}`, args...)
	return err == nil && len(answer.Warnings) == 0
}

func (t trial) as(secret string) context.Context {
	who, err := t.identify(t.Context(), secret, false)
	t.must(err)
	who.secret, who.doneReading = secret, func() {}
	return context.WithValue(t.Context(), callerKey{}, who)
}

// decide loads a snapshot, and decides a call by it.
func (t trial) decide(credential, method, uri string) policy.Reason {
	p := policy.New(policy.Sizes{})
	defer p.Close()
	t.must(t.Store.View(func(v *store.View) error {
		t.must(p.Load(&nodev1.Update{Version: v.Head.Version}))
		return v.Feed(func(message []byte) error {
			var m nodev1.Feed
			if err := proto.Unmarshal(message, &m); err != nil || m.GetPart() == nil {
				return err
			}
			part, err := snapcodec.Unpack(m.GetPart())
			if err != nil {
				return err
			}
			return p.Load(part)
		})
	}))
	call := &policy.Call{Key: []byte(credential), Method: []byte(method), URI: []byte(uri), IP: []byte("192.0.2.1")}
	verdict, now := new(policy.Verdict), time.Now().UnixNano()
	if p.Decide(call, now, verdict); verdict.Fault == policy.ErrUnverified {
		p.Verify(call, now, 100, verdict)
		p.Decide(call, now, verdict)
	}
	return verdict.Reason
}

func (t trial) allows(credential string) bool {
	return t.decide(credential, "GET", "/") == policy.Allowed
}
