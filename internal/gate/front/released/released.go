// Package released lets tests overwrite each read buffer as its listener lets go of it.
//
// Listeners decide calls where they lie, and then read other callers' calls into the same memory. A view that outlives
// its buffer shows those only now and then. With Overwrite it shows zeros every time.
package released

var overwrites bool

// Overwrite turns overwriting on. Call it before any listener runs.
func Overwrite() { overwrites = true }

// Buffer says that nothing may read b any more.
func Buffer(b []byte) {
	if overwrites {
		clear(b)
	}
}
