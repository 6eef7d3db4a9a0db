package archive

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/replog"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/usage"
)

const (
	proposeTime = 10 * time.Second
	// A keeper is in touch while its last proof is younger than inTouchFor.
	inTouchFor = 3 * time.Second
	// lookEvery is the pause after a turn that left something to do, or could do nothing.
	lookEvery = 250 * time.Millisecond
	// noteEvery is how often the log hears that a keeper is there, or that a gate which makes no claims holds a lease.
	noteEvery = 20 * time.Second
	// maxRows bounds each list in one command, and so the time for which that keeps a revocation waiting.
	maxRows = 500
)

// A writer puts this keeper's parts in the log, and the names of any files that the log does not know.
// Only run's goroutine uses the fields that are not safe for concurrent use.
type writer struct {
	*Archive
	wake    chan struct{}
	hurries *rate.Limiter // each turn writes whole sheets, so gates may not ask for many
	failing atomic.Bool   // the last turn could not enter its parts

	sample atomic.Pointer[nodev1.SheetName] // the last sheet of a day that it has drafted in time; or nil
	late   atomic.Pointer[lateSample]       // a later one that was not in time; or nil

	sheets map[period]*openSheet
	offers sync.WaitGroup
	lanes  proofLanes

	shortSince [keyBuckets]time.Time // since when each bucket has been too small while this keeper was level; or zero
}

// A period finds an open sheet. Its id is itemized or zero.
type period key

// An openSheet is as the store last named it. Its version may be higher, since a draft's is never used again.
type openSheet struct {
	key     key
	version uint64
	counts  []usage.Counts // by the tenant's place
	items   [shards][]byte // in place of counts, if it is itemized
	runs    runs
}

func (s *openSheet) addItems(items [shards][]byte) {
	for shard, item := range items {
		s.items[shard] = append(s.items[shard], item...)
	}
}

func newWriter(a *Archive) *writer {
	return &writer{
		Archive: a, wake: make(chan struct{}, 1), hurries: rate.NewLimiter(rate.Every(shortestSavePause), 16), sheets: map[period]*openSheet{},
		lanes: proofLanes{seen: byStart[*sight]{}, died: byStart[time.Duration]{}},
	}
}

// hurry asks for a turn soon, since a node that is stopping waits for it.
func (w *writer) hurry() {
	select {
	case w.wake <- struct{}{}:
	default:
	}
}

func (a *Archive) isInTouch() bool {
	proven := a.Proven()
	return proven > 0 && a.Clock.Now().Mono-proven < inTouchFor
}

// entersParts reports whether this keeper is fit to. One that lacks some of the history may lack a file that has the same parts.
func (a *Archive) entersParts() bool {
	return a.format() != 0 && a.isInTouch() && a.hasCaughtUp()
}

func (w *writer) run(ctx context.Context) {
	defer w.offers.Wait()
	var next time.Time // when parts are due
	var adopted uint64 // the generation of the folder of which the store had every name
	for hurried := false; ctx.Err() == nil; {
		if w.entersParts() {
			due, generation := !time.Now().Before(next) || hurried && w.hurries.Allow(), w.folder.progress().generation
			if (due || generation != adopted) && w.recallGates(ctx) {
				all, safe := w.adopt(ctx)
				if adopted = 0; all {
					adopted = generation
				}
				if due && safe {
					next, hurried = time.Now().Add(w.enter(ctx, all)), false
					w.warn(w.saveRoster())
				}
			}
		}
		select {
		case <-time.After(clock.UntilBeat(lookEvery)):
		case <-w.wake:
			hurried = true
		case <-ctx.Done():
		}
	}
}

// errRefused means that a command has not taken effect, and never will.
var errRefused = errors.New("the log did not take the command")

func (w *writer) propose(ctx context.Context, c *nodev1.UsageCommand) error {
	payload, err := proto.Marshal(&nodev1.Command{Kind: &nodev1.Command_Usage{Usage: c}})
	if err != nil {
		return err
	}
	ctx, cancel := clock.WithTimeoutAwake(ctx, proposeTime)
	defer cancel()
	outcome, err := w.Propose(ctx, payload)
	result, known := outcome.Value.(store.Result)
	switch {
	case errors.Is(err, replog.ErrBusy), err == nil && result.Refusal != nil:
		return errRefused
	case err == nil && !known:
		return replog.ErrUnknown
	}
	return err
}

