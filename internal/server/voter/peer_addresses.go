package voter

import (
	"cmp"
	"slices"

	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/consensus/raft"
	"github.com/quorlog/quorlog/internal/net/transport"
)

// A voter never dials an address from gossip, which may list the voters of a copy of the cluster. It finds a voter that
// has moved and not fenced yet because that voter connects to it, or to a peer that then reports the address.

// frameConnectedVoters lists the name and address of each voter that has an open connection to the sender. From
// wire.Version3 on, the dialing side of a control lane sends it whenever that list changes.
const frameConnectedVoters transport.Kind = 24

// inboundPeer describes one open connection from an admitted voter.
type inboundPeer struct {
	endpoint service.Endpoint
	// connectedVoters is from its latest frameConnectedVoters.
	connectedVoters []service.Endpoint
}

// addInboundPeer records that the peer of conn advertises address, until remove is called.
func (m *mesh) addInboundPeer(conn *transport.Conn, address string) (remove func()) {
	m.consensus.mutex.Lock()
	defer m.consensus.mutex.Unlock()
	m.inboundPeers[conn] = &inboundPeer{endpoint: service.Endpoint{Name: conn.Peer().Name, Address: address}}
	return func() {
		m.consensus.mutex.Lock()
		defer m.consensus.mutex.Unlock()
		delete(m.inboundPeers, conn)
	}
}

// listConnectedVotersLocked returns the sorted peers of the inbound connections. With includesReported, it adds the voters that they report.
func (m *mesh) listConnectedVotersLocked(includesReported bool) (voters []service.Endpoint) {
	for _, peer := range m.inboundPeers {
		if voters = append(voters, peer.endpoint); includesReported {
			voters = append(voters, peer.connectedVoters...)
		}
	}
	slices.SortFunc(voters, func(a, b service.Endpoint) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Address, b.Address))
	})
	return slices.Compact(voters)
}

// reportConnectedVoters sends a frameConnectedVoters unless the list equals previous, and returns what the peer now has.
func (m *mesh) reportConnectedVoters(conn *transport.Conn, previous []service.Endpoint) []service.Endpoint {
	m.consensus.mutex.Lock()
	voters := m.listConnectedVotersLocked(false)
	m.consensus.mutex.Unlock()
	if conn.Version() < wire.Version3 || slices.Equal(voters, previous) {
		return previous
	}
	var encoder wire.Encoder
	for _, voter := range voters {
		encoder.PutString(voter.Name)
		encoder.PutString(voter.Address)
	}
	if conn.Queue(frameConnectedVoters, encoder.Buffer) != nil {
		return previous
	}
	conn.FlushAsync()
	return voters
}

func (m *mesh) receiveConnectedVoters(conn *transport.Conn, payload []byte) error {
	var voters []service.Endpoint
	decoder := wire.NewDecoder(payload)
	for decoder.Err() == nil && decoder.Len() > 0 {
		voters = append(voters, service.Endpoint{Name: decoder.ReadString(), Address: decoder.ReadString()})
	}
	if err := decoder.Finish(); err != nil {
		return err
	}
	m.consensus.mutex.Lock()
	defer m.consensus.mutex.Unlock()
	if peer := m.inboundPeers[conn]; peer != nil {
		peer.connectedVoters = voters
	}
	return nil
}

// listAddressesLocked puts the address of the voter's incarnation first. It is outdated only while
// that voter moves, and --voters is outdated after a takeover.
func (m *mesh) listAddressesLocked(id raft.VoterID) []string {
	var addresses []string
	name := m.consensus.names[id]
	incarnation := []service.Endpoint{{Name: name, Address: m.getConfirmedAddressLocked(id)}}
	for _, voter := range slices.Concat(incarnation, m.host.Config.Voters, m.listConnectedVotersLocked(true)) {
		if voter.Name == name && voter.Address != "" && !slices.Contains(addresses, voter.Address) {
			addresses = append(addresses, voter.Address)
		}
	}
	return addresses
}
