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
)

// This file rewrites the rows of formats 3 to 10 as rows of format 11. The old ones will never change, so it has its own
// copy of their layout. Formats 3 to 5 lack the key index and the weights of rules.
//
// Keepers convert their own disks and must still agree, so the result may depend on nothing but the rows: not on the
// clock, the config, the keeper's other files or the order of a map.
const (
	oldestFormat = 3
	// firstWithShares is the first format that stored what each region had spent of a long window.
	firstWithShares = 6
	// firstWithStamps is the first format that noted which version last changed each tenant, plan and issuer.
	firstWithStamps = 10
	convertedFormat = 11
)

// The first byte of a row's key is its table. store/rows.go describes them.
const (
	heads        = '!'
	oldLedger    = 'e' // formats 3 and 4 had their ledger here, and later ones what a migration had carried
	bookRows     = 'b'
	ledgerRows   = 'g'
	accountNames = 'G'
	retirements  = 'h'
	keyIndex     = 'i'
	keys         = 'k'
	limits       = 'l'
	plans        = 'L'
	counts       = 'n'
	regionRows   = 'Q'
	ruleRows     = 'r'
	sectionEdits = 'S'

	// skippedFormat9 is a row that said which release the cluster could go back to.
	skippedFormat9 = "zs"

	weightMark  = 1 // in counts
	versionSize = 8 // before the change, in the row of a rule or a limit
)

// readTables lists, in rising order, all that convert looks at from format 8 on. So a migration in place never reads the keys.
var readTables = []byte{accountNames, plans, oldLedger, ledgerRows, limits}

// dropOldFields reads a row that has lost fields since.
var dropOldFields = proto.UnmarshalOptions{DiscardUnknown: true}

var errCorrupt = errors.New("a row of the old state is corrupt")

// A state is an old one, and what its conversion adds.
type state struct {
	rows store.Rows
	head *nodev1.Head

	oldLedger [][]byte // the values of that table
	ledger    ledger
	names     map[string]naming            // the rows of accountNames
	limits    []*tollgatev1.Limit          // those that tenants have of their own
	slots     map[uint32]*tollgatev1.Limit // those of plans, by number

	accounts []*account // as they are to be in the book
	closed   []int64    // the first and last time of each span whose windows a restore has closed

	dropped []byte            // the tables whose old rows all go
	added   map[string][]byte // rows that are new, or take the place of old ones; nil deletes one
	index   []uint64          // the key index: a profile's number, and then the start of a key's id
}

// readHead returns nil if there are no rows.
func readHead(rows store.Rows) (head *nodev1.Head, err error) {
	done := errors.New("done")
	err = rows(func(key, value []byte) error {
		if head = new(nodev1.Head); !bytes.Equal(key, []byte{heads}) || dropOldFields.Unmarshal(value, head) != nil || head.Position == nil {
			return errCorrupt
		}
		return done
	})
	if errors.Is(err, done) {
		err = nil
	}
	return head, err
}

// convert reads an old state once through, and prepares its conversion. epoch is for convertQuota.
func convert(rows store.Rows, head *nodev1.Head, epoch uint64) (*state, error) {
	if head.Format < oldestFormat {
		return nil, fmt.Errorf("the state is in format %d, and nothing before format %d can be read", head.Format, oldestFormat)
	}
	s := &state{rows: rows, head: head, names: map[string]naming{}, slots: map[uint32]*tollgatev1.Limit{}, added: map[string][]byte{}}
	weights := map[string]uint64{}
	err := rows(func(key, value []byte) (err error) {
		switch table := key[0]; {
		case table == oldLedger:
			s.oldLedger = append(s.oldLedger, slices.Clone(value))
		case table == ledgerRows:
			if !s.isEarly() {
				return s.ledger.load(slices.Clone(value))
			}
		case table == accountNames && len(value) >= 8:
			s.names[string(key[1:])] = naming{uint32(binary.BigEndian.Uint64(value)), len(value) > 8}
		case table == plans:
			return s.convertPlan(key, value)
		case table == limits:
			c, err := changeIn(value)
			s.limits = append(s.limits, c.GetPutLimit())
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
	if err := s.put(string(heads), converted); err != nil {
		return nil, err
	}
	if s.added[skippedFormat9] = nil; head.Format < firstWithStamps {
		s.added[string(sectionEdits)] = number(head.Version) // edits up to here left no stamps
	}
	return s, s.convertQuota(epoch)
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

// convertPlan notes a plan's slots, and drops what the old ledger kept in them.
func (s *state) convertPlan(key, value []byte) (err error) {
	row := new(nodev1.PlanRow)
	if dropOldFields.Unmarshal(value, row) != nil {
		return errCorrupt
	}
	for i, slot := range row.Slots {
		s.slots[slot.Number], row.Slots[i] = slot.Limit, &nodev1.Slot{Number: slot.Number, Limit: slot.Limit, Closes: slot.Closes}
	}
	return s.put(string(key), row)
}

// put adds a row. Its bytes are the same on every keeper.
func (s *state) put(key string, row proto.Message) (err error) {
	s.added[key], err = proto.MarshalOptions{Deterministic: true}.MarshalAppend([]byte{}, row)
	return err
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

// converted is the [store.Rows] of the state in format 11.
func (s *state) converted(visit func(key, value []byte) error) error {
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
		if err := visitNewRowsThrough(key); err != nil || replaced || slices.Contains(s.dropped, key[0]) {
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
			value := s.added[added[0]]
			more, added = value == nil || yield([]byte(added[0]), value), added[1:]
		}
	}
}
