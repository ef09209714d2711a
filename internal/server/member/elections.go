package member

import (
	"golang.org/x/sync/singleflight"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/net/clientproto"
	"github.com/quorlog/quorlog/internal/server/voter/electionlog"
)

// electionReporter is the service.ElectionReporter.
type electionReporter struct {
	host *Host
	// listOwnEvents is nil except on voters.
	listOwnEvents func() []service.ElectionEvent
	// requests lets concurrent clients share one connection to each voter.
	requests singleflight.Group
}

func (r *electionReporter) ListElectionEvents() []service.ElectionEvent {
	if r.listOwnEvents == nil {
		return nil
	}
	return r.listOwnEvents()
}

func (r *electionReporter) ListElections() service.ElectionReport {
	report, _, _ := r.requests.Do("", func() (any, error) { return r.collectReport(), nil })
	return report.(service.ElectionReport)
}

func (r *electionReporter) collectReport() service.ElectionReport {
	voters := r.host.listDialedEndpoints(service.RoleVoter)
	report := service.ElectionReport{UnreachableVoters: []string{}}
	var events []service.ElectionEvent
	for i, electionLog := range collectDocuments(r.host, voters, clientproto.KindElectionEvents, electionLogTimeout, r.ListElectionEvents) {
		if electionLog.document == nil {
			report.UnreachableVoters = append(report.UnreachableVoters, voters[i].Name)
		} else {
			events = append(events, *electionLog.document...)
		}
	}
	report.Elections = electionlog.MergeEvents(events)
	for i, episode := range report.Elections {
		report.Elections[i].Explanation = electionlog.ExplainEpisode(episode)
	}
	return report
}
