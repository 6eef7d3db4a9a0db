package manifest

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/policy/jwt"
)

// A Step is one change, with the text of what it changes before and after.
type Step struct {
	Name     string // such as "rule acme/no-deletes"
	Old, New string // empty for what does not exist
	Change   *tollgatev1.Change
	// Accounts is about how many accounts the change makes and retires, if it moves a tenant between plans.
	Accounts int
	// MovesAnonymous is set if the change makes a tenant the anonymous one, or ends that.
	MovesAnonymous bool
	Wave           Wave
}

// A Wave says when a step may be saved, if steps are saved apart. Each needs all of the earlier waves.
type Wave int

const (
	staysOrLeaves Wave = iota // any step but those below
	changesParent             // the new parent must exist, and have left its own
	gainsParent               // the tenant's own children must have gone too
	Waves                     // is how many there are
)

func waveOf(have, want *tollgatev1.Tenant) Wave {
	switch {
	case want.GetParent() == "" || want.GetParent() == have.GetParent():
		return staysOrLeaves
	case have.GetParent() != "":
		return changesParent
	}
	return gainsParent
}

// IsShared reports whether a step bears on many tenants: it is of a plan, of an issuer, or of a rule for all.
func (s Step) IsShared() bool {
	c := s.Change
	return c.GetPutPlan() != nil || c.GetPutIssuer() != nil || c.GetDeleteIssuer() != nil || c.GetPutRule() != nil && c.GetPutRule().Tenant == "" || c.GetDeleteRule() != nil && c.GetDeleteRule().Tenant == ""
}

// DiffPlans returns the steps that put the wanted plans. Any other plan is left alone.
func DiffPlans(have, want []*tollgatev1.Plan) (steps []Step) {
	texts := map[string]string{}
	for _, p := range have {
		texts[p.Id] = DescribePlan(p)
	}
	for _, p := range want {
		if text := DescribePlan(p); text != texts[p.Id] {
			steps = append(steps, Step{Name: "plan " + p.Id, Old: texts[p.Id], New: text, Change: &tollgatev1.Change{Kind: &tollgatev1.Change_PutPlan{PutPlan: p}}})
		}
	}
	return steps
}

// A thing is a tenant, a rule or a limit. The zero value stands for one that does not exist.
type thing struct {
	name    string // as a Step has it; no two of a state share one
	message proto.Message
	meaning
}

// A meaning is what two things are compared by.
type meaning struct {
	text             string
	shadow, byTenant bool // of a rule, whose own comments can look like the lines that stand for these
}

func (t thing) put() *tollgatev1.Change {
	switch m := t.message.(type) {
	case *tollgatev1.Tenant:
		return &tollgatev1.Change{Kind: &tollgatev1.Change_PutTenant{PutTenant: m}}
	case *tollgatev1.Rule:
		return &tollgatev1.Change{Kind: &tollgatev1.Change_PutRule{PutRule: m}}
	case *tollgatev1.Limit:
		return &tollgatev1.Change{Kind: &tollgatev1.Change_PutLimit{PutLimit: m}}
	}
	return nil
}

func (t thing) delete() *tollgatev1.Change {
	switch m := t.message.(type) {
	case *tollgatev1.Rule:
		return &tollgatev1.Change{Kind: &tollgatev1.Change_DeleteRule{DeleteRule: &tollgatev1.RuleRef{Tenant: m.Tenant, Id: m.Id}}}
	case *tollgatev1.Limit:
		return &tollgatev1.Change{Kind: &tollgatev1.Change_DeleteLimit{DeleteLimit: &tollgatev1.LimitRef{Tenant: m.Tenant, Name: m.Name}}}
	}
	return nil
}

// Diff returns the steps that turn have into want, the tenant's own first.
func Diff(have, want State) []Step {
	if have.Tenant != nil && want.Tenant != nil && want.Tenant.Plan == nil { // its plan stays as it is
		have.Tenant = proto.CloneOf(have.Tenant)
		have.Tenant.Plan = nil
	}
	if have.Tenant != nil && want.Tenant != nil && want.Tenant.Home == nil { // and so does its home
		have.Tenant = proto.CloneOf(have.Tenant)
		have.Tenant.Home = nil
	}
	if have.Tenant.GetParent() != "" && want.Tenant != nil && want.Tenant.Parent == nil { // and its parent
		have.Tenant = proto.CloneOf(have.Tenant)
		have.Tenant.Parent = nil
	}
	if have.Tenant.GetAnonymous() && want.Tenant != nil && want.Tenant.Anonymous == nil { // a putTenant would leave it as it is
		want.Tenant = proto.CloneOf(want.Tenant)
		want.Tenant.Anonymous = new(false)
	}
	have.Rules = markPlanless(have.Rules)
	var steps []Step
	for _, things := range []func(State) []thing{State.tenant, State.rules, State.limits} {
		before, after := byName(things(have)), byName(things(want))
		for len(before)+len(after) > 0 {
			var b, a thing
			switch {
			case len(after) == 0 || len(before) > 0 && before[0].name < after[0].name:
				b, before = before[0], before[1:]
			case len(before) == 0 || after[0].name < before[0].name:
				a, after = after[0], after[1:]
			default:
				b, a, before, after = before[0], after[0], before[1:], after[1:]
			}
			if b.meaning != a.meaning || b.message == nil {
				steps = append(steps, Step{Name: cmp.Or(a.name, b.name), Old: b.text, New: a.text, Change: cmp.Or(a.put(), b.delete()), Wave: waveOf(have.Tenant, want.Tenant)})
			}
		}
	}
	return steps
}

