//go:build !linux

package socket

import "net"

// Quiet changes nothing here.
func Quiet(c net.Conn) net.Conn { return c }

// Reserve does nothing here.
func Reserve(files int) {}

// TolerateLoss changes nothing here.
func TolerateLoss(c net.Conn) net.Conn { return c }

// StageOf cannot tell here.
func StageOf(net.Conn) Stage { return Silent }

// AwaitFirstBytes does nothing here.
func AwaitFirstBytes(net.Listener) {}

// HungUp cannot tell on this system.
func HungUp(net.Conn) bool { return false }

// WasReset cannot tell on this system.
func WasReset(net.Conn) bool { return false }

// Waited cannot tell on this system.
func Waited(net.Conn) bool { return false }

// Untouched cannot tell on this system.
func Untouched(net.Conn) bool { return false }

// Unacknowledged cannot tell on this system.
func Unacknowledged(net.Conn) int { return 0 }

// WriteNow writes nothing here.
func WriteNow(net.Conn, []byte) int { return 0 }
