package architecture

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

var (
	linkPattern      = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	headingPattern   = regexp.MustCompile(`(?m)^#+ (.*)$`)
	nonAnchorPattern = regexp.MustCompile(`[^\pL\pN _-]`)
)

func readModuleFile(t *testing.T, filePath string) string {
	content, err := fs.ReadFile(os.DirFS(moduleDirectory), filePath)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

// hasTarget reports whether filePath exists and, unless anchor is empty, has a heading with that anchor.
func hasTarget(t *testing.T, filePath, anchor string) bool {
	if _, err := os.Stat(path.Join(moduleDirectory, filePath)); err != nil || anchor == "" {
		return err == nil
	}
	for _, heading := range headingPattern.FindAllStringSubmatch(readModuleFile(t, filePath), -1) {
		if strings.ReplaceAll(nonAnchorPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-") == anchor {
			return true
		}
	}
	return false
}

func TestLinksOfTheManualHaveTargets(t *testing.T) {
	pages, _ := fs.Glob(os.DirFS(moduleDirectory), "docs/*.md")
	for _, page := range append(pages, "README.md", "CHANGELOG.md", "CONTRIBUTING.md") {
		for _, link := range linkPattern.FindAllStringSubmatch(readModuleFile(t, page), -1) {
			target, anchor, _ := strings.Cut(link[1], "#")
			if target == "" {
				target = path.Base(page)
			}
			if !hasTarget(t, path.Join(path.Dir(page), target), anchor) {
				t.Errorf("%s links to %s, which does not exist", page, link[1])
			}
		}
	}
}

func TestEachAlertLinksToItsRemedy(t *testing.T) {
	for _, rule := range strings.Split(readModuleFile(t, "deploy/alerts.yml"), "- alert: ")[1:] {
		anchor := strings.ToLower(strings.Fields(rule)[0])
		if !strings.Contains(rule, "runbook: docs/alerts.md#"+anchor+"\n") || !hasTarget(t, "docs/alerts.md", anchor) {
			t.Errorf("alert %s needs a section in docs/alerts.md, and a runbook annotation that names it", anchor)
		}
	}
}
