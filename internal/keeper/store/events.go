package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
)

// This file adds to the stream of events, and eventlist.go reads it. Entries of the log make events, so every keeper gives
// each the same number. An edit's event is small however large the edit is, since its changes stay in the audit trail.

// The kinds of event.
const (
	EditEvent      = "edit"
	LimitUsedEvent = "limit_used"
	ForfeitEvent   = "forfeit"
	RefusedEvent   = "admin_refused"
)

// EventKinds lists them all.
var EventKinds = []string{EditEvent, LimitUsedEvent, ForfeitEvent, RefusedEvent}

// keptEvents is how many the stream has, once it is full: some 300 MB. It decides what entries do, so only a test may change it.
var keptEvents uint64 = 2_000_000

const (
	// maxReaders is under how many tenants an edit may be indexed. One that touches more is indexed once, under anyTenant.
	maxReaders = 8
	anyTenant  = ""
)

func tenantEventRow(tenant string, n uint64) []byte {
	return tenantEvents.named(tenant, string(number(n)))
}

// addEvent adds an event that some tenants may read, and drops the oldest if the stream is full.
func (t *txn) addEvent(e *tollgatev1.Event, readers []string) {
	t.head.LastEvent++
	n, entry := t.head.LastEvent, t.entry
	if e.Time == nil {
		e.Time = timestamp(book.Time(entry.Time))
	}
	tag := hash(string(events.row(number(entry.Index), number(entry.Term), number(entry.Salt))))
	t.put(events.row(number(n)), &nodev1.EventRow{Event: e, Tag: binary.BigEndian.Uint32(tag), Readers: readers})
	for _, tenant := range readers {
		t.set(tenantEventRow(tenant, n), nil)
	}
	if n > keptEvents {
		for _, tenant := range t.event(n - keptEvents).GetReaders() {
			t.delete(tenantEventRow(tenant, n-keptEvents))
		}
		t.delete(events.row(number(n - keptEvents)))
	}
}

// event returns the row of an event, or nil.
func (r *reader) event(n uint64) *nodev1.EventRow {
	row := new(nodev1.EventRow)
	if !r.read(events.row(number(n)), row) {
		return nil
	}
	return row
}

func timestamp(t book.Time) *timestamppb.Timestamp { return timestamppb.New(time.UnixMilli(int64(t))) }

func (t *txn) addEditEvent(r *tollgatev1.AuditRecord) {
	readers := r.Tenants
	if r.ActorTenant != "" {
		readers = listOf(r.ActorTenant)
	} else if len(readers) > maxReaders || r.Unattributed > 0 || r.KeysImported > 0 {
		readers = []string{anyTenant}
	}
	t.addEvent(&tollgatev1.Event{
		Kind: EditEvent, Time: r.Time, Summary: r.Summary, Tenant: r.ActorTenant, Actor: r.Actor, Keeper: r.Keeper,
		Version: r.Version, RequestId: r.Id, Undoes: r.Undoes, KeysImported: r.KeysImported,
	}, readers)
}

func (t *txn) applyEvents(author *nodev1.Author, c *nodev1.EventsCommand) Result {
	switch {
	case c.CreateWebhook != nil:
		return t.createWebhook(author, c.CreateWebhook)
	case c.DeleteWebhook != "":
		return t.deleteWebhook(author, c.DeleteWebhook)
	case c.Delivered != nil:
		t.noteDelivered(c.Delivered)
	}
	for _, e := range c.Refusals {
		e.Kind, e.Keeper = RefusedEvent, t.entry.Member
		t.addEvent(e, listOf(e.Tenant))
	}
	return Result{Version: t.head.Version}
}

// addAlerts makes events of what the book has found in the present entry.
func (t *txn) addAlerts() {
	for _, a := range t.book.TakeAlerts() {
		tenant, limit := t.ownerOf(a.Account)
		e := &tollgatev1.Event{Tenant: tenant, Limit: limit, Units: uint64(a.Limit)}
		if !a.Window.IsForever() {
			e.WindowStart, e.WindowEnd = timestamp(a.Window.Start), timestamp(a.Window.End)
		}
		switch {
		case a.IsClosed && a.Window.IsForever():
			e.Kind, e.Lost, e.Summary = ForfeitEvent, uint64(a.Units), "the credits are withheld, since the cluster was restored or its time put back"
		case a.Percent > 0:
			e.Kind, e.Percent, e.Used = LimitUsedEvent, uint32(a.Percent), uint64(a.Units)
			e.Summary = fmt.Sprintf("%d%% of the limit is used", a.Percent)
		case a.IsClosed:
			e.Kind, e.Lost, e.Summary = ForfeitEvent, uint64(a.Units), "the window is closed, since the cluster was restored or its time put back"
		default:
			e.Kind, e.Lost, e.Summary = ForfeitEvent, uint64(a.Units), "units were lost in a crash"
		}
		t.addEvent(e, listOf(tenant))
	}
}

// accountOwners has the key in accountNames of each account, by ID. It is nil until an alert first needs it.
type accountOwners []string

func (o *accountOwners) note(id uint32, name []byte) {
	if *o != nil {
		*o = append(*o, make([]string, max(int(id)+1-len(*o), 0))...)
		(*o)[id] = string(name)
	}
}

// ownerOf returns the tenant and the name of the limit whose account it is.
func (t *txn) ownerOf(id uint32) (tenant, limit string) {
	if *t.owners == nil {
		*t.owners = make(accountOwners, t.book.NextID())
		t.scanPrefix(accountNames.row(), func(name, value []byte) bool {
			t.owners.note(uint32(numberIn(value)), name)
			return true
		})
	}
	parts := slices.Concat(bytes.SplitN([]byte((*t.owners)[id]), []byte{0}, 3), [][]byte{nil})
	return string(bytes.TrimPrefix(parts[0], accountNames.row())), string(parts[1])
}
