// Package meeting keeps the machines of one run in step, and moves the run's files between them.
// One machine leads and the others call it. It carries no commands: each machine runs the same program by itself.
package meeting

import (
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

// A Lead serves the meeting.
type Lead struct {
	hosts  []string
	dir    string
	now    func() int64
	fail   func(error)
	server *http.Server

	mu     sync.Mutex // guards points
	points map[string]*point
}

// A point is one that no host passes until all have come.
type point struct {
	came []string
	all  chan struct{}
}

// Serve leads a meeting of hosts, who fetch files from dir and leave files there. now is the lead's clock in
// Unix nanoseconds. fail is told of a host that goes away without leaving.
func Serve(address, token string, hosts []string, dir string, now func() int64, fail func(error)) (*Lead, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	l := &Lead{hosts: hosts, dir: dir, now: now, fail: fail, points: map[string]*point{}}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /time", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, l.now()) })
	mux.HandleFunc("POST /attend/{host}", l.attend)
	mux.HandleFunc("POST /reach/{point}/{host}", l.reach)
	mux.Handle("GET /files/", http.StripPrefix("/files", http.FileServerFS(os.DirFS(dir))))
	mux.HandleFunc("PUT /files/{name...}", l.receive)
	l.server = &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+token)) != 1 {
			http.Error(w, "the machines have the folders of different clusters", http.StatusUnauthorized)
			return
		}
		mux.ServeHTTP(w, r)
	})}
	go l.server.Serve(listener)
	return l, nil
}

// Close ends the meeting, which fails every host that has not passed End. The others get their last answers first.
func (l *Lead) Close() {
	moment, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	l.server.Shutdown(moment)
	l.server.Close()
}

// End is the last point of a meeting.
const End = "end"

func (l *Lead) point(name string) *point {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.points[name] == nil {
		l.points[name] = &point{all: make(chan struct{})}
	}
	return l.points[name]
}

// Missing lists the hosts that have yet to reach a point.
func (l *Lead) Missing(name string) []string {
	p := l.point(name)
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(l.hosts), func(host string) bool { return slices.Contains(p.came, host) })
}

// attend lasts for as long as the meeting, so that each side notices when the other dies.
func (l *Lead) attend(w http.ResponseWriter, r *http.Request) {
	http.NewResponseController(w).Flush()
	select {
	case <-l.point(End).all:
	case <-r.Context().Done():
		if len(l.Missing(End)) > 0 {
			l.fail(fmt.Errorf("%s has left the run: see its output", r.PathValue("host")))
		}
	}
}

func (l *Lead) reach(w http.ResponseWriter, r *http.Request) {
	p, host := l.point(r.PathValue("point")), r.PathValue("host")
	if err := l.arrive(p, host); err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
		return
	}
	select {
	case <-p.all:
	case <-r.Context().Done():
	}
}

func (l *Lead) arrive(p *point, host string) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !slices.Contains(l.hosts, host) || slices.Contains(p.came, host) {
		return fmt.Errorf("%s is not in the run, or two machines have that name", host)
	}
	if p.came = append(p.came, host); len(p.came) == len(l.hosts) {
		close(p.all)
	}
	return nil
}

func (l *Lead) receive(w http.ResponseWriter, r *http.Request) {
	err := errors.New("the file is outside the run's folder")
	if name := r.PathValue("name"); filepath.IsLocal(name) {
		err = save(filepath.Join(l.dir, name), r.Body)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
	}
}

// save writes a file whole or not at all.
func save(path string, from io.Reader) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	f, err := os.CreateTemp(filepath.Dir(path), ".part")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	_, err = io.Copy(f, from)
	if err = errors.Join(err, f.Close()); err != nil {
		return err
	}
	return os.Rename(f.Name(), path)
}
