// Package atomicfile writes a file so that a reader sees all of it or none.
package atomicfile

import (
	"errors"
	"os"
	"path/filepath"
)

// Suffix ends the name of a file that is being written, or that a crash left unfinished.
const Suffix = ".unfinished"

// WriteSynced returns once the file would survive a loss of power.
func WriteSynced(path string, data []byte) error {
	if err := write(path, data); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func write(path string, data []byte) error {
	f, err := os.OpenFile(path+Suffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if _, err = f.Write(data); err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err == nil {
		err = os.Rename(f.Name(), path)
	}
	if err != nil {
		_ = os.Remove(f.Name())
	}
	return err
}
