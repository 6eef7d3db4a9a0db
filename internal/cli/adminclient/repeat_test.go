package adminclient

import (
	"testing"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

func TestOnlyAWriteThatHasAnIDOrAddsNothingIsRepeated(t *testing.T) {
	for request, want := range map[any]bool{
		&tollgatev1.ApplyRequest{Id: "a"}:                        true,
		&tollgatev1.ApplyRequest{}:                               false,
		&tollgatev1.UndoRequest{Version: 1}:                      false,
		&tollgatev1.ReopenLimitsRequest{FromZero: true, Id: "a"}: true,
		&tollgatev1.ReopenLimitsRequest{FromZero: true}:          false,
		&tollgatev1.RevokeTokenRequest{Name: "a"}:                true,
		&tollgatev1.BackupRequest{}:                              false, // as for any that is not listed
	} {
		if got := mayRepeat(request); got != want {
			t.Errorf("%T {%v} is repeated: %v", request, request, got)
		}
	}
}
