package migrate

import (
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/replog"
)

// convertQuota is the one place where the rows of quota are converted, for a disk and for a backup alike. It reads
// s.ledger, s.accounts and s.limits, and writes s.dropped and s.added. journal/decisions/format-11.md says what the old rows mean.
//
// From format 6 they come across as they are, as do the files in which gates leave units and the counts of subjects.
func (s *state) convertQuota() error {
	if s.head.Format < firstInPlace { // later ones keep what an earlier migration carried here
		s.dropped = append(s.dropped, oldLedger)
	}
	if !s.isEarly() {
		return nil
	}
	s.dropped = append(s.dropped, ledgerRows, accountNames, retirements)
	return s.makeAccounts()
}

// accountName names the account of a limit from before format 6, which had neither buckets nor calendar months.
func accountName(tenant, limit string, seconds uint64) string {
	return tenant + "\x00" + limit + "\x00" + string(number(seconds))
}

// makeAccounts gives each limit an account in a new ledger, as if that had been done in the old history's last entry.
func (s *state) makeAccounts() error {
	at, l := s.head.Position, ledger.New()
	l.Begin(ledger.Entry{Index: at.Index, Time: account.Time(at.Time), Epoch: replog.Epoch(at.History, at.GetTimekeeping().GetEra()), InFormat8: true})
	for _, limit := range s.limits {
		id := l.NextID()
		l.Create(id, account.TermsOf(limit))
		s.added[string(accountNames)+accountName(limit.GetTenant(), limit.GetName(), uint64(limit.GetWindowSeconds()))] = number(uint64(id))
	}
	l.End()
	return l.Save(func(key, value []byte) {
		if value != nil {
			s.added[string(ledgerRows)+string(key)] = value
		}
	})
}
