package ledger

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/long"
)

// A rowKey names a saved row. The kinds sort in the order in which Load needs them.
type rowKey struct {
	kind   byte
	number uint64
}

const (
	keeperRow byte = iota
	headRow
	rosterRow
	accountRow
	depositRow
	regionRow
	longTermsRow
	shareRow
	slotTermsRow
	depositorRow
	unlistedRow
	settingsRow
	weighingsRow
	arrearsRow
)

var longKinds = [...]byte{
	long.RegionRow: regionRow, long.TermsRow: longTermsRow, long.ShareRow: shareRow, long.SlotRow: slotTermsRow, long.UnlistedRow: unlistedRow,
	long.WeighingsRow: weighingsRow,
}

func (k rowKey) bytes() []byte { return binary.BigEndian.AppendUint64([]byte{k.kind}, k.number) }

// AccountKey returns the key of an account's row.
func AccountKey(id uint32) []byte { return rowKey{accountRow, uint64(id)}.bytes() }

// Save passes write every row that has changed, with a nil value if the row is to be deleted.
// The rows belong in the same atomic write as the entries that changed them.
func (l *Ledger) Save(write func(key, value []byte)) error {
	if l.deal.Epoch == 0 {
		return nil // it has had no entry
	}
	var failed error
	save := func(key rowKey, row *nodev1.LedgerRow) {
		if row == nil {
			write(key.bytes(), nil)
		} else if value, err := (proto.MarshalOptions{Deterministic: true}).Marshal(row); err != nil {
			failed = err
		} else {
			write(key.bytes(), value)
		}
	}
	l.dirty[rowKey{kind: headRow}] = true
	for key := range l.dirty {
		save(key, l.row(key))
	}
	l.dirty = map[rowKey]bool{} // clear would keep the size of the largest batch, and walk it each time
	l.long.Save(func(key long.Key, row *nodev1.LedgerRow) { save(rowKey{longKinds[key.Kind], key.Number}, row) })
	return failed
}

// row returns the present value of a saved row, or nil if it is to be deleted.
func (l *Ledger) row(key rowKey) *nodev1.LedgerRow {
	switch key.kind {
	case keeperRow:
		if key.number < uint64(len(l.keepers)) {
			k := l.keepers[key.number]
			return &nodev1.LedgerRow{Kind: &nodev1.LedgerRow_Keeper{Keeper: &nodev1.KeeperRow{Name: k.name, Incarnation: k.incarnation, Gates: k.gates}}}
		}
	case headRow:
		head := &nodev1.LedgerHead{
			Epoch: &nodev1.EpochRow{Epoch: l.deal.Epoch, Closed: l.deal.closed, ReopenedAfter: int64(l.deal.reopenedAfter)}, Time: int64(l.time), Ticks: int64(l.ticks),
			SealedHorizon: int64(l.sealedHorizon), Regions: l.regionNames, LastGate: l.lastGate, LastDeposit: l.lastDeposit, ReopenNew: l.reopenNew,
			Format: l.format, EditsFrom: int64(l.editsFrom), LeaptFrom: int64(l.long.LeaptFrom),
			IndebtedAt: int64(l.indebtedAt), LateFrom: int64(l.lateFrom), LateUntil: int64(l.lateUntil),
		}
		for _, e := range l.datedEdits {
			head.DatedEdits = append(head.DatedEdits, &nodev1.DatedEdit{Time: int64(e.From), Index: e.Unsealed})
		}
		for _, k := range l.keepers {
			head.Heard = append(head.Heard, int64(k.heard))
		}
		return &nodev1.LedgerRow{Kind: &nodev1.LedgerRow_Head{Head: head}}
	case rosterRow:
		if i, found := l.deal.find(key.number); found {
			return &nodev1.LedgerRow{Kind: &nodev1.LedgerRow_Roster{Roster: l.deal.rosters[i].row()}}
		}
	case accountRow:
		return &nodev1.LedgerRow{Kind: &nodev1.LedgerRow_Account{Account: l.accounts[key.number].Row(l.deal.Epoch)}}
	case depositRow:
		for _, held := range [][]*nodev1.Deposit{l.deposits, l.frames, l.given} {
			if i, found := slices.BinarySearchFunc(held, key.number, func(d *nodev1.Deposit, number uint64) int { return cmp.Compare(d.Number, number) }); found {
				return &nodev1.LedgerRow{Kind: &nodev1.LedgerRow_Deposit{Deposit: held[i]}}
			}
		}
	case settingsRow:
		return &nodev1.LedgerRow{Kind: &nodev1.LedgerRow_RegionSettings{RegionSettings: &nodev1.RegionSettings{Regions: l.settings}}}
	case arrearsRow:
		if row := l.deal.ArrearsOf(key.number); row != nil {
			return &nodev1.LedgerRow{Kind: &nodev1.LedgerRow_Arrears{Arrears: row}}
		}
	case depositorRow:
		if row := l.depositors[key.number]; row != nil {
			return &nodev1.LedgerRow{Kind: &nodev1.LedgerRow_Depositor{Depositor: row}}
		}
	}
	return nil
}

