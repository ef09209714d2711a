//go:build integration

package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
)

const modulePath = "github.com/quorlog/quorlog"

// publishScript commits the source tree to a new repository at $CHECKOUT, as $COMMIT.
const publishScript = `git init -q "$CHECKOUT"
(cd "$SOURCE"; cp -r go.mod go.sum README.md CHANGELOG.md client cmd deploy docs examples internal journal scripts "$CHECKOUT")
git -C "$CHECKOUT" add .
git -C "$CHECKOUT" -c user.name=test -c user.email=test@example.com -c commit.gpgsign=false commit -qm test
COMMIT=$(git -C "$CHECKOUT" rev-parse HEAD)
`

// runOutsideCheckout runs script in directory, where the module's Git URL leads to $CHECKOUT.
func runOutsideCheckout(t *testing.T, directory, script string) string {
	t.Helper()
	checkout := t.TempDir()
	source, err := filepath.Abs("../../..")
	requireNoError(t, err)
	command := exec.CommandContext(t.Context(), "sh", "-ec", script)
	command.Dir = directory
	command.Env = append(os.Environ(), "SOURCE="+source, "CHECKOUT="+checkout, "GOBIN="+directory, "GOPRIVATE=github.com/quorlog", "GOFLAGS=-trimpath", "CGO_ENABLED=0",
		"GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=url.file://"+checkout+".insteadOf", "GIT_CONFIG_VALUE_0=https://"+modulePath)
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", script, err, output)
	}
	return string(output)
}

// startDevFrom returns the address of a voter.
func startDevFrom(t *testing.T, directory string) string {
	basePort := reserveBasePort(t, 10)
	dev := startProcess(t, []string{"env", "-C", directory, "./quorlog", "dev", "--base-port", fmt.Sprint(basePort)})
	dev.waitForOutput("quorlog is ready")
	t.Cleanup(func() {
		dev.sendSignal(syscall.SIGTERM)
		dev.waitForExit(0, "")
	})
	return fmt.Sprint("127.0.0.1:", basePort)
}

func TestInstalledBinariesRunDevOutsideTheCheckout(t *testing.T) {
	for name, script := range map[string]string{
		"archive": `"$CHECKOUT/scripts/build-release" .; sha256sum -c *.sha256; tar --strip-components=1 -xf *.tar.gz; test -f deploy/quorlog.service`,
		"git":     "go install " + modulePath + "/cmd/quorlog@$COMMIT",
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			runOutsideCheckout(t, directory, publishScript+script)
			output := runOutsideCheckout(t, directory, "export QUORLOG_SERVERS="+startDevFrom(t, directory)+"; ./quorlog version; ./quorlog append scan; ./quorlog read")
			if !strings.HasPrefix(output, "quorlog v") || !strings.HasSuffix(output, "\nscan\n") {
				t.Errorf("output is %q, expected a version and the appended event", output)
			}
		})
	}
}

func TestAnotherModuleUsesTheClientWithoutTheServer(t *testing.T) {
	directory := t.TempDir()
	packages := runOutsideCheckout(t, directory,
		publishScript+`cp "$CHECKOUT/examples/billing/main.go" .; go mod init example.com/billing; go get `+modulePath+`/client@$COMMIT 2>get.log; go build; go list -deps`)
	requireNoError(t, checkContains(packages, modulePath+"/client\n"))
	serverPackages := regexp.MustCompile(`(?m)/internal/(server|api|write|archive|read|detect|consensus|state|storage)\b|minio|prometheus|cobra|franz-go`)
	if linked := serverPackages.FindAllString(packages, -1); linked != nil {
		t.Errorf("the client links %v", linked)
	}
}
