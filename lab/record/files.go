package record

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
)

var errDamaged = errors.New("the record is damaged, or its writer was not closed")

// WriteSetup creates the directory if need be, and writes the setup. One
// process of a run does this.
func WriteSetup(dir string, s *Setup) error {
	f, err := create(dir, "setup")
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(f).Encode(s), f.Close())
}

// ReadSetup reads what WriteSetup wrote.
func ReadSetup(dir string) (*Setup, error) {
	f, err := os.Open(filepath.Join(dir, "setup"))
	if err != nil {
		return nil, fmt.Errorf("%s is not the record of a run: %w", dir, err)
	}
	defer f.Close()
	s := new(Setup)
	return s, gob.NewDecoder(f).Decode(s)
}

func create(dir, name string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	return os.OpenFile(filepath.Join(dir, name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
}

// EventWriter records events. It is safe for concurrent use. Close reports
// the first error.
type EventWriter struct {
	mu  sync.Mutex
	f   *os.File
	buf *bufio.Writer
	enc *gob.Encoder
	err error
}

type event struct {
	Change  *Change
	Session *Session
	End     *SessionEnd
	Fault   *Fault

	Settlement *Settlement
}

// NewEventWriter starts a file of events. The name must be new in the record.
func NewEventWriter(dir, name string) (*EventWriter, error) {
	f, err := create(dir, name+".events")
	if err != nil {
		return nil, err
	}
	buf := bufio.NewWriterSize(f, 1<<18)
	return &EventWriter{f: f, buf: buf, enc: gob.NewEncoder(buf)}, nil
}

// Change records a change, once its last attempt has ended.
func (w *EventWriter) Change(c Change) { w.write(event{Change: &c}) }

// Session records an attempt to start a session.
func (w *EventWriter) Session(s Session) { w.write(event{Session: &s}) }

// End records an attempt to end a session.
func (w *EventWriter) End(e SessionEnd) { w.write(event{End: &e}) }

// Fault records a fault or a repair.
func (w *EventWriter) Fault(f Fault) { w.write(event{Fault: &f}) }

func (w *EventWriter) write(e event) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err == nil {
		w.err = w.enc.Encode(e)
	}
}

// Close completes the file.
func (w *EventWriter) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return errors.Join(w.err, w.buf.Flush(), w.f.Close())
}

// ReadEvents reads the events of every writer, in no particular order.
func ReadEvents(dir string) (*Events, error) {
	paths, err := list(dir, ".events")
	if err != nil {
		return nil, err
	}
	all := new(Events)
	for _, path := range paths {
		if err := all.read(path); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return all, nil
}

func (all *Events) read(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	for dec := gob.NewDecoder(bufio.NewReaderSize(f, 1<<18)); ; {
		var e event
		switch err := dec.Decode(&e); {
		case err == io.EOF:
			return nil
		case err != nil:
			return errors.Join(errDamaged, err)
		case e.Change != nil:
			all.Changes = append(all.Changes, *e.Change)
		case e.Session != nil:
			all.Sessions = append(all.Sessions, *e.Session)
		case e.End != nil:
			all.Ends = append(all.Ends, *e.End)
		case e.Fault != nil:
			all.Faults = append(all.Faults, *e.Fault)
		case e.Settlement != nil:
			all.Settlements = append(all.Settlements, *e.Settlement)
		}
	}
}

func list(dir, extension string) (paths []string, err error) {
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		if filepath.Ext(e.Name()) == extension {
			paths = append(paths, filepath.Join(dir, e.Name()))
		}
	}
	return paths, err
}
