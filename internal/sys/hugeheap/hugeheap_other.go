//go:build !linux

package hugeheap

import "context"

// Keep does nothing here.
func Keep(context.Context, func() uint64) {}
