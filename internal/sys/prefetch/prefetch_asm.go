//go:build amd64 || arm64

package prefetch

import "unsafe"

//go:noescape
func read(p unsafe.Pointer, size uintptr)

//go:noescape
func eachToWrite(addresses []Address, size uintptr)

//go:noescape
func each(addresses []Address, size uintptr)
