package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tollgate/tollgate/lab/wan"
)

// A network gives each region a network namespace, and carries the IP packets between them in this process, which
// delays and drops them. This process's own namespace reaches every region directly, as clients do.
type network struct {
	holders []*exec.Cmd // a process in each region's namespace
	nodes   []*exec.Cmd
	loss    atomic.Pointer[func(from, to int) float64]
}

type packet struct {
	data []byte
	due  time.Time
}

// inFlight bounds the packets on their way from one region to another.
const inFlight = 1 << 14

// host returns a region's address. The third byte of any address there is the region's index.
func host(region int) string { return fmt.Sprintf("10.90.%d.1", region) }

func newNetwork(ctx context.Context, profile wan.Profile, congestion string) (*network, error) {
	n := new(network)
	var devices []*os.File
	for i := range wan.Regions {
		device, err := n.addRegion(ctx, i, congestion)
		if err != nil {
			return nil, err
		}
		devices = append(devices, device)
	}
	for from := range devices {
		go n.route(from, devices, profile)
	}
	return n, nil
}

func (n *network) addRegion(ctx context.Context, i int, congestion string) (*os.File, error) {
	holder := exec.CommandContext(ctx, "sleep", "infinity")
	holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	if err := holder.Start(); err != nil {
		return nil, err
	}
	n.holders = append(n.holders, holder)
	device, err := openTUN("wan")
	if err != nil {
		return nil, err
	}
	fill := strings.NewReplacer("PID", fmt.Sprint(holder.Process.Pid), "HOST", host(i), "N", fmt.Sprint(i), "CC", congestion).Replace
	for _, cmd := range []*exec.Cmd{
		exec.Command("sh", "-ec", fill(`ip link set wan netns PID; ip link add regionN type veth peer clients netns PID
			ip link set lo up; ip address add 10.78.N.1 peer HOST dev regionN; ip link set regionN up`)),
		n.in(ctx, i, "sh", "-ec", fill(`ip link set lo up; ip address add HOST/16 dev wan; ip link set wan up txqueuelen 10000
			ip link set clients up; ip route add 10.78.N.1 dev clients; echo CC > /proc/sys/net/ipv4/tcp_congestion_control`)),
	} {
		if out, err := cmd.CombinedOutput(); err != nil {
			return nil, fmt.Errorf("set up the network of %s: %w: %s", wan.Regions[i], err, out)
		}
	}
	return device, nil
}

// close ends every node and waits for it. Pdeathsig alone has left some running.
func (n *network) close() {
	for _, cmd := range append(n.nodes, n.holders...) {
		cmd.Process.Kill()
		cmd.Wait()
	}
}

// in returns a command that runs in a region's namespace.
func (n *network) in(ctx context.Context, region int, command ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "nsenter", append([]string{"--net", "--target", fmt.Sprint(n.holders[region].Process.Pid)}, command...)...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

func openTUN(name string) (*os.File, error) {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	request, err := unix.NewIfreq(name)
	if err == nil {
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
		err = unix.IoctlIfreq(fd, unix.TUNSETIFF, request)
	}
	return os.NewFile(uintptr(fd), name), err
}

// route carries the packets that one region sends.
func (n *network) route(from int, devices []*os.File, profile wan.Profile) {
	var paths []chan packet
	for _, device := range devices {
		path := make(chan packet, inFlight)
		paths = append(paths, path)
		go func() {
			for p := range path {
				time.Sleep(time.Until(p.due))
				device.Write(p.data) // a failure is one more loss
			}
		}()
	}
	const version, regionByte = 4, 18 // in an IP header
	for buf := make([]byte, 2048); ; {
		size, err := devices[from].Read(buf)
		if err != nil {
			return
		}
		to := int(buf[regionByte])
		if loss := n.loss.Load(); buf[0]>>4 != version || to >= len(paths) || loss != nil && rand.Float64() < (*loss)(from, to) {
			continue
		}
		select {
		case paths[to] <- packet{append([]byte(nil), buf[:size]...), time.Now().Add(profile.RoundTrip(wan.Regions[from], wan.Regions[to]) / 2)}:
		default:
		}
	}
}
