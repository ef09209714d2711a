//go:build integration

package e2e

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/clientproto"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

func TestReleasedFollowersIgnoreNoReadCondition(t *testing.T) {
	t.Parallel()
	config := planCluster(t, localcluster.Config{VoterCount: 1, FollowerCount: 2, GatewayCount: 1})
	cluster := startMixedCluster(t, config, buildReleasedBinary(t, wire.FeatureLevel1), func(localcluster.Member) bool { return true })
	cluster.restartWithBinary(cluster.currentBinary, "gateway-1")
	released := cluster.GetMember("follower-1")
	_, err := connectToMember(t, cluster.GetMember("gateway-1")).Append(t.Context(), "a", client.Event{Key: []byte("DE12")}, client.Event{Key: []byte("DE1")})
	requireNoError(t, err)
	request := client.ReadRequest{Limit: 10, Until: time.Now(), Filter: client.Filter{Key: []byte("DE1"), KeyPrefix: []byte("DE")}}

	conn := dialNative(t, released)
	requireNoError(t, conn.Send(clientproto.KindRead, (&clientproto.Request{Kind: clientproto.KindRead, ID: 1, Read: request}).Encode(nil)))
	frame, err := conn.Receive()
	requireNoError(t, err)
	if reply, err := clientproto.DecodeReply(frame); !errors.Is(reply.Err(), client.ErrInvalidRequest) {
		t.Errorf("the released member answered %+v, expected a refusal; error %v", reply, err)
	}

	waitUntil(t, func() error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		page, err := connectToMember(t, released).Read(ctx, request)
		if err == nil {
			t.Fatalf("a client of only the released member got %+v", page)
		}
		return checkContains(err.Error(), "runs v0.1.0")
	})

	discovering := client.Config{Servers: []string{released.Address}}
	for index, offsets := range []string{
		pageWithClient(t, connectClient(t, discovering), request),
		tailWithClient(t, connectClient(t, discovering), client.TailRequest{Until: request.Until, Filter: request.Filter}),
	} {
		if offsets != "1\n" {
			t.Errorf("reader %d returned %q, expected only offset 1", index, offsets)
		}
	}
}
