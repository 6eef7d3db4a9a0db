package check

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tollgate/tollgate/api/batch"
	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/policy/jwt"
	"github.com/tollgate/tollgate/internal/policy/jwt/jwttest"
)

// trust puts an issuer for acme at version 11.
func (b bench) trust(keys ...jwttest.Key) {
	issuer := &tollgatev1.Issuer{Id: "main", Issuer: "https://login.example", Audience: "api", TenantClaim: "org", Tenants: []string{"*"}, Jwks: jwttest.Set(keys...)}
	b.must(b.update(&nodev1.Update{Version: 11, Changes: []*tollgatev1.Change{{Kind: &tollgatev1.Change_PutIssuer{PutIssuer: issuer}}}}))
}

func claimsOf(n int) jwttest.Claims {
	return jwttest.Claims{
		"iss": "https://login.example", "aud": "api", "org": "acme", "sub": fmt.Sprint("user-", n), "jti": fmt.Sprintf("%032x", n),
		"scope": "charges:read charges:write", "iat": time.Now().Unix(), "exp": time.Now().Unix() + 3600,
	}
}

func callFrom(address, credential string) *Call {
	c := callWith(0, 0)
	c.Key, c.IP = []byte(credential), []byte(address)
	return c
}

func TestOnlyANewTokenStepsAside(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		key := jwttest.NewKey("ES256", "one")
		b.trust(key)
		c, a := callFrom("192.0.2.1", key.Sign(claimsOf(1))), new(Answer)
		if b.Check(c, b.Now(), a) {
			b.Fatalf("a token was verified while other calls waited, and got %q", a.Reason)
		}
		b.Wait(c, a)
		b.wantAnswer(a, batch.Allowed, 11)
		if allocs := testing.AllocsPerRun(100, func() {
			if !b.Check(c, b.Now(), a) || a.Reason != policy.Allowed {
				b.Fatalf("a token that has been seen got %q", a.Reason)
			}
		}); allocs > 0 {
			b.Errorf("a token that has been seen costs %v allocations", allocs)
		}
		b.want(callFrom("192.0.2.1", jwttest.NewKey("ES256", "one").Sign(claimsOf(1))), batch.KeyUnknown, 11)
	})
}

func TestABoundTokenPassesOnlyWhereSomethingChecksItsCertificate(t *testing.T) {
	for isChecked, want := range map[bool]policy.Reason{false: policy.KeyUnknown, true: policy.Allowed} {
		inVirtualTime(t, func(b bench) {
			b.allowsBoundTokens = isChecked
			key, claims, a := jwttest.NewKey("ES256", "one"), claimsOf(1), new(Answer)
			claims["cnf"] = map[string]string{"x5t#S256": "x"}
			b.trust(key)
			if b.Decide(callFrom("192.0.2.1", key.Sign(claims)), a); a.Reason != want {
				t.Errorf("with allow_bound_jwts: %v, it got %q", isChecked, a.Reason)
			}
		})
	}
}

func TestAFloodOfForgedTokensFillsOnlyItsOwnPlaces(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		key := jwttest.NewKey("EdDSA", "one")
		b.trust(key)
		seen, forged := callFrom("192.0.2.1", key.Sign(claimsOf(1))), jwttest.NewKey("EdDSA", "one").Sign(claimsOf(2))
		b.Decide(seen, new(Answer))
		places := NewPlaces(400)
		var flood sync.WaitGroup
		send := func(address, token string) (waits bool) {
			c, a := callFrom(address, token), new(Answer)
			if c.Places = places; b.Check(c, b.Now(), a) {
				b.wantAnswer(a, batch.Overloaded, 0)
				return false
			}
			flood.Go(func() { b.Wait(c, a) })
			return true
		}
		b.tokenTurns.freeCores = 0
		for i := range 1000 {
			send(fmt.Sprintf("2001:db8::%x", i), forged)
		}
		if !send("192.0.2.1", key.Sign(claimsOf(3))) {
			b.Error("a flood from one network has left no place for another's token")
		}
		for i := range 1000 {
			send(fmt.Sprintf("10.0.%d.%d", i/256, i%256), forged)
		}
		synctest.Wait()
		ahead, a := callWith(12, time.Millisecond), new(Answer)
		if ahead.Places = places; b.waiting.Load() != 100 || b.Check(ahead, b.Now(), a) {
			b.Fatalf("a flood holds %d of 400 places, and a key that must wait got %q", b.waiting.Load(), a.Reason)
		}
		b.Wait(ahead, a)
		for _, c := range []*Call{callWith(0, 0), seen} {
			if !b.Check(c, b.Now(), a) || a.Reason != policy.Allowed {
				b.Errorf("beside a flood, a known caller got %q", a.Reason)
			}
		}
		if flood.Wait(); places.free != 400 || places.bySource.free != 100 {
			b.Errorf("%d and %d places came back", places.free, places.bySource.free)
		}
	})
}

