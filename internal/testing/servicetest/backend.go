package servicetest

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/budget"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/state/topic"
)

// Member is a service.Inspector and service.Recoverer with fixed answers.
type Member struct {
	Status  service.Status
	Members []service.Member
}

// GetStatus implements service.Inspector.
func (m Member) GetStatus() service.Status { return m.Status }

// ListMembers implements service.Inspector.
func (m Member) ListMembers() []service.Member { return m.Members }

// Attest accepts only Status.AcceptedAttestation.
func (m Member) Attest(attestation service.Attestation) error {
	if attestation != m.Status.AcceptedAttestation {
		return problem.Errorf(problem.InvalidRequest, "this member is not waiting for attestation %q", attestation)
	}
	return nil
}

// AppenderFunc adapts a function to service.Appender.
type AppenderFunc func(request event.Append, deadline time.Time, callback service.AppendCallback)

// Append calls f.
func (f AppenderFunc) Append(request event.Append, deadline time.Time, callback service.AppendCallback) {
	f(request, deadline, callback)
}

// NewBackend returns the backend of a ready gateway in front of l. Tests replace its parts.
func (l *Log) NewBackend() service.Backend {
	member := Member{
		Status:  service.Status{Name: "gateway-1", Role: service.RoleGateway, State: service.StateServing, HasQuorum: true, IsReady: true, WaitingFor: []string{}},
		Members: []service.Member{},
	}
	topics := topic.NewRegistry(l.topics, l, GetMaxFeatureLevel)
	return service.Backend{
		Appender: l, Reader: l, RequestFinder: l, TopicRegistry: topics, PartitionEndFinder: l, Inspector: member, Recoverer: member,
		Resources: budget.NewResources(budget.Limits{}),
	}
}

// GetMaxFeatureLevel returns the level of a cluster without old members.
func GetMaxFeatureLevel() wire.FeatureLevel { return wire.MaxFeatureLevel }

// NewAppend returns an append of one event, or fails the test.
func NewAppend(t testing.TB, requestID string, data []byte) event.Append {
	request, err := event.NewAppend(requestID, "", event.Event{Data: data})
	if err != nil {
		t.Fatal(err)
	}
	return request
}

// FillLog returns a log of batchCount batches, each with appendCount events of eventBytes.
func FillLog(t testing.TB, batchCount, appendCount, eventBytes int) *Log {
	log, data := NewLog(), make([]byte, eventBytes)
	appends := make([]event.Append, appendCount)
	for i := range batchCount {
		for j := range appends {
			appends[j] = NewAppend(t, fmt.Sprintf("%036d", i*appendCount+j), data)
		}
		log.CommitBatch(appends...)
	}
	return log
}
