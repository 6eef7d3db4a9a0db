package tollgate_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestLinksLeadSomewhereInTheRepository(t *testing.T) {
	link := regexp.MustCompile(`\]\(([^)#:]*)(?:#([^)]+))?\)`) // with a colon, it is a URL
	for _, pattern := range []string{"*.md", "docs/*.md", "internal/*.md", "journal/*.md", "journal/*/*.md", "lab/*.md", "lab/*/*.md"} {
		pages, _ := filepath.Glob(pattern)
		for _, page := range pages {
			for _, match := range link.FindAllStringSubmatch(readPage(t, page), -1) {
				target, anchor := page, match[2]
				if match[1] != "" {
					target = filepath.Join(filepath.Dir(page), match[1])
				}
				if _, err := os.Stat(target); err != nil || !filepath.IsLocal(target) {
					t.Errorf("%s links to %s, which is not here", page, match[1])
				} else if anchor != "" && !slices.Contains(anchors(readPage(t, target)), anchor) {
					t.Errorf("%s links to #%s, and %s has no such heading", page, anchor, target)
				}
			}
		}
	}
}

func readPage(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

var heading, notInAnchor = regexp.MustCompile(`(?m)^#+ (.*)$`), regexp.MustCompile(`[^\pL\pN _-]`)

// anchors returns the anchors that GitHub gives to a page's headings.
func anchors(page string) (all []string) {
	for _, match := range heading.FindAllStringSubmatch(page, -1) {
		all = append(all, strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return all
}

func TestEveryPackageSaysWhyItExists(t *testing.T) {
	out, err := exec.Command("go", "list", "-f", `{{if and .GoFiles (not .Doc)}}{{.ImportPath}}{{end}}`, "./...").Output()
	if err != nil {
		t.Fatal("go list:", err)
	}
	for _, pkg := range strings.Fields(string(out)) {
		t.Errorf("%s has no package comment", pkg)
	}
}