// Load reads one saved row into a new ledger. Rows must come in the order of their keys.
func (l *Ledger) Load(value []byte) error {
	var row nodev1.LedgerRow
	if err := proto.Unmarshal(value, &row); err != nil {
		return fmt.Errorf("quota ledger: %w", err)
	}
	switch kind := row.Kind.(type) {
	case *nodev1.LedgerRow_Keeper:
		l.keepers = append(l.keepers, keeper{name: kind.Keeper.Name, incarnation: kind.Keeper.Incarnation, gates: kind.Keeper.Gates})
	case *nodev1.LedgerRow_Head:
		head := kind.Head
		if len(head.Heard) != len(l.keepers) || head.Epoch == nil || len(head.Regions) > account.MaxRegions {
			return errors.New("quota ledger: the head does not match the other rows")
		}
		l.updateDeal(&nodev1.LedgerUpdate{Epoch: head.Epoch})
		l.long.Time = account.Time(head.Time)
		l.setFormat(head.Format)
		l.time = account.Time(head.Time)
		l.ticks = account.Time(head.Ticks)
		l.sealedHorizon = account.Time(head.SealedHorizon)
		l.reopenNew = head.ReopenNew
		l.editsFrom = account.Time(head.EditsFrom)
		l.long.LeaptFrom = account.Time(head.LeaptFrom)
		l.indebtedAt = account.Time(head.IndebtedAt)
		l.lateFrom, l.lateUntil = account.Time(head.LateFrom), account.Time(head.LateUntil)
		for _, e := range head.DatedEdits {
			l.datedEdits = append(l.datedEdits, account.Change{From: account.Time(e.Time), Unsealed: e.Index})
		}
		l.regionNames = head.Regions
		l.lastGate = head.LastGate
		l.lastDeposit = head.LastDeposit
		for i, heard := range head.Heard {
			l.keepers[i].heard = account.Time(heard)
		}
	case *nodev1.LedgerRow_Roster:
		if slices.ContainsFunc(kind.Roster.Gates, func(g *nodev1.GateRow) bool { return int64(g.Region) >= int64(len(l.regionNames)) }) {
			return fmt.Errorf("quota ledger: roster %d has a gate in an unknown region", kind.Roster.Number)
		}
		l.updateDeal(&nodev1.LedgerUpdate{Rosters: []*nodev1.RosterRow{kind.Roster}})
	case *nodev1.LedgerRow_Account:
		a := account.FromRow(kind.Account, l.deal.Epoch)
		if a.ID != l.NextID() || a.Period == 0 {
			return fmt.Errorf("quota ledger: account %d is out of place", a.ID)
		}
		if len(l.accounts) == 0 {
			l.addAccount(account.Account{})
		}
		l.addAccount(a)
		l.followers.Set(a.ID, a.Slot)
		if !a.Latest().Sealed() {
			l.unsealed = append(l.unsealed, a.ID)
		}
		l.long.LoadAccount(a)
	case *nodev1.LedgerRow_Deposit:
		if kind.Deposit.Given {
			l.given = append(l.given, kind.Deposit)
		} else if kind.Deposit.Frame != nil {
			l.frames = append(l.frames, kind.Deposit)
		} else {
			l.deposits = append(l.deposits, kind.Deposit)
		}
	case *nodev1.LedgerRow_RegionSettings:
		l.settings = kind.RegionSettings.Regions
	case *nodev1.LedgerRow_Depositor:
		l.depositors[kind.Depositor.Gate] = kind.Depositor
	default:
		var u nodev1.LongUpdate
		if !addLongRow(&u, &row) {
			return errors.New("quota ledger: a row is of an unknown kind")
		}
		l.updateDeal(&nodev1.LedgerUpdate{Long: &u})
		l.long.LoadRows(&u)
	}
	return nil
}

// addLongRow reports whether a row is about long windows, and if so adds it to an update.
func addLongRow(u *nodev1.LongUpdate, row *nodev1.LedgerRow) bool {
	switch kind := row.Kind.(type) {
	case *nodev1.LedgerRow_Region:
		u.Regions = append(u.Regions, kind.Region)
	case *nodev1.LedgerRow_LongTerms:
		u.Terms = append(u.Terms, kind.LongTerms)
	case *nodev1.LedgerRow_Unlisted:
		u.Unlisted = append(u.Unlisted, kind.Unlisted)
	case *nodev1.LedgerRow_Arrears:
		u.Arrears = append(u.Arrears, kind.Arrears)
	case *nodev1.LedgerRow_Weighings:
		u.Weighings = kind.Weighings
	case *nodev1.LedgerRow_Share:
		u.Shares = append(u.Shares, kind.Share)
	default:
		return false
	}
	return true
}

// AddToSnapshot adds what gates need of a saved row to a part of their snapshot.
func AddToSnapshot(part *nodev1.LedgerUpdate, value []byte) error {
	var row nodev1.LedgerRow
	if err := proto.Unmarshal(value, &row); err != nil {
		return fmt.Errorf("quota ledger: %w", err)
	}
	if part.Long == nil {
		part.Long = new(nodev1.LongUpdate)
	}
	addLongRow(part.Long, &row)
	switch kind := row.Kind.(type) {
	case *nodev1.LedgerRow_Head:
		part.Epoch, part.EditsFrom = kind.Head.Epoch, kind.Head.EditsFrom
		if part.LateUntil = kind.Head.LateUntil; len(kind.Head.DatedEdits) > 0 {
			part.UnsealedEditsFrom = kind.Head.DatedEdits[0].Time
		}
		part.Long.Time = kind.Head.Time
		part.Long.Format = kind.Head.Format
	case *nodev1.LedgerRow_Roster:
		part.Rosters = append(part.Rosters, kind.Roster)
	case *nodev1.LedgerRow_Account:
		part.Accounts = append(part.Accounts, kind.Account)
	case *nodev1.LedgerRow_Deposit:
		if kind.Deposit.Given || kind.Deposit.Delivered {
			part.Records = append(part.Records, kind.Deposit)
		}
	}
	return nil
}
