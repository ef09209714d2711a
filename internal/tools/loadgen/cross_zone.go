package loadgen

import (
	"context"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

// crossZoneSample has the status of each of members. It is empty if the cluster has no zones, or a member did not answer.
type crossZoneSample struct {
	members  []service.Member
	statuses []service.Status
}

func (g *Generator) sampleCrossZoneBytes(ctx context.Context, members []service.Member) crossZoneSample {
	const maxConcurrentRequests = 16
	members = slices.DeleteFunc(slices.Clone(members), func(member service.Member) bool { return member.Zone == "" })
	statuses := make([]service.Status, len(members))
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(maxConcurrentRequests)
	for index, member := range members {
		requests.Go(func() error {
			source := session{dialer: g.dialer, addresses: []string{member.Address}, timeout: readTimeout}
			defer source.close()
			return source.fetchDocument(ctx, clientproto.KindStatus, &statuses[index])
		})
	}
	if requests.Wait() != nil {
		return crossZoneSample{}
	}
	return crossZoneSample{members, statuses}
}

// measureBytesPerAppend divides by the growth of the log, so it also holds beside other generators. It returns nil if a member has restarted.
func (s crossZoneSample) measureBytesPerAppend(later crossZoneSample) *float64 {
	var byteCount uint64
	var startOffset, endOffset event.Offset
	for index, status := range later.statuses {
		earlier := s.statuses[index]
		if status.UptimeMilliseconds < earlier.UptimeMilliseconds || status.CrossZoneSentBytes < earlier.CrossZoneSentBytes {
			return nil
		}
		byteCount += status.CrossZoneSentBytes - earlier.CrossZoneSentBytes
		startOffset, endOffset = max(startOffset, earlier.EndOffset), max(endOffset, status.EndOffset)
	}
	if endOffset <= startOffset {
		return nil
	}
	return new(math.Round(float64(byteCount) / float64(endOffset-startOffset)))
}
