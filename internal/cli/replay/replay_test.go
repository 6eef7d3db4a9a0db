package replay

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	rpc "github.com/tollgate/tollgate/api/tollgate/v1/tollgatev1connect"
	"github.com/tollgate/tollgate/internal/cli/adminclient"
)

func TestEveryKindOfChangeHasACase(t *testing.T) {
	kinds := new(v1.Change).ProtoReflect().Descriptor().Oneofs().ByName("kind").Fields()
	for i := range kinds.Len() {
		change := new(v1.Change)
		if change.ProtoReflect().Mutable(kinds.Get(i)); !newTrail().addChange(new(v1.AuditRecord), change) {
			t.Errorf("a replay does not know what %s takes away", kinds.Get(i).Name())
		}
	}
}

// An oldKeeper takes only revocations of keys.
type oldKeeper struct {
	rpc.UnimplementedAdminServiceHandler
	revoked chan string
}

func (k oldKeeper) Status(context.Context, *connect.Request[v1.StatusRequest]) (*connect.Response[v1.StatusResponse], error) {
	return connect.NewResponse(&v1.StatusResponse{Current: true, Format: 8}), nil
}

func (k oldKeeper) EndRestoredSessions(context.Context, *connect.Request[v1.EndRestoredSessionsRequest]) (*connect.Response[v1.EndRestoredSessionsResponse], error) {
	return connect.NewResponse(new(v1.EndRestoredSessionsResponse)), nil
}

func (k oldKeeper) Apply(_ context.Context, r *connect.Request[v1.ApplyRequest]) (*connect.Response[v1.ApplyResponse], error) {
	if slices.ContainsFunc(r.Msg.Changes, func(c *v1.Change) bool { return c.GetRevokeKey() == nil }) {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("an unknown change"))
	}
	for _, c := range r.Msg.Changes {
		k.revoked <- c.GetRevokeKey().Id
	}
	return connect.NewResponse(&v1.ApplyResponse{Version: 1}), nil
}

func replayAt(t *testing.T, keeper rpc.AdminServiceHandler, records string) Outcome {
	_, handler := rpc.NewAdminServiceHandler(keeper)
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	admin, err := adminclient.New(adminclient.Options{Addresses: []string{server.URL}, Token: "t", Timeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	trail, err := Read(strings.NewReader(records))
	if err != nil {
		t.Fatal(err)
	}
	outcome, err := Run(t.Context(), admin, trail)
	if err != nil {
		t.Fatal(err)
	}
	return outcome
}

func TestKeysAreRevokedWhateverElseCannotBeReplayed(t *testing.T) {
	const revocation = `{"version": "9", "actor": "root", "changes": [{"revokeKey": {"id": "stolen"}}]}` + "\n"
	for other, gap := range map[string]string{
		`{"version": "8", "actor": "root", "changes": [{"revokeJwt": {"issuer": "main", "jti": "1"}}]}`: "could not revoke JWTs",
		`{"version": "8", "actor": "root", "changes": [{"deleteIssuer": {"id": "main"}}]}`:              "could not delete issuers",
		`{"version": "8", "actor": "root", "changes": [{"reserveScope": {"scope": "internal"}}]}`:       `"internal"`,
		`{"version": "8", "actor": "root", "summary": "revoke 1 jwt", "changes": [{}]}`:                 "version 8 (revoke 1 jwt)",
		`{"version": "8", "actor": "root", "ofALaterRelease": true}`:                                    "ofALaterRelease",
		`{"version": "8", "actor": "ro`: "the rest of the file was not read",
	} {
		keeper := oldKeeper{revoked: make(chan string, 9)}
		outcome := replayAt(t, keeper, revocation+other)
		if len(keeper.revoked) != 1 || len(outcome.Gaps) != 1 || !strings.Contains(outcome.Gaps[0], gap) {
			t.Errorf("beside %s, %d keys were revoked, with the gaps %q", other, len(keeper.revoked), outcome.Gaps)
		}
	}
}

func TestAFileThatIsNoTrailIsRefused(t *testing.T) {
	for _, text := range []string{"VERSION  TIME  ACTOR", `{"outcome": "saved", "version": "9"}`} {
		if _, err := Read(strings.NewReader(text)); err == nil {
			t.Errorf("%s was taken for a trail", text)
		}
	}
}

// A fullKeeper has only the key "stolen", and takes no more revocations of unknown ids.
type fullKeeper struct{ oldKeeper }

func (fullKeeper) FindUnknownKeys(_ context.Context, r *connect.Request[v1.FindUnknownKeysRequest]) (*connect.Response[v1.FindUnknownKeysResponse], error) {
	answer := new(v1.FindUnknownKeysResponse)
	for i, id := range r.Msg.Ids {
		if id != "stolen" {
			answer.Positions = append(answer.Positions, uint32(i))
		}
	}
	return connect.NewResponse(answer), nil
}

func (k fullKeeper) Apply(ctx context.Context, r *connect.Request[v1.ApplyRequest]) (*connect.Response[v1.ApplyResponse], error) {
	if slices.ContainsFunc(r.Msg.Changes, func(c *v1.Change) bool { return c.GetRevokeKey().GetId() != "stolen" }) {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("too many unknown ids"))
	}
	return k.oldKeeper.Apply(ctx, r)
}

func TestIDsThatTheRestoreHasForgottenHoldUpNoKey(t *testing.T) {
	keeper := fullKeeper{oldKeeper{revoked: make(chan string, 9)}}
	outcome := replayAt(t, keeper, `{"version": "9", "changes": [{"revokeKey": {"id": "a"}}, {"revokeKey": {"id": "b"}}, {"revokeKey": {"id": "stolen"}}]}`)
	if len(keeper.revoked) != 1 || len(outcome.Gaps) != 1 || !strings.Contains(outcome.Gaps[0], "2 are left") {
		t.Errorf("%d keys were revoked, with the gaps %q", len(keeper.revoked), outcome.Gaps)
	}
}
