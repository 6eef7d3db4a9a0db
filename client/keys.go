package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tollgate/tollgate/api/apikey"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/api/tollgate/v1/tollgatev1connect"
)

// KeysConfig describes a Keys.
type KeysConfig struct {
	Keepers []string     // their admin URLs, in order of preference
	Token   string       // an admin token; a tenant's will do for that tenant's keys
	HTTP    *http.Client // nil for the default; set it to trust the cluster's own authority

	// Timeout is how long a request is tried, at one keeper after another. The default is 30 s.
	Timeout time.Duration
}

// Keys creates, lists and revokes API keys, as a merchant's portal does. It talks to keepers, where a
// Client talks to gates. It is safe for concurrent use.
//
// When a keeper refuses a request, the error wraps a *connect.Error, and connect.CodeOf tells its kind.
type Keys struct {
	cfg     KeysConfig
	keepers []tollgatev1connect.AdminServiceClient
	at      atomic.Uint32 // the keeper in use
}

// NewKeys returns a Keys, which connects when it is first used.
func NewKeys(cfg KeysConfig) (*Keys, error) {
	if len(cfg.Keepers) == 0 || cfg.Token == "" {
		return nil, errors.New("tollgate: KeysConfig needs a keeper and a token")
	}
	cfg.HTTP, cfg.Timeout = cmp.Or(cfg.HTTP, http.DefaultClient), cmp.Or(cfg.Timeout, 30*time.Second)
	k := &Keys{cfg: cfg}
	for _, url := range cfg.Keepers {
		k.keepers = append(k.keepers, tollgatev1connect.NewAdminServiceClient(cfg.HTTP, url))
	}
	return k, nil
}

// KeySpec describes a key to create.
type KeySpec struct {
	Tenant  string
	Name    string // for people, such as "billing job"
	Prefix  string // begins the key, such as "sk_live_"; see apikey.CheckPrefix
	Scopes  []string
	Expires time.Time // zero means never
}

// A NewKey is a key that has just been created.
type NewKey struct {
	Secret  string // the key itself: show it once, since it is kept nowhere
	ID      string
	Hint    string // its prefix, and its last four characters
	Version uint64 // give it to Client.Observe, and the key works at once at every gate
}

// Create generates a key and registers it. Only its id and its hint leave this process.
// After an error the key may have been registered all the same, but nobody knows it, so it is safe to try again.
func (k *Keys) Create(ctx context.Context, spec KeySpec) (NewKey, error) {
	if err := apikey.CheckPrefix(spec.Prefix); err != nil {
		return NewKey{}, fmt.Errorf("tollgate: %w", err)
	}
	secret := spec.Prefix + apikey.New(spec.Tenant)
	key := &v1.Key{Id: apikey.ID(secret), Tenant: spec.Tenant, Scopes: spec.Scopes, Name: spec.Name, Hint: apikey.Hint(secret)}
	if !spec.Expires.IsZero() {
		key.ExpiresAt = timestamppb.New(spec.Expires)
	}
	version, err := k.apply(ctx, &v1.Change{Kind: &v1.Change_PutKey{PutKey: key}})
	if err != nil {
		return NewKey{}, err
	}
	return NewKey{Secret: secret, ID: key.Id, Hint: key.Hint, Version: version}, nil
}

// Revoke ends the key with an id, for good, and returns the version that did. Within 2 s no gate allows it.
func (k *Keys) Revoke(ctx context.Context, id string) (version uint64, err error) {
	if apikey.IsGenerated(id) {
		id = apikey.ID(id) // the key itself must not reach a keeper, even by mistake
	}
	return k.apply(ctx, &v1.Change{Kind: &v1.Change_RevokeKey{RevokeKey: &v1.KeyRef{Id: id}}})
}

// List yields a tenant's keys in order of id, revoked and expired ones too. It ends after an error.
func (k *Keys) List(ctx context.Context, tenant string) iter.Seq2[*v1.KeyInfo, error] {
	return func(yield func(*v1.KeyInfo, error) bool) {
		if tenant == "" { // the API would take that for every tenant, and a portal would show them all
			yield(nil, errors.New("tollgate: name the tenant whose keys to list"))
			return
		}
		for request := (&v1.ListKeysRequest{Tenant: tenant}); ; {
			page, err := ask(ctx, k, tollgatev1connect.AdminServiceClient.ListKeys, request)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, key := range page.Keys {
				if !yield(key, nil) {
					return
				}
			}
			request.PageToken = page.NextPageToken
			if request.PageToken == "" {
				return
			}
		}
	}
}

// apply sends every try under one id, so that the change is made once.
func (k *Keys) apply(ctx context.Context, change *v1.Change) (version uint64, err error) {
	saved, err := ask(ctx, k, tollgatev1connect.AdminServiceClient.Apply, &v1.ApplyRequest{Id: rand.Text(), Changes: []*v1.Change{change}})
	return saved.GetVersion(), err
}

// ask tries one keeper after another, until one answers or refuses.
func ask[Request, Response any](ctx context.Context, k *Keys,
	method func(tollgatev1connect.AdminServiceClient, context.Context, *connect.Request[Request]) (*connect.Response[Response], error), message *Request,
) (*Response, error) {
	const (
		tryTimeout = 5 * time.Second // a keeper gives up on a majority after 4 s
		pause      = 200 * time.Millisecond
	)
	ctx, cancel := context.WithTimeout(ctx, k.cfg.Timeout)
	defer cancel()
	for {
		at, request := k.at.Load(), connect.NewRequest(message)
		request.Header().Set("Authorization", "Bearer "+k.cfg.Token)
		try, cancel := context.WithTimeout(ctx, tryTimeout)
		response, err := method(k.keepers[at], try, request)
		cancel()
		if err == nil {
			return response.Msg, nil
		}
		switch connect.CodeOf(err) {
		case connect.CodeUnavailable, connect.CodeDeadlineExceeded, connect.CodeResourceExhausted:
		default:
			if connect.IsWireError(err) {
				return nil, fmt.Errorf("tollgate: %w", err)
			}
		}
		k.at.CompareAndSwap(at, (at+1)%uint32(len(k.keepers)))
		if !sleep(ctx, pause) {
			return nil, fmt.Errorf("tollgate: no keeper answered in time, so a change may or may not be saved: %w", err)
		}
	}
}
