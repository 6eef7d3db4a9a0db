package store

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// A cursor is a place in the stream of events: just after the event with some number, or at the beginning if that is zero.
// It also names the history and the event's tag, so that it is never taken for a place in another stream.
type cursor struct {
	history, n uint64
	tag        uint32
}

const cursorForm = "%016x-%016x-%08x"

func (c cursor) String() string { return fmt.Sprintf(cursorForm, c.history, c.n, c.tag) }

// These say why a cursor is refused.
var (
	ErrNotACursor = errors.New("that is not a cursor: give the cursor of an event, or of a page of them")
	ErrTrimmed    = errors.New("events after that cursor have been trimmed away")
	ErrRestored   = errors.New("that cursor is from before a restore or a recovery, or from another cluster, so events after it may be lost")
)

func parseCursor(text string) (c cursor, err error) {
	if _, err := fmt.Sscanf(text, cursorForm, &c.history, &c.n, &c.tag); err != nil || c.String() != text {
		return c, ErrNotACursor
	}
	return c, nil
}

// EventID returns the part of an event's cursor that even a restore leaves as it is.
func EventID(text string) string {
	c, _ := parseCursor(text)
	return fmt.Sprintf("evt_%x_%08x", c.n, c.tag)
}

// LastEvent returns the number of the latest event, as of the last Apply.
func (s *Store) LastEvent() uint64 { return s.head.Load().LastEvent }

// A stream is the events as some reader has them.
type stream struct {
	*reader
	history, last uint64
}

func (v *View) stream() stream {
	return stream{&v.reader, v.Head.Position.GetHistory(), v.Head.LastEvent}
}
func (t *txn) stream() stream { return stream{&t.reader, t.history, t.head.LastEvent} }

// trimmed returns the number of the last event that is gone, or zero.
func (s stream) trimmed() uint64 { return s.last - min(s.last, keptEvents) }

// cursorAt returns the cursor after an event that is kept, or at the beginning.
func (s stream) cursorAt(n uint64) string { return cursor{s.history, n, s.event(n).GetTag()}.String() }

// placeOf returns the number of the event that a cursor follows, if the stream has all that has happened since.
func (s stream) placeOf(text string) (uint64, error) {
	switch c, err := parseCursor(text); {
	case err != nil:
		return 0, err
	case c.history != s.history || c.n > s.last:
		return 0, ErrRestored
	case s.trimmed() > 0 && c.n <= s.trimmed():
		return 0, ErrTrimmed
	case c.tag != s.event(c.n).GetTag():
		return 0, ErrRestored
	default:
		return c.n, nil
	}
}

// An EventQuery picks events. Most fields are as in a ListEventsRequest.
type EventQuery struct {
	After      string
	FromNow    bool
	Tenant     string
	Kinds      []string
	Size       int
	MaxChanges int // to return of each edit, unless it is zero
}

// eventsScanned bounds the events that one page looks at.
const eventsScanned = 20_000

// Events returns the next page of the events that q picks, oldest first.
func (v *View) Events(q EventQuery) (*tollgatev1.ListEventsResponse, error) {
	s := v.stream()
	at := s.trimmed()
	if q.FromNow {
		at = s.last
	} else if q.After != "" {
		var err error
		if at, err = s.placeOf(q.After); err != nil {
			return nil, err
		}
	}
	page, size := new(tollgatev1.ListEventsResponse), 0
	search := auditSearch{View: v, tenant: q.Tenant, profiles: v.profilesOf(q.Tenant)}
	numbers, through := v.eventsAfter(at, q.Tenant)
	for _, n := range numbers {
		if len(page.Events) >= q.Size || size >= pageBytes || search.scanned >= scanBytes || v.abandoned.Load() {
			through = n - 1
			break
		}
		row := v.event(n)
		if e := row.GetEvent(); e != nil && (len(q.Kinds) == 0 || slices.Contains(q.Kinds, e.Kind)) && search.complete(row, q.MaxChanges) {
			e.Cursor = cursor{s.history, n, row.Tag}.String()
			page.Events, size = append(page.Events, e), size+proto.Size(e)
		}
	}
	page.Cursor, page.More = s.cursorAt(through), through < s.last
	return page, nil
}

