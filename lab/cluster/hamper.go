package cluster

import (
	"bufio"
	"fmt"
	"io"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// starve lets the process run for one fiftieth of the time, as a tight CPU quota would. It uses
// signals, since those need no privilege and act alike on an idle machine and on a busy one.
func (p *process) starve() error {
	const runs, waits = 5 * time.Millisecond, 245 * time.Millisecond
	p.relieve()
	node, stop, stopped := p.latest.Load().Process, make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		defer node.Signal(syscall.SIGCONT)
		for {
			node.Signal(syscall.SIGSTOP)
			select {
			case <-stop:
				return
			case <-time.After(waits):
			}
			node.Signal(syscall.SIGCONT)
			time.Sleep(runs)
		}
	}()
	p.relief = func() {
		close(stop)
		<-stopped
	}
	return nil
}

// stall holds up every sync to disk, and leaves the rest of the process running. A keeper that
// cannot sync can neither vote nor commit, but it still reports to the others.
func (p *process) stall() error {
	const syncs = "fsync,fdatasync"
	p.relieve()
	tracer := exec.Command("strace", "--follow-forks", "--output=/dev/null", "--trace="+syncs,
		"--inject="+syncs+":delay_enter=3600s", "--attach="+strconv.Itoa(p.latest.Load().Process.Pid))
	said, err := tracer.StderrPipe()
	if err == nil {
		err = tracer.Start()
	}
	if err != nil {
		return fmt.Errorf("a stall needs strace: %w", err)
	}
	p.relief = func() {
		tracer.Process.Kill() // the kernel lets its tracees go on
		tracer.Wait()
	}
	if line, _ := bufio.NewReader(said).ReadString('\n'); !strings.Contains(line, "attached") {
		p.relieve()
		return fmt.Errorf("strace could not attach: %s", line)
	}
	go io.Copy(io.Discard, said)
	return nil
}

// relieve ends a starving or a stall, if there is one.
func (p *process) relieve() {
	if p.relief != nil {
		p.relief()
		p.relief = nil
	}
}