// adopt has the log name files that it does not know: those of an older format, of a past that was lost, or that an
// operator has put back. It reports whether the log knew them all, and whether it knew at least of every part in them.
func (w *writer) adopt(ctx context.Context) (all, safe bool) {
	var unnamed, damaged []file
	if !w.view(func(v *store.View) {
		_, unnamed = w.compare(v, func(key) bool { return true })
		damaged = w.unnamedDamage(v)
	}) {
		return false, false
	}
	if len(unnamed)+len(damaged) == 0 {
		return true, true
	}
	// The latest come first, since gates may still have their parts. An hour and its day are thus seldom far apart.
	slices.SortFunc(unnamed, func(a, b file) int {
		_, endOfA := a.span()
		_, endOfB := b.span()
		return endOfB.Compare(endOfA)
	})
	c, marks, members := new(nodev1.UsageCommand), map[uint64]uint64{}, w.Members()
	safe = true
	for _, listed := range unnamed {
		own := runs{}
		err := w.folder.use(listed.key, func(f file, r checkedFile) error {
			err := readRuns(r, own)
			if err == nil && len(c.Adopted) < maxRows && len(marks) < maxRows && w.isSpread(f, members) {
				c.Adopted = append(c.Adopted, f.name())
				for stream, rs := range own {
					marks[stream] = max(marks[stream], rs[len(rs)-1].last)
				}
			}
			return err
		})
		safe = safe && err == nil && len(own) == 0
	}
	for stream, number := range marks {
		c.AdoptedMarks = append(c.AdoptedMarks, &nodev1.UsageMark{Stream: stream, Number: number})
	}
	if len(w.Silent()) == 0 { // so nobody has them, and every keeper must know that they are missing
		for _, f := range damaged[:min(len(damaged), maxRows)] {
			c.Adopted = append(c.Adopted, f.name())
		}
	}
	if len(c.Adopted) > 0 {
		_ = w.propose(ctx, c) // the next look shows what came of it
	}
	return false, safe
}

// isSpread reports whether the voters of a majority of regions have a file, so that a bill may rely on it.
func (w *writer) isSpread(f file, members []*nodev1.Member) bool {
	has := map[string]bool{}
	w.copier.update(func() {
		for s := range w.copier.sources {
			has[s.keeper] = has[s.keeper] || s.has(f)
		}
	})
	voters := slices.DeleteFunc(slices.Clone(members), func(m *nodev1.Member) bool { return !m.Voter })
	return isMajority(voters, func(m *nodev1.Member) bool { return has[m.Name] || w.isSelf(m) })
}

// A turn is one command in the making.
type turn struct {
	command *nodev1.UsageCommand
	sheets  map[period]*openSheet // copies, with the parts added
	tenants []string
	claims  map[gateStart]*claim // those that the command meets
	deaths  []gateStart          // those that it records
	dropped []*nodev1.UsagePart  // those of its parts that tell of dropped counts

	orphans    map[*nodev1.UsagePart]bool // the interims that it saves
	unfinished map[gateStart]bool         // starts that may have more, so that their deaths must wait

	inTouchSince time.Duration
	itemBytes    int
}

// enter takes one turn, and returns how long to pause. adopted says that the store names every file in the folder.
func (w *writer) enter(ctx context.Context, adopted bool) (pause time.Duration) {
	now := time.Unix(0, w.Clock.Now().Wall)
	maps.DeleteFunc(w.sheets, func(_ period, s *openSheet) bool {
		start, end := s.key.span()
		return now.Sub(end) > lateReports || start.Sub(now) > lateReports
	})
	t := &turn{command: new(nodev1.UsageCommand), sheets: map[period]*openSheet{}, inTouchSince: w.inTouchSince()}
	if !w.view(func(v *store.View) {
		t.command.Epoch, t.command.Deadline = v.Epoch(), v.Head.Position.Time+draftLife.Milliseconds()
		orphans, linked := w.inbox.interimsLeft(v)
		t.orphans, t.unfinished = map[*nodev1.UsagePart]bool{}, linked
		streams, claims := w.inbox.waiting(v)
		for _, held := range streams {
			w.addParts(t, held)
		}
		w.addOrphans(t, orphans)
		addDropped(t, v)
		w.addClaims(t, v, claims)
		w.addNodes(t, v, adopted)
		w.addBuckets(t.command, v)
	}) {
		return shortestSavePause
	}
	c := t.command
	if len(t.orphans)+len(c.Runs)+len(c.Reporters)+len(c.Gone)+len(c.Merged)+len(c.Buckets) == 0 {
		w.failing.Store(false)
		return shortestSavePause
	}

	rows, err := w.draft(ctx, t)
	if w.warn(err); err == nil && len(c.Drafts) > 0 && w.inTouchSince() != t.inTouchSince {
		err = errRefused // its sums have parts that must now be itemized
	} else if err == nil {
		if err = w.propose(ctx, c); err != nil && err != errRefused {
			// The command may yet take effect. A later version that lacked its parts would then erase them, so these sheets are written no more.
			maps.DeleteFunc(w.sheets, func(p period, _ *openSheet) bool { return t.sheets[p] != nil })
		}
	}
	w.failing.Store(err != nil && err != errRefused)
	switch err {
	case nil:
		maps.DeleteFunc(t.sheets, func(_ period, s *openSheet) bool { return s.version == itemized })
		maps.Copy(w.sheets, t.sheets)
		w.inbox.met(t.claims)
		w.inbox.savedOrphans(t.orphans)
		w.lanes.recorded(t.deaths)
		w.view(func(v *store.View) {
			w.promoteNamed(v)
			w.inbox.waiting(v)
		})
	case errRefused: // as when another keeper has just entered the same parts
		w.hurry()
	}
	return min(shortestSavePause+time.Duration(rows)*savePausePerRow, longestSavePause)
}

