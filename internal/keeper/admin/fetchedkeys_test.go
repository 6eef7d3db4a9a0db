package admin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/jwks"
	"github.com/tollgate/tollgate/internal/policy/jwt"
	"github.com/tollgate/tollgate/internal/policy/jwt/jwttest"
)

func TestAnUndoBringsNoWithdrawnKeyBack(t *testing.T) {
	const iss = "https://login.example"
	const put = `{"putIssuer": {"id": "main", "audience": "main", "issuer": "` + iss + `", "tenants": ["acme"], "jwksUrl": "` + iss + `/%s"}}`
	stolen, deletion, move := newLogin(iss), `{"deleteIssuer": {"id": "main"}}`, fmt.Sprintf(put, "mirror")
	successor, _ := jwt.ParseKeySet(jwttest.Set(newLogin(iss).key))
	for name, c := range map[string]struct {
		edit   string
		serves jwt.KeySet
		outage error
	}{
		"a deletion":                {deletion, successor, nil},
		"a deletion, and an outage": {deletion, nil, errors.New("the provider is down")},
		"a move":                    {move, successor, nil},
		"a move, and an empty set":  {move, nil, nil},
	} {
		t.Run(name, func(t *testing.T) {
			inTrial(t, func(t trial) {
				var outage error
				keys, _ := jwt.ParseKeySet(jwttest.Set(stolen.key))
				t.keySets.Every, t.keySets.Log = time.Minute, slog.New(slog.DiscardHandler)
				t.keySets.Fetch = func(context.Context, string) (jwks.Answer, error) { return jwks.Answer{Keys: keys}, outage }
				if t.edit(put, "keys"); !t.allows(stolen.token(0, "main")) {
					t.Fatal("control: the key never worked")
				}
				keys, outage = c.serves, c.outage
				_, err := t.Undo(t.as("root"), connect.NewRequest(&v1.UndoRequest{Version: t.edit("%s", c.edit).Version}))
				if t.must(err); t.allows(stolen.token(0, "main")) {
					t.Error("after the undo, the withdrawn key's token is allowed")
				}
			})
		})
	}
}
