package cli

import (
	"fmt"
	"os"
	"runtime/debug"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/memory/ballast"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/server/member"
	"github.com/quorlog/quorlog/internal/server/sizing"
)

// planMemory divides --memory-limit, or the detected limit. Call it once the thread count is final.
func (o *serveOptions) planMemory() (plan sizing.Plan, err error) {
	inputs := o.memory
	inputs.Role, inputs.ThreadCount = o.config.Role, budget.GetThreadLimit()
	if inputs.LimitBytes == 0 {
		if inputs.LimitBytes, err = sizing.ReadMemoryLimit(); err != nil {
			return plan, fmt.Errorf("%w; set --memory-limit", err)
		}
	}
	return sizing.ComputePlan(inputs), nil
}

// applyMemoryPlan sets the limits that belong to the process. The caller keeps heapBallast reachable.
func (o *serveOptions) applyMemoryPlan(config member.Config) (heapBallast []byte) {
	plan := config.Memory
	if config.Role == service.RoleGateway {
		ballast.CollapseHeap()
	}
	if os.Getenv("GOMEMLIMIT") != "" {
		return nil
	}
	if plan.BallastBytes > 0 && os.Getenv("GOGC") == "" {
		heapBallast = ballast.PrepareHeap(int(plan.BallastBytes), o.prefaultsHeap || !config.ListensOnLoopback())
	}
	// The runtime counts the ballast, although it is not resident.
	debug.SetMemoryLimit(plan.HeapBytes + int64(len(heapBallast)))
	return heapBallast
}
