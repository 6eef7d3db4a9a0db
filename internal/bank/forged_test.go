package bank

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/bank/book"
)

// forge gives a node some records, as the thief of a key could: from the node's bank, from one of its gates, or by mail.
func forge(t *testing.T, spec book.Spec, to party, records []byte) (d *desk, err error) {
	d, a, b := newDesk(t, spec)
	other := d.start("a", nil)
	d.run(50 * time.Millisecond)
	a.LinkUp(other.self, d.now())
	other.LinkUp(a.self, d.now())
	h := head{to: to, epoch: d.entry.Epoch, tenure: a.post.Tenure}
	message := func(records ...[]byte) []byte {
		msg := make([]byte, headSize)
		h.put(msg)
		return append(msg, bytes.Join(records, nil)...)
	}
	switch to {
	case forBank:
		err = a.Receive(other.self.ID, message(records), d.now())
	case forPurse:
		err = other.Receive(a.self.ID, message(records), d.now())
	case forBackup:
		err = other.Receive(a.self.ID, message([]byte{byte(beginKind)}, records), d.now())
	default:
		h.tenure = uint32(b.post.Line)
		err = a.ReceiveMail(b.region, message([]byte{byte(a.post.Line), 0}, records), d.now())
	}
	return d, err
}

// No message may stop a node, then or later.
func FuzzMessages(f *testing.F) {
	for to := range uint8(4) {
		for k := range uint8(batchKind) + 1 {
			f.Add(to, k, append([]byte{k}, bytes.Repeat([]byte{1 + k%2}, 40)...))
		}
	}
	f.Fuzz(func(t *testing.T, to, limit uint8, records []byte) {
		d, _ := forge(t, book.Spec{Limit: 1000, Burst: int64(limit & 1), PerSubject: limit&2 != 0}, party(to%4), records)
		d.run(200 * time.Millisecond)
	})
}

func TestABankCannotFillItsBackupsMemory(t *testing.T) {
	for name, write := range map[string]func(m *draft, i uint32){
		// Rows are kept in pages, so a few bytes that name a distant account take hundreds of kilobytes.
		"accounts that do not exist": func(m *draft, i uint32) { new(vault).codeRow(m.add(rowKind), i*pageSize) },
		"gifts without end": func(m *draft, _ uint32) {
			new(vault).codeBatch(m.add(batchKind), 1, batch{gifts: make([]byte, 80<<10)})
		},
	} {
		var m draft
		for i := range uint32(1000) {
			write(&m, i)
		}
		if _, err := forge(t, book.Spec{Limit: 1000}, forBackup, m.b[headSize:]); err == nil {
			t.Errorf("the backup took %s", name)
		}
	}
}

func TestMessagesThatWaitForTheFeedTakeLittleMemory(t *testing.T) {
	d, a, _ := newDesk(t, book.Spec{Limit: 1000})
	thief := book.Node{ID: 99, Name: "a/thief"}
	a.LinkUp(thief, d.now())
	msg := make([]byte, 4<<20)
	head{to: forBank, epoch: d.entry.Epoch, needs: math.MaxUint64}.put(msg)
	for held := 0; a.Receive(thief.ID, msg, d.now()) == nil; {
		if held += len(msg); held > 32<<20 {
			t.Fatalf("the node holds %d bytes", held)
		}
	}
}
