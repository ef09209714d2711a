package architecture

import (
	"go/ast"
	"regexp"
	"testing"
)

var (
	// impureImport matches the packages that exist for I/O or for blocking.
	impureImport = regexp.MustCompile(`^(os|syscall|context|sync|log|log/slog|net/http|golang.org/x/sys/.*)$|/internal/(storage/(vfs|segment)|net/transport|base/notify)$`)
	// impureFunction matches the functions of other packages that use a socket, a clock or the global random source.
	impureFunction = regexp.MustCompile(`^(clock\.Now|time\.(Now|Since|Until|Sleep|After.*|Tick|New.*)|net\.(Dial|Listen|Lookup|Resolve).*|` +
		`rand\.(N|Int.*|Uint.*|.*Float.*|Perm|Shuffle|Read|Text))$`)
)

var protocolDirectories = []string{
	"server/voter/node", "server/voter/logclock", "write/sequencer", "write/condition", "write/block", "write/forward", "write/admission", "write/quota", "read/plan", "archive/trimplan",
	"detect/failover", "detect/pathcheck", "detect/slowleader", "detect/slowgateway", "detect/swim", "consensus/raft", "api/kafka/producer",
}

// A protocol that breaks this rule does not replay from a simulator's seed.
func TestProtocolsUseNoIOGoroutineOrClock(t *testing.T) {
	tree := loadTree(t)
	for _, directory := range protocolDirectories {
		files := tree["internal/"+directory]
		if len(files) == 0 {
			t.Errorf("%s has no Go file", directory)
		}
		for _, file := range files {
			for _, use := range listImpureUses(file) {
				t.Errorf("%s uses %s", directory, use)
			}
		}
	}
}

func listImpureUses(file *ast.File) (uses []string) {
	for _, importPath := range listImportPaths(file) {
		if impureImport.MatchString(importPath) {
			uses = append(uses, importPath)
		}
	}
	for node := range ast.Preorder(file) {
		switch node := node.(type) {
		case *ast.GoStmt:
			uses = append(uses, "a go statement")
		case *ast.SelectorExpr:
			if qualifier, isIdentifier := node.X.(*ast.Ident); isIdentifier {
				if name := qualifier.Name + "." + node.Sel.Name; impureFunction.MatchString(name) {
					uses = append(uses, name)
				}
			}
		}
	}
	return uses
}
