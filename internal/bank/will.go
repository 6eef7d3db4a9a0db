package bank

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"github.com/tollgate/tollgate/internal/bank/book"
)

// A node that stops, and finds nobody to take what it has, leaves that in a file for its next start. It has stopped using all of it
// by then, and each part can be taken up only once. So a copy of the file, or an old disk, can never bring spent units back.

// A will is a vault. The log takes it only while the tenure that it names is the latest.
type will struct {
	*vault
	epoch  uint64
	tenure uint32
	// heir is set if the node was a backup that had asked to take over. The will is good only if the log then appointed it.
	heir book.NodeID
}

func (w *will) isFor(epoch uint64, post *book.Post) bool {
	return w != nil && w.epoch == epoch && w.tenure == post.Tenure && (w.heir == 0 || w.heir == post.Bank.ID)
}

// A legacy is a purse, as the messages that would have given it back. A bank takes them only while it counts that gate as a holder.
type legacy struct {
	epoch    uint64
	gate     book.NodeID
	line     book.Line
	needs    uint64
	messages [][]byte
}

var errWill = errors.New("the file of a node's units is damaged")

// Close ends the node's part in quota. It returns what the next start should be given through Inherit, if anything.
func (n *Node) Close(now Instant) (file []byte) {
	n.do(now, func(now Instant) {
		w, l := n.will, n.teller.legacy // those of the last stop, unless they have been taken up
		if b := n.bank; b != nil {
			b.backups = nil
			b.flushNow()
			b.exact = !b.awaitsSeal
			w = &will{vault: b.vault, epoch: n.book.Epoch(), tenure: b.tenure}
		} else if n.copy != nil && n.proposedAt != 0 && n.isListed() {
			w = &will{n.copy, n.book.Epoch(), n.post.Tenure + 1, n.self.ID}
		} else if e := n.estate; e != nil && w == nil {
			w = &will{vault: e.vault, epoch: n.book.Epoch(), tenure: e.tenure}
		}
		n.closed, n.bank, n.copy, n.estate = true, nil, nil, nil
		n.isBank.Store(false)
		n.withPurse(func() {
			if n.teller.endForGood(); n.teller.line != 0 && n.teller.departure != departed {
				l = n.teller.bequeath(n.self.ID, now.Wall)
			}
		})
		if w != nil || l != nil {
			file = writeWill(w, l)
		}
	})
	return file
}

// bequeath empties the purse.
func (t *teller) bequeath(gate book.NodeID, now book.Time) *legacy {
	l := &legacy{epoch: t.book.Epoch(), gate: gate, line: t.line}
	t.departure, t.swept = givingBack, 0
	for more := true; more; {
		if more = t.sweep(now, true); !t.out.empty() {
			l.needs, l.messages = max(l.needs, t.out.needs), append(l.messages, slices.Clone(t.out.b[headSize:]))
			t.out.reset()
		}
	}
	return l
}

// sendLegacy writes the next message of the last start's purse, and reports whether there was one.
func (t *teller) sendLegacy() bool {
	l := t.legacy
	if l == nil || l.epoch != t.book.Epoch() || l.line != t.line {
		t.legacy = nil
		return false
	}
	var records []byte
	if len(l.messages) > 0 {
		records, l.messages = l.messages[0], l.messages[1:]
	}
	isLast := len(l.messages) == 0
	c := t.out.add(legacyKind)
	number(c, &l.gate)
	c.flags(&isLast)
	c.bytes(&records)
	if t.out.needs = max(t.out.needs, l.needs); isLast {
		t.legacy = nil
	}
	return true
}

// takeLegacy takes back the units of a gate's earlier start. Only one later start may bring them.
func (b *bank) takeLegacy(g *guest, c *coder) {
	var gate book.NodeID
	var isLast bool
	var records []byte
	number(c, &gate)
	c.flags(&isLast)
	c.bytes(&records)
	i := slices.IndexFunc(b.holders, func(h holder) bool { return h.gate == gate && h.heir == g.ID })
	if i < 0 {
		return
	}
	for inner := reader(records); len(inner.b) > 0; {
		switch inner.next() {
		case reportKind:
			var r report
			r.code(&inner)
			if b.takeReport(&r); r.hold != 0 {
				b.takeHeld(g, &r)
			}
		case refundKind:
			var r refund
			r.code(&inner)
			b.takeRefund(g, gate, &r)
		default:
			inner.fail()
			c.fail()
		}
	}
	if isLast {
		b.release(gate)
	}
}

func writeWill(w *will, l *legacy) []byte {
	var m draft
	if w != nil {
		c := m.add(beginKind)
		number(c, &w.epoch)
		number(c, &w.tenure)
		number(c, &w.heir)
		w.writeBeginning(&m)
		for id := uint32(0); w.exact && id < w.rows.size(); id++ {
			if r := w.rows.find(id); r != nil {
				r.earlier.till, r.latest.till = 0, 0
			}
		}
		for at := (cursor{}); !w.isCopied(&at); {
			w.writeNext(&m, &at, len(m.b)+fullMessage)
		}
		w.codeHead(m.add(flushKind))
	}
	if l != nil {
		l.code(m.add(legacyKind))
	}
	file := m.take(head{})
	return binary.LittleEndian.AppendUint32(file, crc32.ChecksumIEEE(file))
}

func (l *legacy) code(c *coder) {
	number(c, &l.epoch)
	number(c, &l.gate)
	number(c, &l.line)
	number(c, &l.needs)
	length(c, &l.messages, mostAccounts)
	for i := range l.messages {
		c.bytes(&l.messages[i])
	}
}

// Inherit gives the node what Close returned at an earlier stop. It keeps the bytes.
func (n *Node) Inherit(file []byte) error {
	body := file[:max(len(file)-crc32.Size, 0)]
	_, records, err := readHead(body)
	if err != nil || binary.LittleEndian.Uint32(file[len(body):]) != crc32.ChecksumIEEE(body) {
		return errWill
	}
	var w *will
	var l *legacy
	c := reader(records)
	for k := c.next(); k != 0; k = c.next() {
		switch {
		case k == legacyKind:
			l = new(legacy)
			l.code(&c)
		case k == beginKind:
			w = &will{vault: n.newVault()}
			number(&c, &w.epoch)
			number(&c, &w.tenure)
			number(&c, &w.heir)
		case w == nil:
			c.fail()
		case k == flushKind:
			w.codeHead(&c)
		default:
			w.read(k, &c)
		}
	}
	if c.failed {
		return errWill
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.will, n.teller.legacy = w, l
	return nil
}

// IsLast reports whether the node is a bank that has nobody to hand over to, and no gate left that has units. It may then be closed.
func (n *Node) IsLast() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.bank == nil || n.teller.departure != departed || n.bank.isRetiring(n.region) {
		return false
	}
	return !slices.ContainsFunc(n.bank.guests, func(g *guest) bool { return !g.front && (!g.leaving || n.bank.holds(g.ID)) })
}
