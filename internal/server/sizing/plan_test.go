package sizing

import (
	"errors"
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/write/sequencer"
)

const gib = 1024 * mib

func TestLargeMachineGetsTheFullSizes(t *testing.T) {
	for role, expected := range map[service.Role]Plan{
		service.RoleVoter: {
			TailBytes: 64 * mib, IndexBytes: gib, DigestBytes: 64 * mib, BacklogBytes: 384 * mib, ColdBatchBytes: 32 * mib,
			HeapBytes: 2496 * mib, BallastBytes: 384 * mib,
		},
		service.RoleFollower: {TailBytes: 256 * mib, ColdBatchBytes: 32 * mib, KafkaReadAheadBytes: 160 * mib, HeapBytes: 3584 * mib},
		service.RoleGateway:  {TailBytes: 4 * mib, ColdBatchBytes: 2 * mib, KafkaReadAheadBytes: 160 * mib, HeapBytes: 3584 * mib},
	} {
		expected.LimitBytes, expected.PendingBytes, expected.ClientBytes, expected.DecoderCount = 4*gib, 128*mib, 256*mib, 8
		if actual := ComputePlan(Inputs{Role: role, LimitBytes: 4 * gib, ThreadCount: 8}); actual != expected {
			t.Errorf("the plan of a %s is %+v, expected %+v", role, actual, expected)
		}
	}
}

func TestFullQueuesAndCachesFitTheLimit(t *testing.T) {
	for role, minLimitBytes := range map[service.Role]int64{service.RoleVoter: 512 * mib, service.RoleFollower: 256 * mib, service.RoleGateway: 128 * mib} {
		for limitBytes := minLimitBytes; limitBytes <= 16*gib; limitBytes += 16 * mib {
			plan := ComputePlan(Inputs{Role: role, LimitBytes: limitBytes, ThreadCount: 64})
			liveBytes := plan.TailBytes + plan.BacklogBytes + plan.PendingBytes + plan.ClientBytes + 4*plan.ColdBatchBytes +
				plan.KafkaReadAheadBytes + int64(plan.DecoderCount)*decoderBytes
			if role == service.RoleVoter {
				// A leader has a second queue of appends, and caches batch directories.
				liveBytes += plan.PendingBytes + plan.IndexBytes/8
			}
			if role == service.RoleFollower {
				liveBytes += 20 * mib // The tables and buffers of the key index do not depend on the limit.
			}
			if liveBytes > plan.HeapBytes || plan.HeapBytes+plan.IndexBytes+plan.DigestBytes >= limitBytes {
				t.Fatalf("a %s can have %d live bytes, which do not fit its plan %+v", role, liveBytes, plan)
			}
		}
	}
}

func TestVoterWithOneGiBHoldsPeakLoadThroughAPause(t *testing.T) {
	// The default holds two seconds of peak load.
	expectedBytes := int64(sequencer.GetDefaultLimits().MaxPendingBytes / 2)
	if plan := ComputePlan(Inputs{Role: service.RoleVoter, LimitBytes: gib, ThreadCount: 2}); plan.PendingBytes < expectedBytes {
		t.Errorf("PendingBytes is %d, expected at least %d", plan.PendingBytes, expectedBytes)
	}
}

func TestExplicitSizesReplaceDerivedOnes(t *testing.T) {
	plan := ComputePlan(Inputs{Role: service.RoleVoter, LimitBytes: gib, ThreadCount: 2, TailBytes: 100 * mib, IndexBytes: 4 * gib})
	if plan.TailBytes != 100*mib || plan.IndexBytes != 4*gib || plan.HeapBytes != gib/2 {
		t.Errorf("the plan is %+v, expected a tail of 100 MiB, an index of 4 GiB and a heap of 512 MiB", plan)
	}
}

func TestTinyLimitStillHoldsTheLargestRequest(t *testing.T) {
	plan := ComputePlan(Inputs{Role: service.RoleGateway, LimitBytes: 50 * mib, ThreadCount: 32})
	if plan.ClientBytes != minClientBytes || plan.PendingBytes < minQueueBytes || plan.DecoderCount != 1 {
		t.Errorf("the plan is %+v, expected the minimum sizes and one decoder", plan)
	}
}

func TestMemoryLimitIsTheLowerOfMachineAndCgroup(t *testing.T) {
	failWith := func(err error) memlimit.Provider { return func() (uint64, error) { return 0, err } }
	for name, test := range map[string]struct {
		readCgroupBytes memlimit.Provider
		expected        int64
	}{
		"lower cgroup":      {memlimit.Limit(gib), gib},
		"higher cgroup":     {memlimit.Limit(1 << 63), 8 * gib},
		"unlimited cgroup":  {failWith(memlimit.ErrNoLimit), 8 * gib},
		"unreadable cgroup": {failWith(errors.New("permission denied")), 8 * gib},
	} {
		if actual, err := selectMemoryLimit(memlimit.Limit(8*gib), test.readCgroupBytes); actual != test.expected || err != nil {
			t.Errorf("%s: the limit is %d with error %v, expected %d", name, actual, err, test.expected)
		}
	}
	if _, err := selectMemoryLimit(failWith(memlimit.ErrNoLimit), memlimit.Limit(gib)); err == nil {
		t.Error("an unknown machine size was accepted, expected an error")
	}
}

func TestConnectionsShortenTheQueueOfASmallGateway(t *testing.T) {
	for _, test := range []struct {
		limitBytes      int64
		connectionCount int
		expectedBytes   int64
	}{{128 * mib, 1800, 21 * mib}, {128 * mib, 2240, 15 * mib}, {128 * mib, 100_000, minQueueBytes}, {1024 * mib, 20_000, 128 * mib}} {
		plan := ComputePlan(Inputs{Role: service.RoleGateway, LimitBytes: test.limitBytes, ThreadCount: 1})
		if actual := plan.ComputePendingBytes(test.connectionCount); actual != test.expectedBytes {
			t.Errorf("%+v: the queue has %d bytes", test, actual)
		}
	}
}
