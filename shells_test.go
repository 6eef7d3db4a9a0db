package tollgate_test

import (
	"path/filepath"
	"regexp"
	"testing"
)

// zsh ties the variable path to PATH, so after such a line it finds no command.
func TestNoExampleSetsTheVariableThatZshSearchesForCommands(t *testing.T) {
	assignment := regexp.MustCompile(`(?m)(^|[$;{] )path=`)
	pages, _ := filepath.Glob("docs/*.md")
	for _, page := range pages {
		if assignment.MatchString(readPage(t, page)) {
			t.Errorf("%s sets path", page)
		}
	}
}
