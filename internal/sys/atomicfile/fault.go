package atomicfile

import (
	"io/fs"
	"strings"
	"sync"
)

// A Fault is asked before each operation on a file, and returns the error with which that is to fail, or nil.
type Fault func(op, path string) error

var faults sync.Map // by folder

// Inject lets a test fail this package's operations in one folder, until it calls mend.
func Inject(dir string, fault Fault) (mend func()) {
	faults.Store(dir, fault)
	return func() { faults.Delete(dir) }
}

func do(op, path string, operation func() error) error {
	for dir, fault := range faults.Range {
		if !strings.HasPrefix(path+"/", dir.(string)+"/") {
			continue
		} else if err := fault.(Fault)(op, path); err != nil {
			return &fs.PathError{Op: op, Path: path, Err: err}
		}
	}
	return operation()
}
