package feed

import (
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/net/transport"
)

// sendChangedLeader tells a child of wire.Version3 which leader this member follows. Without that, the child
// would have the leader confirm every frame. It returns the hash that the child now has.
func (l *Log) sendChangedLeader(conn *transport.Conn, statedHash uint64) (uint64, error) {
	if conn.Version() > wire.Version3 {
		return 0, nil
	}
	hash := l.config.GetLeaderHash()
	if hash == 0 || hash == statedHash {
		return statedHash, nil
	}
	var encoder wire.Encoder
	encoder.PutUint64(hash)
	return hash, conn.Send(kindLeader, encoder.Buffer)
}
