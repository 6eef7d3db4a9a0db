package keeper

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// FuzzAdmin posts anything to a real keeper. It may refuse, but only as the caller's fault.
func FuzzAdmin(f *testing.F) {
	methods := strings.Fields("Apply Explain GetKey ListTenants ListKeys ListRules ListLimits ListAudit CreateToken RevokeToken ListSessions")
	const tenant = `{"putTenant":{"id":"a"}}, `
	for i := range methods {
		f.Add(uint8(i), `{"tenant":"a","pageSize":2,"pageToken":"AA"}`)
	}
	f.Add(uint8(0), changes(tenant+`{"putKey":{"id":%q,"tenant":"a","expiresAt":"2040-01-01T00:00:00Z"}}`, hexID(1)))
	f.Add(uint8(0), changes(tenant+`{"putLimit":{"tenant":"a","name":"l","limit":5,"windowSeconds":1,"cost":2}}`))
	f.Add(uint8(0), changes(`{"putRule":{"id":"r","cedar":"permit(principal,action,resource);"}}`))
	f.Add(uint8(1), `{"keyId":"`+hexID(1)+`","method":"GET","uri":"/a","ip":"::1"}`)
	f.Add(uint8(8), `{"token":{"name":"t","role":"ROLE_TENANT","tenant":"a"}}`)
	n := alone(f)
	f.Fuzz(func(t *testing.T, method uint8, body string) {
		if err := n.as(t).call(root, methods[int(method)%len(methods)], body, nil); err != nil && err.Error()[0] != '4' {
			t.Fatal(err)
		}
	})
}

// FuzzSessions joins a gate's batch to another's. One that is malformed must not spoil the round.
func FuzzSessions(f *testing.F) {
	good := &nodev1.Sessions{Ids: id(1), Keys: id(2), Expiries: []int64{1}}
	seed, _ := proto.Marshal(&nodev1.SessionBatch{Start: good, End: good})
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		s, b := newSessions(nil, clock.New(0), "a", func(*nodev1.SessionBatch) bool { return true }), new(nodev1.SessionBatch)
		if proto.Unmarshal(data, b) != nil {
			return
		}
		s.enqueue(s.senderOf("a/honest").claim(t.Context(), &nodev1.SessionBatch{Start: good}))
		s.enqueue(s.senderOf("a/other").claim(t.Context(), b))
		round, _ := s.nextRound(0)
		if merged := mergeSessions(round); len(round) == 0 || !store.WellFormed(merged.Start) || !store.WellFormed(merged.End) {
			t.Fatalf("the round became %v", merged)
		}
	})
}
