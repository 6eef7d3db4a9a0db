package stream

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// synctest also fails the test if a goroutine stays on for ever.
func TestNoTaskWaitsForAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrew()
		for range 3 {
			var begun atomic.Int32
			end := make(chan struct{})
			for range 100 {
				c.start(func() {
					begun.Add(1)
					<-end
				})
			}
			if synctest.Wait(); begun.Load() != 100 || c.idle.Load() != 0 {
				t.Errorf("%d of 100 tasks have begun, and %d goroutines are idle", begun.Load(), c.idle.Load())
			}
			close(end)
			if synctest.Wait(); c.idle.Load() != maxIdle {
				t.Errorf("%d goroutines have stayed on; want %d", c.idle.Load(), maxIdle)
			}
		}
		time.Sleep(2 * stayFor)
	})
}
