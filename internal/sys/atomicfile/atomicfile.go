// Package atomicfile reads and writes the files that a node keeps. A reader sees all of a file or none, and can tell one that is
// damaged from one that it only failed to read (read.go).
package atomicfile

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// Suffix ends the name of a file that is being written, or that a crash left unfinished.
const Suffix = ".unfinished"

// WriteSynced returns once the file would survive a loss of power.
func WriteSynced(path string, data []byte) error {
	return WriteStream(path, func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
}

// WriteStream is WriteSynced for a file that is too large to hold in memory.
func WriteStream(path string, fill func(io.Writer) error) error {
	var f *os.File
	err := do("create", path, func() (err error) {
		f, err = os.OpenFile(path+Suffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
		return err
	})
	if err != nil {
		return err
	}
	if err = do("write", path, func() error { return fill(f) }); err == nil {
		err = do("sync", path, f.Sync)
	}
	if err = errors.Join(err, f.Close()); err == nil {
		err = do("rename", path, func() error { return os.Rename(f.Name(), path) })
	}
	if err != nil {
		_ = os.Remove(f.Name())
		return err
	}
	return SyncFolder(filepath.Dir(path))
}

// RemoveSynced returns once a file is gone, and a loss of power would not bring it back.
func RemoveSynced(path string) error {
	if err := do("remove", path, func() error { return os.Remove(path) }); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return SyncFolder(filepath.Dir(path))
}

// MakeFolder makes a folder, if there is none, so that it outlasts a loss of power.
func MakeFolder(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := do("mkdir", dir, func() error { return os.MkdirAll(dir, 0o700) }); err != nil {
		return err
	}
	return SyncFolder(filepath.Dir(filepath.Clean(dir)))
}

// SyncFolder returns once the names in a folder would survive a loss of power.
func SyncFolder(dir string) error {
	return do("sync", dir, func() error {
		f, err := os.Open(dir)
		if err != nil {
			return err
		}
		return errors.Join(f.Sync(), f.Close())
	})
}
