//go:build !linux

package procs

import "runtime"

// A Yielder has only the runtime's way to yield here.
type Yielder struct{}

// NewYielder returns one.
func NewYielder() *Yielder { return new(Yielder) }

// Yield lets other goroutines run.
func (*Yielder) Yield() { runtime.Gosched() }

// Close does nothing here.
func (*Yielder) Close() {}
