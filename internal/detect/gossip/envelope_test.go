package gossip

import (
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/detect/swim"
	"github.com/quorlog/quorlog/internal/security/authority"
	"github.com/quorlog/quorlog/internal/security/authority/authoritytest"
	"github.com/quorlog/quorlog/internal/security/credentials"
)

func issueCodec(cluster *authoritytest.Cluster, role service.Role) *envelopeCodec {
	keys, _ := cluster.IssueMember(role, string(role))
	return newEnvelopeCodec(keys)
}

func (c *envelopeCodec) checkPacket(sealed []byte) error {
	_, err := c.openPacket(sealed)
	return err
}

func TestEnvelopeIsAcceptedOnceAndOnlyUnaltered(t *testing.T) {
	cluster := authoritytest.NewCluster(t, nil)
	voter, gateway := issueCodec(cluster, service.RoleVoter), issueCodec(cluster, service.RoleGateway)
	sealed := voter.sealPacket(swim.Message{Payload: make([]byte, 200), ProcessID: 7}, 3)
	for index := range len(sealed) - credentials.TagBytes {
		altered := slices.Clone(sealed)
		altered[index] ^= 2
		body := slices.Clone(altered[:len(altered)-credentials.TagBytes])
		if !errors.Is(gateway.checkPacket(altered), errInvalidTag) || gateway.checkPacket(append(body, gateway.keys.ComputeTag(body)...)) == nil {
			t.Errorf("a change of byte %d was accepted", index)
		}
	}
	opened, err := gateway.openPacket(sealed)
	if err != nil || opened.Envelope != (swim.Envelope{SenderRole: service.RoleVoter, ReceiverProcessID: 7}) || opened.revocationCount != 3 || len(sealed) != len(opened.payload)+maxEnvelopeBytes {
		t.Errorf("opened %+v from %d bytes, with error %v", opened, len(sealed), err)
	}
	if err := gateway.checkPacket(sealed); !errors.Is(err, errDuplicatePacket) {
		t.Errorf("the replay has error %v", err)
	}
}

func TestSocketReceivesTheLargestEnvelope(t *testing.T) {
	voter, conn := issueCodec(authoritytest.NewCluster(t, nil), service.RoleVoter), bindMember(t, "voter").config.Socket
	openError := errors.New("no packet arrived")
	socket, err := newPacketSocket(conn, func(sealed []byte) { openError = voter.checkPacket(sealed) })
	if err != nil {
		t.Fatal(err)
	}
	socket.sendPacket(conn.LocalAddr().(*net.UDPAddr).AddrPort(), voter.sealPacket(swim.Message{Payload: make([]byte, swim.MaxPacketBytes)}, 0))
	err = errors.Join(conn.SetReadDeadline(time.Now().Add(30*time.Second)), socket.receivePackets())
	if err = errors.Join(err, openError); err != nil {
		t.Error(err)
	}
}

func TestReplayFilterToleratesReordering(t *testing.T) {
	var filter replayFilter
	counters := []uint64{900, 5, 2000, 1000, 2001, 2002, 2003, 2004, 2005, 2006, 2007}
	for _, isExpected := range []bool{true, false} {
		for _, counter := range counters {
			if filter.acceptCounter(senderSession{}, counter) != isExpected {
				t.Errorf("counter %d: expected acceptance: %t", counter, isExpected)
			}
		}
		for id := range uint64(sessionsPerGeneration) {
			filter.acceptCounter(senderSession{id: id + 1}, 1)
		}
	}
}

func TestGossipKeyRotationKeepsAdjacentStepsCompatible(t *testing.T) {
	cluster := authoritytest.NewCluster(t, nil)
	voter, follower, stale := issueCodec(cluster, service.RoleVoter), issueCodec(cluster, service.RoleFollower), issueCodec(cluster, service.RoleGateway)
	for _, step := range []authority.Step{authority.StepPrepare, authority.StepActivate, authority.StepFinish} {
		cluster.RotateKeys(step)
		for _, reloaded := range []*envelopeCodec{voter, follower} {
			if err := errors.Join(reloaded.keys.Reload(), voter.checkPacket(follower.sealPacket(swim.Message{}, 0)), follower.checkPacket(voter.sealPacket(swim.Message{}, 0))); err != nil {
				t.Errorf("step %s: %v", step, err)
			}
		}
	}
	if voter.checkPacket(stale.sealPacket(swim.Message{}, 0)) == nil {
		t.Error("the removed key is still accepted")
	}
}

func TestRestartedSeedIsFoundAlthoughPacketsNameItsOldProcess(t *testing.T) {
	t.Parallel()
	cluster, seed := authoritytest.NewCluster(t, nil), bindMember(t, "seed")
	gateway := bindMember(t, "gateway", seed.config.Address)
	seed.config.Role = service.RoleVoter
	for _, m := range []*testMember{seed, gateway} {
		identity := m.config.Dialer.Identity
		identity.Member, identity.Authenticator = cluster.IssueMember(m.config.Role, m.config.Name)
	}
	// The duplicate keeps the port bound while the seed is stopped.
	duplicate, err := seed.listener.(*net.TCPListener).File()
	if err != nil {
		t.Fatal(err)
	}
	defer duplicate.Close()
	waitUntilListed(t, []*testMember{gateway.startService()}, seed.startService(), service.Alive)
	seed.stop()
	if seed.listener, err = net.FileListener(duplicate); err != nil {
		t.Fatal(err)
	}
	waitUntilListed(t, []*testMember{seed.startService()}, gateway, service.Alive)
	waitUntilListed(t, []*testMember{gateway}, seed, service.Alive)
}

func FuzzOpenPacket(f *testing.F) {
	gateway := issueCodec(authoritytest.NewCluster(f, nil), service.RoleGateway)
	sealed := gateway.sealPacket(swim.Message{Payload: []byte("packet")}, 1)
	f.Add(sealed[:len(sealed)-credentials.TagBytes])
	f.Fuzz(func(t *testing.T, body []byte) {
		_ = gateway.checkPacket(body)
		if opened, err := gateway.openPacket(slices.Concat(body, gateway.keys.ComputeTag(body))); err == nil && opened.SenderRole != service.RoleGateway {
			t.Errorf("a gateway's key produced a packet of a %s", opened.SenderRole)
		}
	})
}
