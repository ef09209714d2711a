package kafkaapi

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/quorlog/quorlog/internal/base/auth"
)

// startFunc runs on the receiver. An error closes the connection.
type startFunc func(c *connection, ctx context.Context, received *request) (respondFunc, error)

type api struct {
	minVersion, maxVersion int16
	scope                  auth.Scope
	start                  startFunc
}

const maxAPIVersionsVersion = 5

// apis has all but ApiVersions. Produce lists versions that only get an error,
// because librdkafka otherwise turns compression off. Later versions of Produce and the
// offset APIs name topics by their IDs, and that of ListOffsets searches for the highest timestamp.
var apis = map[kmsg.Key]api{
	kmsg.SASLHandshake:           {0, 1, auth.ScopePublic, serveOnReceiver((*connection).serveSASLHandshake)},
	kmsg.SASLAuthenticate:        {0, 2, auth.ScopePublic, serveOnReceiver((*connection).serveSASLAuthenticate)},
	kmsg.Metadata:                {0, 12, auth.ScopeAny, serveInOrder((*connection).serveMetadata)},
	kmsg.DescribeCluster:         {0, 2, auth.ScopeAny, serveInOrder((*connection).serveDescribeCluster)},
	kmsg.FindCoordinator:         {0, 4, auth.ScopeAny, serveInOrder((*connection).serveFindCoordinator)},
	kmsg.CreateTopics:            {0, 7, auth.ScopeAppend, serveInOrder((*connection).serveCreateTopics)},
	kmsg.DeleteTopics:            {0, 6, auth.ScopeAny, serveInOrder((*connection).serveDeleteTopics)},
	kmsg.CreatePartitions:        {0, 3, auth.ScopeAny, serveInOrder((*connection).serveCreatePartitions)},
	kmsg.DescribeConfigs:         {0, 4, auth.ScopeAny, serveInOrder((*connection).serveDescribeConfigs)},
	kmsg.AlterConfigs:            {0, 2, auth.ScopeAny, serveInOrder((*connection).serveAlterConfigs)},
	kmsg.IncrementalAlterConfigs: {0, 1, auth.ScopeAny, serveInOrder((*connection).serveIncrementalAlterConfigs)},
	kmsg.InitProducerID:          {0, 5, auth.ScopeAppend, serveInOrder((*connection).serveInitProducerID)},
	kmsg.Produce:                 {0, 11, auth.ScopeAppend, (*connection).startProduce},
	kmsg.Fetch:                   {4, 13, auth.ScopeRead, serveInOrder((*connection).serveFetch)},
	kmsg.ListOffsets:             {1, 6, auth.ScopeRead, serveInOrder((*connection).serveListOffsets)},
	kmsg.OffsetForLeaderEpoch:    {2, 4, auth.ScopeRead, serveInOrder((*connection).serveOffsetForLeaderEpoch)},
	kmsg.JoinGroup:               {0, 9, auth.ScopeRead, serveInOrder((*connection).serveJoinGroup)},
	kmsg.SyncGroup:               {0, 5, auth.ScopeRead, serveInOrder((*connection).serveSyncGroup)},
	kmsg.Heartbeat:               {0, 4, auth.ScopeRead, serveInOrder((*connection).serveHeartbeat)},
	kmsg.LeaveGroup:              {0, 5, auth.ScopeRead, serveInOrder((*connection).serveLeaveGroup)},
	kmsg.OffsetCommit:            {1, 8, auth.ScopeRead, serveInOrder((*connection).serveOffsetCommit)},
	kmsg.OffsetFetch:             {1, 8, auth.ScopeRead, serveInOrder((*connection).serveOffsetFetch)},
	kmsg.ListGroups:              {0, 5, auth.ScopeRead, serveInOrder((*connection).serveListGroups)},
	kmsg.DescribeGroups:          {0, 5, auth.ScopeRead, serveInOrder((*connection).serveDescribeGroups)},
	kmsg.DeleteGroups:            {0, 2, auth.ScopeRead, serveInOrder((*connection).serveDeleteGroups)},
}

// dispatchRequest fails for an API or version that is not advertised. A Kafka broker also closes the connection then.
func (c *connection) dispatchRequest(ctx context.Context, received *request) (respondFunc, error) {
	c.client.addRequest(received)
	if received.key == kmsg.ApiVersions {
		response := listAPIVersions(received)
		c.checkExpectedCluster(received, response)
		return func(context.Context) (kmsg.Response, error) { return response, nil }, nil
	}
	selected, exists := apis[received.key]
	if !exists || received.version < selected.minVersion || received.version > selected.maxVersion {
		return nil, fmt.Errorf("version %d of API %d (%s) is not supported", received.version, received.key, received.key.Name())
	}
	if selected.scope != auth.ScopePublic && !c.login.isComplete() {
		return nil, fmt.Errorf("%s needs SASL authentication", received.key.Name())
	}
	received.grant, received.authorizationError = c.login.grant, c.login.grant.Authorize(selected.scope)
	if received.authorizationError != nil && received.produce != nil && received.produce.acks == 0 {
		received.authorizationError = c.awaitLease(ctx, received, func() error { return received.grant.Authorize(selected.scope) })
	}
	// A Metadata response has no field for an error. Clients try another broker after a closed connection.
	if received.authorizationError != nil && selected.scope == auth.ScopeAny {
		return nil, received.authorizationError
	}
	c.recordHost(received)
	return selected.start(c, ctx, received)
}

// listAPIVersions tells a newer client, in version 0, only which version to ask with. It then names its software.
func listAPIVersions(received *request) *kmsg.ApiVersionsResponse {
	response := kmsg.NewPtrApiVersionsResponse()
	response.ApiKeys = []kmsg.ApiVersionsResponseApiKey{{ApiKey: kmsg.ApiVersions.Int16(), MaxVersion: maxAPIVersionsVersion}}
	if received.version < 0 || received.version > maxAPIVersionsVersion {
		received.version, response.ErrorCode = 0, kerr.UnsupportedVersion.Code
		return response
	}
	for _, key := range slices.Sorted(maps.Keys(apis)) {
		response.ApiKeys = append(response.ApiKeys, kmsg.ApiVersionsResponseApiKey{ApiKey: key.Int16(), MinVersion: apis[key].minVersion, MaxVersion: apis[key].maxVersion})
	}
	return response
}

// serveInOrder decodes and serves a request on the responder, after all earlier ones are answered.
func serveInOrder[Body kmsg.Request](serve func(*connection, context.Context, *request, Body) kmsg.Response) startFunc {
	return func(c *connection, _ context.Context, received *request) (respondFunc, error) {
		return func(ctx context.Context) (kmsg.Response, error) {
			body := received.key.Request()
			body.SetVersion(received.version)
			if err := body.ReadFrom(received.body); err != nil {
				return nil, fmt.Errorf("decode %s: %w", received.key.Name(), err)
			}
			response := serve(c, auth.WithGrant(ctx, received.grant), received, body.(Body))
			if received.fatalError != nil {
				return nil, received.fatalError
			}
			return response, nil
		}, nil
	}
}

// serveOnReceiver serves a request before the next one is read.
func serveOnReceiver[Body kmsg.Request](serve func(*connection, context.Context, *request, Body) kmsg.Response) startFunc {
	return func(c *connection, ctx context.Context, received *request) (respondFunc, error) {
		respond, _ := serveInOrder(serve)(c, ctx, received) // It never fails.
		response, err := respond(ctx)
		return func(context.Context) (kmsg.Response, error) { return response, nil }, err
	}
}
