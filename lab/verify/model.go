package verify

import (
	"cmp"
	"fmt"
	"math"
	"net/netip"
	"runtime"
	"slices"
	"sort"
	"strings"

	"github.com/cedar-policy/cedar-go/types"
	"google.golang.org/protobuf/types/known/timestamppb"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/lab/record"
)

// model is the policy at every version. Once built, it is only read.
type model struct {
	setup     *record.Setup
	addresses []types.IPAddr

	ranges   []keyRange // in order
	keys     map[uint32]*key
	sessions map[uint32]*session
	tenants  map[string]*tenant
	plans    map[string]*plan
	global   ruleSet
	rules    map[string]*rule // by text
	scopes   map[string]*scopes
	keyless

	holdsCalls bool // some limit has had waitMs
	hasMeters  bool // some limit has had a meter, so calls name them
	seesPlans  bool // some rule may depend on its tenant's plan
}

type tenant struct {
	id        string
	number    int
	group     string // see Options.Groups
	home      string // see Options.Homes
	digest    record.Digest
	asParent  types.EntityUIDSet
	allows    cell[bool] // by default
	suspended cell[bool]
	anonymous cell[bool]
	rules     ruleSet
	plan      cell[*plan]
	parent    cell[*tenant]
	limits    []*namedLimit
	billChange
	unlimited Admission // calls that no limit matched

	suspectedAt int64 // the second in which its last suspect was sent
}

// keyState is a key at one version. Its tenant is nil if it is unknown.
type keyState struct {
	profile
	expires int64 // Unix nanoseconds; zero means never
	revoked bool
}

type profile struct {
	tenant *tenant
	scopes *scopes
	name   string // of the principal, if that is not a key
	plan   string // the tenant's, if the model seesPlans
}

type scopes struct {
	set        types.Set
	attributes types.Record // of a principal on no plan
}

type keyRange struct {
	first, last uint32
	keyState
}

// key is the history of a key that some change touched.
type key struct {
	profile    cell[profile]
	expires    cell[int64]
	revoked    cell[bool]
	revocation *change // the first to be acknowledged
}

type session struct {
	*record.Session
	start *change
	ended *cell[bool] // nil if nobody tried
}

func newModel(setup *record.Setup, cs *changes) (*model, error) {
	m := &model{
		setup: setup, keys: map[uint32]*key{}, sessions: map[uint32]*session{},
		tenants: map[string]*tenant{}, plans: map[string]*plan{}, rules: map[string]*rule{}, scopes: map[string]*scopes{},
	}
	for _, text := range setup.Addresses {
		ip, _ := types.ParseIPAddr(text) // a call from a bad address is a bad request
		m.addresses = append(m.addresses, ip)
	}
	m.readCallers()
	for _, r := range setup.Keys {
		if r.Count > 0 {
			m.ranges = append(m.ranges, keyRange{r.First, r.First + r.Count - 1, keyState{m.profile(r.Tenant, r.Scopes), r.Expires * 1e9, r.Revoked}})
		}
	}
	slices.SortFunc(m.ranges, func(a, b keyRange) int { return cmp.Compare(a.first, b.first) })
	for _, s := range cs.forged {
		m.sessions[s.Number] = &session{Session: s}
	}
	for _, ch := range cs.saved {
		if ch.started != nil {
			m.sessions[ch.started.Number] = &session{Session: ch.started, start: ch}
		}
	}
	if err := m.edit(nil, setup.Policy, nil); err != nil {
		return nil, fmt.Errorf("the initial data: %w", err)
	}
	for _, ch := range slices.Concat(cs.saved, cs.doubtful) {
		if ch.ended != nil {
			m.end(ch)
		} else if err := m.edit(ch, ch.edits, ch.keys); err != nil {
			return nil, fmt.Errorf("%s: %w", ch.name(), err)
		}
	}
	for _, t := range m.tenants {
		t.adoptPlans()
		m.hasMeters = m.hasMeters || slices.ContainsFunc(t.limits, func(n *namedLimit) bool { return n.metered })
		m.holdsCalls = m.holdsCalls || slices.ContainsFunc(t.limits, func(n *namedLimit) bool { return n.waiting != nil })
	}
	m.compile(runtime.GOMAXPROCS(0))
	return m, nil
}

