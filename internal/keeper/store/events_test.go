package store

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protojson"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// stream reads every page, two events at a time.
func (r *rig) stream(q EventQuery) (all []*tollgatev1.Event, err error) {
	q.Size = 2
	for more := true; more && err == nil; {
		r.view(func(v *View) {
			var page *tollgatev1.ListEventsResponse
			page, err = v.Events(q)
			all, q.After, more = append(all, page.GetEvents()...), page.GetCursor(), page.GetMore()
		})
	}
	return all, err
}

// This changes keptEvents, so it must not be parallel.
func TestACursorThatHasBeenTrimmedAwayIsRefused(t *testing.T) {
	defer func(was uint64) { keptEvents = was }(keptEvents)
	keptEvents = 5
	r := open(t, vfs.NewMem())
	var cursors []string
	for i := range 12 {
		r.saves(putTenant(fmt.Sprint("t", i%2)))
		r.view(func(v *View) { cursors = append(cursors, v.stream().cursorAt(v.Head.LastEvent)) })
	}
	for i, cursor := range cursors {
		got, err := r.stream(EventQuery{After: cursor})
		if isKept := i >= 7; isKept && (err != nil || len(got) != 11-i) || !isKept && !errors.Is(err, ErrTrimmed) {
			t.Errorf("after event %d: %d events, and %v", i, len(got), err)
		}
	}
	if got, _ := r.stream(EventQuery{}); len(got) != 5 {
		t.Errorf("%d events are kept", len(got))
	}
	r.view(func(v *View) {
		indexed := 0
		for range v.under(tenantEvents.row()) {
			indexed++
		}
		if indexed != 5 || v.PastGap(cursors[0]) != "" {
			t.Errorf("%d events are indexed, and a webhook goes on from %q", indexed, v.PastGap(cursors[0]))
		}
	})
}

func TestACursorFromALogThatWentAnotherWayIsRefused(t *testing.T) {
	t.Parallel()
	var cursor string
	for salt := range uint64(2) {
		r := open(t, vfs.NewMem())
		e := r.entry(putTenant("a"))
		e.Salt = salt
		r.apply(e)
		got, err := r.stream(EventQuery{After: cursor})
		if salt == 0 {
			cursor = got[0].Cursor
		} else if !errors.Is(err, ErrRestored) {
			t.Errorf("%v, and %v", got, err)
		}
	}
}

func TestAKeeperThatReplaysItsLogInOneGoHasTheSameWebhooks(t *testing.T) {
	t.Parallel()
	r, replaying := open(t, vfs.NewMem()), open(t, vfs.NewMem())
	first := r.entry(putTenant("a"))
	r.apply(first)
	stream, _ := r.stream(EventQuery{})
	hook := &nodev1.WebhookRow{Webhook: &tollgatev1.Webhook{Name: "w", Cursor: stream[0].Cursor}}
	second := r.entry(&nodev1.Command{Kind: &nodev1.Command_Events{Events: &nodev1.EventsCommand{CreateWebhook: hook}}})
	if refusal := r.apply(second)[0].(Result).Refusal; refusal != nil {
		t.Fatal(refusal)
	}
	if replaying.apply(first, second); replaying.rows() != r.rows() {
		t.Error("their rows differ")
	}
}

func TestATenantFindsItsPartOfEditsThatTouchMany(t *testing.T) {
	t.Parallel()
	r, root := open(t, vfs.NewMem()), &nodev1.Author{Actor: "root"}
	var tenants, revocations []string
	for i := range 2 * maxReaders {
		tenants = append(tenants, fmt.Sprintf(`{"putTenant":{"id":"other%d"}}`, i))
	}
	for i := range 2 * attributedChanges { // the last is the tenant's
		revocations = append(revocations, fmt.Sprintf(`{"revokeKey":{"id":%q}}`, hexID(i)))
	}
	const last = 2*attributedChanges - 1
	r.saves(by(root, edit("", "%s", strings.Join(tenants, ","))))
	r.saves(by(root, edit("", `%s,{"putTenant":{"id":"mine"}}`, strings.Join(tenants, ","))))
	r.saves(by(root, importing("theirs", "other0", 0, last)))
	ours := importing("ours", "mine", last, last+1)
	ours.GetImport().Offset = 0
	r.saves(by(root, ours))
	r.saves(by(root, edit("", "%s", strings.Join(revocations[:last], ","))))
	r.saves(by(root, edit("", "%s", strings.Join(revocations, ","))))

	got, err := r.stream(EventQuery{Tenant: "mine"})
	must(t, err)
	var summaries []string
	for _, e := range got {
		if summaries = append(summaries, e.Summary); strings.Contains(protojson.Format(e), "other") || strings.Contains(protojson.Format(e), hexID(0)) {
			t.Errorf("it is shown %v", e)
		}
	}
	if want := "put 1 tenant; import keys; revoke 1 key"; strings.Join(summaries, "; ") != want {
		t.Errorf("got %q, want %s", summaries, want)
	}
	if all, _ := r.stream(EventQuery{MaxChanges: 3}); len(all) != 6 || len(all[1].Replaced) != 3 || all[1].ChangesOmitted != 2*maxReaders-2 {
		t.Errorf("an operator has %v", all)
	}
}
