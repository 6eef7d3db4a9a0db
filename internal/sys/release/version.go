package release

import (
	"runtime/debug"
	"strings"
)

// unnamed is the Version of a build that was given none.
const unnamed = "dev"

func init() {
	if build, ok := debug.ReadBuildInfo(); ok {
		Version = versionOf(Version, build.Main.Version)
	}
}

// versionOf prefers the version that a release's build gave. Otherwise Go knows the module's: the one that
// `go install` fetched, or in a checkout the tag, or else the commit's time and hash.
func versionOf(given, module string) string {
	if version, known := strings.CutPrefix(module, "v"); given == unnamed && known {
		return version
	}
	return given
}
