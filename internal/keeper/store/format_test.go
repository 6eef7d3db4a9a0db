package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

func TestTheLedgerKeepsToFormat8UntilItIsRaised(t *testing.T) {
	r := open(t, vfs.NewMem())
	head := proto.CloneOf(r.head.Load())
	head.Format = 8
	r.head.Store(head)
	r.saves(putTenant("a"))
	if !r.ledger.Long().Deal.InFormat8() {
		t.Fatal("the ledger has left format 8, which older keepers cannot follow")
	}
	r.do(&nodev1.Command{Kind: &nodev1.Command_RaiseFormat{RaiseFormat: 9}})
	r.saves(putTenant("b"))
	if r.ledger.Long().Deal.InFormat8() {
		t.Error("the ledger is still in format 8")
	}
}
