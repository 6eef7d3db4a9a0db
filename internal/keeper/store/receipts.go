package store

import (
	"bytes"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/replog/logtime"
)

// A receipt records the answer to a request that had an id, so that a repeat of the request gets the same answer.
//
// Receipts are kept in two generations, and the older is dropped whole when the younger
// is a day old. So each lasts for at least a day, even if the log's time leaps just after
// it was written, as it does when a cluster is founded or returns from an outage.
const generationSpan = 24 * time.Hour

// importReceipt and editReceipt are the kinds of receipt, whose ids do not clash.
const importReceipt = "i"

// regionReceipt is the kind that says, under a region's name, when that was last put.
const regionReceipt = "w"

// editReceipt gives each tenant's tokens ids of their own. Otherwise a tenant could find out
// which ids others have used, and use up those that an operator's script is about to.
func editReceipt(author *nodev1.Author) string {
	if tenant := author.GetTenant(); tenant != "" {
		return "t" + tenant + "\x00"
	}
	return "e"
}

// IsRepeat reports whether an edit with the id of this command's has been saved.
func (v *View) IsRepeat(c *nodev1.Command) bool {
	return v.receiptIn(v.Head, editReceipt(c.Author), c.GetEdit().GetId()) != nil
}

// SavedAt returns the version with which the log would answer an edit as a repeat, or zero if it would not.
func (v *View) SavedAt(c *nodev1.Command) uint64 {
	first := v.firstOf(v.Head, c.Author, c.GetEdit())
	if first == nil || !bytes.Equal(first.Digest, c.GetEdit().Digest) || v.lacksToken(c.Author) {
		return 0
	}
	return first.Version
}

// firstOf returns the receipt of the edit that first had this one's id, or nil.
func (r *reader) firstOf(head *nodev1.Head, author *nodev1.Author, e *nodev1.Edit) *nodev1.Receipt {
	return r.receiptIn(head, editReceipt(author), e.Id)
}

// SavedUndo returns the version at which an undo with this one's id reversed the same edit, or zero.
func (v *View) SavedUndo(author *nodev1.Author, e *nodev1.Edit) uint64 {
	receipt := v.receiptIn(v.Head, editReceipt(author), e.Id)
	if receipt == nil || e.Undoes == 0 || v.AuditRecord(receipt.Version).GetUndoes() != e.Undoes {
		return 0
	}
	return receipt.Version
}

func (t *txn) receipt(kind, id string) *nodev1.Receipt { return t.receiptIn(t.head, kind, id) }

func (r *reader) receiptIn(head *nodev1.Head, kind, id string) *nodev1.Receipt {
	receipt, name := new(nodev1.Receipt), hash(kind+id)
	for _, generation := range []uint32{head.Generation, head.Generation - 1} {
		if id != "" && r.read(receipts.row(number(generation), name), receipt) {
			return receipt
		}
	}
	return nil
}

func (t *txn) saveReceipt(kind, id string, r *nodev1.Receipt) {
	if id != "" {
		t.put(receipts.row(number(t.head.Generation), hash(kind+id)), r)
	}
}

// ageReceipts begins a new generation when it is time. No leap of the log's time counts towards the age of one.
func (t *txn) ageReceipts() {
	// The settled time lags by a whole outage, and catches up half an hour later. And the log's own time may
	// have been held, so a receipt from before a leap can be far younger than it seems.
	now, unsettled := t.entry.Time, t.entry.Time-t.entry.Settled
	if leap := unsettled - t.head.Unsettled; leap > logtime.MaxStep {
		t.head.GenerationBegan += leap
	}
	t.head.Unsettled = unsettled
	t.head.GenerationBegan = min(t.head.GenerationBegan, now) // the time may have been put back
	if t.entry.Settled-t.head.GenerationBegan > generationSpan.Milliseconds() {
		t.deleteRange(receipts.row(), receipts.row(number(t.head.Generation)))
		t.head.Generation++
		t.head.GenerationBegan = now
	}
}
