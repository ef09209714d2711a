package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/quorlog/quorlog/internal/base/backoff"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/notify"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
)

// seedReport is the answer of one address in --join.
type seedReport struct {
	address string
	// clusterID is zero and origin is nil while the seed does not know them.
	clusterID event.ClusterID
	origin    *service.Origin
}

// contradicts reports whether the seeds are in two clusters, or in two running copies of one.
func (r seedReport) contradicts(other seedReport) bool {
	return !r.clusterID.IsZero() && !other.clusterID.IsZero() && r.clusterID != other.clusterID ||
		r.origin != nil && other.origin != nil && r.origin.Leader != other.origin.Leader
}

// seedChoice is the cluster that the seeds indicate.
type seedChoice struct {
	// chosen is zero if no seed stands out. Its origin is nil if that cluster has no known leader.
	chosen seedReport
	// foreign lists the addresses whose reports contradict chosen.
	foreign []string
	// isTied is true if equally many seeds follow different leaders, and isFinal if a majority of all seeds follows one.
	isTied, isFinal bool
	// isOutnumbered is true if as many seeds know no leader as follow the chosen one. They may be about to elect another.
	isOutnumbered bool
}

// chooseCluster prefers the cluster ID of a majority of all seedCount seeds, and then the leader that most follow.
func chooseCluster(reports []seedReport, seedCount int) (choice seedChoice) {
	countReports := func(isCounted func(seedReport) bool) int {
		return len(slices.DeleteFunc(slices.Clone(reports), func(report seedReport) bool { return !isCounted(report) }))
	}
	var majority seedReport
	for _, report := range reports {
		if !report.clusterID.IsZero() && 2*countReports(func(other seedReport) bool { return other.clusterID == report.clusterID }) > seedCount {
			majority.clusterID = report.clusterID
		}
	}
	choice.chosen = majority
	highestCount := 0
	for _, report := range reports {
		if report.origin == nil || report.contradicts(majority) {
			continue
		}
		count := countReports(func(other seedReport) bool { return other.origin != nil && !other.contradicts(report) })
		if count > highestCount {
			highestCount, choice.chosen, choice.isTied = count, report, false
		} else if count == highestCount && report.contradicts(choice.chosen) {
			choice.isTied = true
		}
	}
	for _, report := range reports {
		if report.contradicts(choice.chosen) {
			choice.foreign = append(choice.foreign, report.address)
		}
	}
	choice.isFinal = 2*highestCount > seedCount
	choice.isOutnumbered = highestCount > 0 && countReports(func(report seedReport) bool { return report.origin == nil }) >= highestCount
	return choice
}

// selectCluster decides which cluster a follower or gateway joins, before it gossips. Gossip with
// the seeds of two clusters would merge their member lists, and the first leader to answer would win.
// It returns false if ctx ends first.
func (h *Host) selectCluster(ctx context.Context) bool {
	addresses := h.listSeedAddresses()
	electionEnd := time.Now().Add(seedElectionTimeout)
	for delay := surveyBackoff.Min; len(addresses) > 0; delay = surveyBackoff.GetDelay(delay) {
		reports := h.surveySeeds(ctx, addresses)
		switch choice := chooseCluster(reports, len(addresses)); {
		case choice.isTied:
			h.seedWarning.Store(new(fmt.Sprintf("the members at %s and at %s follow different leaders, so this member joins neither; if that lasts, remove the other cluster's addresses from --join",
				choice.chosen.address, strings.Join(choice.foreign, ", "))))
		case len(reports) > 0 && (!choice.isOutnumbered || time.Now().After(electionEnd)):
			h.adoptChoice(choice, reports)
			return true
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
			delay = searchBackoff.Min
			continue
		}
		delay = searchBackoff.GetDelay(delay)
		choice := chooseCluster(h.surveySeeds(ctx, addresses), len(addresses))
		if _, isAccepted := h.acceptedSeeds.Load(choice.chosen.address); choice.confirmsLeader(isAccepted) {
			h.Uplink.SuggestVoters([]service.Endpoint{choice.chosen.origin.Leader})
		}
	}
}

// confirmsLeader reports whether a running member may try the chosen leader. A seed in a copy of the
// cluster may be the only one that answers, so a minority counts only if isAccepted: if it has agreed before.
func (c seedChoice) confirmsLeader(isAccepted bool) bool {
	return c.chosen.origin != nil && (c.isFinal || isAccepted && !c.isTied && !c.isOutnumbered)
}

func (h *Host) adoptChoice(choice seedChoice, reports []seedReport) {
	h.seedWarning.Store(nil)
	// Without a leader or a rival, the ID stays open: the voters may yet be restored.
	if origin := choice.chosen.origin; origin != nil || len(choice.foreign) > 0 {
		if h.Identity.AdoptClusterID(choice.chosen.clusterID) == nil && origin != nil {
			h.Uplink.SetOrigin([]service.Endpoint{origin.Leader}, origin.Commit)
		}
	}
	h.initialOrigin = choice.chosen.origin
	for _, report := range reports {
		if !report.contradicts(choice.chosen) {
			h.acceptedSeeds.Store(report.address, true)
		}
	}
}

// checkSeed keeps gossip from a seed in another cluster, also if that answers only after selectCluster.
func (h *Host) checkSeed(ctx context.Context, address string) error {
	if _, isAccepted := h.acceptedSeeds.Load(address); isAccepted || h.Config.Role == service.RoleVoter {
		return nil
	}
	report, err := h.querySeed(ctx, address)
	if err != nil {
		return err
	}
	if own := (seedReport{clusterID: h.Identity.ClusterID(), origin: cmp.Or(h.Uplink.GetOrigin(), h.initialOrigin)}); report.contradicts(own) {
		return errors.New("it follows another leader than this member; if that lasts, it is in a copy of the cluster, so remove it from --join")
	}
	h.acceptedSeeds.Store(address, true)
	return nil
}

func (h *Host) querySeed(ctx context.Context, address string) (seedReport, error) {
	var discovery clientproto.Discovery
	peer, err := h.fetchDocument(ctx, address, clientproto.KindDiscover, &discovery)
	if peer.ClusterID.IsZero() {
		discovery.Origin = nil // The seed may have found its cluster after the handshake.
	}
	return seedReport{address: address, clusterID: peer.ClusterID, origin: discovery.Origin}, err
}

// surveySeeds returns the reports of the seeds that answer in time.
func (h *Host) surveySeeds(ctx context.Context, addresses []string) (reports []seedReport) {
	ctx, cancel := context.WithTimeout(ctx, service.DefaultTimeout)
	defer cancel()
	results := make(chan *seedReport, len(addresses))
	for _, address := range addresses {
		go func() {
			report, err := h.querySeed(ctx, address)
			if err != nil {
				if !errors.Is(ctx.Err(), context.Canceled) {
					h.surveyWarning.Do(func() {
						h.Config.Logger.Warn("an address in --join does not answer and will be retried", "address", address, "error", err)
					})
				}
				results <- nil
				return
			}
			results <- &report
		}()
	}
	for range addresses {
		report := <-results
		if report == nil {
			continue
		}
		if reports = append(reports, *report); chooseCluster(reports, len(addresses)).isFinal {
			break
		}
		if len(reports) == 1 {
			defer time.AfterFunc(seedGracePeriod, cancel).Stop()
		}
	}
	return reports
}
