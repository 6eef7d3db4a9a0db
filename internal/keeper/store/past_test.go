package store

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// anyEdit draws a few changes among so few names that they often meet. Some names are prefixes of others.
func anyEdit(t *rapid.T) *nodev1.Command {
	changes := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) string {
		n := rapid.IntRange(1, 3).Draw(t, "n")
		return strings.NewReplacer("#", fmt.Sprint(n), "BOOL", fmt.Sprint(n == 1), "NAME", rapid.SampledFrom([]string{"x", "xx"}).Draw(t, "name"),
			"KEY", hexID(rapid.IntRange(1, 2).Draw(t, "key"))).Replace(rapid.SampledFrom(someChanges).Draw(t, "change"))
	}), 1, 4).Draw(t, "changes")
	return edit("", "%s", strings.Join(changes, ","))
}

var someChanges = []string{
	`{"putTenant":{"id":"a","allowByDefault":BOOL}}`, `{"suspendTenant":{"id":"a"}}`, `{"resumeTenant":{"id":"a"}}`,
	`{"putRule":{"tenant":"a","id":"NAME","cedar":"#"}}`, `{"deleteRule":{"tenant":"a","id":"NAME"}}`,
	`{"putRule":{"id":"NAME","cedar":"#"}}`, `{"deleteRule":{"id":"NAME"}}`,
	`{"putLimit":{"tenant":"a","name":"NAME","limit":#,"windowSeconds":#}}`, `{"deleteLimit":{"tenant":"a","name":"NAME"}}`,
	`{"putKey":{"id":"KEY","tenant":"a","scopes":["#"],"name":"NAME"}}`, `{"expireKey":{"id":"KEY","expiresAt":"204#-01-01T00:00:00Z"}}`,
	`{"putPlan":{"id":"NAME","limits":[{"name":"x","limit":#,"windowSeconds":#}]}}`, `{"deletePlan":{"id":"NAME"}}`,
	`{"putTenant":{"id":"a","plan":"NAME"}}`, `{"putTenant":{"id":"a","plan":""}}`,
	`{"reserveScope":{"scope":"NAME"}}`, `{"releaseScope":{"scope":"NAME"}}`,
}

// withKeys returns a store in which the tenant and the keys that anyEdit names exist, one of them only by an import.
func withKeys(t tester) *rig {
	r := open(t, vfs.NewMem())
	r.saves(keyed(`{"putTenant":{"id":"a"}}, {"putKey":{"id":"K1","tenant":"a"}}`))
	batch := importing("i", "a", 2, 3)
	batch.GetImport().Offset = 0
	r.saves(batch)
	return r
}

// policyNow reads everything that anyEdit can change, through the lists and not through the past.
func (r *rig) policyNow() map[Thing]*tollgatev1.Change {
	all, page := map[Thing]*tollgatev1.Change{}, Page{Size: 100}
	add := func(c *tollgatev1.Change) { all[ThingOf(c)] = c }
	r.view(func(v *View) {
		add(&tollgatev1.Change{Kind: &tollgatev1.Change_PutTenant{PutTenant: v.Tenant("a")}})
		rules, _ := v.Rules(nil, page)
		for _, rule := range rules {
			add(&tollgatev1.Change{Kind: &tollgatev1.Change_PutRule{PutRule: rule}})
		}
		limits, _ := v.Limits("", page)
		for _, limit := range limits {
			if limit.Plan == "" {
				add(&tollgatev1.Change{Kind: &tollgatev1.Change_PutLimit{PutLimit: limit}})
			}
		}
		plans, _ := v.Plans(page)
		for _, info := range plans {
			add(&tollgatev1.Change{Kind: &tollgatev1.Change_PutPlan{PutPlan: info.Plan}})
		}
		keys, _ := v.Keys("a", page)
		for _, key := range keys {
			add(&tollgatev1.Change{Kind: &tollgatev1.Change_PutKey{PutKey: key.Key}})
		}
		for _, scope := range v.ReservedScopes() {
			add(&tollgatev1.Change{Kind: &tollgatev1.Change_ReserveScope{ReserveScope: &tollgatev1.ScopeRef{Scope: scope}}})
		}
	})
	return all
}

