// Package skew lets the lab step each node's wall clock, with no privileges.
//
// The program that we ship has no way to fake its clock. So Build makes a copy in which one file of
// internal/sys/clock is replaced, and that copy adds an offset, read from a file, to the system's time.
// Its monotonic clock is untouched, as in a real step. Certificates and OIDC tokens are still checked
// against the true time.
package skew

import (
	"bytes"
	"context"
	_ "embed"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/tollgate/tollgate/lab/plant/overlay"
)

// Env is the environment variable that names a node's file.
const Env = "TOLLGATE_LAB_SKEW_FILE"

// replaced is the product's file that the replacement stands in for.
const replaced = "internal/sys/clock/system.go"

//go:embed system.go.txt
var replacement string

// Set steps the clock that reads a file to an offset from true. It takes effect at once.
func Set(file string, by time.Duration) error {
	f, err := os.OpenFile(file, os.O_CREATE|os.O_WRONLY, 0o644) // not truncated: the node has it mapped
	if err != nil {
		return err
	}
	return errors.Join(binary.Write(f, binary.NativeEndian, by), f.Close())
}

// Build builds, at the path out, a tollgate whose clock Set can step. Flags are passed to go build.
func Build(ctx context.Context, out string, flags ...string) error {
	root, err := FindSource()
	if err != nil {
		return err
	}
	scratch, err := os.MkdirTemp("", "tollgate-skew-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	edited := overlay.New(scratch)
	if err := edited.Put(filepath.Join(root, replaced), replacement); err != nil {
		return err
	}
	if err := edited.Build(ctx, root, slices.Concat([]string{"-o", out}, flags, []string{"./cmd/tollgate"})...); err != nil {
		return fmt.Errorf("building a tollgate whose clock can be skewed: %w", err)
	}
	return nil
}

// Check fails unless a program came from Build. Any other would ignore a skew, and pass every test of one.
func Check(program string) error {
	code, err := os.ReadFile(program)
	if err == nil && !bytes.Contains(code, []byte(Env)) {
		err = fmt.Errorf("the clock of %s cannot be skewed: name no program, and the lab builds one", program)
	}
	return err
}

// FindSource looks for the clone that holds this program, then for the one that it was built from,
// and then for one around the working directory.
func FindSource() (string, error) {
	program, _ := os.Executable()
	_, thisFile, _, _ := runtime.Caller(0)
	working, _ := os.Getwd()
	for _, dir := range []string{program, thisFile, working} {
		for ; filepath.IsAbs(dir) && dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
			if _, err := os.Stat(filepath.Join(dir, replaced)); err == nil {
				return dir, nil
			}
		}
	}
	return "", errors.New("building an altered tollgate needs Go and Tollgate's source, so run this in a clone")
}
