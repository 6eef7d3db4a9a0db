package replay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy"
)

// A notingKeeper is in format 10. It has the issuer "main" and the key "stolen", and notes revocations of JWTs and expiries.
type notingKeeper struct {
	fullKeeper
	hidesStatus bool
	notes       chan string
}

func (k notingKeeper) Status(context.Context, *connect.Request[v1.StatusRequest]) (*connect.Response[v1.StatusResponse], error) {
	if k.hidesStatus {
		return nil, connect.NewError(connect.CodePermissionDenied, errors.New("this token may only revoke"))
	}
	return connect.NewResponse(&v1.StatusResponse{Current: true, Format: 10}), nil
}

func (notingKeeper) ListIssuers(context.Context, *connect.Request[v1.ListIssuersRequest]) (*connect.Response[v1.ListIssuersResponse], error) {
	return connect.NewResponse(&v1.ListIssuersResponse{Issuers: []*v1.IssuerInfo{{Issuer: &v1.Issuer{Id: "main", Issuer: "login"}}}}), nil
}

func (k notingKeeper) Apply(_ context.Context, r *connect.Request[v1.ApplyRequest]) (*connect.Response[v1.ApplyResponse], error) {
	for _, c := range r.Msg.Changes {
		if e := c.GetExpireKey(); e != nil {
			k.notes <- fmt.Sprintf("%d, grace %t", e.ExpiresAt.AsTime().Year(), strings.HasPrefix(r.Msg.Id, policy.ReplayedGrace))
		} else {
			k.notes <- "iss " + c.GetRevokeJwt().GetIss()
		}
	}
	return connect.NewResponse(&v1.ApplyResponse{Version: 1}), nil
}

func (k notingKeeper) expect(t *testing.T, edits []string, want ...string) {
	t.Helper()
	var records, got []string
	for i, changes := range edits {
		records = append(records, fmt.Sprintf(`{"version": "%d", "actor": "root", "changes": [%s]}`, i+1, changes))
	}
	k.notes = make(chan string, 9)
	replayAt(t, k, strings.Join(records, "\n"))
	for len(k.notes) > 0 {
		got = append(got, <-k.notes)
	}
	if got = slices.Compact(got); !slices.Equal(got, want) {
		t.Errorf("the replay of %s sent %q, and not %q", edits, got, want)
	}
}

// Without its iss, a keeper would take it for a new one, and spare other issuers.
func TestARevocationFromAnOlderTrailNamesItsIss(t *testing.T) {
	for _, hidesStatus := range []bool{false, true} {
		notingKeeper{hidesStatus: hidesStatus}.expect(t, []string{`{"revokeJwt": {"issuer": "main", "jti": "1"}}`}, "iss login")
	}
}

func TestAGracePeriodIsReplayedApartFromTheKeysOwnExpiry(t *testing.T) {
	expire := func(year string) string {
		return `{"expireKey": {"id": "stolen", "expiresAt": "` + year + `-01-01T00:00:00Z"}}`
	}
	rotate := `{"putKey": {"id": "next", "replaces": "stolen"}}, ` + expire("2030")
	notingKeeper{}.expect(t, []string{rotate}, "2030, grace true")
	notingKeeper{}.expect(t, []string{expire("2040"), rotate}, "2040, grace false", "2030, grace true")
	notingKeeper{}.expect(t, []string{rotate, expire("2029")}, "2029, grace false")
	notingKeeper{}.expect(t, []string{rotate, expire("2029"), expire("2030")}, "2030, grace true")
}
