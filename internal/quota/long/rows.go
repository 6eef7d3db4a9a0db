package long

import (
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
)

// A Key names a saved row.
type Key struct {
	Kind   RowKind
	Number uint64
}

// A RowKind says what a saved row holds.
type RowKind uint8

// The kinds of row.
const (
	RegionRow RowKind = iota
	TermsRow
	ShareRow
	SlotRow
	UnlistedRow
	WeighingsRow
)

// shareKey names the row of a region's share, in the even or the odd windows of an account.
func shareKey(id, parity uint32, region int) Key {
	return Key{ShareRow, uint64(id)<<16 | uint64(parity)<<8 | uint64(region)}
}

// share undoes shareKey.
func (k Key) share() (id, parity uint32, region int) {
	return uint32(k.Number >> 16), uint32(k.Number >> 8 & 1), int(k.Number & 0xff)
}

// Save passes write every row that has changed, or nil if the row is to be deleted.
func (l *Writer) Save(write func(Key, *nodev1.LedgerRow)) {
	for key := range l.dirty {
		write(key, l.row(key))
	}
	l.dirty = map[Key]bool{} // clear would keep the size of the largest batch, and walk it each time
}

func (l *Writer) row(key Key) *nodev1.LedgerRow {
	switch key.Kind {
	case RegionRow:
		if r := l.regions[key.Number]; r != nil {
			return &nodev1.LedgerRow{Kind: &nodev1.LedgerRow_Region{Region: r}}
		}
	case UnlistedRow:
		return &nodev1.LedgerRow{Kind: &nodev1.LedgerRow_Unlisted{Unlisted: l.unlisted[key.Number/unlistedInRegion][key.Number%unlistedInRegion]}}
	case WeighingsRow:
		return &nodev1.LedgerRow{Kind: &nodev1.LedgerRow_Weighings{Weighings: l.weighingsRow()}}
	case TermsRow:
		if a := l.Account(uint32(key.Number)); a != nil {
			return l.termsRow(a.terms)
		}
	case SlotRow:
		return l.termsRow(l.slots[uint32(key.Number)])
	case ShareRow:
		id, parity, region := key.share()
		if a := l.Account(id); a != nil && region < len(a.shares[parity]) && a.shares[parity][region].End != 0 {
			return &nodev1.LedgerRow{Kind: &nodev1.LedgerRow_Share{Share: a.shares[parity][region].row(a.ID, region, l.Deal.Epoch())}}
		}
	}
	return nil
}

func (l *Writer) termsRow(terms *nodev1.LongTermsRow) *nodev1.LedgerRow {
	if terms == nil {
		return nil
	}
	terms = proto.CloneOf(terms)
	terms.Epoch = l.Deal.Epoch()
	return &nodev1.LedgerRow{Kind: &nodev1.LedgerRow_LongTerms{LongTerms: terms}}
}

// LoadAccount takes in a saved account.
func (l *Writer) LoadAccount(a account.Account) { l.putAccount(a) }

// LoadRows takes in saved rows, whose accounts must have been loaded.
func (l *Writer) LoadRows(u *nodev1.LongUpdate) { l.applyRows(u) }

// TakeSlots gives the accounts that follow some slots their new terms.
func (l *Writer) TakeSlots(slots account.Slots) { l.takeSlots(slots) }
