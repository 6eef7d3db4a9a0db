package store

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate/tollgate/api/apikey"
	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// A keeper of 0.2.0 takes a voiding in format 9, which this release would refuse. In the control it comes after the upgrade.
func TestAVoidingFromBeforeFormat10GivesNoKeyBackToItsRevoker(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, early bool) {
		if early && knownbug.Shows(t, "OP6c", "the key works for the tenant that revoked it") {
			return
		}
		const putKey = `{"putKey":{"id":%q,"tenant":%q,"sha256":%q}}`
		r, key := open(t, vfs.NewMem()), apikey.ID("the key")
		liar, root := &nodev1.Author{Actor: "token:liar", Tenant: "liar"}, &nodev1.Author{Actor: "root"}
		if early {
			r.setFormat(9)
		}
		r.saves(putTenant("acme"))
		r.saves(putTenant("liar"))
		r.saves(by(liar, edit("", putKey, key, "liar", key+strings.Repeat("0", 32))))
		r.saves(by(liar, edit("", `{"revokeKey":{"id":%q}}`, key)))
		voiding := r.saves(by(root, edit("", putKey, key, "acme", apikey.SHA256("the key"))))
		if early {
			r.saves(&nodev1.Command{Kind: &nodev1.Command_RaiseFormat{RaiseFormat: 10}})
		}
		if undo, refusal := r.undo(voiding.Version); refusal == nil {
			r.do(by(root, undo))
		}
		r.view(func(v *View) {
			id, _ := ParseID(key)
			if info := v.Key(id); info.Key.Tenant == "liar" && !info.Revoked {
				t.Error("the key works for the tenant that revoked it")
			}
		})
	})
}
