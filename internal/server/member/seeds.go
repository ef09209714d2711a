package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quorlog/quorlog/internal/base/backoff"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

// selectCluster decides which cluster a follower or gateway joins, before it gossips. Gossip with
// the seeds of two clusters would merge their member lists. readCachePosition is as in Role.
// It returns false if ctx ends first.
func (h *Host) selectCluster(ctx context.Context, readCachePosition func() CachePosition) bool {
	addresses := h.listSeedAddresses()
	getCachePosition := sync.OnceValue(func() (position CachePosition) {
		if readCachePosition != nil {
			position = readCachePosition()
		}
		return position
	})
	var firstAnswerTime time.Time
	for delay := surveyBackoff.Min; len(addresses) > 0; delay = surveyBackoff.GetDelay(delay) {
		reports := h.surveySeeds(ctx, addresses)
		choice := chooseCluster(reports, len(addresses))
		if firstAnswerTime.IsZero() && len(reports) > 0 {
			firstAnswerTime = time.Now()
		}
		// Only a majority of all seeds moves a follower out of the history that it has cached.
		var cached CachePosition
		if len(reports) > 0 && 2*choice.supportCount <= len(addresses) && (choice.majorityID.IsZero() || choice.majorityID == getCachePosition().ClusterID) {
			cached = getCachePosition()
		}
		if !cached.ClusterID.IsZero() {
			reports = slices.DeleteFunc(reports, func(report seedReport) bool { return report.clusterID != cached.ClusterID })
			choice = chooseCluster(reports, len(addresses))
		}
		isMinority := choice.isOutnumbered || 2*choice.supportCount < len(addresses)
		switch {
		case len(reports) == 0 && !cached.ClusterID.IsZero():
			h.seedWarning.Store(new(fmt.Sprintf("the cache in --data-dir is from cluster %s, and no address in --join that answers is in it; "+
				"this follower joins another cluster only if most of those addresses are in that one, or if --data-dir is empty", cached.ClusterID)))
		case choice.isTied:
			h.seedWarning.Store(new(fmt.Sprintf("the members at %s and at %s follow different leaders or voters, so this member joins neither; if that lasts, remove the other cluster's addresses from --join",
				choice.chosen.address, strings.Join(choice.foreign, ", "))))
		case choice.chosen.namesVoter() && (!isMinority || time.Since(firstAnswerTime) > seedElectionTimeout):
			if err := h.checkMinorityChoice(ctx, choice.chosen, reports, addresses); err != nil {
				h.seedWarning.Store(new(err.Error()))
				delay = backoff.AddJitter(searchBackoff.Min, rand.Float64())
				break
			}
			h.adoptChoice(choice, reports, cached.LogPosition)
			h.isSelectionProvisional = 2*choice.supportCount <= len(addresses)
			return true
		case !choice.chosen.namesVoter() && slices.ContainsFunc(reports, func(report seedReport) bool { return report.isVersion1 }):
			h.Uplink.UseGossipAddresses()
			h.adoptChoice(choice, reports, cached.LogPosition)
			return true
		default:
			h.seedWarning.Store(nil)
		}
		if !notify.Sleep(ctx, delay) {
			return false
		}
	}
	return true
}

func (h *Host) listSeedAddresses() []string {
	addresses := slices.Compact(slices.Sorted(slices.Values(h.Config.JoinAddresses)))
	return slices.DeleteFunc(addresses, func(address string) bool { return address == h.Config.AdvertiseAddress })
}

// searchLostLeader asks the seeds for their leader whenever the uplink has lost its own, until ctx
// ends. That finds a cluster whose voters have all moved.
func (h *Host) searchLostLeader(ctx context.Context) {
	addresses := h.listSeedAddresses()
	for delay := searchBackoff.Min; len(addresses) > 0 && notify.Sleep(ctx, backoff.AddJitter(delay, rand.Float64())); {
		if !h.Uplink.HasLostLeader() {
			if delay = searchBackoff.Min; h.foreignSeedWarning.Load() != nil {
				h.surveySeeds(ctx, addresses)
			}
			continue
		}
		delay = searchBackoff.GetDelay(delay)
		reports := slices.DeleteFunc(h.surveySeeds(ctx, addresses), func(report seedReport) bool { return h.Identity.CheckClusterID(report.clusterID) != nil })
		choice := chooseCluster(reports, len(addresses))
		_, isAccepted := h.acceptedSeeds.Load(choice.chosen.address)
		if stated := h.Uplink.GetStatedVoters(); isAccepted && !choice.isFinal && choice.chosen.mayBeNamesake(stated) {
			voterReports := h.surveyAddresses(ctx, choice.chosen.listVoterAddresses(), func([]seedReport) bool { return false })
			isAccepted = haveMovedSingly(choice.chosen, voterReports, stated)
		}
		if choice.confirmsLeader(isAccepted) {
			if choice.isFinal {
				h.setOrigin(choice.chosen, choice.chosen.origin.Commit) // This replaces a choice that has never led to a leader.
			}
			h.Uplink.SuggestVoters(choice.chosen.listVoters())
		}
	}
}

