package kafkaapi

import (
	"context"
	"io"
	"net"
	"testing"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/api/metrics"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/state/cursor"
	"github.com/quorlog/quorlog/internal/state/logstate"
	"github.com/quorlog/quorlog/internal/testing/servicetest"
)

type leaderlessUplink struct{}

func (leaderlessUplink) CallState(context.Context, []byte) ([]byte, error) {
	return nil, problem.NoQuorum
}

func (leaderlessUplink) ConfirmCommit(context.Context) (event.LogPosition, error) {
	return event.LogPosition{}, problem.NoQuorum
}

func (leaderlessUplink) GetEndOffset() event.Offset { return 0 }

// FuzzServeConnection requires that no request crashes the member or outlives its connection.
func FuzzServeConnection(f *testing.F) {
	seeds := []kmsg.Request{
		testBatch{}.buildRequest("a"),
		&kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{{Topic: new(event.WholeLogTopic)}}},
		&kmsg.FetchRequest{Topics: []kmsg.FetchRequestTopic{{TopicID: getTopicID(event.WholeLogTopic), Partitions: make([]kmsg.FetchRequestTopicPartition, 1)}}},
		&kmsg.ListOffsetsRequest{Topics: []kmsg.ListOffsetsRequestTopic{{Topic: event.WholeLogTopic, Partitions: make([]kmsg.ListOffsetsRequestTopicPartition, 1)}}},
		&kmsg.OffsetCommitRequest{Group: "g", Topics: []kmsg.OffsetCommitRequestTopic{{Topic: event.WholeLogTopic, Partitions: make([]kmsg.OffsetCommitRequestTopicPartition, 1)}}},
		&kmsg.JoinGroupRequest{Group: "g", SessionTimeoutMillis: 1000, Protocols: make([]kmsg.JoinGroupRequestProtocol, 1)},
	}
	for key := range apis {
		seeds = append(seeds, key.Request())
	}
	for _, seed := range seeds {
		f.Add(new(testConn).encodeRequest(seed)[lengthBytes:])
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		config := newConfig(servicetest.FillLog(t, 2, 2, 1))
		config.Backend.CursorStore = cursor.Store{State: logstate.NewClient(leaderlessUplink{}), Log: leaderlessUplink{}}
		config.Registry = metrics.NewRegistry()
		s := newServer(config)
		defer s.coordinator.UnloadGroups()
		clientSocket, serverSocket := net.Pipe()
		go func() { _, _ = io.Copy(io.Discard, clientSocket) }()
		go func() {
			_, _ = clientSocket.Write(kbin.AppendBytes(nil, frame))
			clientSocket.Close()
		}()
		_ = s.serveConnection(t.Context(), serverSocket)
	})
}
