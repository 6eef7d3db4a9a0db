package store

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/lease"
	"github.com/tollgate/tollgate/internal/replog"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/known"
)

// A Result is the value of an entry that holds a command.
type Result struct {
	Version  uint64
	Saved    uint64           // the keys of an import, so far
	Round    uint64           // of an import
	Digest   string           // of an import's input, so far
	Wait     time.Duration    // until the turn that admit has given
	AskAgain bool             // admit has given no turn, since the tenant holds too many: Wait is until those end
	Left     int              // about how many more commands the staging of a plan will take
	LogTime  clock.UnixMillis // the settled time: a session that the command started, and that expires before this, was not saved
	Granted  int64            // the units by which a reopening raised windows
	Ended    uint64           // the sessions that endRestoredSessions ended
	Refusal  *Refusal         // if set, the command changed nothing
}

// A Refusal is why a command was turned down.
type Refusal struct {
	Kind    RefusalKind
	Message string
}

// A RefusalKind sorts refusals as the admin API does.
type RefusalKind int

const (
	Invalid RefusalKind = iota
	Conflict
	Forbidden
	Missing
	Busy
	Precondition
	// Unstaged is Busy for an edit that would pass once the plans that it puts had been staged.
	Unstaged
)

func (r *Refusal) Error() string { return r.Message }

func refuse(kind RefusalKind, format string, args ...any) Result {
	return Result{Refusal: &Refusal{kind, fmt.Sprintf(format, args...)}}
}

// Apply applies entries atomically, and returns a Result for each command among them.
//
// It fails if the disk does, or if a command comes from a newer release: to skip that would give one
// version two meanings. No payload that has passed Check makes it fail, since that would stop every
// keeper at once.
func (s *Store) Apply(entries []replog.Entry, at *nodev1.Position) ([]any, error) {
	t := s.begin()
	defer t.batch.Close()
	t.history = at.GetHistory()
	results := make([]any, len(entries))
	for i, e := range entries {
		t.entry, t.lastFed, t.lastVersion = e, feedIndex(t.head), t.head.Version
		t.dropExpired()
		t.beginEntry(at.GetHistory())
		if len(e.Payload) > 0 {
			results[i] = t.apply()
		}
		t.tidyPlans()
		t.followHomes()
		t.trimOverfull()
		t.endEntry()
		if errors.Is(t.err, known.ErrUnknown) {
			return nil, fmt.Errorf("entry %d, from %s: %w; %s", e.Index, e.Member, t.err, replog.UpgradeAdvice)
		}
	}
	t.saveBook()
	t.head.Position = proto.CloneOf(at)
	t.put(heads.row(), t.head)
	rows := t.batch.Count()
	if t.err == nil {
		t.check(t.batch.Commit(pebble.NoSync))
	}
	if t.err != nil {
		return nil, s.fail(t.err)
	}
	s.considerFlush(rows, at.GetTime())
	s.head.Store(t.head)
	s.summarize()
	s.regions.Store(new(t.regions))
	s.allWeight.Store(t.allWeight)
	s.tail.extend(at.GetHistory(), t.newPast, t.updates)
	return results, nil
}

// A txn is one call of Apply. It reads its own writes, so that how entries happen to be
// grouped into calls makes no difference. A command writes only once it cannot be refused.
type txn struct {
	reader
	batch   *pebble.Batch
	head    *nodev1.Head // a copy of the store's, which replaces it if the batch commits
	history uint64       // of the entries; the head's position is still that of the last call, and may be nil
	entry   replog.Entry // the one being applied
	meter   Meter        // may be nil
	updates []update     // for the tail, from the entries so far
	newPast lease.Past   // likewise; nil unless one of them has begun a chapter

	allWeight uint64  // like head
	regions   Regions // likewise
	isDryRun  bool    // an edit stops after its checks, and the fields below are not set

	book        *book.Ledger     // the store's own, changed in place; that is safe since a failed txn stops the keeper
	retiring    *retirementQueue // likewise
	absent      *absentRows      // likewise
	seen        *seenSessions    // likewise
	owners      *accountOwners   // likewise
	recent      *recentKeys      // likewise
	published   *nodev1.Update   // by the present entry, if it has made a version
	homes       *homeSources     // nil until the present entry needs them
	lastFed     uint64           // the feed's index before the present entry
	lastVersion uint64           // the version before it
	raised      uint32           // the new format, if the present entry has raised it
}

