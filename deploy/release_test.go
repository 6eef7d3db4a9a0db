package deploy

import (
	"crypto/sha256"
	"debug/buildinfo"
	"debug/elf"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/tollgate/tollgate/lab/cluster/clustertest"
)

const version = "1.2.3-test"

// TestRelease runs `make release`, opens all that it leaves, and runs a cluster from its chart and its image.
func TestRelease(t *testing.T) {
	t.Parallel()
	clustertest.Reserve(t)
	dist := t.TempDir()
	if run(t, "make", "-C", "..", "release", "tools/kubernetes/node_modules", "VERSION="+version, "DIST="+dist); t.Failed() {
		return
	}
	t.Run("checksums", func(t *testing.T) {
		files, _ := filepath.Glob(dist + "/*")
		for _, file := range files {
			line := fmt.Sprintf("%x  %s\n", sha256.Sum256([]byte(read(t, file))), filepath.Base(file))
			if filepath.Base(file) != "SHA256SUMS" && !strings.Contains(read(t, dist+"/SHA256SUMS"), line) {
				t.Errorf("SHA256SUMS lacks %s", line)
			}
		}
	})
	for arch, machine := range map[string]elf.Machine{"amd64": elf.EM_X86_64, "arm64": elf.EM_AARCH64} {
		t.Run(arch, func(t *testing.T) { checkPackages(t, dist, arch, machine) })
	}
	t.Run("the TypeScript client loads", func(t *testing.T) {
		dir := t.TempDir()
		run(t, "tar", "-xzf", filepath.Join(dist, "tollgate-client-"+version+".tgz"), "-C", dir)
		dependencies, _ := filepath.Abs("../client/typescript/node_modules")
		must(t, os.Symlink(dependencies, dir+"/node_modules"))
		must(t, os.WriteFile(dir+"/package/use.js", []byte(`import { Gates, createAdmin, middleware } from "@tollgate/client"`), 0o644))
		run(t, "node", dir+"/package/use.js")
	})
	chart := filepath.Join(dist, "tollgate-"+version+".tgz")
	t.Run("the chart is valid", func(t *testing.T) { checkChart(t, chart) })
	t.Run("every value has an effect", func(t *testing.T) { checkEveryValueHasAnEffect(t, chart) })
	t.Run("a value that would have none is refused", func(t *testing.T) { checkIdleValuesAreRefused(t, chart) })
	t.Run("the chart runs", func(t *testing.T) { runChart(t, chart, openImage(t, dist, runtime.GOARCH)) })
}

// checkPackages wants one static program in the archive, the Debian package and the image.
func checkPackages(t *testing.T, dist, arch string, machine elf.Machine) {
	dir, name := t.TempDir(), "tollgate_"+version+"_linux_"+arch
	run(t, "tar", "-xzf", filepath.Join(dist, name+".tar.gz"), "-C", dir)
	program := filepath.Join(dir, name, "tollgate")
	binary, err := elf.Open(program)
	must(t, err)
	defer binary.Close()
	if binary.Machine != machine || slices.ContainsFunc(binary.Progs, func(p *elf.Prog) bool { return p.Type == elf.PT_INTERP }) {
		t.Errorf("the program is for %v, or is not static", binary.Machine)
	}
	if arch == runtime.GOARCH {
		if said := run(t, program, "--version"); !strings.Contains(said, version) {
			t.Errorf("the program says %q", said)
		}
	}

	build, err := buildinfo.ReadFile(program)
	must(t, err)
	listed, notices := read(t, dist+"/dependencies.csv"), read(t, filepath.Join(dir, name, "THIRD_PARTY_NOTICES.txt"))
	for _, module := range build.Deps {
		if !strings.Contains(listed, "\n"+module.Path) || !strings.Contains(notices, "\n"+module.Path) {
			t.Errorf("%s is linked in, and its licence is not listed", module.Path)
		}
	}

	deb := filepath.Join(dist, "tollgate_"+version+"_"+arch+".deb")
	run(t, "dpkg-deb", "--extract", deb, dir)
	if fields := run(t, "dpkg-deb", "--field", deb, "Version", "Architecture"); fields != "Version: 1.2.3~test\nArchitecture: "+arch+"\n" {
		t.Errorf("the Debian package has %q", fields)
	}
	for _, role := range []string{"keeper", "gate"} {
		started := find(`ExecStart=(\S+)`, read(t, dir+"/lib/systemd/system/tollgate-"+role+".service"))[0]
		if read(t, dir+started) != read(t, program) {
			t.Errorf("the unit of a %s starts another program", role)
		}
	}

	image, root := openImage(t, dist, arch), t.TempDir()
	image.unpack(t, root)
	if image.Config.User != "65532:65532" || read(t, root+image.Config.Entrypoint[0]) != read(t, program) {
		t.Errorf("the image runs %v as %q", image.Config.Entrypoint, image.Config.User)
	}
}

// An image is one architecture's part of the OCI archive.
type image struct {
	Config struct {
		User            string
		Entrypoint, Env []string
	}
	layers []string
}

func openImage(t *testing.T, dist, arch string) (found image) {
	dir := t.TempDir()
	run(t, "tar", "-xf", filepath.Join(dist, "tollgate_"+version+"_oci.tar"), "-C", dir)
	type descriptor struct {
		Digest   string
		Platform struct{ Architecture string }
	}
	blob := func(d descriptor) string { return filepath.Join(dir, "blobs", strings.Replace(d.Digest, ":", "/", 1)) }
	var tags, index, manifest struct {
		Manifests, Layers []descriptor
		Config            descriptor
	}
	must(t, json.Unmarshal([]byte(read(t, dir+"/index.json")), &tags))
	must(t, json.Unmarshal([]byte(read(t, blob(tags.Manifests[0]))), &index))
	i := slices.IndexFunc(index.Manifests, func(d descriptor) bool { return d.Platform.Architecture == arch })
	if i < 0 {
		t.Fatal("there is no image for", arch)
	}
	must(t, json.Unmarshal([]byte(read(t, blob(index.Manifests[i]))), &manifest))
	must(t, json.Unmarshal([]byte(read(t, blob(manifest.Config))), &found))
	for _, layer := range manifest.Layers {
		found.layers = append(found.layers, blob(layer))
	}
	return found
}

func (i image) unpack(t *testing.T, root string) {
	must(t, os.Chmod(root, 0o755))
	for _, layer := range i.layers {
		must(t, exec.Command("tar", "-xzf", layer, "-C", root).Run())
	}
}
