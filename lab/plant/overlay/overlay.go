// Package overlay has the go command build from edited copies of a few source files, and leaves the source as it is.
package overlay

import (
	"encoding/json"
	"fmt"
	"os"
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
	from, edited := o.copies[original]
	if !edited {
		from = original
		o.copies[original] = filepath.Join(o.folder, fmt.Sprint(len(o.copies), ".go"))
	}
	text, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	if n := strings.Count(string(text), old); n != 1 {
		return fmt.Errorf("%s has %q %d times, and not once", file, old, n)
	}
	return os.WriteFile(o.copies[original], []byte(strings.Replace(string(text), old, new, 1)), 0o644)
}

// Save writes the list of copies to Path.
func (o *Overlay) Save() error {
	list, _ := json.Marshal(struct{ Replace map[string]string }{o.copies}) // a map of strings always can be
	return os.WriteFile(o.Path(), list, 0o644)
}
