package httpapi

import (
	"context"
	"errors"
	"hash/maphash"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/problem"
)

const (
	// maxPredecessorDistance is the number of earlier lines that an `after` can name.
	maxPredecessorDistance = 100_000
	// maxStoredPollInterval bounds the time between two lookups for a line with expect_stored.
	maxStoredPollInterval = 100 * time.Millisecond
)

// These errors name no request ID, so that a run of such results takes no memory.
var (
	errAfterOutsideRequest = problem.Errorf(problem.InvalidRequest, "after names none of the preceding %d lines of this request, so another writer's events could satisfy it; "+
		"omit it if you have that append's receipt, or repeat that append first as a line with \"expect_stored\": true, or accept any events with after_any", maxPredecessorDistance)
	errNotStored = problem.Errorf(problem.PredecessorMissing, "the line has expect_stored, and its request ID is not in the log; append that request first")
)

// recentIDs is a ring with the hashes of the request IDs of an upload's latest lines.
type recentIDs struct {
	hashes []uint64
	// addedCount counts all calls of add.
	addedCount int
}

func (r *recentIDs) add(requestID string) {
	if hash := maphash.String(failedIDSeed, requestID); len(r.hashes) < maxPredecessorDistance {
		r.hashes = append(r.hashes, hash)
	} else {
		r.hashes[r.addedCount%maxPredecessorDistance] = hash
	}
	r.addedCount++
}

// contains takes constant time for the preceding line. A line that names any other one waits for a commit, which takes longer than the scan.
func (r *recentIDs) contains(requestID string) bool {
	hash := maphash.String(failedIDSeed, requestID)
	return r.addedCount > 0 && r.hashes[(r.addedCount-1)%maxPredecessorDistance] == hash || slices.Contains(r.hashes, hash)
}

func (r *recentIDs) getByteCount() int { return 8 * cap(r.hashes) }

// checkDependencies returns the reason why line must not be sent to the leader, or nil. For a line with
// expect_stored it waits until the request ID has committed, so that sending the line only compares its events.
func (p *linePipeline) checkDependencies(line *decodedLine) *problem.Error {
	if line.request.After != "" && !line.acceptsAnyPredecessor && !p.recentIDs.contains(line.request.After) {
		return problem.Convert(errAfterOutsideRequest, problem.InvalidRequest)
	}
	if !line.isExpectedStored {
		return nil
	}
	p.collectResults(0)
	ctx, cancel := context.WithTimeout(context.Background(), p.timeout)
	defer cancel()
	for interval, wasAbsent := time.Millisecond, false; ; interval, wasAbsent = min(2*interval, maxStoredPollInterval), true {
		_, err := p.backend.FindRequest(ctx, line.request.RequestID)
		switch isAbsent := errors.Is(err, problem.NotFound); {
		case err == nil:
			return nil
		case isAbsent && (p.hasRefusedLine || !notify.Sleep(ctx, interval)), wasAbsent && ctx.Err() != nil:
			return problem.Convert(errNotStored, problem.PredecessorMissing)
		case !isAbsent:
			return problem.ConvertForUser(err, problem.NoQuorum)
		}
	}
}
