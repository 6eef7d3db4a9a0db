package policy

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// WarnOfLimits warns of the limits among some changes, a plan's too, that are likely to miss what their author means.
func (f *Findings) WarnOfLimits(changes []*tollgatev1.Change) {
	for i, c := range changes {
		if l := c.GetPutLimit(); l != nil {
			for _, doubt := range doubtLimit(l) {
				f.Warn("changes[%d].putLimit %q: %s", i, l.Name, doubt)
			}
		}
		plan := c.GetPutPlan()
		for j, l := range plan.GetLimits() {
			for _, doubt := range append(doubtLimit(l), DoubtLimitName(l.GetName(), plan.Limits[:j])...) {
				f.Warn("changes[%d].putPlan %q: limit %q: %s", i, plan.Id, l.GetName(), doubt)
			}
		}
	}
}

// routeSyntax matches how routers write the parts of a path that vary: /a/*, /a/{id}, /a/:id, /a/<id>, /a/[0-9]+ and /a$.
var routeSyntax = regexp.MustCompile(`[*{<[(]|/:|\$$`)

func doubtLimit(l *tollgatev1.Limit) (doubts []string) {
	if l.GetEnvoy() != nil {
		return nil // it can have none of these options
	}
	if slices.Equal(MethodsOf(l), []string{"CONNECT"}) {
		doubts = append(doubts, "it charges no call, since CONNECT is always refused")
	}
	if prefix := l.GetPathPrefix(); routeSyntax.MatchString(prefix) {
		doubts = append(doubts, fmt.Sprintf("a path prefix is not a pattern, so it charges only paths that begin with the very text %q: end it before the part that varies, or write a path in its place", prefix))
	} else if strings.HasSuffix(prefix, " ") {
		doubts = append(doubts, "its path prefix ends in a space, so it charges only paths that have one there")
	}
	if path := l.GetPath(); routeSyntax.MatchString(strings.ReplaceAll(path, "*", "")) {
		doubts = append(doubts, fmt.Sprintf("only * and ** vary in a path, so the rest of %q is taken as it is written: put * for each segment that varies", path))
	} else if strings.HasSuffix(path, " ") {
		doubts = append(doubts, "its path ends in a space, so it charges only paths that have one there")
	}
	if isWindow := l.GetBurst() == 0; isWindow && !TakesCallsCost(l) && l.GetLimit() > 0 && uint64(l.GetCost()) > l.GetLimit() {
		doubts = append(doubts, fmt.Sprintf("it refuses every call, since one costs %d and a window has %d", l.GetCost(), l.GetLimit()))
	}
	if l.GetCostFromAnswer() && l.GetCost() == 0 && !TakesCallsCost(l) {
		doubts = append(doubts, "a call holds only 1 unit until it is settled, so many at once can pass the limit by far: give it a cost near that of a usual call")
	}
	if l.GetPer() != "" && !IsGlobal(l) && l.GetBurst() == 0 && l.GetWindowSeconds() > 60 && !l.GetShadow() {
		doubts = append(doubts, "a region's loss of power can refuse all of its subjects until the window ends: a bucket would go on refilling, so consider a burst")
	}
	return doubts
}

// DoubtLimitName warns of a name that differs only in case from that of another limit on the same calls.
func DoubtLimitName(name string, others []*tollgatev1.Limit) []string {
	i := slices.IndexFunc(others, func(l *tollgatev1.Limit) bool { return l.GetName() != name && strings.EqualFold(l.GetName(), name) })
	if i < 0 {
		return nil
	}
	return []string{fmt.Sprintf("it does not replace the limit %q, whose name differs only in case: both apply, and a client may take them for one", others[i].GetName())}
}