func TestTokensWithNoKidShareOneShortLine(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		keys := []jwttest.Key{jwttest.NewKey("ES256", "named")}
		for range 8 {
			keys = append(keys, jwttest.NewKey("EdDSA", ""))
		}
		b.trust(keys...)
		wantAllowed := func(address, newToken string) {
			a := new(Answer)
			b.Decide(callFrom(address, newToken), a)
			b.wantAnswer(a, batch.Allowed, 11)
		}
		for _, key := range keys {
			wantAllowed("192.0.2.1", key.Sign(claimsOf(1)))
		}
		forged, line := jwttest.NewKey("EdDSA", "").Sign(claimsOf(1)), b.tokenTurns.line(longSearches)
		b.want(callFrom("192.0.2.1", forged), batch.KeyUnknown, 11)

		line.running = true // as if one search never ended
		var flood sync.WaitGroup
		var address string
		for i := range 2 * longSearchPlaces {
			if c := callFrom(fmt.Sprint("10.0.0.", i), forged); b.tokenTurns.line(c.source()) != line {
				address = string(c.IP)
				flood.Go(func() { b.Decide(c, new(Answer)) })
				synctest.Wait()
			}
		}
		if held := b.waiting.Load(); held != longSearchPlaces {
			b.Errorf("the forgeries hold %d places", held)
		}
		wantAllowed(address, keys[0].Sign(claimsOf(2)))
		flood.Wait()
	})
}

// BenchmarkCredentials times whole checks in batches, each with one of so many keys, or tokens that have been seen. A
// credential is copied before it is checked, as a front would read it. Tokens are EdDSA, padded to the length of RS256's.
func BenchmarkCredentials(t *testing.B) {
	for _, n := range []int{1000, 2_000_000} {
		for _, kind := range []string{"keys", "tokens", "tokens-and-revocations"} {
			t.Run(fmt.Sprint(kind, "/", n), func(t *testing.B) {
				b, signer := newBench(t, config.Gate{CachedJWTs: max(n, 1_000_000)}, time.Hour), jwttest.NewKey("EdDSA", "one")
				b.trust(signer)
				credentials := make([]string, n)
				if kind == "keys" {
					b.putKeys(credentials)
				} else {
					b.showTokens(signer, credentials)
				}
				if kind == "tokens-and-revocations" {
					b.revokeOthers(100_000)
				}
				all, next := Batch{Checks: make([]*Check, MaxBatch)}, make([]string, MaxBatch)
				for i := range all.Checks {
					all.Checks[i] = &Check{Call: *callWith(0, 0)}
				}
				var took time.Duration
				for t.Loop() {
					for i := range next {
						next[i] = credentials[rand.N(n)]
					}
					for i, c := range all.Checks {
						c.Call.Key = append(c.Call.Key[:0], next[i]...)
					}
					began := b.Now()
					b.CheckAll(&all, began)
					took += b.Now().Mono - began.Mono
					for _, c := range all.Checks {
						if !c.Done { // the rare token that found no slot
							b.Wait(&c.Call, &c.Answer)
						}
						if c.Answer.Reason != policy.Allowed {
							t.Fatal(c.Answer.Reason)
						}
					}
				}
				var memory runtime.MemStats
				runtime.GC()
				runtime.ReadMemStats(&memory)
				t.ReportMetric(float64(took)/float64(t.N*MaxBatch), "ns/check")
				t.ReportMetric(float64(len(credentials[0])), "bytes/credential")
				t.ReportMetric(float64(int(memory.HeapAlloc)-n*len(credentials[0]))/(1<<20), "MiB-of-heap")
				runtime.KeepAlive(b)
				runtime.KeepAlive(credentials)
			})
		}
	}
}

func (b bench) putKeys(keys []string) {
	all := new(nodev1.Keys)
	for i := range keys {
		keys[i] = policy.NewKey("acme").Reveal()
		id := policy.HashKey([]byte(keys[i]))
		all.Ids, all.Profiles, all.Expiries = append(all.Ids, id[:]...), append(all.Profiles, 1), append(all.Expiries, 0)
	}
	b.must(b.update(&nodev1.Update{Version: 12, Keys: all}))
}

func (b bench) showTokens(signer jwttest.Key, tokens []string) {
	var workers sync.WaitGroup
	for first, step := 0, runtime.GOMAXPROCS(0); first < step; first++ {
		workers.Go(func() {
			v := new(policy.Verdict)
			for i := first; i < len(tokens); i += step {
				tokens[i] = signer.Sign(claimsOf(i).With("pad", strings.Repeat("x", 180)))
				b.view.Load().Policy.Verify(&policy.Call{Key: []byte(tokens[i])}, b.Now().Wall, b.cachedTokens, v)
			}
		})
	}
	workers.Wait()
}

func (b bench) revokeOthers(n int) {
	revoked := new(nodev1.RevokedJwts)
	for i := range n {
		for _, id := range jwt.RevocationIDs(&tollgatev1.JwtRevocation{Issuer: "main", Jti: fmt.Sprint("other", i)}, "https://login.example") {
			revoked.Ids, revoked.IssuedThrough = append(revoked.Ids, id[:]...), append(revoked.IssuedThrough, jwt.Always)
		}
	}
	b.must(b.update(&nodev1.Update{Version: 12, RevokedJwts: revoked}))
}

// BenchmarkForgedToken times what a call with a token that is never cached costs a gate in all.
func BenchmarkForgedToken(t *testing.B) {
	for _, algorithm := range jwttest.Algorithms {
		t.Run(algorithm, func(t *testing.B) {
			b, key := newBench(t, config.Gate{}, time.Hour), jwttest.NewKey(algorithm, "one")
			b.trust(key)
			forge := func(n int) *Call {
				real, other := key.Sign(claimsOf(n)), key.Sign(claimsOf(0))
				return callFrom("192.0.2.1", real[:strings.LastIndexByte(real, '.')]+other[strings.LastIndexByte(other, '.'):])
			}
			c, next, a := forge(1), forge(2), new(Answer) // two, since an answer remembers the last
			t.ReportAllocs()
			for t.Loop() {
				c, next = next, c
				if b.Decide(c, a); a.Reason != policy.KeyUnknown {
					t.Fatal(a.Reason)
				}
			}
		})
	}
}
