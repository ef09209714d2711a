package cli

import (
	"math"
	"runtime/debug"
	"testing"

	"github.com/quorlog/quorlog/internal/budget"
	"github.com/quorlog/quorlog/internal/member"
	"github.com/quorlog/quorlog/internal/service"
	"github.com/quorlog/quorlog/internal/sizing"
)

func TestMemoryLimitReachesTheRuntimeUnlessGOMEMLIMITIsSet(t *testing.T) {
	previous := sizing.Plan{
		HeapBytes: debug.SetMemoryLimit(math.MaxInt64), DecoderCount: budget.MaxDecoderCount,
		ClientBytes: int64(budget.ClientMemory.Limit), KafkaReadAheadBytes: int64(budget.KafkaReadAheadMemory.Limit),
	}
	options := serveOptions{config: member.Config{Role: service.RoleGateway}, memory: sizing.Inputs{LimitBytes: 512 << 20}}
	defer options.applyMemoryPlan(member.Config{Memory: previous})
	plan, err := options.planMemory()
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		variable string
		expected int64
	}{{"1GiB", math.MaxInt64}, {"", 448 << 20}} {
		t.Setenv("GOMEMLIMIT", test.variable)
		options.applyMemoryPlan(member.Config{Memory: plan})
		if actual := debug.SetMemoryLimit(-1); actual != test.expected || budget.ClientMemory.Limit != 128<<20 {
			t.Errorf("with GOMEMLIMIT=%s the runtime's limit is %d and the clients' %d, expected %d and 128 MiB",
				test.variable, actual, budget.ClientMemory.Limit, test.expected)
		}
	}
}