func TestThePastIsWhatThePolicyWas(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		r, things := withKeys(t), map[Thing]*tollgatev1.Change{}
		then := map[uint64]map[Thing]*tollgatev1.Change{r.index: r.policyNow()}
		for range rapid.IntRange(1, 10).Draw(t, "edits") {
			if r.do(anyEdit(t)).Refusal == nil {
				then[r.index] = r.policyNow()
				maps.Copy(things, then[r.index])
			}
		}
		r.view(func(v *View) {
			for version, policy := range then {
				for thing := range things {
					if got := v.At(thing, version); !proto.Equal(got.Put, policy[thing]) {
						t.Fatalf("at version %d, %s was %v, and the past says %v", version, thing, policy[thing], got.Put)
					}
				}
			}
		})
	})
}

// undo returns the command that reverses a version, as of now.
func (r *rig) undo(version uint64) (c *nodev1.Command, refusal *Refusal) {
	e := &nodev1.Edit{Undoes: version}
	r.view(func(v *View) { e.Changes, _, refusal = v.Reverse(version) })
	return &nodev1.Command{Kind: &nodev1.Command_Edit{Edit: e}}, refusal
}

func samePolicy(a, b map[Thing]*tollgatev1.Change) bool {
	return maps.EqualFunc(a, b, func(a, b *tollgatev1.Change) bool { return proto.Equal(a, b) })
}

func TestAnUndoPutsBackWhatWasThere(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		r := withKeys(t)
		for range rapid.IntRange(0, 5).Draw(t, "edits") {
			r.do(anyEdit(t))
		}
		before := r.policyNow()
		if r.do(anyEdit(t)).Refusal != nil {
			t.Skip()
		}
		if undo, refusal := r.undo(r.index); refusal == nil {
			r.saves(undo)
		}
		if now := r.policyNow(); !samePolicy(before, now) {
			t.Fatalf("before: %v\nnow: %v", before, now)
		}
	})
}

// The reverse is worked out first, as by a keeper whose proposal another's overtakes.
func TestAnUndoIsRefusedInTheLogIfALaterChangeTouchedItsThings(t *testing.T) {
	var padding string
	for n := range attributedChanges {
		padding += fmt.Sprintf(`{"putTenant":{"id":"t%d"}},`, n)
	}
	for name, later := range map[string]*nodev1.Command{
		"the same rule, unchanged":   keyed(`{"putRule":{"tenant":"a","id":"r","cedar":"1"}}`),
		"put and deleted again":      keyed(`{"putLimit":{"tenant":"a","name":"l","windowSeconds":1}}, {"deleteLimit":{"tenant":"a","name":"l"}}`),
		"the key, by a large edit":   keyed(padding + `{"putKey":{"id":"K1","tenant":"a"}}`),
		"the key, by another import": importing("j", "a", 0, 2),
	} {
		r := withKeys(t)
		r.saves(keyed(`{"putLimit":{"tenant":"a","name":"l","windowSeconds":1}}`))
		version := r.saves(keyed(`{"putRule":{"tenant":"a","id":"r","cedar":"1"}}, {"deleteLimit":{"tenant":"a","name":"l"}}, {"putKey":{"id":"K1","tenant":"a","scopes":["s"]}}`)).Version
		undo, _ := r.undo(version)
		r.saves(later)
		before := r.policyNow()
		if got := r.do(undo).Refusal; got == nil || got.Kind != Precondition || !samePolicy(before, r.policyNow()) {
			t.Errorf("%s: got %v", name, got)
		}
	}

	r := withKeys(t)
	if _, refusal := r.undo(r.saves(keyed(padding + `{"putKey":{"id":"K1","tenant":"a","scopes":["s"]}}`)).Version); refusal == nil {
		t.Error("an edit that did not read its key has a reverse")
	}
}

