package record

import (
	"encoding/gob"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// Usage is what the admin API said of usage after a run: for each way of asking, such as
// "us-east/keeper-0 by hour", each tenant's counts over all periods.
type Usage map[string]map[string]Counts

// Counts are the calls that were allowed, denied and limited, and then the units of those allowed: bare, and of each of MeterNames.
type Counts [4 + len(MeterNames)]uint64

// A Bill is each tenant's calls over all periods, as one keeper gave them during a run.
type Bill struct {
	Source    string
	Sent, Got int64
	Calls     map[string]Counts
}

// WriteUsage adds usage to a record, with the bills that succeeded before it settled, in order.
func WriteUsage(dir string, u Usage, bills ...Bill) error {
	f, err := create(dir, "usage")
	if err != nil {
		return err
	}
	e := gob.NewEncoder(f)
	return errors.Join(e.Encode(u), e.Encode(bills), f.Close())
}

// ReadUsage reads what WriteUsage wrote, or returns nil if the run did not ask.
func ReadUsage(dir string) (u Usage, bills []Bill, err error) {
	f, err := os.Open(filepath.Join(dir, "usage"))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	defer f.Close()
	d := gob.NewDecoder(f)
	err = errors.Join(d.Decode(&u), d.Decode(&bills))
	return u, bills, err
}

// Plus adds column to column.
func (c Counts) Plus(more Counts) Counts {
	for i := range c {
		c[i] += more[i]
	}
	return c
}

// Covers reports whether no column is below the other's.
func (c Counts) Covers(other Counts) bool {
	for i := range c {
		if c[i] < other[i] {
			return false
		}
	}
	return true
}
