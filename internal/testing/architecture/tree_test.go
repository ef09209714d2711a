package architecture

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
)

const (
	moduleDirectory = "../../.."
	modulePrefix    = "github.com/quorlog/quorlog/"
)

// packageTree maps each package's directory in the module to its files, without tests.
type packageTree map[string][]*ast.File

func loadTree(t *testing.T) packageTree {
	tree := packageTree{}
	for _, root := range []string{"client", "cmd", "examples", "internal"} {
		err := fs.WalkDir(os.DirFS(moduleDirectory), root, func(filePath string, entry fs.DirEntry, err error) error {
			switch {
			case err != nil:
			case entry.Name() == "testdata":
				return fs.SkipDir
			case path.Ext(filePath) == ".go" && !strings.HasSuffix(filePath, "_test.go"):
				var file *ast.File
				file, err = parser.ParseFile(token.NewFileSet(), path.Join(moduleDirectory, filePath), nil, parser.SkipObjectResolution)
				tree[path.Dir(filePath)] = append(tree[path.Dir(filePath)], file)
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return tree
}

// getSubsystem returns the first element of directory below internal.
func getSubsystem(directory string) string {
	subsystem, _, _ := strings.Cut(strings.TrimPrefix(directory, "internal/"), "/")
	return subsystem
}

func listImportPaths(file *ast.File) (paths []string) {
	for _, spec := range file.Imports {
		paths = append(paths, strings.Trim(spec.Path.Value, `"`))
	}
	return paths
}

// appendImports adds the directories of the module that directory imports, unless known has them.
func (p packageTree) appendImports(known []string, directory string) []string {
	for _, file := range p[directory] {
		for _, importPath := range listImportPaths(file) {
			if imported, isInModule := strings.CutPrefix(importPath, modulePrefix); isInModule && !slices.Contains(known, imported) {
				known = append(known, imported)
			}
		}
	}
	return known
}

// listDependencies returns the direct and indirect imports.
func (p packageTree) listDependencies(directory string) []string {
	dependencies := p.appendImports(nil, directory)
	for index := 0; index < len(dependencies); index++ {
		dependencies = p.appendImports(dependencies, dependencies[index])
	}
	return dependencies
}
