package store

import (
	"fmt"
	"math"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// One large record can push a hundred thousand small ones out of a full account, and dropping those would hold the log for seconds.
// So an entry does only about as much dropping as its own record is worth. If that is not enough, the account stays
// overfull for a while, and the log's time drives the rest in small steps.

// The work of dropping is counted in deleted rows. These decide what entries do, so they can change only with the format.
const (
	recordWork = 10 // for a record, beside its changes and its size
	spareWork  = 4 * recordWork
	// Every trimEvery of the log's time, an entry does trimWork for one overfull account.
	trimEvery = 250 * time.Millisecond
	trimWork  = 10_000
)

func workToDrop(size uint64, changes int) int { return recordWork + changes + int(size>>10) }

func auditRoom(author *nodev1.Author) uint64 {
	if author.GetTenant() != "" {
		return tenantAuditBytes
	}
	return operatorAuditBytes
}

// makeRoom is called when an account has been given a record of some size, with so many changes. The caller must write the account.
func (t *txn) makeRoom(author *nodev1.Author, account *nodev1.AuditAccount, size uint64, changes int) {
	name, most := auditAccount(author), auditRoom(author)
	if account.Bytes <= most {
		return
	}
	work, largest := workToDrop(size, changes)+spareWork, uint64(math.MaxUint64)
	if account.Bytes-size > most { // or each of many small edits could drop a large record
		largest = size + inlineBytes
	}
	t.trimAudit(name, author, account, work, largest)
	if account.Bytes > most && !t.has(overfull.row(name)) {
		t.put(overfull.row(name), &nodev1.Author{Actor: author.GetActor(), Tenant: author.GetTenant()})
	}
}

// trimOverfull takes the next step for an account that makeRoom has left overfull.
func (t *txn) trimOverfull() {
	if since := t.entry.Time - t.head.AuditTrimmed; 0 <= since && since < trimEvery.Milliseconds() {
		return
	}
	t.head.AuditTrimmed = t.entry.Time
	var name []byte
	author, account := new(nodev1.Author), new(nodev1.AuditAccount)
	t.scanPrefix(overfull.row(), func(key, value []byte) bool {
		name = slices.Clone(key[1:])
		t.decode(value, author)
		return false
	})
	if name == nil {
		return
	}
	t.read(auditAccounts.row(name), account)
	dropped := t.trimAudit(name, author, account, trimWork, math.MaxUint64)
	t.put(auditAccounts.row(name), account)
	if !dropped || account.Bytes <= auditRoom(author) {
		t.delete(overfull.row(name))
	}
}

// trimAudit drops the oldest records of the named account while that is overfull, and reports whether it has dropped any. It stops once
// it has done so much work, and at a record of more than largest bytes. A record that says so stands in
// place of the last one dropped, so that nobody takes the trail for complete.
func (t *txn) trimAudit(name []byte, author *nodev1.Author, account *nodev1.AuditAccount, work int, largest uint64) bool {
	most, marker := auditRoom(author), account.DroppedThrough
	last := new(tollgatev1.AuditRecord)
	prefix := auditAccounts.row(name)
	t.scan(auditAccounts.row(name, number(marker+1)), prefixEnd(prefix), func(key, value []byte) bool {
		size := numberIn(value)
		if account.Bytes <= most || size > largest {
			return false
		}
		account.DroppedThrough = numberIn(key[len(prefix):])
		account.Dropped++
		t.read(audit.row(number(account.DroppedThrough)), last)
		work -= workToDrop(size, t.forgetPast(last))
		t.forgetRecord(name, account, account.DroppedThrough)
		return account.Bytes > most && work > 0
	})
	if account.DroppedThrough == marker {
		return false
	}
	t.delete(audit.row(number(marker)))
	t.put(audit.row(number(account.DroppedThrough)), &tollgatev1.AuditRecord{
		Version: account.DroppedThrough, Time: last.Time, Actor: author.GetActor(), Tenants: listOf(author.GetTenant()),
		RecordsDropped: account.Dropped,
		Summary:        fmt.Sprintf("%d records up to here were dropped, to make room for this actor's later ones", account.Dropped),
	})
	return true
}
