package migrate

import (
	"encoding/binary"
	"errors"
	"math"
	"time"

	"github.com/tollgate/tollgate/internal/keeper/migrate/format4"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/replog/logtime"
)

// This file finds the most that a stopped cluster can have spent of each long window. Where that cannot be known, the window stays closed.

// stopMargin is how far past the log's time any of the old formats had dealt windows.
const stopMargin = 10 * time.Second

// spent also counts the open windows that will stay closed.
func (s *state) spent() (c *Carried, closed int, err error) {
	c = &Carried{Accounts: map[string]Spending{}}
	for _, span := range logtime.Used(s.head.Position) {
		if span.To == math.MaxInt64 {
			return nil, 0, errors.New("this state was restored or migrated, and has not run since: start it once with the old program, or restore the backup with this one")
		}
		c.AllListedAfter = max(c.AllListedAfter, account.Time(span.To).Add(stopMargin))
	}
	switch s.head.Format {
	case 3:
		return nil, 0, errors.New("what was spent in format 3 cannot be known: take a backup with the old program, and use `tollgate restore`")
	case 4:
		err = s.spentInFormat4(c)
	case 5:
		s.spentInFormat5(c)
	default:
		err = s.spentOfShares(c)
	}
	c.UnusedAfter = max(c.AllListedAfter, account.Time(s.head.Position.Time).Add(stopMargin))
	for _, spent := range c.Accounts {
		if spent == unknown {
			closed++
		}
	}
	return c, closed, err
}

var unknown Spending

func (s *state) spentInFormat4(c *Carried) error {
	var l format4.Ledger
	for _, row := range s.oldLedger {
		if err := l.Load(row); err != nil {
			return err
		}
	}
	c.AllListedAfter = max(c.AllListedAfter, account.Time(l.VoidUntil()))
	for w := range l.Spent() {
		if account.Period(w.Seconds).Long() {
			c.Accounts[accountName(w.Tenant, w.Name, uint64(w.Seconds))] = Spending{Start: account.Time(w.Start * 1000), Units: w.Units}
		}
	}
	return nil
}

// spentInFormat5 can only list the accounts, since that format left it to gates to know what they had spent.
func (s *state) spentInFormat5(c *Carried) {
	for name := range s.accounts {
		if periodIn(name).Long() {
			c.Accounts[name] = unknown
		}
	}
}

// periodIn returns the period in an account's name, which ends with it.
func periodIn(name string) account.Period {
	padded := append(make([]byte, 4), name...)
	return max(account.Period(binary.BigEndian.Uint32(padded[len(name):])), 1)
}

// spentOfShares is for formats 6 to 10. The log records what a gate has spent, or may have, once that gate has stopped or died.
// While any gate's record is still open, that gate may have spent all that was left, in entries that this keeper never saw.
func (s *state) spentOfShares(c *Carried) error {
	l := ledger.New()
	for _, row := range s.ledger {
		if err := l.Load(row); err != nil {
			return err
		}
	}
	long, allRecorded := l.Long(), true
	for region := range account.MaxRegions {
		allRecorded = allRecorded && len(long.Region(region).GetSpenders()) == 0
	}
	for name, id := range s.accounts {
		a := long.Account(id)
		if a == nil {
			continue
		}
		w := a.Period.At(account.Time(s.head.Position.Time))
		spent := Spending{Start: w.Start}
		for _, share := range a.Shares(w) {
			spent.Units += max(share.Used, share.Spent) + share.Lost
		}
		if !allRecorded || long.Closed(a, w) {
			spent = unknown
		}
		c.Accounts[name] = spent
	}
	return nil
}

// Carried says what the long windows of a cluster had spent when it stopped.
type Carried struct {
	// Accounts has every account that may have spent, by its name in the table accountNames. That includes deleted limits.
	Accounts map[string]Spending
	// AllListedAfter is when the cluster last lost changes. An account that is not listed has spent nothing of a window that starts later.
	AllListedAfter account.Time
	// UnusedAfter is a little after the stop. No account has spent anything of a window that starts later.
	UnusedAfter account.Time
}

// Spending is the most that an account has spent of the window that begins at Start. If that is not known, it is zero.
type Spending struct {
	Start account.Time
	Units int64
}
