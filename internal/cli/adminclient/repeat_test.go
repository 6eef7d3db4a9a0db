package adminclient

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

func TestOnlyAWriteThatHasAnIDOrAddsNothingIsRepeated(t *testing.T) {
	for request, want := range map[any]bool{
		&tollgatev1.ApplyRequest{Id: "a"}:                        true,
		&tollgatev1.ApplyRequest{}:                               false,
		&tollgatev1.UndoRequest{Version: 1}:                      false,
		&tollgatev1.ReopenLimitsRequest{FromZero: true, Id: "a"}: true,
		&tollgatev1.ReopenLimitsRequest{FromZero: true}:          false,
		&tollgatev1.RevokeTokenRequest{Name: "a"}:                false,
		&tollgatev1.PutRegionRequest{Name: "a"}:                  false,
		&tollgatev1.PromoteMemberRequest{Name: "a/b"}:            false,
		&tollgatev1.BackupRequest{}:                              false, // as for any that is not listed
	} {
		if got := mayRepeat(request); got != want {
			t.Errorf("%T {%v} is repeated: %v", request, request, got)
		}
	}
}

// A currentKeeper answers the read by which a client finds one.
type currentKeeper struct{ API }

func (currentKeeper) ListPlans(context.Context, *connect.Request[tollgatev1.ListPlansRequest]) (*connect.Response[tollgatev1.ListPlansResponse], error) {
	return connect.NewResponse(new(tollgatev1.ListPlansResponse)), nil
}

// If a second try were saved, the operator would go on to create another token of that name, and the first try could end it.
func TestARevocationIsNotCalledSavedWhileATryMayYetArrive(t *testing.T) {
	for first, mayArrive := range map[error]bool{
		connect.NewError(connect.CodeDeadlineExceeded, context.DeadlineExceeded):                      true,
		connect.NewError(connect.CodeUnavailable, errors.New("503 from a proxy")):                     true,
		connect.NewWireError(connect.CodeUnavailable, errors.New("the outcome is unknown, because")):  true,
		connect.NewWireError(connect.CodeUnavailable, errors.New("a/k has too many changes waiting")): false,
	} {
		c, tries := &Client{timeout: time.Minute, keepers: []API{currentKeeper{}}}, 0
		_, err := Write(t.Context(), c, func(API, context.Context, *connect.Request[tollgatev1.RevokeTokenRequest]) (*connect.Response[tollgatev1.RevokeTokenResponse], error) {
			if tries++; tries == 1 {
				return nil, first
			}
			return connect.NewResponse(new(tollgatev1.RevokeTokenResponse)), nil
		}, &tollgatev1.RevokeTokenRequest{Name: "ci"})
		if IsUnknown(err) != mayArrive || (tries == 1) != mayArrive {
			t.Errorf("after %q and %d tries, the revocation got %v", first, tries, err)
		}
	}
}

func TestARevocationSaysAsOfWhenItIsMeant(t *testing.T) {
	c := &Client{timeout: time.Minute, keepers: []API{currentKeeper{}}}
	var conditional []bool
	_, err := Write(t.Context(), c, func(_ API, _ context.Context, r *connect.Request[tollgatev1.RevokeTokenRequest]) (*connect.Response[tollgatev1.RevokeTokenResponse], error) {
		conditional = append(conditional, r.Msg.IfUnchangedSince != nil)
		return connect.NewResponse(new(tollgatev1.RevokeTokenResponse)), nil
	}, &tollgatev1.RevokeTokenRequest{Name: "ci"})
	if err != nil || !slices.Equal(conditional, []bool{true}) {
		t.Errorf("it got %v; its tries had a condition: %v", err, conditional)
	}
}
