package cluster

import (
	"context"
	"errors"
	"path/filepath"

	"github.com/tollgate/tollgate/lab/skew"
)

// skewFile holds how far the node's clock is from true. It outlasts a restart, as a wrong clock would.
func (n Node) skewFile() string { return filepath.Join(filepath.Dir(n.Config), "skew") }

// prepareClocks finds a program whose clock can be skewed, and sets every node's clock right.
func (l *Lab) prepareClocks(ctx context.Context) error {
	if !l.opts.Clocks {
		return nil
	}
	if l.opts.Binary == "" {
		l.opts.Binary = l.file("tollgate-skewed")
		if err := skew.Build(ctx, l.opts.Binary); err != nil {
			return err
		}
	}
	err := skew.Check(l.opts.Binary)
	for _, k := range l.Keepers() {
		err = errors.Join(err, skew.Set(k.skewFile(), 0))
	}
	for _, g := range l.Gates() {
		err = errors.Join(err, skew.Set(g.skewFile(), 0))
	}
	return err
}
