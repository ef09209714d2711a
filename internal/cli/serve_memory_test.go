package cli

import (
	"math"
	"runtime/debug"
	"testing"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/server/member"
	"github.com/quorlog/quorlog/internal/server/sizing"
)

func TestMemoryLimitReachesTheRuntimeUnlessGOMEMLIMITIsSet(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	options := serveOptions{config: member.Config{Role: service.RoleGateway}, memory: sizing.Inputs{LimitBytes: 512 << 20}}
	plan, err := options.planMemory()
	if err != nil {
		t.Fatal(err)
	}
	clientBytes := budget.NewResources(plan.GetClientLimits()).ClientMemory.Limit
	for _, test := range []struct {
		variable string
		expected int64
	}{{"1GiB", math.MaxInt64}, {"", 448 << 20}} {
		t.Setenv("GOMEMLIMIT", test.variable)
		options.applyMemoryPlan(member.Config{Memory: plan})
		if actual := debug.SetMemoryLimit(-1); actual != test.expected || clientBytes != 128<<20 {
			t.Errorf("with GOMEMLIMIT=%s the runtime's limit is %d and the clients' %d, expected %d and 128 MiB",
				test.variable, actual, clientBytes, test.expected)
		}
	}
}
