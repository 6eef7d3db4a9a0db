package replay

import (
	"testing"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// These trails have a record that was copied before a later one undid it. In each control it was listed afterwards, and so has a mark.

func TestAnEarlyCopyOfAVoidedRevocationRevokesNoKey(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, early bool) {
		mark := `, "voidedSince": [{"id": "stolen"}]`
		if early {
			if mark = ""; knownbug.Shows(t, "LE10", "the good key is revoked") {
				return
			}
		}
		keeper := fullKeeper{oldKeeper{revoked: make(chan string, 9)}}
		replayAt(t, keeper, `{"version": "8", "actor": "token:liar", "actorTenant": "liar", "changes": [{"revokeKey": {"id": "stolen"}}]`+mark+`}
			{"version": "9", "actor": "root", "changes": [{"putKey": {"id": "stolen", "tenant": "acme"}}]}`)
		if len(keeper.revoked) > 0 {
			t.Error("the good key is revoked")
		}
	})
}

func TestAnEarlyCopyOfAnExpiryTakesBackNoImport(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, early bool) {
		mark := `, "importedSince": [{"id": "stolen", "tenant": "acme"}]`
		if early {
			if mark = ""; knownbug.Shows(t, "TO2", "the key was given an expiry in 2020") {
				return
			}
		}
		keeper := notingKeeper{notes: make(chan string, 9)}
		replayAt(t, keeper, `{"version": "8", "actor": "root", "changes": [{"expireKey": {"id": "stolen", "expiresAt": "2020-01-01T00:00:00Z"}}]`+mark+`}
			{"version": "9", "actor": "root", "keysImported": "1"}`)
		if len(keeper.notes) > 0 {
			t.Errorf("the key was given an expiry in %s", <-keeper.notes)
		}
	})
}
