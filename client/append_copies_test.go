package client

import (
	"errors"
	"testing"

	"github.com/quorlog/quorlog/internal/base/problem"
)

func TestCopiesCombineToOneOutcome(t *testing.T) {
	type result struct {
		number      int
		isDuplicate bool
		err         error
	}
	refusal := problem.Errorf(problem.StorageFull, "the disk is full")
	for name, testCase := range map[string]struct {
		results                     []result
		isAcknowledged, isDuplicate bool
		expected                    error
	}{
		"hedge refused, first unanswered":   {results: []result{{2, false, refusal}}, expected: ErrOutcomeUnknown},
		"first refused, hedge unanswered":   {results: []result{{1, false, refusal}}, expected: ErrOutcomeUnknown},
		"first lost, hedge refused":         {results: []result{{1, false, ErrUnreachable}, {2, false, refusal}}, expected: ErrOutcomeUnknown},
		"both refused":                      {results: []result{{1, false, refusal}, {2, false, refusal}}, expected: ErrRefused},
		"hedge refused, first stored":       {results: []result{{2, false, refusal}, {1, false, nil}}, isAcknowledged: true},
		"first stored":                      {results: []result{{1, false, nil}}, isAcknowledged: true},
		"first duplicate, hedge unanswered": {results: []result{{1, true, nil}}, isDuplicate: true},
		"first duplicate, hedge stored":     {results: []result{{1, true, nil}, {2, false, nil}}, isAcknowledged: true},
		"first stored, hedge duplicate":     {results: []result{{1, false, nil}, {2, true, nil}}, isAcknowledged: true},
		"first duplicate, hedge refused":    {results: []result{{1, true, nil}, {2, false, refusal}}, isAcknowledged: true, isDuplicate: true},
		"hedge duplicate":                   {results: []result{{2, true, nil}}, isAcknowledged: true, isDuplicate: true},
	} {
		var copies appendCopies
		var counts counters
		copies.recordResult(copies.startCopy(&counts, true), Receipt{}, errSessionReplaced, true)
		copies.startCopy(&counts, true)
		for _, received := range testCase.results {
			copies.recordResult(received.number, Receipt{Count: 1, Duplicate: received.isDuplicate}, received.err, true)
		}
		receipt, err := copies.getOutcome("a", refusal)
		if !errors.Is(err, testCase.expected) || receipt.Duplicate != testCase.isDuplicate || copies.isAcknowledged() != testCase.isAcknowledged || counts.hedges.Load() != 1 {
			t.Errorf("%s: the outcome is %+v and %v, with copies %+v; expected %+v", name, receipt, err, copies, testCase)
		}
	}
}
