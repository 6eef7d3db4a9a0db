package stream

import (
	"sync/atomic"
	"time"
)

// A crew runs tasks beside the readers, each at once. A busy gate has thousands a second, and a new goroutine
// for each would grow its stack several times on the way to a decision. So a few stay on for the next task.
type crew struct {
	tasks chan func()  // unbuffered, so that a task is taken only by a goroutine that has nothing else to do
	idle  atomic.Int32 // goroutines that are waiting for one
}

const (
	maxIdle = 4
	stayFor = time.Second // from its start, so that one timer will do
)

func newCrew() *crew { return &crew{tasks: make(chan func())} }

// start is a go statement. It never waits.
func (c *crew) start(task func()) {
	select {
	case c.tasks <- task:
	default:
		go c.work(task)
	}
}

func (c *crew) work(task func()) {
	dismissal := time.After(stayFor)
	for task != nil {
		task()
		task = c.next(dismissal)
	}
}

// next returns nil if the goroutine should end.
func (c *crew) next(dismissal <-chan time.Time) func() {
	defer c.idle.Add(-1)
	if c.idle.Add(1) > maxIdle {
		return nil
	}
	select {
	case task := <-c.tasks:
		return task
	case <-dismissal:
		return nil
	}
}
