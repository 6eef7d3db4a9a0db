// Package overlay has the go command build from edited copies of a few source files, and leaves the source as it is.
package overlay

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// An Overlay is a folder of edited copies.
type Overlay struct {
	folder string
	copies map[string]string // by the absolute path of the original
}

// New returns an overlay that keeps its files in an empty folder.
func New(folder string) *Overlay { return &Overlay{folder: folder, copies: map[string]string{}} }

// Path returns the value for the go command's -overlay flag.
func (o *Overlay) Path() string { return filepath.Join(o.folder, "overlay.json") }

// Replace edits the one place where a file has some text. It fails if there is no such place, or more than one.
func (o *Overlay) Replace(file, old, new string) error {
	original, err := filepath.Abs(file)
	if err != nil {
		return err
	}
	text, err := os.ReadFile(cmp.Or(o.copies[original], original))
	if err != nil {
		return err
	}
	if n := strings.Count(string(text), old); n != 1 {
		return fmt.Errorf("%s has %q %d times, and not once", file, old, n)
	}
	return o.Put(original, strings.Replace(string(text), old, new, 1))
}

// Put gives a file a new text. The source need not have such a file.
func (o *Overlay) Put(file, text string) error {
	original, err := filepath.Abs(file)
	if err != nil {
		return err
	}
	if o.copies[original] == "" {
		o.copies[original] = filepath.Join(o.folder, fmt.Sprint(len(o.copies), filepath.Ext(file)))
	}
	return os.WriteFile(o.copies[original], []byte(text), 0o644)
}

// Save writes the list of copies to Path.
func (o *Overlay) Save() error {
	list, _ := json.Marshal(struct{ Replace map[string]string }{o.copies}) // a map of strings always can be
	return os.WriteFile(o.Path(), list, 0o644)
}

// Build saves the overlay, and runs "go build" with it on the source in root.
func (o *Overlay) Build(ctx context.Context, root string, args ...string) error {
	if err := o.Save(); err != nil {
		return err
	}
	args = append([]string{"build", "-C", root, "-overlay", o.Path()}, args...)
	if said, err := exec.CommandContext(ctx, "go", args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%w\n%s", err, said)
	}
	return nil
}
