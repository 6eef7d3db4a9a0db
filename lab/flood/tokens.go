package flood

import (
	"context"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"strings"
	"sync"

	"github.com/tollgate/tollgate/api/batch"
	"github.com/tollgate/tollgate/internal/policy/jwt/jwttest"
	"github.com/tollgate/tollgate/lab/cluster"
)

// prepareForgeries gives the flood's tenant an issuer, and sends tokens that only their signatures give away, each from another address.
func (f *Flood) prepareForgeries(g cluster.Gate) {
	key := jwttest.NewKey("ES256", "one")
	trust := sync.OnceValue(func() error {
		_, err := f.save(context.Background(), fmt.Appendf(nil, `{"putIssuer": {"id": %[1]q, "issuer": %[1]q, "audience": "api", "tenants": [%[1]q], "jwks": %q}}`, f.Tenant, jwttest.Set(key)))
		return err
	})
	parts := strings.Split(key.Sign(jwttest.Claims{}), ".")
	forge := func(c *batch.Call) {
		claims := fmt.Appendf(nil, `{"iss": %q, "aud": "api", "sub": "%x", "iat": 1, "exp": 4000000000}`, f.Tenant, rand.Uint64())
		c.Key = []byte(parts[0] + "." + base64.RawURLEncoding.EncodeToString(claims) + "." + parts[2])
		c.IP = netip.AddrFrom4([4]byte{10, byte(rand.Uint32()), byte(rand.Uint32()), 1})
	}
	for range 8 {
		f.workers = append(f.workers, func(ctx context.Context) error {
			for trust() == nil && ctx.Err() == nil {
				f.checkMany(ctx, g, forge)
			}
			return trust()
		})
	}
}
