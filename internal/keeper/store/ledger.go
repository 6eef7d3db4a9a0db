package store

import (
	"fmt"

	"github.com/tollgate/tollgate/internal/escrow"
	"github.com/tollgate/tollgate/internal/replog/logtime"
)

// Holder returns the holder of this keeper's shares, to which the store applies the log.
func (s *Store) Holder() *escrow.Holder { return s.holder }

func (t *txn) saveLedger() {
	t.check(t.holder.Save(func(key, value []byte) {
		if value == nil {
			t.delete(ledger.row(key))
		} else {
			t.set(ledger.row(key), value)
		}
	}))
}

func (v *View) ledger() *escrow.Ledger {
	l := escrow.NewLedger()
	l.Avoid(logtime.Used(v.Head.Position).Overlap)
	for _, value := range v.under(ledger.row()) {
		if err := l.Load(value); err != nil {
			v.check(fmt.Errorf("%w: %w", errCorrupt, err))
		}
	}
	if err := l.Loaded(); err != nil {
		v.check(fmt.Errorf("%w: %w", errCorrupt, err))
	}
	if v.err != nil {
		return escrow.NewLedger() // half a ledger could mint units before the keeper stops
	}
	return l
}