func (m *model) end(ch *change) {
	s := m.sessions[ch.ended.Number]
	if s == nil || s.Key != ch.ended.Key {
		ch.idle = true
		return
	}
	if s.ended == nil {
		s.ended = new(cell[bool])
	}
	s.ended.put(ch, true)
}

func (m *model) edit(by *change, edits record.Edits, keys []uint32) error {
	if len(edits) == 0 {
		return nil
	}
	byID := make(map[string]*key, len(keys))
	for _, index := range keys {
		byID[record.KeyID(m.setup.Seed, index)] = m.touch(index)
	}
	for _, e := range edits {
		id := cmp.Or(e.GetPutKey().GetId(), e.GetRevokeKey().GetId(), e.GetExpireKey().GetId())
		if id != "" && byID[id] == nil {
			return fmt.Errorf("the record does not give the index of key %s", id)
		}
		if !m.editKey(by, e, byID[id]) && !m.editTenant(by, e) && !m.editKeyless(by, e) && !m.editCredits(by, e) {
			return fmt.Errorf("the verifier does not know the edit %s", editName(e))
		}
	}
	return nil
}

func (m *model) editKey(by *change, e *tollgatev1.Change, k *key) bool {
	switch {
	case k == nil, e.GetExpireKey().GetKeepSooner(), e.GetPutKey().GetReplaces() != "":
		return false
	case e.GetPutKey() != nil:
		k.profile.put(by, m.profile(e.GetPutKey().Tenant, e.GetPutKey().Scopes))
		k.expires.put(by, expiry(e.GetPutKey().ExpiresAt))
	case e.GetExpireKey() != nil:
		k.expires.put(by, expiry(e.GetExpireKey().ExpiresAt))
	default:
		k.revoke(by)
	}
	return true
}

func (k *key) revoke(by *change) {
	k.revoked.put(by, true)
	if by.doubt == nil && (k.revocation == nil || by.acked < k.revocation.acked) {
		k.revocation, by.revokes = by, true
	}
}

func (m *model) editTenant(by *change, e *tollgatev1.Change) bool {
	switch e := e.Kind.(type) {
	case *tollgatev1.Change_PutTenant:
		m.tenant(e.PutTenant.Id).allows.put(by, e.PutTenant.AllowByDefault)
		if on := e.PutTenant.Anonymous; on != nil {
			m.setAnonymous(by, m.tenant(e.PutTenant.Id), *on)
		}
		if e.PutTenant.Plan != nil {
			m.tenant(e.PutTenant.Id).plan.put(by, m.plan(*e.PutTenant.Plan))
		}
		if id := e.PutTenant.Parent; id != nil {
			m.setParent(by, m.tenant(e.PutTenant.Id), *id)
		}
	case *tollgatev1.Change_PutPlan:
		m.plan(e.PutPlan.Id).define(by, e.PutPlan)
	case *tollgatev1.Change_DeletePlan:
		m.plan(e.DeletePlan.Id).put(by, nil)
	case *tollgatev1.Change_SuspendTenant:
		m.tenant(e.SuspendTenant.Id).suspended.put(by, true)
	case *tollgatev1.Change_ResumeTenant:
		m.tenant(e.ResumeTenant.Id).suspended.put(by, false)
	case *tollgatev1.Change_PutRule:
		r := m.rule(e.PutRule.Cedar)
		if e.PutRule.Shadow { // it must be Cedar, and takes the place of any rule with its id, but changes no answer
			r = nil
		}
		m.ruleSet(e.PutRule.Tenant).put(by, e.PutRule.Id, r)
	case *tollgatev1.Change_DeleteRule:
		m.ruleSet(e.DeleteRule.Tenant).put(by, e.DeleteRule.Id, nil)
	case *tollgatev1.Change_PutLimit:
		named := m.tenant(e.PutLimit.Tenant).limit(e.PutLimit.Name)
		named.put(by, named.define(e.PutLimit))
	case *tollgatev1.Change_DeleteLimit:
		m.tenant(e.DeleteLimit.Tenant).limit(e.DeleteLimit.Name).put(by, nil)
	default:
		return false
	}
	return true
}

