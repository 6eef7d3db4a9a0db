package subject

import (
	"errors"
	"fmt"
)

// Check returns an error if the counter has broken one of its invariants. It is for tests, in which nothing else uses the counter meanwhile.
func (c *Counter) Check() error {
	var size int64
	for i := range c.shards {
		s := &c.shards[i]
		if err := s.check(); err != nil {
			return fmt.Errorf("shard %d: %w", i, err)
		}
		for _, t := range s.tables {
			if size += t.rows.size; t.overlaps != nil {
				size += t.overlaps.size
			}
		}
	}
	if used := c.memory.used.Load(); used != size {
		return fmt.Errorf("the tables have %d rows, and %d are accounted for", size, used)
	}
	return nil
}

func (s *shard) check() error {
	last := moment(-1)
	for _, known := range s.known {
		if known.from <= last || known.until <= known.from || known.until > s.clock {
			return fmt.Errorf("it knows %v, at %d", s.known, s.clock)
		}
		last = known.until
	}
	if s.told > s.learnt {
		return errors.New("it has told more than it has learnt")
	}
	for _, t := range s.tables {
		if t.at > s.clock && t.window == 0 {
			return fmt.Errorf("account %d is ahead of the clock", t.id.account)
		} else if err := t.rows.check(); err != nil {
			return fmt.Errorf("account %d: %w", t.id.account, err)
		}
	}
	return nil
}

func (r *rows) check() error {
	var size int64
	for _, s := range r.segments {
		used := 0
		for i := range s.rows {
			row := &s.rows[i]
			if row.mark == 0 {
				continue
			}
			used++
			if p, _ := r.find(row.subject); p.row != row {
				return fmt.Errorf("subject %x has a row that is not found", row.subject)
			}
		}
		if used != int(s.used) || !fits(used, len(s.rows)) {
			return fmt.Errorf("a segment of %d rows has used %d, and has counted %d", len(s.rows), used, s.used)
		}
		size += int64(len(s.rows))
	}
	if size != r.size || r.highest() < 0 {
		return fmt.Errorf("it has %d rows and has counted %d, and its highest debt is %d", size, r.size, r.highest())
	}
	return nil
}
