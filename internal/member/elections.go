package member

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/quorlog/quorlog/internal/election"
	"github.com/quorlog/quorlog/internal/native"
	"github.com/quorlog/quorlog/internal/service"
	"github.com/quorlog/quorlog/internal/transport"
)

// electionHistoryTimeout outlasts a pause that the voters tolerate.
const electionHistoryTimeout = 1500 * time.Millisecond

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
	ctx, cancel := context.WithTimeout(context.Background(), electionHistoryTimeout)
	defer cancel()
	voters := r.host.ListEndpoints(service.RoleVoter)
	histories, failures := make([][]service.ElectionEvent, len(voters)), make([]error, len(voters))
	var group sync.WaitGroup
	for i, voter := range voters {
		if voter.Name == r.host.Config.Name {
			histories[i] = r.ListElectionEvents()
		} else {
			group.Go(func() { histories[i], failures[i] = r.fetchEvents(ctx, voter.Address) })
		}
	}
	group.Wait()
	report := service.ElectionReport{Elections: election.MergeEvents(slices.Concat(histories...)), UnreachableVoters: []string{}}
	for i, err := range failures {
		if err != nil {
			report.UnreachableVoters = append(report.UnreachableVoters, voters[i].Name)
		}
	}
	return report
}

func (r *electionReporter) fetchEvents(ctx context.Context, address string) (events []service.ElectionEvent, err error) {
	conn, err := r.host.Dialer.Dial(ctx, address, transport.ChannelClient)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	request := native.Request{Kind: native.KindElectionEvents, ID: 1}
	if err := conn.Send(request.Kind, request.Encode(nil)); err != nil {
		return nil, err
	}
	frame, err := conn.Receive()
	if err != nil {
		return nil, err
	}
	reply, err := native.DecodeReply(frame)
	if err = errors.Join(err, reply.Err()); err == nil {
		err = json.Unmarshal(reply.Document, &events)
	}
	return events, err
}
