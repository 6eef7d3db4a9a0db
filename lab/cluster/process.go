package cluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tollgate/tollgate/internal/wire/pki"
)

// How long a node may take over a clean shutdown, before it is killed.
const (
	stopGrace  = 30 * time.Second
	closeGrace = 10 * time.Second // someone is waiting at a terminal
)

// tailLines is how much of its log tells why a node ended.
const tailLines = 40

// A process is one node through all of its runs.
type process struct {
	Node
	role    pki.Role
	data    string
	binary  string
	env     []string
	cores   []int       // none means any
	crashed func(error) // told of an exit that the lab did not cause

	acting  sync.Mutex // held through each verb
	retired bool       // the lab is closing, so nothing may start
	relief  func()     // ends a starving or a stall, while there is one
	latest  atomic.Pointer[run]

	tookToBeReady atomic.Int64 // see NodeUsage.Ready

	mayLeave atomic.Bool // somebody has asked for its region to be retired
}

// A run is one operating-system process of a node.
type run struct {
	*exec.Cmd
	before time.Duration // the CPU time of earlier runs
	doomed atomic.Bool
	exited chan struct{}
}

func (p *process) start() error {
	if p.retired {
		return errors.New("the lab is closing")
	}
	r := &run{Cmd: exec.Command(p.binary, string(p.role), "--config", p.Config), exited: make(chan struct{})}
	if last := p.latest.Load(); last != nil {
		// Someone may just have killed it by its pid, and dying takes a moment.
		if !last.endsWithin(500 * time.Millisecond) {
			return nil
		}
		r.before = last.cpu()
	}
	log, err := os.OpenFile(p.Log, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	r.Stdout, r.Stderr, r.Env = log, log, append(os.Environ(), p.env...)
	// Its own group keeps a Ctrl-C for the lab, and it dies if the lab does.
	r.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	started := make(chan error)
	go p.watch(r, started)
	return <-started
}

func (p *process) watch(r *run, started chan<- error) {
	runtime.LockOSThread() // Pdeathsig goes by the life of the thread that forked
	defer runtime.UnlockOSThread()
	if err := inherit(p.cores, r.Start); err != nil {
		started <- err
		return
	}
	p.latest.Store(r)
	started <- nil
	r.Wait()
	if !r.doomed.Load() && !p.leftAsTold(r) {
		p.crashed(fmt.Errorf("%s ended by itself (%s); %s ends:\n%s", p.Name, r.ProcessState, p.Log, p.Tail(tailLines)))
	}
	close(r.exited)
}

func (p *process) kill() error {
	p.end(syscall.SIGKILL, 0)
	return nil
}

func (p *process) stop() error { return p.end(syscall.SIGTERM, stopGrace) }

func (p *process) retire() error {
	p.retired = true
	return p.end(syscall.SIGTERM, closeGrace)
}

// end returns once the process is gone, with an error unless it left cleanly.
func (p *process) end(sig syscall.Signal, grace time.Duration) error {
	p.relieve()
	r := p.latest.Load()
	if r == nil || r.ended() {
		return nil
	}
	r.doomed.Store(true)
	r.Process.Signal(sig)
	r.Process.Signal(syscall.SIGCONT) // a paused node must wake to hear it
	if !r.endsWithin(grace) {
		r.Process.Kill()
		<-r.exited
	}
	if !r.ProcessState.Success() {
		return fmt.Errorf("it did not stop cleanly within %v (%s); %s ends:\n%s", grace, r.ProcessState, p.Log, p.Tail(tailLines))
	}
	return nil
}

// pause returns once every thread has stopped, which is later than the signal.
func (p *process) pause() error {
	p.relieve()
	r := p.latest.Load()
	r.Process.Signal(syscall.SIGSTOP)
	for deadline := time.Now().Add(time.Minute); !r.stopped() && !r.endsWithin(time.Millisecond); {
		if time.Now().After(deadline) {
			return errors.New("it does not pause: is its disk stuck?")
		}
	}
	return nil
}

func (p *process) resume() error {
	p.relieve()
	p.latest.Load().Process.Signal(syscall.SIGCONT)
	return nil
}

func (r *run) ended() bool {
	select {
	case <-r.exited:
		return true
	default:
		return false
	}
}

func (r *run) endsWithin(d time.Duration) bool {
	select {
	case <-r.exited:
		return true
	case <-time.After(d):
		return false
	}
}

func (r *run) stopped() bool {
	threads, err := procfs.AllThreads(r.Process.Pid)
	return err == nil && !slices.ContainsFunc(threads, func(t procfs.Proc) bool {
		stat, err := t.Stat()
		return err == nil && stat.State != "T"
	})
}
