package replica

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

func TestALateChangeOfMembersUndoesNoLaterOne(t *testing.T) {
	add := func(name, address string) *nodev1.Proposal {
		return &nodev1.Proposal{Kind: &nodev1.Proposal_Add{Add: &nodev1.Member{Name: name, Address: address}}}
	}
	promote := func(name string) *nodev1.Proposal {
		return &nodev1.Proposal{Kind: &nodev1.Proposal_Promote{Promote: name}}
	}
	remove := func(name string) *nodev1.Proposal {
		return &nodev1.Proposal{Kind: &nodev1.Proposal_Remove{Remove: name}, Remembers: true}
	}
	voter := find(founders(), func(m *nodev1.Member) bool { return m.Voter && region(m.Name) == region(standby) }).Name
	for name, c := range map[string]struct {
		late, later *nodev1.Proposal
		want        error
	}{
		"an addition after a removal":          {add(standby, "old:1"), remove(standby), ErrOvertaken},
		"a move after another":                 {add(standby, "old:1"), add(standby, "new:1"), ErrOvertaken},
		"a removal after an addition":          {remove(standby), add(standby, "new:1"), ErrOvertaken},
		"a promotion after it was called off":  {promote(standby), promote(voter), ErrOvertaken},
		"an addition after another keeper's":   {add("z/one", "one:1"), add("z/two", "two:1"), nil},
		"a removal after its voter has moved":  {remove(standby), add(voter, "new:1"), nil},
		"a promotion after another's addition": {promote(standby), add(region(standby)+"/third", "new:1"), nil},
	} {
		at, _ := placeAt(Genesis(history, EntryID{1, 2}, founders()))
		at.take(&nodev1.Proposal{Member: standby, Kind: &nodev1.Proposal_Begin{Begin: 5}})
		at.take(&nodev1.Proposal{Member: voter, Kind: &nodev1.Proposal_Begin{Begin: 6}})
		try := func(p *nodev1.Proposal, version, since uint64) error {
			p.Order = &nodev1.MemberOrder{Version: version, UnchangedSince: since}
			return at.changeMembersInOrder(p)
		}
		if err := try(c.later, 20, 10); err != nil {
			t.Fatalf("%s: the later change: %v", name, err)
		}
		before := proto.Clone(at.Position)
		if err := try(c.late, 30, 10); !errors.Is(err, c.want) || (err != nil) != proto.Equal(before, at.Position) {
			t.Errorf("%s: got %v; want %v, and a change only without that", name, err, c.want)
		}
		if err := try(c.late, 40, 30); err != nil {
			t.Errorf("%s: once the operator has seen the later change: %v", name, err)
		}
	}
}
