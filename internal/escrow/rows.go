package escrow

import (
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// Save passes every row that has changed to write, with a nil value if it is to be deleted. It fails
// if the ledger does not add up, which must stop the keeper. Rows belong in the same atomic write as
// the entries that changed them.
func (l *Ledger) Save(write func(key, value []byte)) error {
	var failed error
	put := func(key []byte, row *nodev1.LedgerRow) {
		value, err := proto.Marshal(row)
		if err != nil {
			failed = err
		}
		write(key, value)
	}
	put([]byte("h"), l.headRow())
	for ; l.savedFrom < l.rosters[0].number; l.savedFrom++ {
		write(rosterKey(l.savedFrom), nil)
	}
	for _, r := range l.rostersAfter(l.savedTo) {
		put(rosterKey(r.number), r.row())
	}
	l.savedTo = l.roster().number
	for id := range l.dirty {
		if a := l.accounts[id]; a == nil {
			write([]byte("a"+id), nil)
		} else if err := a.audit(); err != nil {
			return err
		} else {
			put([]byte("a"+id), a.write(&l.row))
		}
	}
	if len(l.dirty) > 0 {
		l.dirty = map[ID]struct{}{}
	}
	return failed
}

func rosterKey(number uint64) []byte { return binary.BigEndian.AppendUint64([]byte("r"), number) }

func (l *Ledger) headRow() *nodev1.LedgerRow {
	head := &nodev1.LedgerHead{History: l.history, Time: l.time, Ticks: l.ticks, VoidUntil: l.voidUntil, Voiding: l.voiding}
	for _, r := range l.runs {
		head.Runs = append(head.Runs, &nodev1.LedgerRun{Member: r.member, Id: r.id, Seq: r.seq, Heard: r.heard, Gates: r.gates, Heir: r.heir, Left: r.left})
	}
	return &nodev1.LedgerRow{Kind: &nodev1.LedgerRow_Head{Head: head}}
}

func (r roster) row() *nodev1.LedgerRow {
	row := &nodev1.LedgerRoster{
		Number: r.number, Since: r.since, Left: r.left,
		Heir: r.bequest.to, Bequest: &nodev1.Bequest{From: r.bequest.from, Horizon: r.bequest.horizon},
	}
	for _, s := range r.seats {
		row.Seats, row.Homes = append(row.Seats, s.run), append(row.Homes, uint32(s.home))
	}
	return &nodev1.LedgerRow{Kind: &nodev1.LedgerRow_Roster{Roster: row}}
}

// write puts an account over a row that may have held another.
func (a *account) write(row *nodev1.LedgerAccount) *nodev1.LedgerRow {
	row.Id, row.Limit, row.Cost, row.Born, row.Deleted, row.Standing = string(a.id), a.limit, a.cost, a.born, a.deleted, row.Standing[:0]
	for _, c := range a.standing {
		row.Standing = append(row.Standing, int64(c.home), c.parts)
	}
	row.Windows = resize(row.Windows, len(a.windows))
	for i, w := range a.windows {
		saved := row.Windows[i]
		saved.Start, saved.Reserve, saved.Roster, saved.Strict = w.start, w.reserve, w.roster, w.strict
		saved.Shares = resize(saved.Shares, len(w.shares))
		for j, s := range w.shares {
			*saved.Shares[j] = nodev1.LedgerShare{
				Run: s.run, Granted: s.granted, Returned: s.returned, Target: s.target, Refusing: s.refusing,
				Spent: s.spent, Sliced: s.sliced, Refused: s.refused,
			}
		}
	}
	return &nodev1.LedgerRow{Kind: &nodev1.LedgerRow_Account{Account: row}}
}

// resize returns n messages, of which as many as possible have been used before.
func resize[T any](messages []*T, n int) []*T {
	messages = slices.Grow(messages[:0], n)[:n]
	for i, m := range messages {
		if m == nil {
			messages[i] = new(T)
		}
	}
	return messages
}

// Load reads one saved row into a new ledger. Rows must come in the order of their keys.
func (l *Ledger) Load(value []byte) error {
	var row nodev1.LedgerRow
	if err := proto.Unmarshal(value, &row); err != nil {
		return fmt.Errorf("quota ledger: %w", err)
	}
	switch kind := row.GetKind().(type) {
	case *nodev1.LedgerRow_Head:
		head := kind.Head
		l.history, l.time, l.ticks, l.voidUntil, l.voiding = head.History, head.Time, head.Ticks, head.VoidUntil, head.Voiding
		for _, r := range head.Runs {
			l.runs = append(l.runs, run{member: r.Member, home: homeOf(r.Member), id: r.Id, seq: r.Seq, heard: r.Heard, gates: r.Gates, heir: r.Heir, left: r.Left})
		}
	case *nodev1.LedgerRow_Roster:
		return l.loadRoster(kind.Roster)
	case *nodev1.LedgerRow_Account:
		return l.loadAccount(kind.Account)
	}
	return nil
}

// Loaded checks, after the last row, that every roster to which an account refers is there.
func (l *Ledger) Loaded() error {
	latest := l.roster().number
	for _, a := range l.accounts {
		if a.born > latest || slices.ContainsFunc(a.windows, func(w window) bool { return w.roster > latest }) {
			return fmt.Errorf("quota ledger: %q refers to a roster after the last, %d", a.id, latest)
		}
	}
	return nil
}

func (l *Ledger) loadRoster(row *nodev1.LedgerRoster) error {
	if len(row.Homes) != len(row.Seats) {
		return fmt.Errorf("quota ledger: roster %d has %d seats in %d regions", row.Number, len(row.Seats), len(row.Homes))
	}
	r := roster{number: row.Number, since: row.Since, left: row.Left, bequest: bequest{row.Bequest.GetFrom(), row.Heir, row.Bequest.GetHorizon()}}
	for i, run := range row.Seats {
		r.seats = append(r.seats, seat{run, home(row.Homes[i])})
	}
	if r.number != l.roster().number+1 {
		l.rosters, l.savedFrom = nil, r.number
	}
	l.rosters, l.savedTo = append(l.rosters, r), r.number
	return nil
}

func (l *Ledger) loadAccount(row *nodev1.LedgerAccount) error {
	a := &account{id: ID(row.Id), limit: row.Limit, cost: row.Cost, born: row.Born, deleted: row.Deleted}
	for pair := row.Standing; len(pair) >= 2; pair = pair[2:] {
		a.standing = append(a.standing, claim{home(pair[0]), pair[1]})
	}
	for _, saved := range row.Windows {
		w := window{start: saved.Start, reserve: saved.Reserve, roster: saved.Roster, strict: saved.Strict}
		for _, s := range saved.Shares {
			w.shares = append(w.shares, share{s.Run, s.Granted, s.Returned, s.Target, s.Refusing, s.Spent, s.Sliced, s.Refused})
		}
		w.noteShort()
		a.windows = append(a.windows, w)
	}
	if l.add(a); a.seconds < 1 || a.cost < 1 || a.limit < 0 {
		return fmt.Errorf("quota ledger: %q is not a valid account", a.id)
	}
	return a.audit()
}
