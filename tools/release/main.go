// Release builds what `make release` leaves in dist/ from Go's code: for each architecture an archive and a
// Debian package, one image for both, and the list of dependencies. Run it at the top of the repository.
//
// Every file is stamped with the time of the last commit, so that two builds of a commit are the same.
package main

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"log"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"time"

	"github.com/goreleaser/nfpm/v2"
	"github.com/goreleaser/nfpm/v2/deb"
)

const (
	module  = "github.com/tollgate/tollgate"
	program = "./cmd/tollgate"
	notices = "THIRD_PARTY_NOTICES.txt"
)

var architectures = []string{"amd64", "arm64"}

type release struct {
	version string
	time    time.Time
	out     string // the folder of the results
	work    string // a temporary folder
}

func main() {
	var r release
	flag.StringVar(&r.version, "version", "", "the release's name, such as 1.0.0")
	flag.StringVar(&r.out, "out", "dist", "the `folder` to write to")
	seconds := flag.Int64("time", 0, "the time of every file, in Unix `seconds`")
	flag.Parse()
	r.time = time.Unix(*seconds, 0).UTC()
	log.SetFlags(0)
	if err := r.build(); err != nil {
		log.Fatal("release: ", err)
	}
}

func (r *release) build() (err error) {
	if r.work, err = os.MkdirTemp("", "release"); err != nil {
		return err
	}
	defer os.RemoveAll(r.work)
	// The list of dependencies must see the same files as the compiler.
	if err := errors.Join(os.Setenv("CGO_ENABLED", "0"), os.Setenv("GOOS", "linux"), os.MkdirAll(r.out, 0o755)); err != nil {
		return err
	}
	if err := r.listDependencies(); err != nil {
		return fmt.Errorf("list the dependencies: %w", err)
	}
	for _, arch := range architectures {
		for _, step := range []func(string) error{r.compile, r.archive, r.debianPackage} {
			if err := step(arch); err != nil {
				return fmt.Errorf("%s: %w", arch, err)
			}
		}
	}
	return r.image()
}

func (r *release) binary(arch string) string { return filepath.Join(r.work, "tollgate-"+arch) }

func (r *release) compile(arch string) error {
	cmd := exec.Command("go", "build", "-trimpath", "-ldflags", "-s -w -X "+module+"/internal/sys/release.Version="+r.version, "-o", r.binary(arch), program)
	cmd.Env, cmd.Stderr = append(os.Environ(), "GOARCH="+arch), os.Stderr
	return cmd.Run()
}

// archive holds what a machine without Debian's packages needs, in one folder.
func (r *release) archive(arch string) error {
	name := fmt.Sprintf("tollgate_%s_linux_%s", r.version, arch)
	entries := []entry{{name: name + "/tollgate", from: r.binary(arch), mode: 0o755}, {name: name + "/" + notices, from: filepath.Join(r.out, notices), mode: 0o644}}
	for _, source := range []string{
		"README.md", "CHANGELOG.md", "SECURITY.md", "docs", "deploy/systemd",
		"deploy/nginx", "deploy/caddy", "deploy/haproxy", "deploy/traefik", "deploy/envoy", "deploy/prometheus", "deploy/grafana",
	} {
		found, err := filesUnder(source, path.Join(name, source))
		if err != nil {
			return err
		}
		entries = append(entries, found...)
	}
	var compressed bytes.Buffer
	w := gzip.NewWriter(&compressed)
	if err := errors.Join(r.writeTar(w, entries), w.Close()); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(r.out, name+".tar.gz"), compressed.Bytes(), 0o644)
}

func (r *release) debianPackage(arch string) error {
	variables := map[string]string{"ARCH": arch, "VERSION": r.version, "BINARY": r.binary(arch), "NOTICES": filepath.Join(r.out, notices)}
	config, err := nfpm.ParseFileWithEnvMapping("deploy/debian/nfpm.yaml", func(name string) string { return variables[name] })
	if err != nil {
		return err
	}
	info, err := config.Get("deb")
	if err != nil {
		return err
	}
	info.MTime = r.time
	var b bytes.Buffer
	if err := deb.Default.Package(nfpm.WithDefaults(info), &b); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(r.out, fmt.Sprintf("tollgate_%s_%s.deb", r.version, arch)), b.Bytes(), 0o644)
}

// An entry is a file in a tar archive, or a folder if its name ends in a slash.
type entry struct {
	name  string
	from  string // the file to read, if data is not given
	data  []byte
	mode  int64
	owner int
}

// filesUnder lists the files at or under root, with prefix in the place of root.
func filesUnder(root, prefix string) (entries []entry, _ error) {
	err := filepath.WalkDir(root, func(file string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() {
			entries = append(entries, entry{name: path.Join(prefix, filepath.ToSlash(strings.TrimPrefix(file, root))), from: file, mode: 0o644})
		}
		return err
	})
	return entries, err
}

func (r *release) writeTar(to io.Writer, entries []entry) (err error) {
	w := tar.NewWriter(to)
	for _, e := range entries {
		if e.from != "" {
			if e.data, err = os.ReadFile(e.from); err != nil {
				return err
			}
		}
		header := &tar.Header{Name: strings.TrimPrefix(e.name, "/"), Size: int64(len(e.data)), Mode: e.mode, Uid: e.owner, Gid: e.owner, ModTime: r.time}
		if err := w.WriteHeader(header); err != nil {
			return err
		}
		if _, err := w.Write(e.data); err != nil {
			return err
		}
	}
	return w.Close()
}