// addParts adds as many of one stream's parts as there is room for.
func (w *writer) addParts(t *turn, held []heldPart) {
	run := &nodev1.UsageRun{Stream: held[0].Stream, Follows: held[0].Follows, First: held[0].Number}
	run.Day = int64(usage.HourOf(w.Settled().UnixNano()).Day()) // or the stream's row could expire before its gate has heard
	for _, p := range held {
		rows, tenants, room := w.intake.rowsOf(p.Hour, p.Rows)
		periods := [...]period{{kind: hourSheet, number: p.Hour}, {kind: daySheet, number: p.Hour / 24}}
		isItem := p.isItem(t.inTouchSince)
		if isItem {
			periods[0].id, periods[1].id = itemized, itemized
		}
		crowded := t.sheets[periods[0]] == nil && len(t.sheets) >= maxOpenSheets && !isTimely(p.Hour, w.Clock.Now().Wall) || isItem && t.itemBytes > maxItemBytes
		if !room || crowded || len(t.command.Runs) >= maxRows || !isItem && w.needsExtraRun(t, periods[:], p) && !p.from.extraRuns.Allow() {
			break
		}
		if p.Dropped && !key(periods[1]).expired(w.Settled()) {
			t.dropped = append(t.dropped, p.UsagePart)
		}
		if run.Last, t.tenants = p.Number, tenants; len(rows) == 0 {
			continue
		}
		run.Day = max(run.Day, p.Hour/24)
		if key(periods[1]).expired(w.Settled()) { // the store may have forgotten its stream, and no bill could show it
			w.warnings.Do(func() {
				w.Logger.Error("dropping counts of usage, since their day has expired", "day", key(periods[1]).period())
			})
		}
		var items [shards][]byte
		if isItem {
			items, t.itemBytes = itemsOf(p, rows, tenants), t.itemBytes+p.size()
		}
		for _, at := range periods {
			if key(at).expired(w.Settled()) {
				continue
			}
			s := w.sheetIn(t, at)
			if s.runs.add(p.Stream, p.Number); isItem {
				s.addItems(items)
				continue
			}
			s.counts = append(s.counts, make([]usage.Counts, len(tenants)-len(s.counts))...)
			for _, row := range rows {
				s.counts[row.place].Add(row.counts)
			}
		}
	}
	if run.Last != 0 {
		t.command.Runs = append(t.command.Runs, run)
	}
}

// droppedCounts names the rows that stand for counts which gates had no room for. No gate can have that name,
// so only a write-off ends them. The store bounds them as it does the starts of a gate.
const droppedCounts = "(gates that dropped some)"

// addDropped makes bills wait for the hours of which a turn's parts say that counts were dropped. The row is in the same
// command as those parts, and the store takes no part twice. So a gate can forget them, and no old disk can undo a write-off.
func addDropped(t *turn, v *store.View) {
	var hours []clock.UnixMillis
	for _, p := range t.dropped {
		if hour := usage.Hour(p.Hour); !writtenOffOfStart(v, p.DroppedBy).cover(hour.Start().UnixMilli(), (hour + 1).Start().UnixMilli()) {
			hours = append(hours, hour.Start().UnixMilli())
		}
	}
	if len(hours) == 0 {
		return
	}
	first, last := slices.Min(hours), slices.Max(hours)
	row := &nodev1.UsageReporter{Name: droppedCounts, Start: rand.Uint64(), Through: first, Leased: last}
	// The store cuts back a time that the log has not reached. A row with no history holds up every later period instead.
	if last <= v.Head.Position.Time {
		row.History = v.Head.Position.History
	}
	t.command.Reporters = append(t.command.Reporters, row)
}