// adoptChoice makes the voters prove that they hold cachedLogPosition, unless that is zero.
func (h *Host) adoptChoice(choice seedChoice, reports []seedReport, cachedLogPosition event.LogPosition) {
	h.seedWarning.Store(nil)
	// Without a leader or a rival, the ID stays open: the voters may yet be restored.
	origin := choice.chosen.origin
	if origin != nil || len(choice.foreign) > 0 {
		_ = h.Identity.AdoptClusterID(choice.chosen.clusterID) // No voter has been dialed, so no other ID is adopted.
	}
	if origin != nil {
		cachedLogPosition = cmp.Or(cachedLogPosition, origin.Commit)
	}
	h.setOrigin(choice.chosen, cachedLogPosition)
	h.initialOrigin = origin
	for _, report := range reports {
		if !report.contradicts(choice.chosen) {
			h.acceptedSeeds.Store(report.address, true)
		}
	}
}

// setOrigin states no voters if chosen names only the leader, because two such sets would contradict each other.
func (h *Host) setOrigin(chosen seedReport, commit event.LogPosition) {
	if len(chosen.voters) > 0 {
		h.Uplink.SetOrigin(chosen.listVoters(), commit)
		return
	}
	h.Uplink.SetOrigin(nil, commit)
	h.Uplink.SuggestVoters(chosen.listVoters())
}

// checkSeed keeps gossip from a seed in another cluster, also if that answers only after selectCluster.
func (h *Host) checkSeed(ctx context.Context, address string) error {
	if _, isAccepted := h.acceptedSeeds.Load(address); isAccepted || h.Config.Role == service.RoleVoter {
		return nil
	}
	report, err := h.querySeed(ctx, address)
	if err = cmp.Or(err, h.Identity.CheckClusterID(report.clusterID)); err != nil {
		return err
	}
	own := seedReport{clusterID: h.Identity.ClusterID(), origin: cmp.Or(h.Uplink.GetOrigin(), h.initialOrigin), voters: h.Uplink.GetStatedVoters()}
	if report.contradicts(own) {
		return errors.New("it follows another leader or other voters than this member; if that lasts, it is in a copy of the cluster, so remove it from --join")
	}
	h.acceptedSeeds.Store(address, true)
	return nil
}

func (h *Host) querySeed(ctx context.Context, address string) (seedReport, error) {
	var discovery clientproto.Discovery
	dialer := h.Dialer
	dialer.AcceptsAnyCluster = true
	peer, err := dialAndFetchDocument(ctx, dialer, address, clientproto.KindDiscover, &discovery)
	if peer.ClusterID.IsZero() {
		discovery.Origin = nil // The seed may have found its cluster after the handshake.
	}
	return seedReport{
		address: address, name: peer.Name, clusterID: peer.ClusterID, origin: discovery.Origin, voters: discovery.Voters,
		formerAddresses: discovery.FormerVoterAddresses, statesFormerAddresses: peer.version >= wire.Version3, isVersion1: peer.version == wire.Version1,
	}, err
}

// surveySeeds returns the reports of the seeds that answer in time, and are in this member's cluster.
func (h *Host) surveySeeds(ctx context.Context, addresses []string) []seedReport {
	isForeign := func(report seedReport) bool { return report.clusterID != h.Config.ClusterID }
	reports := h.surveyAddresses(ctx, addresses, func(reports []seedReport) bool {
		return chooseCluster(slices.DeleteFunc(slices.Clone(reports), isForeign), len(addresses)).isFinal
	})
	h.recordForeignSeeds(reports)
	return slices.DeleteFunc(reports, isForeign)
}

// surveyAddresses returns early once isSufficient holds.
func (h *Host) surveyAddresses(ctx context.Context, addresses []string, isSufficient func([]seedReport) bool) (reports []seedReport) {
	ctx, cancel := context.WithTimeout(ctx, service.DefaultTimeout)
	defer cancel()
	type queryResult struct {
		report seedReport
		err    error
	}
	results := make(chan queryResult, len(addresses))
	for _, address := range addresses {
		go func() {
			report, err := h.querySeed(ctx, address)
			if err != nil && !errors.Is(ctx.Err(), context.Canceled) && slices.Contains(h.Config.JoinAddresses, address) {
				h.surveyWarning.Do(func() {
					h.Config.Logger.Warn("an address in --join does not answer and will be retried", "address", address, "error", err)
				})
			}
			results <- queryResult{report, err}
		}()
	}
	for range addresses {
		result := <-results
		if result.err != nil {
			continue
		}
		if reports = append(reports, result.report); isSufficient(reports) {
			break
		}
		if len(reports) == 1 {
			defer time.AfterFunc(seedGracePeriod, cancel).Stop()
		}
	}
	return reports
}
