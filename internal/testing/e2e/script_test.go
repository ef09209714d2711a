package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
)

// TestScripts runs each script of testdata against its own cluster. Scripts have the variables
// $VOTER_1_ADDRESS, $VOTER_1_DATA and so on, $SPARE_ADDRESS, $CLUSTER_ID, and these commands:
//
//	kill-members NAME...
//	terminate-members NAME...
//	reboot-members NAME...
//	wait-until-ready
//	wait-for-stdout TEXT PROGRAM ARGUMENT...   runs the program until it prints TEXT
func TestScripts(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/*.txtar")
	requireNoError(t, err)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t)
			testscript.RunT(sequentialT{t}, testscript.Params{
				Files: []string{path}, Setup: cluster.setScriptVariables, Cmds: cluster.listScriptCommands(), RequireExplicitExec: true,
			})
		})
	}
}

// sequentialT keeps a script from queueing behind other tests while its cluster is running.
type sequentialT struct{ *testing.T }

func (sequentialT) Parallel()                              {}
func (sequentialT) Verbose() bool                          { return false }
func (t sequentialT) Run(_ string, run func(testscript.T)) { run(t) }

func (c testCluster) setScriptVariables(environment *testscript.Env) error {
	environment.Setenv("GORACE", "atexit_sleep_ms=0")
	environment.Setenv("QUORLOG_CLUSTER_FILE", c.ManifestPath())
	environment.Setenv("QUORLOG_TIMEOUT", waitTimeout.String())
	environment.Setenv("QUORLOG_DRAIN_TIMEOUT", "0s")
	environment.Setenv("CLUSTER_ID", c.GetClusterID())
	environment.Setenv("SPARE_ADDRESS", fmt.Sprint("127.0.0.1:", reserveBasePort(c.t, 1)))
	for _, member := range c.ListMembers() {
		prefix := strings.ToUpper(strings.ReplaceAll(member.Name, "-", "_"))
		environment.Setenv(prefix+"_ADDRESS", member.Address)
		environment.Setenv(prefix+"_DATA", member.DataDirectory)
	}
	return nil
}

func (c testCluster) listScriptCommands() map[string]func(*testscript.TestScript, bool, []string) {
	return map[string]func(*testscript.TestScript, bool, []string){
		"kill-members":      func(script *testscript.TestScript, _ bool, names []string) { script.Check(c.Kill(names...)) },
		"terminate-members": func(script *testscript.TestScript, _ bool, names []string) { script.Check(c.Terminate(names...)) },
		"reboot-members":    func(script *testscript.TestScript, _ bool, names []string) { script.Check(c.Reboot(names...)) },
		"wait-until-ready":  func(*testscript.TestScript, bool, []string) { c.waitUntilReady() },
		"wait-for-stdout": func(script *testscript.TestScript, _ bool, arguments []string) {
			waitUntil(c.t, func() error {
				_ = script.Exec(arguments[1], arguments[2:]...) // Only the output matters.
				if output := script.ReadFile("stdout"); !strings.Contains(output, arguments[0]) {
					return fmt.Errorf("expected %q in:\n%s", arguments[0], output)
				}
				return nil
			})
		},
	}
}
