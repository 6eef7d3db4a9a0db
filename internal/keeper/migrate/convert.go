package migrate

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/policy/rules"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/replog"
)

// This file rewrites the rows of formats 3 to 7 as rows of format 8. None of those will ever change, so it has its own
// copy of their layout. Formats 6 and 7 need only a new head. The earlier ones also lack the key index and the weights
// of rules, and their accounts are made anew.
const (
	oldestFormat = 3
	// firstWithShares is the first format that stored what each region had spent of a long window.
	firstWithShares = 6
	convertedFormat = 8
)

// The first byte of a row's key is its table. store/rows.go describes them.
const (
	heads        = '!'
	oldLedger    = 'e' // formats 3 and 4 had their ledger here
	ledgerRows   = 'g'
	accountNames = 'G'
	retirements  = 'h'
	keyIndex     = 'i'
	keys         = 'k'
	limits       = 'l'
	counts       = 'n'
	ruleRows     = 'r'

	weightMark  = 1 // in counts
	versionSize = 8 // before the change, in the row of a rule or a limit
)

var errCorrupt = errors.New("a row of the old state is corrupt")

// A state is an old one, and what its conversion adds.
type state struct {
	rows store.Rows
	head *nodev1.Head

	oldLedger, ledger [][]byte          // the values of those tables
	accounts          map[string]uint32 // by name

	added map[string][]byte // rows that are new, or take the place of old ones
	index []uint64          // the key index: a profile's number, and then the start of a key's id
}

// readHead returns nil if there are no rows.
func readHead(rows store.Rows) (head *nodev1.Head, err error) {
	done := errors.New("done")
	err = rows(func(key, value []byte) error {
		if head = new(nodev1.Head); !bytes.Equal(key, []byte{heads}) || proto.Unmarshal(value, head) != nil || head.Position == nil {
			return errCorrupt
		}
		return done
	})
	if errors.Is(err, done) {
		err = nil
	}
	return head, err
}

// convert reads an old state once through, and prepares its conversion.
func convert(rows store.Rows, head *nodev1.Head) (*state, error) {
	if head.Format < oldestFormat {
		return nil, fmt.Errorf("the state is in format %d, and nothing before format %d can be read", head.Format, oldestFormat)
	}
	s := &state{rows: rows, head: head, accounts: map[string]uint32{}, added: map[string][]byte{}}
	weights := map[string]uint64{}
	var inForce []*tollgatev1.Limit
	err := rows(func(key, value []byte) (err error) {
		switch table := key[0]; {
		case table == oldLedger:
			s.oldLedger = append(s.oldLedger, slices.Clone(value))
		case table == ledgerRows:
			s.ledger = append(s.ledger, slices.Clone(value))
		case table == accountNames && len(value) >= 8:
			s.accounts[string(key[1:])] = uint32(binary.BigEndian.Uint64(value))
		case table == limits:
			c, err := changeIn(value)
			inForce = append(inForce, c.GetPutLimit())
			return err
		case table == keys && s.isEarly():
			return s.indexKey(key[1:], value)
		case table == ruleRows && s.isEarly():
			return s.weighRule(key, value, weights)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for tenant, sum := range weights {
		s.added[string([]byte{counts, weightMark})+tenant] = number(sum)
	}
	slices.Sort(s.index)
	s.index = slices.Compact(s.index)

	converted := proto.CloneOf(head)
	converted.Format = convertedFormat
	if s.added[string(heads)], err = proto.Marshal(converted); err != nil || !s.isEarly() {
		return s, err
	}
	return s, s.makeAccounts(inForce)
}

func (s *state) isEarly() bool { return s.head.Format < firstWithShares }

func number(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }

func changeIn(value []byte) (*tollgatev1.Change, error) {
	c := new(tollgatev1.Change)
	if len(value) < versionSize || proto.Unmarshal(value[versionSize:], c) != nil {
		return nil, errCorrupt
	}
	return c, nil
}

func (s *state) indexKey(id, value []byte) error {
	profile, n := binary.Uvarint(value)
	if n <= 0 || len(id) < 4 {
		return errCorrupt
	}
	s.index = append(s.index, profile<<32|uint64(binary.BigEndian.Uint32(id)))
	return nil
}

// weighRule gives a rule the weight that a keeper now notes when it is put, and adds that to its tenant's.
func (s *state) weighRule(key, value []byte, weights map[string]uint64) error {
	c, err := changeIn(value)
	rule := c.GetPutRule()
	if rule == nil {
		return errors.Join(err, errCorrupt)
	}
	report, _ := rules.Check(rule.Cedar) // a rule that no longer compiles has a weight too
	rule.Weight = uint32(report.Weight)
	weights[rule.Tenant] += uint64(rule.Weight)
	s.added[string(key)], err = proto.MarshalOptions{}.MarshalAppend(slices.Clone(value[:versionSize]), c)
	return err
}

// accountName names the account of a limit from before format 6, which had neither buckets nor calendar months.
func accountName(tenant, limit string, seconds uint64) string {
	return tenant + "\x00" + limit + "\x00" + string(number(seconds))
}

// makeAccounts gives each limit an account in a new ledger, as if that had been done in the old history's last entry.
func (s *state) makeAccounts(inForce []*tollgatev1.Limit) error {
	at, l := s.head.Position, ledger.New()
	l.Begin(ledger.Entry{Index: at.Index, Time: account.Time(at.Time), Epoch: replog.Epoch(at.History, at.GetTimekeeping().GetEra()), InFormat8: true})
	for _, limit := range inForce {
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

// converted is the [store.Rows] of the state in format 8.
func (s *state) converted(visit func(key, value []byte) error) error {
	dropped := []byte{oldLedger}
	if s.isEarly() {
		dropped = append(dropped, ledgerRows, accountNames, retirements)
	}
	next, stop := iter.Pull2(s.newRows)
	defer stop()
	newKey, newValue, more := next()
	visitNewRowsThrough := func(last []byte) (err error) {
		for ; more && err == nil && bytes.Compare(newKey, last) <= 0; newKey, newValue, more = next() {
			err = visit(newKey, newValue)
		}
		return err
	}
	err := s.rows(func(key, value []byte) error {
		_, replaced := s.added[string(key)]
		if err := visitNewRowsThrough(key); err != nil || replaced || slices.Contains(dropped, key[0]) {
			return err
		}
		return visit(key, value)
	})
	if err != nil {
		return err
	}
	return visitNewRowsThrough([]byte{0xff})
}

// newRows yields the added rows and the key index, in order.
func (s *state) newRows(yield func(key, value []byte) bool) {
	added, index := slices.Sorted(maps.Keys(s.added)), s.index
	for more := true; more && len(added)+len(index) > 0; {
		if len(index) > 0 && (len(added) == 0 || added[0][0] > keyIndex) {
			more, index = yield(append([]byte{keyIndex}, number(index[0])...), nil), index[1:]
		} else {
			more, added = yield([]byte(added[0]), s.added[added[0]]), added[1:]
		}
	}
}
