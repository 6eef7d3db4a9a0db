package manifest

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/policy/jwt"
	"github.com/tollgate/tollgate/internal/sys/release"
)

// A Test is a call, and the answer that a folder's rules should give it.
type Test struct {
	Name string `yaml:"name"`
	Call string `yaml:"call"` // such as "GET /v1/charges"

	// Tenant is for a test in Everyone's file. By default its call is from a tenant that has no rules, and allows by default.
	Tenant  string            `yaml:"tenant" null:"refuse"`
	Key     string            `yaml:"key"` // an id, or ISSUER-ID/SUB
	Scopes  []string          `yaml:"scopes"`
	Host    string            `yaml:"host"`
	IP      string            `yaml:"ip"`
	Session bool              `yaml:"session"`
	Amount  *int64            `yaml:"amount"`
	Attrs   map[string]string `yaml:"attrs"`

	Expect string    `yaml:"expect"`             // a decision, or a reason
	Rule   string    `yaml:"rule" null:"refuse"` // the one that decides, if that matters
	Shadow *[]string `yaml:"shadow"`             // all the shadow rules that would change the answer, if that matters
}

// expectations are the answers that rules alone can give.
var expectations = []string{"allow", "deny", policy.Rule.String(), policy.NoRule.String(), policy.BadRequest.String()}

// A Result is the outcome of one test.
type Result struct {
	Tenant  string // whose file has the test
	Name    string
	Failure string // empty if it passed
}

// RunTests decides the call of every test with a gate's own code, on the rules of all the files.
func RunTests(states []State) (results []Result, err error) {
	b := &bench{policy: policy.New(policy.Sizes{}), tenants: map[string]bool{}}
	defer b.policy.Close()
	changes := []*tollgatev1.Change{{Kind: &tollgatev1.Change_PutTenant{PutTenant: &tollgatev1.Tenant{Id: anyTenant, AllowByDefault: true}}}}
	for _, s := range states {
		if s.Tenant != nil {
			b.tenants[s.ID] = true
			changes = append(changes, &tollgatev1.Change{Kind: &tollgatev1.Change_PutTenant{PutTenant: s.Tenant}})
		}
		for _, r := range s.Rules {
			r = proto.CloneOf(r)
			r.ReadsPlan = true // as a keeper would find, of any that does
			changes = append(changes, &tollgatev1.Change{Kind: &tollgatev1.Change_PutRule{PutRule: r}})
		}
	}
	if err := b.policy.Load(&nodev1.Update{Format: release.Format, Changes: changes}); err != nil {
		return nil, err
	}
	for _, s := range states {
		for i, test := range s.Tests {
			r := Result{Tenant: cmp.Or(s.ID, Everyone), Name: cmp.Or(test.Name, test.Call)}
			verdict, err := b.decide(s.ID, test)
			if err != nil {
				return nil, fmt.Errorf("tenant %s: tests[%d]: %w", r.Tenant, i, err)
			}
			r.Failure = test.failure(verdict)
			results = append(results, r)
		}
	}
	return results, nil
}

// anyTenant is no real tenant's id, so no rule is written for it.
const anyTenant = Everyone

// A bench is a policy that is given a new profile, key and session for each test.
type bench struct {
	policy   *policy.Policy
	tenants  map[string]bool // that have files
	profiles uint32
}

func (b *bench) decide(owner string, t Test) (*policy.Verdict, error) {
	method, uri, ok := strings.Cut(t.Call, " ")
	switch {
	case !ok:
		return nil, errors.New("call: give a method and a path, as in GET /v1/charges")
	case !slices.Contains(expectations, t.Expect):
		return nil, fmt.Errorf("expect: write one of %s", strings.Join(expectations, ", "))
	case t.Tenant != "" && owner != "":
		return nil, fmt.Errorf("tenant: only a test in the file of %q can name one", Everyone)
	case t.Tenant != "" && !b.tenants[t.Tenant]:
		return nil, fmt.Errorf("tenant: no file describes %q", t.Tenant)
	}
	key := policy.HashKey([]byte("a key that no rule names"))
	if t.Key != "" {
		var err error
		if key, err = policy.ParsePrincipal(t.Key); err != nil {
			return nil, fmt.Errorf("key: %w", err)
		}
	}
	b.profiles++
	session := policy.SessionID{1}
	err := b.policy.Load(&nodev1.Update{
		Profiles: []*nodev1.Profile{{Number: b.profiles, Tenant: cmp.Or(owner, t.Tenant, anyTenant), Scopes: t.Scopes}},
		Keys:     &nodev1.Keys{Ids: key[:], Profiles: []uint32{b.profiles}, Expiries: []uint32{0}},
		Started:  &nodev1.Sessions{Ids: session[:], Keys: key[:], Expiries: []int64{1 << 60}},
	})
	if err != nil {
		return nil, err
	}

	call := &policy.Call{Method: []byte(method), URI: []byte(strings.TrimSpace(uri)), Host: []byte(t.Host), IP: []byte(cmp.Or(t.IP, "192.0.2.1"))}
	call.AsSubject = jwt.IsPrincipal(t.Key)
	if t.Amount != nil {
		call.Amount = strconv.AppendInt(nil, *t.Amount, 10)
	}
	for _, name := range slices.Sorted(maps.Keys(t.Attrs)) {
		call.Attrs = append(call.Attrs, policy.Attr{Name: []byte(name), Value: []byte(t.Attrs[name])})
	}
	var presented *policy.SessionID
	if t.Session {
		presented = &session
	}
	verdict := new(policy.Verdict)
	b.policy.DecideAs(key, presented, call, 0, verdict)
	return verdict, nil
}

// failure says how a verdict differs from what a test expects, or returns nothing.
func (t Test) failure(v *policy.Verdict) string {
	got := cmp.Or(v.Reason.String(), "allow")
	// A malformed call is denied too, but a typo in a test must not pass for a rule's work.
	answered := t.Expect == got || t.Expect == "deny" && (v.Reason == policy.Rule || v.Reason == policy.NoRule)
	if !answered || t.Rule != "" && t.Rule != string(v.Rule) {
		want := t.Expect
		if t.Rule != "" {
			want += fmt.Sprintf(" by the rule %q", t.Rule)
		}
		return fmt.Sprintf("expected %s, and got %s", want, describeVerdict(v))
	}
	if t.Shadow == nil {
		return ""
	}
	var shadows []string
	for _, ref := range v.MatchingShadows() {
		shadows = append(shadows, ref.Id)
	}
	slices.Sort(shadows)
	if !slices.Equal(shadows, slices.Sorted(slices.Values(*t.Shadow))) {
		return fmt.Sprintf("expected the shadow rules %q to match, and got %q", *t.Shadow, shadows)
	}
	return ""
}

func describeVerdict(v *policy.Verdict) string {
	switch {
	case v.Fault != nil:
		return fmt.Sprintf("%s: %v", v.Reason, v.Fault)
	case v.RuleForAll:
		return fmt.Sprintf("%s by the rule %q for all tenants", v.Reason.Decision(), v.Rule)
	case len(v.Rule) > 0:
		return fmt.Sprintf("%s by the rule %q", v.Reason.Decision(), v.Rule)
	case v.Reason == policy.Allowed:
		return "allow by default"
	}
	return v.Reason.String()
}
