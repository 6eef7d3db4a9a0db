package keeper

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/replog"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// A node asks again for what it still wants, so whatever is beyond these bounds is dropped. They are for each region, so that
// none can crowd out another. Moves wait only while their region has many in the log, and then go in larger entries.
const (
	maxPostChanges  = 4 // queued or in the log
	maxQueuedMoves  = 32768
	maxMovesInEntry = 1000
	// movesInLog bounds the moves that are in the log and not yet confirmed. An entry counts for at least leastMoves.
	movesInLog, leastMoves = 3000, 300
	maxNodeText            = 255 // of a name or an address
)

// A gate's key may be stolen, and every node applies what the thief puts in the log. So a keeper paces each region.
const (
	movesPerSecond, postChangesPerSecond = 24_000, 50
	// Every node remembers for a month the deal that a new line brings. A region begins one only when it has lost its bank
	// with all of the backups, and may begin so many in so long.
	maxNewLines, newLinesWithin = 16, 160 * time.Second
)

// bankCommands holds what nodes want in the log.
type bankCommands struct {
	mu      sync.Mutex // guards regions and all that it holds; nothing that holds it waits
	regions map[string]*regionCommands
}

type regionCommands struct {
	// changes are appointments and listings. The first changesInLog of them have been submitted.
	changes      []*nodev1.BankCommand
	changesInLog int

	epoch      uint64 // of the moves
	moves      []*nodev1.Move
	queued     map[moveKey]*nodev1.Move // the same ones
	movesInLog int

	changePace, movePace *rate.Limiter
}

func newRegionCommands() *regionCommands {
	return &regionCommands{
		queued:     map[moveKey]*nodev1.Move{},
		changePace: rate.NewLimiter(postChangesPerSecond, postChangesPerSecond), movePace: rate.NewLimiter(movesPerSecond, movesPerSecond),
	}
}

type moveKey struct {
	account, line uint32
	created       uint64
	end           int64
}

func keyOf(m *nodev1.Move) moveKey { return moveKey{m.Account, m.Line, m.Created, m.WindowEnd} }

// enqueue takes a node's command, and keeps parts of it. It copies only what a node may say, and adds who has said it.
func (b *banks) enqueue(from book.Node, c *nodev1.BankCommand) {
	summary, region := b.store.Book(), pki.Region(from.Name)
	if c.Epoch != summary.Epoch {
		return
	}
	_, post := summary.Post(region)
	change := &nodev1.BankCommand{Epoch: c.Epoch, Region: region, Sender: uint64(from.ID)}
	if a := c.Appointment; a != nil && a.Post >= post.Number && isOf(a.Heir, region) {
		change.Appointment, a.NewLine = a, a.NewLine && mayBeginLine(post, b.driver.Now().Wall)
	}
	if l := c.Listing; l != nil && l.Post >= post.Number && (l.Drop && fits(l.Backup) || isOf(l.Backup, region)) {
		change.Listing = l
	}
	change.Ending = c.Ending

	q := &b.commands
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.regions[region] == nil {
		q.regions[region] = newRegionCommands()
	}
	r := q.regions[region]
	if change.Appointment != nil || change.Listing != nil || change.Ending != nil {
		r.addChange(change)
	}
	r.addMoves(c.Epoch, c.Moves)
	b.wake()
}

func mayBeginLine(p *book.Post, now book.Time) bool {
	return len(p.Ended) < maxNewLines || now.Sub(p.Ended[len(p.Ended)-maxNewLines].At).Abs() > newLinesWithin
}

func fits(n *nodev1.BankNode) bool {
	return len(n.GetName()) <= maxNodeText && len(n.GetAddress()) <= maxNodeText
}

func isOf(n *nodev1.BankNode, region string) bool {
	return fits(n) && pki.Region(n.GetName()) == region
}

func (r *regionCommands) addChange(c *nodev1.BankCommand) {
	if len(r.changes) < maxPostChanges && !slices.ContainsFunc(r.changes, func(old *nodev1.BankCommand) bool { return proto.Equal(old, c) }) {
		r.changes = append(r.changes, c)
	}
}

// addMoves merges each move with any for the same window that is still queued, since both are running totals.
func (r *regionCommands) addMoves(epoch uint64, moves []*nodev1.Move) {
	if epoch != r.epoch {
		r.epoch, r.moves = epoch, nil
		clear(r.queued)
	}
	for _, m := range moves {
		if old := r.queued[keyOf(m)]; old != nil {
			old.Drawn, old.Deposited = max(old.Drawn, m.Drawn), max(old.Deposited, m.Deposited)
			old.Spent, old.Lost, old.Traded = max(old.Spent, m.Spent), max(old.Lost, m.Lost), cmp.Or(m.Traded, old.Traded)
			old.Gone = max(old.Gone, m.Gone)
		} else if len(r.moves) < maxQueuedMoves {
			r.moves, r.queued[keyOf(m)] = append(r.moves, m), m
		}
	}
}

// A bankEntry is a command on its way into the log.
type bankEntry struct {
	*nodev1.BankCommand
	haste replog.Haste
	done  func() // is called under the lock of bankCommands, once the log has saved it or given it up
}

// take returns all that there is room for in the log, with changes of posts first.
func (q *bankCommands) take(now time.Time) (entries []bankEntry) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for region, r := range q.regions {
		for ; r.changesInLog < len(r.changes) && r.changePace.AllowN(now, 1); r.changesInLog++ {
			c := r.changes[r.changesInLog]
			entries = slices.Insert(entries, 0, bankEntry{c, replog.Urgent, func() {
				r.changes = slices.DeleteFunc(r.changes, func(other *nodev1.BankCommand) bool { return other == c })
				r.changesInLog--
			}})
		}
		for len(r.moves) > 0 && r.movesInLog < movesInLog {
			n := min(len(r.moves), maxMovesInEntry)
			c, weight := &nodev1.BankCommand{Epoch: r.epoch, Region: region, Moves: r.moves[:n:n]}, max(n, leastMoves)
			if !r.movePace.AllowN(now, weight) {
				break
			}
			for _, m := range c.Moves {
				delete(r.queued, keyOf(m))
			}
			r.moves, r.movesInLog = r.moves[n:], r.movesInLog+weight
			entries = append(entries, bankEntry{c, replog.Ordinary, func() { r.movesInLog -= weight }})
		}
	}
	return entries
}

func (b *banks) submitQueued() {
	for _, e := range b.commands.take(time.Now()) {
		b.submit(e.BankCommand, e.haste, func() {
			b.commands.mu.Lock()
			defer b.commands.mu.Unlock()
			e.done()
		})
	}
}

// submit gives a command to the log. done is called once it is saved or given up.
func (b *banks) submit(c *nodev1.BankCommand, haste replog.Haste, done func()) {
	var pending *replog.Pending
	payload, err := proto.Marshal(&nodev1.Command{Kind: &nodev1.Command_Bank{Bank: c}})
	if err == nil {
		pending, err = b.log.SubmitWith(haste, payload)
	}
	if err != nil {
		done()
		return
	}
	b.metrics.quotaEntries.Inc()
	b.metrics.quotaRecords.Add(float64(max(len(c.Moves), 1)))
	go func() {
		_, _ = pending.Wait(context.Background()) // the log gives up every command when it stops
		done()
		b.wake()
	}()
}
