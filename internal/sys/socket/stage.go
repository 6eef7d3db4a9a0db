package socket

// A Stage is how far a connection that was accepted has come.
type Stage int

// The stages, in order.
const (
	Silent   Stage = iota // its peer has sent next to nothing, or the system cannot tell
	Begun                 // its peer has sent something
	Answered              // we have sent something back, which in TLS takes a whole hello
	Stages                // how many there are
)
