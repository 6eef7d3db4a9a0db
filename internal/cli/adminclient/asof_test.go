package adminclient

import (
	"testing"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

func TestEachChangeOfMembersSaysAsOfWhenItIsMeant(t *testing.T) {
	for _, r := range []interface{ GetIfUnchangedSince() uint64 }{
		asOf(&tollgatev1.AddMemberRequest{}, 7), asOf(&tollgatev1.PromoteMemberRequest{}, 7), asOf(&tollgatev1.RemoveMemberRequest{}, 7), asOf(&tollgatev1.PutRegionRequest{}, 7),
	} {
		if r.GetIfUnchangedSince() != 7 {
			t.Errorf("%T has no condition", r)
		}
	}
	if edit := asOf(&tollgatev1.ApplyRequest{}, 7); edit.IfUnchangedSince != nil {
		t.Error("an edit is given a condition that its maker did not set")
	}
}
