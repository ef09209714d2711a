package architecture

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const (
	moduleDirectory = "../.."
	modulePrefix    = "github.com/quorlog/quorlog/"
)

// tableEntry is a package of the table, together with its subpackages.
type tableEntry struct {
	name, layer string
	// index is the position in the table, in reading order.
	index int
	// files excludes tests. The key is the path in the module.
	files   map[string]*ast.File
	imports []*tableEntry
}

type packageTable []*tableEntry

// loadTable returns the table with each package's source. It fails if the two list different packages.
func loadTable(t *testing.T) packageTable {
	table := parseTable(t)
	err := fs.WalkDir(os.DirFS(moduleDirectory), ".", func(filePath string, file fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case file.Name() == "testdata", file.IsDir() && !isSourceDirectory(filePath):
			return fs.SkipDir
		case path.Ext(filePath) == ".go":
			table.addFile(t, filePath)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, entry := range table {
		if entry.files == nil {
			t.Fatalf("the table lists package %s twice, or that package does not exist", entry.name)
		}
	}
	return table
}

func isSourceDirectory(directory string) bool {
	topLevel, _, _ := strings.Cut(directory, "/")
	return slices.Contains([]string{".", "client", "cmd", "examples", "internal"}, topLevel)
}

func parseTable(t *testing.T) (table packageTable) {
	document, err := os.ReadFile(path.Join(moduleDirectory, "docs/architecture.md"))
	if err != nil {
		t.Fatal(err)
	}
	_, rows, _ := strings.Cut(string(document), "| Layer | Packages | Job |\n")
	rows, _, _ = strings.Cut(rows, "\n\n")
	var layer string
	for row := range strings.Lines(rows) {
		cells := strings.Split(row, "|")
		if label := strings.TrimSpace(cells[1]); label != "" {
			layer = label
		}
		for _, match := range regexp.MustCompile("`(.+?)`").FindAllStringSubmatch(cells[2], -1) {
			table = append(table, &tableEntry{name: match[1], layer: layer, index: len(table)})
		}
	}
	return table
}

func (p packageTable) findEntry(t *testing.T, directory string) *tableEntry {
	name := strings.TrimPrefix(directory, "internal/")
	index := slices.IndexFunc(p, func(entry *tableEntry) bool { return strings.HasPrefix(name+"/", entry.name+"/") })
	if index < 0 {
		t.Fatalf("the table of docs/architecture.md lacks package %s", name)
	}
	return p[index]
}

func (p packageTable) addFile(t *testing.T, filePath string) {
	entry := p.findEntry(t, path.Dir(filePath))
	if entry.files == nil {
		entry.files = map[string]*ast.File{}
	}
	if strings.HasSuffix(filePath, "_test.go") {
		return
	}
	file, err := parser.ParseFile(token.NewFileSet(), path.Join(moduleDirectory, filePath), nil, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	entry.files[filePath] = file
	for _, importPath := range listImportPaths(file) {
		if directory, isInModule := strings.CutPrefix(importPath, modulePrefix); isInModule {
			if imported := p.findEntry(t, directory); imported != entry && !slices.Contains(entry.imports, imported) {
				entry.imports = append(entry.imports, imported)
			}
		}
	}
}

func listImportPaths(file *ast.File) (paths []string) {
	for _, spec := range file.Imports {
		paths = append(paths, strings.Trim(spec.Path.Value, `"`))
	}
	return paths
}

// listDependencies returns the direct and indirect imports.
func (e *tableEntry) listDependencies() []*tableEntry {
	dependencies := slices.Clone(e.imports)
	for index := 0; index < len(dependencies); index++ {
		for _, imported := range dependencies[index].imports {
			if !slices.Contains(dependencies, imported) {
				dependencies = append(dependencies, imported)
			}
		}
	}
	return dependencies
}