func expiry(t *timestamppb.Timestamp) int64 {
	if t == nil {
		return 0
	}
	return min(max(t.Seconds, 1), never/1_000_000_000) * 1e9
}

func (m *model) tenant(id string) *tenant {
	if m.tenants[id] == nil {
		asParent := types.NewEntityUIDSet(types.NewEntityUID("Tenant", types.String(id)))
		m.tenants[id] = &tenant{id: id, number: len(m.tenants), digest: record.DigestOf(id), asParent: asParent}
	}
	return m.tenants[id]
}

func (m *model) ruleSet(tenant string) *ruleSet {
	if tenant == "" {
		return &m.global
	}
	return &m.tenant(tenant).rules
}

func (m *model) profile(tenant string, names []string) profile {
	return profile{tenant: m.tenant(tenant), scopes: m.scopesNamed(names)}
}

func (m *model) scopesNamed(names []string) *scopes {
	joined := strings.Join(names, "\x00")
	if m.scopes[joined] == nil {
		var values []types.Value
		for _, name := range names {
			values = append(values, types.String(name))
		}
		set := types.NewSet(values...)
		m.scopes[joined] = &scopes{set, attributesOf(set, "")}
	}
	return m.scopes[joined]
}

func attributesOf(scopes types.Set, plan string) types.Record {
	return types.NewRecord(types.RecordMap{"scopes": scopes, "plan": types.String(plan)})
}

// touch gives a key a history, which begins with the initial data.
func (m *model) touch(index uint32) *key {
	if m.keys[index] == nil {
		k, initial := new(key), m.initial(index)
		k.profile.put(nil, initial.profile)
		k.expires.put(nil, initial.expires)
		k.revoked.put(nil, initial.revoked)
		m.keys[index] = k
	}
	return m.keys[index]
}

func (m *model) initial(index uint32) keyState {
	i := sort.Search(len(m.ranges), func(i int) bool { return m.ranges[i].last >= index })
	if i == len(m.ranges) || m.ranges[i].first > index {
		return keyState{}
	}
	return m.ranges[i].keyState
}

func (m *model) key(index uint32, w *world) keyState {
	if k := m.keys[index]; k != nil {
		return keyState{k.profile.at(w), k.expires.at(w), k.revoked.at(w)}
	}
	return m.initial(index)
}

func (m *model) attrs(c *record.Call) map[string]string {
	if c.Attrs >= record.MadeUp {
		return map[string]string{record.UserAttr: string(record.AppendUser(nil, c.Attrs))}
	}
	if int(c.Attrs) >= len(m.setup.Attrs) {
		return nil
	}
	return m.setup.Attrs[c.Attrs]
}

func (m *model) address(c *record.Call) types.IPAddr {
	if c.Address < record.MadeUp {
		return m.addresses[c.Address]
	}
	address := record.MadeUpAddress(c.Address)
	return types.IPAddr(netip.PrefixFrom(address, address.BitLen()))
}

func (m *model) path(c *record.Call) string {
	route := &m.setup.Routes[c.Route]
	return cmp.Or(route.Path, route.URI)
}

func (m *model) malformed(c *record.Call) bool {
	return m.setup.Routes[c.Route].Malformed || !m.address(c).Addr().IsValid() || c.Cost > math.MaxInt32
}
