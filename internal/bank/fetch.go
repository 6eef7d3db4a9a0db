package bank

import (
	"unsafe"

	"github.com/tollgate/tollgate/internal/sys/prefetch"
)

// Most of what a record costs is waiting for its account's row. So the rows of a whole message are fetched before it is read.

const cacheLine = 64

// lines returns how many cache lines a T can lie in.
func lines[T any]() uintptr { return (unsafe.Sizeof(*new(T)) + 2*cacheLine - 2) / cacheLine }

// fetch starts to bring the rows of some accounts into the cache.
func (v *vault) fetch(accounts []uint32) {
	v.fetches = v.fetches[:0]
	for _, id := range accounts {
		v.fetches = append(v.fetches, prefetch.At(v.rows.find(id)))
	}
	prefetch.EachToWrite(v.fetches, lines[row]())
}

// fetchBacked is fetch for only what backups have of them.
func (v *vault) fetchBacked(accounts []uint32) {
	const size = unsafe.Offsetof(row{}.sharesFlush) - unsafe.Offsetof(row{}.generation)
	v.fetches = v.fetches[:0]
	for _, id := range accounts {
		if r := v.rows.find(id); r != nil {
			v.fetches = append(v.fetches, prefetch.At(&r.generation))
		}
	}
	prefetch.EachToWrite(v.fetches, size/cacheLine+2)
}

func (b *bank) fetch(accounts []uint32) {
	b.book.Fetch(accounts)
	b.vault.fetch(accounts)
}

// A subjectKey names one subject of one account.
type subjectKey struct {
	account uint32
	subject uint64
}

// fetchSubjects is in two steps, since a table must have come before its rows can be found.
func (b *bank) fetchSubjects(keys []subjectKey) {
	b.fetches = b.fetches[:0]
	for _, k := range keys {
		table := prefetch.At(b.tableOf(k.account))
		b.fetches = append(b.fetches, table, table+cacheLine, table+2*cacheLine, prefetch.At(b.book.Account(k.account)), prefetch.At(b.unbackedOf(k.account, k.subject)))
	}
	prefetch.EachToWrite(b.fetches, 1)
	b.fetches = b.fetches[:0]
	for _, k := range keys {
		b.noteDebt(k.account, k.subject)
	}
	prefetch.EachToWrite(b.fetches, 2)
}

// fetchAll is for what the bank says of accounts, which needs more than a charge does.
func (p *purse) fetchAll(accounts []uint32) {
	p.book.Fetch(accounts)
	p.fetch(accounts)
	for i, id := range accounts {
		p.fetches = append(p.fetches[:i], prefetch.At(p.asides.find(id)))
	}
	prefetch.EachToWrite(p.fetches, lines[aside]())
}

// A skimmer finds the accounts and the subjects that a message names.
type skimmer struct {
	accounts     []uint32
	subjects     []subjectKey
	hop          hop
	receipt      receipt
	confirmation confirmation
}

// skim reads as far as the first record of a rare kind. Its result is good until it is next called.
func (s *skimmer) skim(records []byte) []uint32 {
	s.accounts, s.subjects = s.accounts[:0], s.subjects[:0]
	for c := reader(records); ; {
		switch c.next() {
		case reportKind:
			var r report
			r.code(&c)
			s.accounts = append(s.accounts, r.account)
		case refundKind:
			var r refund
			r.code(&c)
			s.accounts = append(s.accounts, r.account)
		case parcelKind:
			var p parcel
			p.code(&c)
			s.accounts = append(s.accounts, p.account)
		case takenKind:
			number(&c, new(uint64))
		case noticeKind:
			var n notice
			n.code(&c)
			s.accounts = append(s.accounts, n.account)
		case topUpKind:
			var u topUp
			u.code(&c)
			s.accounts = append(s.accounts, u.account)
		case hopKind:
			s.hop.code(&c)
			for i := range s.hop.items {
				if item := &s.hop.items[i]; item.perSubject {
					s.subjects = append(s.subjects, subjectKey{item.account, item.subject})
				} else {
					s.accounts = append(s.accounts, item.account)
				}
			}
		case settlingKind:
			new(settlingHead).code(&c, new([]byte)) // it fetches for itself
		case settledKind:
			number(&c, new(uint64))
			new(Outcomes).code(&c)
		case standingKind:
			var st standing
			st.code(&c)
			s.accounts = append(s.accounts, st.account)
		case receiptKind:
			s.receipt.code(&c)
		case confirmationKind:
			s.confirmation.code(&c)
		case ackKind:
			new(ack).code(&c)
		case leaseKind:
			new(span).code(&c)
		default:
			return s.accounts
		}
	}
}
