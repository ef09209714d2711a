package member

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quorlog/quorlog/internal/base/backoff"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

// A follower or gateway finds the voters through any member that has its cluster ID. Addresses are only hints.

// seedReport is the answer of one address.
type seedReport struct {
	address string
	// clusterID is zero while the member there is in no cluster.
	clusterID event.ClusterID
	clientproto.Discovery
}

func (h *Host) listSeedAddresses() []string {
	addresses := slices.Compact(slices.Sorted(slices.Values(h.Config.JoinAddresses)))
	return slices.DeleteFunc(addresses, func(address string) bool { return address == h.Config.AdvertiseAddress })
}

// searchVoters asks for the voters at the start, and whenever the uplink has lost its leader, until ctx ends.
// That also finds voters that have all moved while this member was cut off.
func (h *Host) searchVoters(ctx context.Context) {
	for delay := surveyBackoff.Min; len(h.Uplink.ListAssignments()) == 0; delay = surveyBackoff.GetDelay(delay) {
		if h.surveySeeds(ctx); !notify.Sleep(ctx, backoff.AddJitter(delay, rand.Float64())) {
			return
		}
	}
	for delay := searchBackoff.Min; notify.Sleep(ctx, backoff.AddJitter(delay, rand.Float64())); {
		if h.Uplink.HasLostLeader() || h.foreignSeedWarning.Load() != nil {
			h.surveySeeds(ctx)
			delay = searchBackoff.GetDelay(delay)
		} else {
			delay = searchBackoff.Min
		}
	}
}

// surveySeeds gives the uplink the answers of --join, and of the voters that gossip lists at addresses that the uplink does not dial.
func (h *Host) surveySeeds(ctx context.Context) {
	addresses, dialed := h.listSeedAddresses(), h.Uplink.ListVoters()
	for _, voter := range h.Membership.ListEndpoints(service.RoleVoter) {
		if !slices.Contains(dialed, voter) && !slices.Contains(addresses, voter.Address) {
			addresses = append(addresses, voter.Address)
		}
	}
	var foreign []seedReport
	h.surveyAddresses(ctx, addresses, func(report seedReport) {
		if report.clusterID == h.Config.ClusterID {
			h.Uplink.SuggestVoters(report.Assignments, report.listVersion3Voters(), report.Origin != nil)
		} else if !report.clusterID.IsZero() && slices.Contains(h.Config.JoinAddresses, report.address) {
			foreign = append(foreign, report)
		}
	})
	h.recordForeignSeeds(foreign)
}

// listVersion3Voters ends with the latest address of each voter.
func (r seedReport) listVersion3Voters() []service.Endpoint {
	if r.Origin == nil {
		return r.Voters
	}
	return append(r.Voters, r.Origin.Leader)
}

// surveyAddresses calls receive for each answer as it arrives, whatever its cluster ID.
func (h *Host) surveyAddresses(ctx context.Context, addresses []string, receive func(seedReport)) {
	ctx, cancel := context.WithTimeout(ctx, service.DefaultTimeout)
	defer cancel()
	results := make(chan *seedReport, len(addresses))
	for _, address := range addresses {
		go func() { results <- h.querySeed(ctx, address) }()
	}
	for range addresses {
		if report := <-results; report != nil {
			// A silent address must not delay the next survey by the whole timeout.
			defer time.AfterFunc(seedGracePeriod, cancel).Stop()
			receive(*report)
		}
	}
}

// querySeed returns nil if address does not answer.
func (h *Host) querySeed(ctx context.Context, address string) *seedReport {
	report, dialer := seedReport{address: address}, h.Dialer
	dialer.AcceptsAnyCluster = true
	peer, err := dialAndFetchDocument(ctx, dialer, address, clientproto.KindDiscover, &report.Discovery)
	if err == nil {
		report.clusterID = peer.ClusterID
		return &report
	}
	if !errors.Is(ctx.Err(), context.Canceled) && slices.Contains(h.Config.JoinAddresses, address) {
		h.surveyWarning.Do(func() {
			h.Config.Logger.Warn("an address in --join does not answer and will be retried", "address", address, "error", err)
		})
	}
	return nil
}
