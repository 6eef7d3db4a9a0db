package policy

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// openTenants returns a policy whose tenants allow by default. Each has one key, which is its id.
func openTenants(t *testing.T, tenants ...string) *Policy {
	p := New(Sizes{})
	t.Cleanup(p.Close)
	for i, id := range tenants {
		number := uint32(i + 1)
		advance(t, p, &nodev1.Update{
			Changes:  changes{putTenant(&tollgatev1.Tenant{Id: id, AllowByDefault: true})},
			Profiles: []*nodev1.Profile{{Number: number, Tenant: id}}, Keys: keys(number, id),
		})
	}
	return p
}

func forbidPath(tenant, id string, path int) *tollgatev1.Change {
	return putRule(tenant, id, rule("forbid", fmt.Sprintf(`resource.path == "/%d"`, path)))
}

// lateAfter is a deadline that passes once it has been asked so many times.
func lateAfter(n int64) func() bool {
	var asked atomic.Int64
	return func() bool { return asked.Add(1) > n }
}

func TestALateEditRefusesOnlyItsOwnTenantsCalls(t *testing.T) {
	p := openTenants(t, "a", "b", "c")
	want := func(key, uri string, reason Reason) {
		t.Helper()
		if v := decide(p, call(key, uri)); v.Reason != reason || v.Version != p.Version() {
			t.Errorf("%s at %s got %q at version %d, and not %q at %d", key, uri, v.Reason, v.Version, reason, p.Version())
		}
	}
	edit := changes{forbidPath("a", "r", 1), forbidPath("", "all", 2), forbidPath("c", "r", 1)}
	if fellBehind, err := p.ApplyInTime(&nodev1.Update{Version: 4, Changes: edit}, lateAfter(0)); err != nil || !fellBehind {
		t.Fatalf("fell behind: %v; %v", fellBehind, err)
	}
	want("a", "/1", Overloaded)
	want("b", "/1", Allowed)
	want("b", "/2", Rule)

	advance(t, p, &nodev1.Update{Changes: changes{forbidPath("a", "r", 3), forbidPath("b", "r", 1)}, Revoked: ids("c")})
	want("a", "/3", Overloaded)
	want("b", "/1", Rule)
	want("c", "/1", KeyRevoked)

	for p.CatchUp() {
	}
	want("a", "/1", Allowed)
	want("a", "/3", Rule)
}

// Readers compare a policy that is often late, and that catches up beside its updates, with one that is never late.
func TestAPolicyThatIsBehindGivesNoOtherAnswer(t *testing.T) {
	const versions, paths = 150, 4
	tenants := []string{"a", "b", "c"}
	prompt, slow := openTenants(t, tenants...), openTenants(t, tenants...)
	random, answers := rand.New(rand.NewPCG(1, 2)), map[string]Reason{}
	name := func(version uint64, tenant string, path int) string { return fmt.Sprint(version, tenant, path) }
	record := func() {
		for _, tenant := range tenants {
			for path := range paths {
				answers[name(prompt.Version(), tenant, path)] = decide(prompt, call(tenant, fmt.Sprint("/", path))).Reason
			}
		}
	}
	record()
	var updates []*nodev1.Update
	for range versions {
		u := new(nodev1.Update)
		for range random.IntN(200) {
			tenant, id := tenants[random.IntN(1+len(updates)%len(tenants))], fmt.Sprint(random.IntN(4))
			c := forbidPath(tenant, id, random.IntN(paths))
			if c.GetPutRule().Shadow = random.IntN(5) == 0; random.IntN(4) == 0 {
				c = deleteRule(tenant, id)
			}
			u.Changes = append(u.Changes, c)
		}
		advance(t, prompt, u)
		updates = append(updates, proto.CloneOf(u))
		record()
	}

	compare := func() (refused int) {
		for _, tenant := range tenants {
			for path := range paths {
				if v := decide(slow, call(tenant, fmt.Sprint("/", path))); v.Fault == ErrRulesPostponed {
					refused++
				} else if want := answers[name(v.Version, tenant, path)]; v.Reason != want {
					t.Errorf("%s at /%d got %q at version %d, and not %q", tenant, path, v.Reason, v.Version, want)
				}
			}
		}
		return refused
	}
	var catchingUp sync.WaitGroup
	fell := 0
	for _, u := range updates {
		fellBehind, err := slow.ApplyInTime(u, lateAfter(random.Int64N(600)))
		if err != nil {
			t.Fatal(err)
		}
		if compare(); fellBehind {
			fell++
			catchingUp.Go(func() {
				for slow.CatchUp() {
					compare()
				}
			})
		}
		if u.Version%10 == 0 {
			catchingUp.Wait()
		}
	}
	if catchingUp.Wait(); compare() != 0 || fell == 0 {
		t.Errorf("it fell behind %d times, and still refuses %d calls", fell, compare())
	}
}

func TestAPolicyFallsOnlySoFarBehind(t *testing.T) {
	p := openTenants(t, "a")
	large := putRule("a", "r", rule("forbid", "true")+strings.Repeat(" ", 1000))
	for range 3 * maxPostponedBytes / sizeOf(large) / 2 {
		if _, err := p.ApplyInTime(&nodev1.Update{Version: p.Version() + 1, Changes: changes{large}}, lateAfter(0)); err != nil {
			t.Fatal(err)
		}
	}
	if p.postponed.bytes > maxPostponedBytes+sizeOf(large) {
		t.Errorf("%d bytes are postponed", p.postponed.bytes)
	}
	if p.Close(); p.CatchUp() {
		t.Error("a closed policy goes on catching up")
	}
}
