package policy

import (
	"errors"

	"github.com/tollgate/tollgate/internal/policy/table"
)

// RowFormat names the layout of the pieces that SaveRows makes. Raise it when row.go or package table changes that.
const RowFormat = 1

// The first byte of a piece names its table.
const (
	keyPiece = iota
	sessionPiece
)

// SaveRows passes the keys and sessions to save, in small pieces, each with the version at which it was
// read. A piece is valid until save returns.
//
// Updates go on between pieces, so the pieces are of no one version. But an update only sets rows. So
// restoring the pieces, and then loading every update since SaveRows began, ends in the right rows.
func (p *Policy) SaveRows(save func(piece []byte, version uint64) error) error {
	if err := saveTable(p, p.keys, keyPiece, save); err != nil {
		return err
	}
	return saveTable(p, p.sessions, sessionPiece, save)
}

func saveTable[R table.Row](p *Policy, t *table.Table[R], kind byte, save func([]byte, uint64) error) error {
	var cursor table.Cursor[R]
	for piece, more := []byte{kind}, true; ; {
		p.writer.Lock()
		v := p.view.Load()
		piece, more = t.AppendPiece(piece[:1], &cursor)
		p.writer.Unlock()
		switch {
		case v == nil:
			return ErrClosed
		case !more:
			return nil
		}
		if err := save(piece, v.version); err != nil {
			return err
		}
	}
}

// RestoreRows takes in the next piece from SaveRows. The policy must have been made with no sizes, and have no readers.
// Another goroutine may meanwhile call LoadApart, but not the functions that it returns.
func (p *Policy) RestoreRows(piece []byte) error {
	switch {
	case len(piece) > 0 && piece[0] == keyPiece:
		return p.keys.Restore(piece[1:])
	case len(piece) > 0 && piece[0] == sessionPiece:
		return p.sessions.Restore(piece[1:])
	}
	return errors.New("a piece of the policy's rows names no table")
}
