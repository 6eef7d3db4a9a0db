// Package faulttest fails each operation on a node's files in turn.
package faulttest

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/tollgate/tollgate/internal/sys/atomicfile"
)

// Each runs a test twice for each operation in dir of the step that it passes to faulty. In one run only
// that operation fails, and in the other so does every later one of the step.
func Each(t *testing.T, test func(t *testing.T, dir string, faulty func(step func()))) {
	for nth, reached := int64(1), true; reached && !t.Failed(); nth++ {
		for _, lasts := range []bool{false, true} {
			var operations atomic.Int64
			t.Run(fmt.Sprintf("%d,lasts=%v", nth, lasts), func(t *testing.T) {
				dir := t.TempDir()
				test(t, dir, func(step func()) {
					defer atomicfile.Inject(dir, func(op, path string) error {
						if n := operations.Add(1); n == nth || lasts && n > nth {
							t.Log("failing:", op, path)
							return syscall.EIO
						}
						return nil
					})()
					step()
				})
				if operations.Load() == 0 {
					t.Error("the step has used no file")
				}
			})
			reached = operations.Load() >= nth
		}
	}
}
