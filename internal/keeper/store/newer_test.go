package store

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/replog"
	"github.com/tollgate/tollgate/internal/sys/release"
	"github.com/tollgate/tollgate/internal/wire/known"
)

// newer adds a field that only a later release would know.
func newer[M proto.Message](m M) M {
	m.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 999, protowire.BytesType), nil))
	return m
}

func TestACommandFromANewerReleaseStopsTheKeeper(t *testing.T) {
	newChange, newField := putTenant("b"), putTenant("b")
	newChange.GetEdit().Changes = append(newChange.GetEdit().Changes, newer(new(tollgatev1.Change)))
	newer(newField.GetEdit().Changes[0].GetPutTenant())
	newRole := &nodev1.NewToken{Hash: id(1), Token: &tollgatev1.Token{Name: "t", Role: 999}}

	for name, c := range map[string]*nodev1.Command{
		"a kind of command":   newer(new(nodev1.Command)),
		"a kind of change":    newChange,
		"a field of a change": newField,
		"a field of a batch":  sessionBatch(newer(session(1, 1, epoch)), nil),
		"a format":            {Kind: &nodev1.Command_RaiseFormat{RaiseFormat: release.Format + 1}},
		"a role":              {Kind: &nodev1.Command_CreateToken{CreateToken: newRole}},
	} {
		t.Run(name, func(t *testing.T) {
			r := open(t, vfs.NewMem())
			r.saves(putTenant("a"))
			before, entries := r.dump(), []replog.Entry{r.entry(c), r.entry(putTenant("later"))}
			_, err := r.Apply(entries, &nodev1.Position{History: history, Index: r.index})
			if !errors.Is(err, known.ErrUnknown) {
				t.Errorf("applying it ended with %v", err)
			}
			if _, version := r.Tail().Latest(); version != 1 || !bytes.Equal(r.dump(), before) {
				t.Errorf("the state moved on, to version %d", version)
			}
		})
	}
}

// A keeper that stopped at such a command must not get past it by way of a snapshot.
func TestASnapshotFromANewerReleaseIsNotStaged(t *testing.T) {
	from := open(t, vfs.NewMem())
	from.saves(putTenant("a"))
	rule, _ := proto.Marshal(&tollgatev1.Change{Kind: &tollgatev1.Change_PutRule{PutRule: newer(&tollgatev1.Rule{Tenant: "a", Id: "r"})}})
	must(t, from.db.Set(rules.named("a", "r"), append(number(from.index), rule...), pebble.NoSync))
	if _, err := open(t, vfs.NewMem()).StageSnapshot(bytes.NewReader(from.dump())); !errors.Is(err, known.ErrUnknown) {
		t.Errorf("staging it ended with %v", err)
	}
}

// This fails when a kind is added to the protobuf files and not to the store.
func TestEveryKindOfCommandAndChangeIsApplied(t *testing.T) {
	r := open(t, vfs.NewMem())
	for _, c := range everyKind(new(nodev1.Command)) {
		r.do(c)
	}
	for _, c := range everyKind(new(tollgatev1.Change)) {
		txn := r.begin()
		if txn.writeChange("", c, new(nodev1.Update)); errors.Is(txn.err, known.ErrUnknown) {
			t.Error(txn.err)
		}
		txn.batch.Close()
	}
}

// everyKind returns a message for each case of its oneof.
func everyKind[M proto.Message](empty M) (all []M) {
	kinds := empty.ProtoReflect().Descriptor().Oneofs().ByName("kind").Fields()
	for i := range kinds.Len() {
		m := empty.ProtoReflect().New()
		m.Set(kinds.Get(i), m.NewField(kinds.Get(i)))
		all = append(all, m.Interface().(M))
	}
	return all
}
