//go:build !amd64 && !arm64

package prefetch

import "unsafe"

func read(unsafe.Pointer, uintptr)   {}
func eachToWrite([]Address, uintptr) {}
func each([]Address, uintptr)        {}
