package escrow

import (
	"slices"

	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/prefetch"
)

// Prefetch starts to fetch what charging some limits will touch, so that their cache misses overlap.
func (s *Slices) Prefetch(limits []*policy.Limit) {
	latest := *s.latest.Load()
	for _, l := range limits {
		if int(l.Number) >= len(latest) {
			continue
		}
		if sl := latest[l.Number].Load(); sl != nil {
			prefetch.ToWrite(&sl.units)
		}
	}
}

// together is how many accounts are warmed at once.
const together = 16

// warm fetches what serving or reviewing some accounts will touch, a level at a time. Taken one by
// one, each is a chain of half a dozen cache misses. Any may be nil.
func warm(accounts []*account) {
	for _, a := range accounts {
		if a != nil {
			prefetch.ToWrite(a)
		}
	}
	for _, a := range accounts {
		if a != nil {
			prefetch.ToWrite(a.book)
			fetchAll(a.standing)
			fetchAll(a.windows)
		}
	}
	for _, a := range accounts {
		if a != nil && a.book != nil {
			fetchAll(a.book.flows)
			fetchAll(a.book.stocks)
		}
		if a != nil && len(a.windows) > 0 {
			fetchAll(a.windows[len(a.windows)-1].shares)
		}
	}
}

func warmBooks(books []*book) {
	var accounts [together]*account
	for i, b := range books {
		accounts[i] = b.account
	}
	warm(accounts[:])
}

func fetchAll[T any](items []T) {
	for i := range items {
		prefetch.ToWrite(&items[i])
	}
}

// lookUp calls do with each message and its account, which may be nil.
func lookUp[M interface{ GetAccount() string }](l *Ledger, messages []M, do func(M, *account)) {
	var accounts [together]*account
	for part := range slices.Chunk(messages, len(accounts)) {
		for i, m := range part {
			accounts[i] = l.accounts[ID(m.GetAccount())]
		}
		warm(accounts[:len(part)])
		for i, m := range part {
			do(m, accounts[i])
		}
	}
}