// needsExtraRun reports whether a part would give a sheet more than freeRuns of its stream.
func (w *writer) needsExtraRun(t *turn, periods []period, p heldPart) bool {
	return slices.ContainsFunc(periods, func(at period) bool {
		s := cmp.Or(t.sheets[at], w.sheets[at])
		return s != nil && len(s.runs[p.Stream]) >= freeRuns && !s.runs.leadUpTo(p.Stream, p.Number)
	})
}

// sheetIn returns a turn's next version of a period's sheet.
func (w *writer) sheetIn(t *turn, at period) *openSheet {
	if t.sheets[at] == nil {
		s := &openSheet{key: key{at.kind, at.number, rand.Uint64()}, version: 1, runs: runs{}}
		if at.id == itemized {
			s.version = itemized
		} else if last := w.sheets[at]; last != nil {
			last.version++
			s = &openSheet{key: last.key, version: last.version, counts: slices.Clone(last.counts), runs: maps.Clone(last.runs)}
		}
		t.sheets[at] = s
	}
	return t.sheets[at]
}

// addClaims adds the claims whose parts are all in the store, or in this command.
func (w *writer) addClaims(t *turn, v *store.View, claims map[gateStart]*claim) {
	adding := map[uint64]uint64{}
	for _, run := range t.command.Runs {
		adding[run.Stream] = run.Last
	}
	isOwed := func(m *nodev1.UsageMark) bool { return max(adding[m.Stream], v.UsageEntered(m.Stream)) < m.Number }
	t.claims = map[gateStart]*claim{}
	for gate, c := range claims {
		if len(t.claims) < maxRows && !slices.ContainsFunc(c.marks, isOwed) {
			t.claims[gate] = c
			news := &nodev1.UsageReporter{
				Name: gate.name, Start: gate.start, Through: c.through, Claimed: c.through, Done: c.last, Stopped: c.last && gate.start != 0, History: v.Head.Position.History,
			}
			news.Made, t.command.Reporters = c.made, append(t.command.Reporters, news)
			addAnswered(t.command, v, gate.name, c.answersFor)
		}
	}
}

// addAnswered adds those earlier starts of a gate that its claim answers for, and that bills still wait for or name as missing.
func addAnswered(c *nodev1.UsageCommand, v *store.View, gate string, starts []uint64) {
	if len(starts) == 0 {
		return
	}
	rows := slices.DeleteFunc(v.UsageStarts(gate), func(row *nodev1.UsageReporter) bool { return row.Answered || row.Stopped })
	for _, row := range append(rows, v.UsageGivenUpOf(gate)...) {
		if slices.Contains(starts, row.Start) && len(c.Reporters) < 2*maxRows {
			c.Reporters = append(c.Reporters, &nodev1.UsageReporter{Name: gate, Start: row.Start, Answered: true})
		}
	}
}

// addNodes adds the gates that decide calls and make no claim, those that are gone, and this keeper.
func (w *writer) addNodes(t *turn, v *store.View, adopted bool) {
	c, now, self := t.command, v.Head.Position.Time, w.Credentials.Identity().Name
	isOld := func(at clock.UnixMillis) bool { return at > now || now-at >= noteEvery.Milliseconds() }
	w.addSights(c, v, true)
	w.addDeaths(t, v)
	w.addGap(c, v)
	w.addSamples(t, v)
	w.addGone(c, v)
	addLostUses(c, v)
	addCrashes(c, v)

	row, history := v.UsageKeeper(self), v.Head.Position.History
	if adopted && (row == nil || row.Done || row.History != history || isOld(row.Through) || len(c.Reporters) > 0) {
		c.Reporters = append(c.Reporters, &nodev1.UsageReporter{Name: self, Keeper: true, Through: now, History: history})
	}
}

// draft saves a turn's sheets here and in a majority of regions, and returns how many rows they have.
func (w *writer) draft(ctx context.Context, t *turn) (rows int, err error) {
	var files []offering
	for _, s := range t.sheets {
		plain, n := shardRows(t.tenants, s.counts)
		if s.version == itemized {
			plain = &s.items
		}
		data := appendRuns(packShards(plain), s.runs)
		dr := draft{newFile(s.key, s.version, data), t.command.Epoch, t.command.Deadline}
		if err := w.folder.putDraft(dr, data); err != nil {
			return 0, err
		}
		rows, files = rows+n, append(files, offering{dr.String(), data})
		t.command.Drafts = append(t.command.Drafts, dr.name())
	}
	if len(files) == 0 {
		return 0, nil
	}
	w.noteSamples(t)
	return rows, w.spread(ctx, files, &w.offers)
}
