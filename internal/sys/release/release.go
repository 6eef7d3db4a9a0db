// Package release says which release of Tollgate this program is, and which clusters it can be part of.
package release

// Version names the release, such as "1.0.0". It is for people: nodes never decide anything by it.
// A release's build sets it with
//
//	-ldflags "-X github.com/tollgate/tollgate/internal/sys/release.Version=1.0.0"
var Version = "dev"

// A format is a number for all that nodes must understand alike: the commands in the log, the rows of a
// keeper's state, the feed to gates, and what each of those means. The log holds the cluster's format, and
// every node keeps to that one, whatever else it knows. internal/formats.md says how a release adds a format.
const (
	// Format is the newest that this release knows. A new cluster begins in it.
	Format = 11
	// OldestFormat is the oldest in which this release can run. Older ones need `tollgate migrate`.
	OldestFormat = 11
)
