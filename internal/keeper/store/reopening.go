package store

import (
	"bytes"
	"math"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// reopeningReceipt is a kind of receipt, as importReceipt is.
const reopeningReceipt = "r"

// reopen carries out one step of a reopening that has an id. The steps may come in any order and any number of times,
// and a keeper that is asked again may divide the accounts among them differently. So the receipt does not list steps.
func (t *txn) reopen(c *nodev1.Command) Result {
	id, digest := c.Reopening.Id, c.Reopening.Digest
	receipt := t.receipt(reopeningReceipt, id)
	if receipt == nil {
		receipt = &nodev1.Receipt{Digest: digest, Began: t.entry.Index}
	}
	switch finished := receipt.Version != 0; {
	case !bytes.Equal(receipt.Digest, digest):
		return refuse(Conflict, "the id %q was used for another reopening: choose a new id", id)
	case finished:
		return Result{Version: receipt.Version, Granted: receipt.Granted}
	}
	if grants := c.GetBank().GetGrants(); grants != nil {
		receipt.Granted = min(receipt.Granted+t.book.Grant(grants, receipt.Began), math.MaxInt64/2)
	} else {
		receipt.Version = t.addToAudit(c.Author, "", c.GetNote()).Version
	}
	t.saveReceipt(reopeningReceipt, id, receipt)
	return Result{Version: t.head.Version, Granted: receipt.Granted}
}