// eventsAfter returns the numbers, from after one up to another, of all the events that may be a tenant's, or of all.
func (v *View) eventsAfter(after uint64, tenant string) (numbers []uint64, through uint64) {
	if through = v.Head.LastEvent; tenant == "" {
		for through = min(through, after+eventsScanned); after < through; after++ {
			numbers = append(numbers, after+1)
		}
		return numbers, through
	}
	for _, reader := range []string{tenant, anyTenant} {
		found := 0
		for key := range v.between(tenantEventRow(reader, after+1), tenantEventRow(reader, through+1)) {
			numbers = append(numbers, numberIn(key[len(key)-8:]))
			if found++; found == eventsScanned {
				through = numbers[len(numbers)-1]
				break
			}
		}
	}
	slices.Sort(numbers)
	return slices.DeleteFunc(numbers, func(n uint64) bool { return n > through }), through
}

// complete adds to an event what the audit trail has of it, and takes out what is not for the search's tenant. It reports whether anything is.
func (s *auditSearch) complete(row *nodev1.EventRow, maxChanges int) bool {
	e := row.Event
	isStranger := s.tenant != "" && e.Tenant != s.tenant // an operator made the edit
	if s.tenant != "" {
		e.Keeper = ""
	}
	if e.Kind != EditEvent {
		return true
	}
	r := new(tollgatev1.AuditRecord)
	isKept := s.read(audit.row(number(e.Version)), r) && r.RecordsDropped == 0
	s.scanned += proto.Size(r)
	isImport := e.KeysImported > 0 // whose record moves on to its latest batch, and then covers the earlier ones
	if isStranger && (isKept && !s.attribute(r) || !isKept && isImport) {
		return false
	}
	if e.ChangesDropped = !isKept && !isImport; isKept {
		if len(r.Changes) == 0 {
			r.Changes = s.detail(r).Changes
		}
		s.addReplaced(r)
		e.Tenants, e.Changes, e.Replaced = r.Tenants, r.Changes, r.Replaced
	}
	if s.tenant != "" {
		e.Tenants, e.Replaced = listOf(s.tenant), slices.DeleteFunc(e.Replaced, s.isOthers)
	}
	if isStranger {
		s.redact(e)
	}
	if maxChanges > 0 && len(e.Changes) > maxChanges {
		things := map[Thing]bool{}
		for _, c := range e.Changes[:maxChanges] {
			things[ThingOf(c)] = true
		}
		e.ChangesOmitted, e.Changes = uint32(len(e.Changes)-maxChanges), slices.Clone(e.Changes[:maxChanges])
		e.Replaced = slices.Clone(slices.DeleteFunc(e.Replaced, func(c *tollgatev1.Change) bool { return !things[ThingOf(c)] }))
	}
	return true
}

// redact leaves of an operator's edit only what it did to the tenant.
func (s *auditSearch) redact(e *tollgatev1.Event) {
	switch {
	case len(e.Changes) > 0:
		e.Changes = slices.Clone(slices.DeleteFunc(e.Changes, s.isOthers))
		e.Summary = summarize(e.Changes)
	case e.KeysImported > 0:
		e.Summary = "import keys"
	case e.ChangesDropped:
		e.Summary = "an edit whose changes are no longer kept"
	}
	e.Actor, e.RequestId, e.KeysImported = "operator", "", 0
}

// isOthers reports whether a change is to anything but the tenant's own.
func (s *auditSearch) isOthers(c *tollgatev1.Change) bool {
	tenant, keyID := Subject(c)
	if id, ok := ParseID(keyID); ok && tenant == "" {
		s.scanned += keyReadBytes
		value, _ := s.get(keys.row(id))
		profile, _ := keyValueIn(value)
		return !s.profiles[profile]
	}
	return tenant != s.tenant
}