func (s *Store) begin() *txn {
	t := &txn{batch: s.db.NewIndexedBatch(), head: proto.CloneOf(s.head.Load()), book: s.book, retiring: s.retiring, absent: &s.absent, seen: s.seen, recent: &s.recent, owners: &s.owners, meter: s.meter}
	t.allWeight, t.regions = s.allWeight.Load(), s.Regions()
	t.lookup = t.lookUpInBatch
	return t
}

func (t *txn) lookUpInBatch(key []byte) ([]byte, bool, error) {
	if t.absent.has(key) {
		return nil, false, nil
	}
	value, closer, err := t.batch.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		t.absent.add(key)
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	defer closer.Close()
	return slices.Clone(value), true, nil
}

// beginEntry tells the book of an entry, before the entry's command is applied.
func (t *txn) beginEntry(history uint64) {
	e := book.Entry{Index: t.entry.Index, Time: book.Time(t.entry.Time), Epoch: replog.Epoch(history, t.entry.Era), OpensNew: t.entry.Witnessed}
	e.Leap = book.Time(t.entry.Time - t.entry.Settled)
	for _, span := range t.entry.Used {
		e.Closed = append(e.Closed, span.From, span.To)
	}
	t.book.Begin(e)
}

// endEntry puts what an entry changed in the feed, as one message.
func (t *txn) endEntry() {
	m := &nodev1.Feed{Book: t.book.End(), Time: t.entry.Time, Format: t.raised, Chapter: t.beginChapter()}
	if t.raised = 0; m.Chapter != nil { // so that a gate which ran all through a migration finds out
		m.Format = t.head.Format
	}
	if t.published != nil {
		m.Kind = &nodev1.Feed_Update{Update: t.published}
	} else if m.Book != nil || m.Chapter != nil {
		m.Index = t.entry.Index // an update would have carried it as its version
	} else {
		return
	}
	t.head.FeedIndex = t.entry.Index
	t.head.FeedTime = t.entry.Time
	t.published = nil
	t.updates = append(t.updates, update{index: t.entry.Index, version: t.head.Version, time: t.entry.Time, feed: t.encode(m)})
}

// feedIndex returns the index of the last entry that gates are told of.
func feedIndex(head *nodev1.Head) uint64 { return max(head.FeedIndex, head.Version) }

// dropExpired deletes the receipts and sessions that have expired by the log's time.
func (t *txn) dropExpired() {
	t.ageReceipts()
	t.sweepSessions()
}

// apply carries out the command of the present entry.
func (t *txn) apply() Result {
	var c nodev1.Command
	if err := known.Unmarshal(t.entry.Payload, &c); err != nil {
		t.check(fmt.Errorf("the command is %w (%v)", known.ErrUnknown, err))
		return Result{}
	}
	return t.metered(&c)
}

// lacksToken reports whether a command's author used a named token that has been revoked.
func (r *reader) lacksToken(author *nodev1.Author) bool {
	return len(author.GetToken()) > 0 && !r.has(tokens.row(author.Token))
}