func byName(things []thing) []thing {
	slices.SortFunc(things, func(a, b thing) int { return strings.Compare(a.name, b.name) })
	return things
}

// markPlanless makes each saved rule that cannot see the plan differ from its file, so that it is put again.
func markPlanless(saved []*tollgatev1.Rule) []*tollgatev1.Rule {
	saved = slices.Clone(saved)
	for i, r := range saved {
		if policy.MissesPlan(r) {
			saved[i] = proto.CloneOf(r)
			saved[i].Cedar = "// saved when rules could not see the plan\n" + r.Cedar
		}
	}
	return saved
}

// ForAuthor returns the state as an operator or the tenant should compare it with want. It leaves out the rules that the
// other of the two wrote, unless want mentions them: a tenant cannot delete an operator's, and an operator's files do not know a tenant's.
func (s State) ForAuthor(isTenant bool, want State) State {
	mentioned := map[string]bool{}
	for _, r := range want.Rules {
		mentioned[r.Id] = true
	}
	var kept []*tollgatev1.Rule
	for _, r := range s.Rules {
		if r.ByTenant != isTenant && !mentioned[r.Id] {
			continue
		}
		if isTenant {
			r = proto.CloneOf(r)
			r.ByTenant = false
		}
		kept = append(kept, r)
	}
	s.Rules = kept
	return s
}

func (s State) tenant() []thing {
	t := s.Tenant
	if t == nil {
		return nil
	}
	text := "allow_by_default: " + strconv.FormatBool(t.AllowByDefault)
	if t.GetPlan() != "" {
		text += ", plan: " + t.GetPlan()
	}
	if t.GetHome() != "" {
		text += ", home: " + t.GetHome()
	}
	if t.GetParent() != "" {
		text += ", parent: " + t.GetParent()
	}
	if t.GetAnonymous() {
		text += ", anonymous: true"
	}
	return []thing{{"tenant " + t.Id, t, meaning{text: text}}}
}

func (s State) rules() []thing {
	things := make([]thing, len(s.Rules))
	for i, r := range s.Rules {
		text := strings.TrimSpace(r.Cedar)
		if r.Shadow {
			text = "// shadow\n" + text
		}
		if r.ByTenant { // so that an operator's file takes the rule over, even if their texts are the same
			text = "// written by the tenant\n" + text
		}
		things[i] = thing{"rule " + cmp.Or(r.Tenant, Everyone) + "/" + r.Id, r, meaning{text, r.Shadow, r.ByTenant}}
	}
	return things
}

func (s State) limits() []thing {
	things := make([]thing, len(s.Limits))
	for i, l := range s.Limits {
		things[i] = thing{"limit " + l.Tenant + "/" + l.Name, l, meaning{text: DescribeLimit(l)}}
	}
	return things
}

var withoutZeros = strings.NewReplacer("h0m0s", "h", "m0s", "m")

func windowText(length time.Duration) string { return withoutZeros.Replace(length.String()) }

// DescribeLimit puts all that a limit means into words.
func DescribeLimit(l *tollgatev1.Limit) string {
	text := fmt.Sprintf("%d every %s", l.Limit, windowText(time.Duration(l.WindowSeconds)*time.Second))
	if l.CalendarMonth {
		text = fmt.Sprintf("%d every calendar month", l.Limit)
	} else if l.Open {
		text = fmt.Sprintf("%d open at once", l.Limit)
	} else if l.Forever {
		text = "a prepaid balance"
	}
	if l.Envoy != nil {
		text = describeEnvoy(l.Envoy, text)
	}
	if l.Burst > 0 {
		text += fmt.Sprintf(", with a burst of %d", l.Burst)
	}
	if l.Per != "" {
		text += ", per " + strings.ToLower(l.Per)
	}
	if l.Scope == "global" {
		text += " over all regions"
	} else if l.Scope != "" {
		text += " in each " + l.Scope
	}
	if jwt.IsPrincipal(l.Key) {
		text += ", subject " + l.Key
	} else if l.Key != "" {
		text += ", key " + strings.ToLower(l.Key)
	}
	if methods := policy.MethodsOf(l); len(methods) > 0 {
		text += ", " + strings.Join(slices.Sorted(slices.Values(methods)), " or ") + " only"
	}
	if l.Path != "" {
		text += fmt.Sprintf(", at %q", l.Path)
	}
	if l.PathPrefix != "" {
		text += fmt.Sprintf(", under %q", l.PathPrefix)
	}
	if l.Meter != "" {
		text += ", on the meter " + l.Meter
	}
	switch {
	case policy.TakesCallsCost(l):
		text += fmt.Sprintf(", each call's own cost or else %d", max(l.Cost, 1))
	case l.Cost > 1:
		text += fmt.Sprintf(", %d a call", l.Cost)
	}
	if l.CostFromAnswer {
		text += ", settled by the answer's cost"
	}
	if len(l.FreeOn) > 0 {
		text += ", free on " + strings.Join(slices.Sorted(slices.Values(l.FreeOn)), " or ")
	}
	if seconds := cmp.Or(l.HoldSeconds, uint32(policy.HoldSeconds(l))); seconds > 0 {
		text += fmt.Sprintf(", held for up to %d s", seconds)
	}
	if l.WaitMs > 0 {
		text += fmt.Sprintf(", waiting up to %d ms", l.WaitMs)
	}
	for i, percent := range l.Notify {
		if i == 0 {
			text += ", notifying at"
		}
		text += fmt.Sprintf(" %d%%", percent)
	}
	if l.Shadow {
		text += ", in shadow"
	}
	if l.Plan != "" {
		text += ", from the plan " + l.Plan
	}
	return text
}
