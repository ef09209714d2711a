package voter

import (
	"errors"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/service/chain"
)

// fakeAppender answers every append with err, and records its chain position.
type fakeAppender struct {
	service.Appender
	err       error
	positions []chain.Position
	localErr  error
}

func (f *fakeAppender) AppendInChain(_ event.Append, position chain.Position, _ time.Time, callback service.AppendCallback) {
	f.positions = append(f.positions, position)
	callback(event.Receipt{}, f.err)
}

func (f *fakeAppender) AppendAfterLocalCopy(request event.Append, position chain.Position, deadline time.Time, localErr error, callback service.AppendCallback) {
	f.localErr = localErr
	f.AppendInChain(request, position, deadline, callback)
}

func TestLocalAppenderGivesTheUplinkTheOutcomeOfTheLocalCopy(t *testing.T) {
	for _, test := range []struct{ local, expectedByUplink, expected error }{
		{nil, nil, nil},
		{problem.Overloaded, nil, problem.Overloaded},
		{problem.NotLeader, problem.NotLeader, problem.RequestIDConflict},
		{problem.OutcomeUnknown, problem.OutcomeUnknown, problem.RequestIDConflict},
	} {
		uplink := &fakeAppender{err: problem.RequestIDConflict}
		appender := localAppender{pipeline: &fakeAppender{err: test.local}, uplink: uplink}
		var results []error
		appender.Append(event.Append{}, time.Time{}, func(_ event.Receipt, err error) { results = append(results, err) })
		if len(results) != 1 || !errors.Is(results[0], test.expected) || !errors.Is(uplink.localErr, test.expectedByUplink) {
			t.Errorf("the results are %v and the uplink got %v, expected %+v", results, uplink.localErr, test)
		}
	}
}

func TestLocalAppenderTellsEachNewLeaderWhereAChainContinues(t *testing.T) {
	var pipeline, uplink fakeAppender
	appender := localAppender{pipeline: &pipeline, uplink: &uplink}
	for sequence, localErr := range []error{nil, problem.NotLeader, nil} {
		pipeline.err = localErr
		appender.AppendInChain(event.Append{}, chain.Position{ChainID: 1, Sequence: uint64(sequence)}, time.Time{}, func(event.Receipt, error) {})
	}
	if len(uplink.positions) != 1 || uplink.positions[0].SettledCount != 1 || pipeline.positions[2].SettledCount != 2 {
		t.Errorf("the pipeline got %+v and the uplink %+v, expected each to state its predecessors as settled", pipeline.positions, uplink.positions)
	}
}

func (*fakeAppender) ApplyBackpressure() {}
