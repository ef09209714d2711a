package transport

import (
	"reflect"
	"testing"

	"github.com/quorlog/quorlog/internal/base/wire"
)

func requirePeerVersions(t *testing.T, identity *Identity, expected PeerVersions) {
	t.Helper()
	if peers := identity.GetPeerVersions(); !reflect.DeepEqual(peers, expected) {
		t.Errorf("%s lists %+v, expected %+v", identity.Name, peers, expected)
	}
}

func TestFeatureLevelExcludesOldMembersButNotOldClients(t *testing.T) {
	voter, oldMember := &Identity{Name: "voter"}, &Identity{Name: "old", Versions: releasedVersions}
	address := startEchoServer(t, voter)
	conn, err := Dialer{Identity: oldMember}.Dial(t.Context(), address, ChannelUplink)
	requireError(t, err, nil)
	defer conn.Close()
	requireError(t, checkEcho(conn), nil)
	requirePeerVersions(t, voter, PeerVersions{Older: []string{"old"}})

	voter.RaiseFeatureLevel(wire.FeatureLevel4)
	if voter.RaiseFeatureLevel(wire.FeatureLevel3); voter.FeatureLevel() != wire.FeatureLevel4 {
		t.Errorf("the feature level is %d, expected 4", voter.FeatureLevel())
	}
	if _, err := conn.Receive(); err == nil {
		t.Error("the old member's connection received a frame, expected it to end")
	}
	requireError(t, checkDial(oldMember, address, ChannelUplink), ErrVersionMismatch)
	if names := voter.GetPeerVersions().TooOld; !reflect.DeepEqual(names, []string{"old"}) {
		t.Errorf("the refused members are %q, expected old", names)
	}
	requireError(t, checkDial(voter, startEchoServer(t, oldMember), ChannelFeed), ErrVersionMismatch)
	requireError(t, checkDial(oldMember, address, ChannelTokens), nil)
	requireError(t, checkDial(&Identity{Versions: releasedVersions}, address, ChannelClient), nil)

	requireError(t, checkDial(&Identity{Name: "old"}, address, ChannelUplink), nil)
	if names := voter.GetPeerVersions().TooOld; names != nil {
		t.Errorf("the refused members are %q after their upgrade, expected none", names)
	}
}

func TestMemberLearnsThatItIsTooOldForALaterLevel(t *testing.T) {
	voter := &Identity{Name: "voter", Versions: wire.VersionRange{Min: wire.OldestVersion, Max: wire.CurrentVersion + 1}}
	voter.RaiseFeatureLevel(wire.MaxFeatureLevel + 1)
	gateway := &Identity{Name: "gateway"}
	requireError(t, checkDial(gateway, startEchoServer(t, voter), ChannelUplink), ErrVersionMismatch)
	requirePeerVersions(t, gateway, PeerVersions{TooNew: []string{"voter"}})
	requirePeerVersions(t, voter, PeerVersions{TooOld: []string{"gateway"}})
}
