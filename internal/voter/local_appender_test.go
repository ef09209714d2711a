package voter

import (
	"errors"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/chain"
	"github.com/quorlog/quorlog/internal/event"
	"github.com/quorlog/quorlog/internal/problem"
	"github.com/quorlog/quorlog/internal/service"
)

// fakeAppender answers every append with err, and records its link.
type fakeAppender struct {
	service.Appender
	err   error
	links []chain.Link
}

func (f *fakeAppender) AppendLinked(_ event.Append, link chain.Link, _ time.Time, callback service.AppendCallback) {
	f.links = append(f.links, link)
	callback(event.Receipt{}, f.err)
}

func TestLocalAppenderRefusesOnlyIfNoCopyCanCommit(t *testing.T) {
	for _, test := range []struct{ local, uplink, expected error }{
		{nil, problem.NoQuorum, nil},
		{problem.Overloaded, nil, problem.Overloaded},
		{problem.NotLeader, nil, nil},
		{problem.NotLeader, problem.NoQuorum, problem.NoQuorum},
		{problem.OutcomeUnknown, nil, nil},
		{problem.OutcomeUnknown, problem.NoQuorum, problem.OutcomeUnknown},
		{problem.OutcomeUnknown, problem.Overloaded, problem.OutcomeUnknown},
		{problem.OutcomeUnknown, problem.RequestIDConflict, problem.RequestIDConflict},
	} {
		appender := localAppender{pipeline: &fakeAppender{err: test.local}, uplink: &fakeAppender{err: test.uplink}}
		var results []error
		appender.Append(event.Append{}, time.Time{}, func(_ event.Receipt, err error) { results = append(results, err) })
		if len(results) != 1 || !errors.Is(results[0], test.expected) {
			t.Errorf("%v followed by %v gave %v, expected %v", test.local, test.uplink, results, test.expected)
		}
	}
}

func TestLocalAppenderTellsEachNewLeaderWhereAChainContinues(t *testing.T) {
	var pipeline, uplink fakeAppender
	appender := localAppender{pipeline: &pipeline, uplink: &uplink}
	for sequence, localErr := range []error{nil, problem.NotLeader, nil} {
		pipeline.err = localErr
		appender.AppendLinked(event.Append{}, chain.Link{ChainID: 1, Sequence: uint64(sequence)}, time.Time{}, func(event.Receipt, error) {})
	}
	if len(uplink.links) != 1 || uplink.links[0].SettledCount != 1 || pipeline.links[2].SettledCount != 2 {
		t.Errorf("the pipeline got %+v and the uplink %+v, expected each to state its predecessors as settled", pipeline.links, uplink.links)
	}
}