func (t *txn) carryOut(c *nodev1.Command) Result {
	if t.lacksToken(c.Author) {
		return refuse(Forbidden, "the admin token has been revoked")
	}
	if c.Reopening != nil {
		return t.reopen(c)
	}
	switch kind := c.Kind.(type) {
	case *nodev1.Command_Edit:
		return t.edit(c.Author, kind.Edit)
	case *nodev1.Command_Import:
		return t.importKeys(c.Author, kind.Import)
	case *nodev1.Command_Sessions:
		return t.sessions(kind.Sessions)
	case *nodev1.Command_EndRestoredSessions:
		return t.endRestoredSessions(c.Author)
	case *nodev1.Command_FinishRestore:
		return t.finishRestore(c.Author, kind.FinishRestore.GetReplayed())
	case *nodev1.Command_RestoreClaims:
		return t.restoreClaims(c.Author, kind.RestoreClaims.GetClaims())
	case *nodev1.Command_CreateToken:
		return t.createToken(c.Author, kind.CreateToken)
	case *nodev1.Command_RevokeToken:
		return t.revokeToken(c)
	case *nodev1.Command_RootToken:
		return t.noteRootToken(kind.RootToken)
	case *nodev1.Command_Note:
		return t.addToAudit(c.Author, "", kind.Note)
	case *nodev1.Command_FetchedKeys:
		return t.putFetchedKeys(c.Author, kind.FetchedKeys)
	case *nodev1.Command_StagePlan:
		return t.stagePlan(kind.StagePlan)
	case *nodev1.Command_AdmitNanos:
		return t.admit(c.Author, time.Duration(kind.AdmitNanos))
	case *nodev1.Command_AdmitRevocationNanos:
		return t.admitRevocation(c.Author, time.Duration(kind.AdmitRevocationNanos))
	case *nodev1.Command_Bank:
		return t.applyBank(kind.Bank)
	case *nodev1.Command_Events:
		return t.applyEvents(c.Author, kind.Events)
	case *nodev1.Command_RaiseFormat:
		return t.raiseFormat(c.Author, kind.RaiseFormat)
	case *nodev1.Command_PutRegion:
		return t.putRegion(c.Author, kind.PutRegion)
	case *nodev1.Command_RetireRegion:
		return t.retireRegion(c.Author, kind.RetireRegion)
	case *nodev1.Command_Usage:
		return t.usage(c.Author, kind.Usage)
	case nil: // it only confirms the commands before it
	default:
		t.check(fmt.Errorf("the command %T is %w", kind, known.ErrUnknown))
	}
	return Result{Version: t.head.Version}
}

// publish makes the present entry a new version of the policy. u is the update that brings a gate to it.
func (t *txn) publish(u *nodev1.Update) Result {
	t.head.Version = t.entry.Index
	u.Version, u.LogTime, u.Format = t.entry.Index, t.entry.Settled, t.head.Format
	t.published = u
	t.recent.add(u.Version, u.Keys.GetIds())
	return Result{Version: u.Version}
}

func (t *txn) encode(m proto.Message) []byte {
	b, err := proto.MarshalOptions{Deterministic: true}.Marshal(m)
	t.check(err)
	return b
}

func (t *txn) set(key, value []byte) {
	t.absent.remove(key)
	t.check(t.batch.Set(key, value, nil))
}

func (t *txn) delete(key []byte) {
	t.absent.add(key)
	t.check(t.batch.Delete(key, nil))
}

func (t *txn) put(key []byte, m proto.Message) { t.set(key, t.encode(m)) }
func (t *txn) deleteRange(from, to []byte)     { t.check(t.batch.DeleteRange(from, to, nil)) }

// scanPrefix is scan for the rows whose keys begin with a prefix.
func (t *txn) scanPrefix(prefix []byte, visit func(key, value []byte) bool) {
	t.scan(prefix, prefixEnd(prefix), visit)
}

// scan calls visit with each row in [from, to) until it returns false.
func (t *txn) scan(from, to []byte, visit func(key, value []byte) bool) {
	it, err := t.batch.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	if err != nil {
		t.check(err)
		return
	}
	for ok := it.First(); ok && visit(it.Key(), it.Value()); ok = it.Next() {
	}
	t.check(it.Close())
}
