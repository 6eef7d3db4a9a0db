package escrow

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// The first byte of a row's key.
const (
	headRow   = 'h'
	pageRow   = 'p'
	rosterRow = 'r'
)

func rowKey(kind byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{kind}, number)
}

type row struct{ key, value []byte }

func (l *Ledger) write(key []byte, m *nodev1.LedgerRow) {
	value, err := proto.Marshal(m)
	l.rows, l.failure = append(l.rows, row{key, value}), cmp.Or(l.failure, err)
}

// Save passes every row that has changed to write, with a nil value if it is to be deleted. It fails
// if the ledger does not add up, which must stop the keeper. Rows belong in the same atomic write as
// the entries that changed them.
func (l *Ledger) Save(write func(key, value []byte)) error {
	l.turnPage()
	l.write(rowKey(headRow, 0), l.headRow())
	for ; l.savedFrom < l.rosters[0].number; l.savedFrom++ {
		l.rows = append(l.rows, row{key: rowKey(rosterRow, l.savedFrom)})
	}
	for _, r := range l.rostersAfter(l.savedTo) {
		l.write(rowKey(rosterRow, r.number), r.row())
	}
	for _, r := range l.rows {
		write(r.key, r.value)
	}
	l.savedTo, l.rows = l.roster().number, nil
	return l.failure
}

func (l *Ledger) headRow() *nodev1.LedgerRow {
	head := &nodev1.LedgerHead{History: l.history, Time: l.time, Ticks: l.ticks, VoidUntil: l.voidUntil, Voiding: l.voiding, Tidied: l.tidied}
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

// Load reads one saved row into a new ledger. Rows must come in the order of their keys.
func (l *Ledger) Load(value []byte) error {
	var row nodev1.LedgerRow
	if err := proto.Unmarshal(value, &row); err != nil {
		return fmt.Errorf("quota ledger: %w", err)
	}
	switch kind := row.GetKind().(type) {
	case *nodev1.LedgerRow_Head:
		head := kind.Head
		l.history, l.time, l.ticks, l.voidUntil, l.voiding, l.tidied = head.History, head.Time, head.Ticks, head.VoidUntil, head.Voiding, head.Tidied
		for _, r := range head.Runs {
			l.runs = append(l.runs, run{member: r.Member, home: homeOf(r.Member), id: r.Id, seq: r.Seq, heard: r.Heard, gates: r.Gates, heir: r.Heir, left: r.Left})
		}
	case *nodev1.LedgerRow_Roster:
		return l.loadRoster(kind.Roster)
	case *nodev1.LedgerRow_Page:
		return l.loadPage(kind.Page)
	}
	return nil
}

// Loaded follows the last row. It checks that every roster to which an account refers is there.
func (l *Ledger) Loaded() error {
	latest := l.roster().number
	for _, a := range l.accounts {
		if a.born > latest || slices.ContainsFunc(a.windows, func(w window) bool { return w.roster > latest }) {
			return fmt.Errorf("quota ledger: %q refers to a roster after the last, %d", a.id, latest)
		}
		if a.deleted != 0 {
			l.deleted[a.id] = a
		} else {
			l.enrol(a)
		}
	}
	l.forget() // again, since a page may outlast an account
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
