package store

import (
	"strings"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// This file remembers what an operator's files made, so that `tollgate apply --prune` removes nothing else.

// fileable reports whether a change puts or deletes something that a file can describe, and which.
func fileable(c *tollgatev1.Change) (isPut, isDeletion bool) {
	switch c.GetKind().(type) {
	case *tollgatev1.Change_PutTenant, *tollgatev1.Change_PutRule, *tollgatev1.Change_PutLimit, *tollgatev1.Change_PutPlan, *tollgatev1.Change_PutIssuer:
		return true, false
	case *tollgatev1.Change_DeleteRule, *tollgatev1.Change_DeleteLimit, *tollgatev1.Change_DeletePlan, *tollgatev1.Change_DeleteIssuer:
		return false, true
	}
	return false, false
}

func (t *txn) markFiled(changes []*tollgatev1.Change, fromFiles bool) {
	for _, c := range changes {
		if isPut, isDeletion := fileable(c); isPut && fromFiles {
			t.check(t.batch.Set(filed.row([]byte(ThingOf(c))), nil, nil)) // only lists read these rows, so absentRows need not know
		} else if isPut || isDeletion {
			t.check(t.batch.Delete(filed.row([]byte(ThingOf(c))), nil))
		}
	}
}

// Filed lists what files were the last to put.
func (v *View) Filed(p Page) ([]*tollgatev1.Filed, []byte) {
	return list(v, filed.row(), p, func(key, _ []byte) *tollgatev1.Filed {
		thing := Thing(key[1:])
		id, name, _ := strings.Cut(string(thing.id()), "\x00")
		switch thing.table() {
		case rules:
			return &tollgatev1.Filed{Kind: &tollgatev1.Filed_Rule{Rule: &tollgatev1.RuleRef{Tenant: id, Id: name}}}
		case limits:
			return &tollgatev1.Filed{Kind: &tollgatev1.Filed_Limit{Limit: &tollgatev1.LimitRef{Tenant: id, Name: name}}}
		case plans:
			return &tollgatev1.Filed{Kind: &tollgatev1.Filed_Plan{Plan: id}}
		case issuers:
			return &tollgatev1.Filed{Kind: &tollgatev1.Filed_Issuer{Issuer: id}}
		}
		return &tollgatev1.Filed{Kind: &tollgatev1.Filed_Tenant{Tenant: id}}
	})
}
