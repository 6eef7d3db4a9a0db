package wan

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"time"
)

// An Apart is a Network in a process of its own, and has the same methods. Each has taken effect when it returns.
//
// A process with the race detector can stand still for half a second on a busy machine. If it carried the
// network, every link would fall silent at once, which is a fault that no test asked for.
type Apart struct {
	carrier *exec.Cmd
	failed  func(error)

	mu      sync.Mutex     // guards the rest, and is held from an order until its reply
	orders  io.WriteCloser // nil once closed
	replies *json.Decoder
}

// An order names a method of Network, with its arguments.
type order struct {
	Method, From, To, Target string
	By                       time.Duration
	Profile                  Profile
}

type reply struct {
	Address, Error string
	Traffic        []Traffic
}

// NewApart starts carrier, a program that calls Carry. failed is told if an order is not carried out, or if the program crashed.
func NewApart(carrier *exec.Cmd, p Profile, failed func(error)) (*Apart, error) {
	orders, err1 := carrier.StdinPipe()
	replies, err2 := carrier.StdoutPipe()
	if err := errors.Join(err1, err2); err != nil {
		return nil, err
	}
	carrier.Stderr = os.Stderr
	if err := carrier.Start(); err != nil {
		return nil, err
	}
	a := &Apart{carrier: carrier, failed: failed, orders: orders, replies: json.NewDecoder(replies)}
	a.do(order{Method: "New", Profile: p})
	return a, nil
}

// PID is that of the process.
func (a *Apart) PID() int { return a.carrier.Process.Pid }

func (a *Apart) do(o order) (r reply) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.orders == nil {
		return reply{Error: "the network is closed"}
	}
	err := json.NewEncoder(a.orders).Encode(o)
	if err == nil {
		err = a.replies.Decode(&r)
	}
	if err != nil {
		a.failed(fmt.Errorf("the network's process did not answer %s: %w", o.Method, err))
		r.Error = err.Error()
	}
	return r
}

func (a *Apart) Proxy(from, to, target string) (string, error) {
	r := a.do(order{Method: "Proxy", From: from, To: to, Target: target})
	if r.Error != "" {
		return "", errors.New(r.Error)
	}
	return r.Address, nil
}

func (a *Apart) Cut(from, to string)  { a.do(order{Method: "Cut", From: from, To: to}) }
func (a *Apart) Slow(from, to string) { a.do(order{Method: "Slow", From: from, To: to}) }
func (a *Apart) Heal(from, to string) { a.do(order{Method: "Heal", From: from, To: to}) }
func (a *Apart) Traffic() []Traffic   { return a.do(order{Method: "Traffic"}).Traffic }

func (a *Apart) Delay(from, to string, by time.Duration) {
	a.do(order{Method: "Delay", From: from, To: to, By: by})
}

func (a *Apart) Close() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.orders == nil {
		return
	}
	a.orders.Close()
	a.orders = nil
	if err := a.carrier.Wait(); err != nil {
		a.failed(fmt.Errorf("the network's process: %w", err))
	}
}

// Carry runs a Network on the orders of an Apart, until they end. The process must then exit, which closes every connection.
func Carry(orders io.Reader, replies io.Writer) error {
	var n *Network
	for in, out := json.NewDecoder(orders), json.NewEncoder(replies); ; {
		var o order
		if err := in.Decode(&o); err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		var r reply
		switch o.Method {
		case "New":
			n = New(o.Profile)
		case "Proxy":
			var err error
			if r.Address, err = n.Proxy(o.From, o.To, o.Target); err != nil {
				r.Error = err.Error()
			}
		case "Cut":
			n.Cut(o.From, o.To)
		case "Slow":
			n.Slow(o.From, o.To)
		case "Heal":
			n.Heal(o.From, o.To)
		case "Delay":
			n.Delay(o.From, o.To, o.By)
		case "Traffic":
			r.Traffic = n.Traffic()
		default:
			return fmt.Errorf("a network has no method %q", o.Method)
		}
		if err := out.Encode(r); err != nil {
			return err
		}
	}
}
