package bank

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/tollgate/tollgate/internal/bank/book"
)

// A bank that stops with no heir leaves its vault in a file. The log takes that file only while no other tenure has begun,
// and the bank had stopped before it was written. So a copy of it, or an old disk, can never bring spent units back.

type will struct {
	*vault
	epoch  uint64
	tenure uint32
}

func (w *will) isFor(epoch uint64, post *book.Post) bool {
	return w != nil && w.epoch == epoch && w.tenure == post.Tenure
}

var errWill = errors.New("the file of a bank's units is damaged")

// Close ends the node's part in quota. If it was the bank, it returns what the next start should be given through Inherit.
func (n *Node) Close(now Instant) (file []byte) {
	n.do(now, func(Instant) {
		b := n.bank
		n.closed, n.bank, n.copy = true, nil, nil
		n.isBank.Store(false)
		n.withPurse(func() { n.teller.endSession(false) })
		if b != nil {
			b.backups = nil
			b.flushNow()
			file = (&will{b.vault, n.book.Epoch(), b.tenure}).write()
		} else if n.will != nil {
			file = n.will.write() // it was never appointed
		}
	})
	return file
}

func (w *will) write() []byte {
	var m draft
	w.writeBeginning(&m)
	for id := range w.rows.size() {
		if r := w.rows.find(id); r != nil {
			r.earlier.till, r.latest.till = 0, 0
		}
	}
	for at := (cursor{}); at.account < w.size(); {
		w.writeNext(&m, &at, len(m.b)+fullMessage)
	}
	w.exact = true
	w.codeHead(m.add(flushKind))
	file := m.take(head{to: forBackup, epoch: w.epoch, tenure: w.tenure})
	return binary.LittleEndian.AppendUint32(file, crc32.ChecksumIEEE(file))
}

// Inherit gives the node what Close returned at an earlier stop. If that is still the region's latest, the node asks to go on from it.
func (n *Node) Inherit(file []byte) error {
	body := file[:max(len(file)-crc32.Size, 0)]
	h, records, err := readHead(body)
	if err != nil || binary.LittleEndian.Uint32(file[len(body):]) != crc32.ChecksumIEEE(body) {
		return errWill
	}
	w, c := &will{n.newVault(), h.epoch, h.tenure}, reader(records)
	for k := c.next(); k != 0; k = c.next() {
		if k == flushKind {
			w.codeHead(&c)
		} else {
			w.read(k, &c)
		}
	}
	if c.failed {
		return errWill
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.will = w
	return nil
}

// IsLast reports whether the node is a bank that has nobody to hand over to, and no gate left that has units. It may then be closed.
func (n *Node) IsLast() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.bank == nil || n.teller.departure != departed {
		return false
	}
	for _, g := range n.bank.guests {
		if !g.front && (!g.leaving || n.bank.holds(g.ID)) {
			return false
		}
	}
	return true
}
