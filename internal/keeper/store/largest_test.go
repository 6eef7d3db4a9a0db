package store

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/policy/jwt"
)

func followedIssuer(id, tenants string) string {
	return fmt.Sprintf(`{"putIssuer":{"id":%q,"issuer":"i","audience":"a","tenantClaim":"c","tenants":[%s],"jwksUrl":"https://i.example"}}`, id, tenants)
}

func (r *rig) fetched(issuer, keys string) *nodev1.Command {
	f := &nodev1.FetchedKeys{Issuer: issuer, Jwks: keys}
	r.view(func(v *View) { f.Follows = v.Issuer(issuer).Version })
	return &nodev1.Command{Kind: &nodev1.Command_FetchedKeys{FetchedKeys: f}}
}

func (r *rig) fetchLargestKeySet(issuer string) {
	r.saves(r.fetched(issuer, strings.Repeat("k", jwt.MaxKeySetBytes)))
}

// withLargestRows returns a store with one thing of each kind, as large as it may be. All but the key are named "large".
func withLargestRows(t *testing.T) *rig {
	r, long := open(t, vfs.NewMem()), strings.Repeat("x", 250)
	r.saves(edit("", `{"putTenant":{"id":"large","home":"a"}}, {"putPlan":{"id":"large","limits":[%s]}}`, longLimits()))
	r.saves(edit("", `{"putLimit":{"tenant":"large","name":"large","limit":1,"windowSeconds":1,"pathPrefix":%q}}`, longPrefix))
	r.saves(edit("", `{"putRule":{"tenant":"large","id":"large","cedar":%q}}`, longPrefix+longPrefix))
	r.saves(edit("", `{"putKey":{"id":%q,"tenant":"large","scopes":[%s]}}`, hexID(0), joined(0, policy.MaxScopes, `"%d`+long+`"`)))
	r.saves(edit("", "%s", followedIssuer("large", joined(0, policy.MaxIssuerTenants, `"%d`+long+`"`))))
	r.fetchLargestKeySet("large")
	r.saves(edit("", `{"putLimit":{"tenant":"large","name":"prepaid","forever":true,"pathPrefix":%q}}`, longPrefix))
	r.saves(edit("", `{"grantUnits":{"tenant":"large","limit":"prepaid","units":1,"id":"first"}}`))
	return r
}

// bytesRead says how much of the state a command would read, and changes no row.
func (r *rig) bytesRead(c *nodev1.Command) (bytes int) {
	t := r.begin()
	defer t.batch.Close()
	lookup := t.lookup
	t.lookup = func(key []byte) ([]byte, bool, error) {
		value, found, err := lookup(key)
		bytes += len(value)
		return value, found, err
	}
	t.entry = r.entry(c)
	if refusal := t.carryOut(c).Refusal; refusal != nil {
		r.t.Fatal(refusal)
	}
	return bytes
}

func TestASmallChangeOfALargeThingIsBookedForAllThatItReads(t *testing.T) {
	t.Parallel()
	key := hexID(0)
	small := edit("", `{"putTenant":{"id":"large","plan":"large"}}, {"suspendTenant":{"id":"large"}}, {"resumeTenant":{"id":"large"}},
		{"putKey":{"id":%[1]q,"tenant":"large"}}, {"revokeKey":{"id":%[1]q}}, {"expireKey":{"id":%[1]q}},
		{"putRule":{"tenant":"large","id":"large"}}, {"deleteRule":{"tenant":"large","id":"large"}},
		{"putLimit":{"tenant":"large","name":"large","limit":1,"windowSeconds":1}}, {"deleteLimit":{"tenant":"large","name":"large"}},
		{"putPlan":{"id":"large"}}, {"deletePlan":{"id":"large"}}, {"reserveScope":{"scope":"s"}}, {"releaseScope":{"scope":"s"}},
		{"grantUnits":{"tenant":"large","limit":"prepaid","units":1,"id":"next"}}, {"cancelGrant":{"tenant":"large","limit":"prepaid","id":"first"}},
		%s, {"deleteIssuer":{"id":"large"}}, {"revokeJwt":{"issuer":"large","jti":"j"}}`, key, followedIssuer("large", `"*"`)).GetEdit().Changes
	kinds := new(tollgatev1.Change).ProtoReflect().Descriptor().Oneofs().ByName("kind")
	if len(small) != kinds.Fields().Len() {
		t.Fatalf("there are %d kinds of change, and this test has %d", kinds.Fields().Len(), len(small))
	}
	for _, change := range small {
		for _, repeats := range []int{1, 200} {
			r, c := withLargestRows(t), edit("", "")
			c.GetEdit().Changes = slices.Repeat([]*tollgatev1.Change{change}, repeats)
			// A keeper reads and decodes no more than a byte in a nanosecond.
			if estimate, bytes := r.estimate(c), r.bytesRead(c); estimate.Nanoseconds() < int64(bytes) {
				t.Errorf("%d of %s read %d KiB, and are booked for %v", repeats, change.ProtoReflect().WhichOneof(kinds).Name(), bytes>>10, estimate)
			}
		}
	}
}

func TestAGateLoadsASnapshotHoweverManyKeysWereFetched(t *testing.T) {
	t.Parallel()
	r := open(t, vfs.NewMem())
	for i := range 200 {
		r.saves(edit("", "%s", followedIssuer(fmt.Sprint(i), `"*"`)))
		r.fetchLargestKeySet(fmt.Sprint(i))
	}
	if loaded := r.follower().policy.Version(); loaded != r.index {
		t.Errorf("the gate is at version %d of %d", loaded, r.index)
	}
}
