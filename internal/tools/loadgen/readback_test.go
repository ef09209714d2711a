package loadgen

import (
	"bytes"
	"errors"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/tools/checker"
)

// startHostGenerator returns the Config of a generator that shares a log with those of other hosts.
func startHostGenerator(t *testing.T, cluster *fakeCluster) Config {
	config := cluster.startServers(t)
	config.MemberHost, config.Readers = "127.0.0.1", NoReaders
	return config
}

func TestFollowersServeTheReadBackOfSeveralHosts(t *testing.T) {
	var followerPageCount atomic.Int64
	config := startHostGenerator(t, &fakeCluster{editPage: func(member service.Member, _ *service.Page) {
		if member.Role == service.RoleFollower {
			followerPageCount.Add(1)
		}
	}})
	var progress [2]bytes.Buffer
	var runs sync.WaitGroup
	for i := range progress {
		config := config
		config.Seed, config.Progress = uint64(1+i), &progress[i]
		runs.Go(func() { runSuccessfully(t.Context(), t, config) })
	}
	runs.Wait()
	if followerPageCount.Load() == 0 {
		t.Error("no follower served a page")
	}
	if text := progress[0].String(); !regexp.MustCompile(`p99\.9 .*; follower lag p99 .*\nverifying\n$`).MatchString(text) {
		t.Errorf("progress is %q, expected the figures before the verification", text)
	}
}

func TestOneWrongReceiptIsDetectedThroughFollowers(t *testing.T) {
	cluster := new(fakeCluster)
	firstRequestID := (&workload{seed: 1}).formatRequestID(1)
	cluster.interceptAppend = func(_ service.Member, request event.Append, callback service.AppendCallback) {
		receipt, err := cluster.storeAppend(request)
		if request.RequestID == firstRequestID {
			receipt.Offset++
		}
		callback(receipt, err)
	}
	result, err := Run(t.Context(), startHostGenerator(t, cluster))
	if err != nil || result.IsVerified || !slices.ContainsFunc(result.Violations, func(v checker.Violation) bool { return v.Rule == checker.RuleDurable }) {
		t.Errorf("error %v with result %+v", err, result)
	}
}

// The followers' log matches every receipt, so only the checksums can show that the voters have another.
func TestReadBackFromFollowersIsComparedWithTheVoters(t *testing.T) {
	config := startHostGenerator(t, &fakeCluster{editPage: func(member service.Member, page *service.Page) {
		if member.Role == service.RoleVoter && page.NextOffset == page.From+1 {
			divergent, _ := event.NewAppend("divergent", "", event.Event{})
			page.Batches = []event.Batch{event.BuildBatch(event.LogPosition{EndOffset: page.From}, 1, 0, 0, []event.Append{divergent})}
		}
	}})
	if result, err := Run(t.Context(), config); !errors.Is(err, errDivergentMember) || result.IsVerified {
		t.Errorf("error %v with result %+v", err, result)
	}
}