func TestAnUndoLeavesARevocation(t *testing.T) {
	r := withKeys(t)
	undo, _ := r.undo(r.saves(keyed(`{"putKey":{"id":"K1","tenant":"a","scopes":["s"]}}, {"revokeKey":{"id":"K1"}}`)).Version)
	if r.saves(undo); !r.key(1).Revoked || len(r.key(1).Key.Scopes) > 0 {
		t.Errorf("the key is %v", r.key(1))
	}
}

func TestAnUndoIsRefusedAfterAnImportThatLeftItsKeyAsItWas(t *testing.T) {
	r := withKeys(t)
	r.saves(keyed(`{"putKey":{"id":"K1","tenant":"a","scopes":["admin"]}}`))
	undo, _ := r.undo(r.saves(keyed(`{"putKey":{"id":"K1","tenant":"a"}}`)).Version)
	r.saves(importing("j", "a", 0, 2))
	if got := r.do(undo).Refusal; got == nil || got.Kind != Precondition {
		t.Errorf("got %v", got)
	}
	// An edit after the import can be undone again.
	undo, _ = r.undo(r.saves(keyed(`{"putKey":{"id":"K1","tenant":"a","scopes":["s"]}}`)).Version)
	r.saves(undo)
}

func TestAnUndoIsRefusedAfterADeletionWhoseRecordWasDropped(t *testing.T) {
	r := withKeys(t)
	r.saves(keyed(`{"putRule":{"tenant":"a","id":"r","cedar":"1"}}`))
	undo, _ := r.undo(r.saves(keyed(`{"putRule":{"tenant":"a","id":"r","cedar":"2"}}`)).Version)
	deletion := r.saves(keyed(`{"deleteRule":{"tenant":"a","id":"r"}}`)).Version
	for _, row := range [][]byte{RuleThing("a", "r").pastRow(deletion), audit.row(number(deletion))} { // as trimAudit does
		must(t, r.db.Delete(row, pebble.NoSync))
	}
	if got := r.do(undo).Refusal; got == nil || got.Kind != Precondition {
		t.Errorf("got %v", got)
	}
}

// No change takes a former id from a key, so an undo would leave it the other key's permits.
func TestAnEditThatMadeAnOlderKeyInheritIsNotCalledUndone(t *testing.T) {
	const rule = `{"putRule":{"tenant":"a","id":"r","cedar":"permit (principal == Key::\"K1\", action, resource);"}}`
	const older, rotation = `{"putKey":{"id":"K5","tenant":"a"}}`, `{"putKey":{"id":"K5","tenant":"a","name":"n","replaces":"K1"}}`
	var padding string // after which an edit saves no past of a key
	for n := range attributedChanges {
		padding += fmt.Sprintf(`{"putTenant":{"id":"t%d"}},`, n)
	}
	for name, c := range map[string]struct {
		before, edit, unread, later string
		refused                     bool
	}{
		"it inherits":               {before: rule + "," + older, edit: rotation, refused: true},
		"an imported key inherits":  {before: rule, edit: `{"putKey":{"id":"K2","tenant":"a","replaces":"K1"}}`, refused: true},
		"it is new":                 {before: rule, edit: rotation},
		"nothing names the other":   {before: older, edit: rotation},
		"it had inherited before":   {before: rule + "," + rotation, edit: rotation},
		"it inherits only later":    {before: older, edit: rotation, later: rule + "," + rotation},
		"later, after a large edit": {before: older, edit: rotation, unread: padding + older, later: rule + "," + rotation},
	} {
		r := withKeys(t)
		r.saves(keyed(c.before))
		version := r.saves(keyed(c.edit)).Version
		if c.unread != "" {
			r.saves(keyed(c.unread))
		}
		if c.later != "" { // a request that is sent again must get the same reverse
			r.saves(keyed(c.later))
		}
		if _, refusal := r.undo(version); (refusal != nil) != c.refused {
			t.Errorf("%s: the refusal is %v", name, refusal)
		}
	}
}
