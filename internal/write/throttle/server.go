package throttle

import (
	"sync"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/problem"
	"github.com/quorlog/quorlog/internal/base/wire"
	"github.com/quorlog/quorlog/internal/write/quota"
)

// Server is the leader's side of every member's Appender. The zero value is ready to use, and it is safe for concurrent use.
type Server struct {
	mutex  sync.Mutex
	ledger quota.Ledger
}

// GrantPermits answers what follows logstate.OperationGrantPermits in a call.
func (s *Server) GrantPermits(encodedDemands []byte) ([]byte, error) {
	demands, err := quota.DecodeDemands(encodedDemands)
	if err != nil {
		return nil, problem.Convert(err, problem.InvalidRequest)
	}
	permits := make([]quota.Permit, len(demands))
	s.mutex.Lock()
	now := clock.Now()
	for i, demand := range demands {
		permits[i] = s.ledger.GrantPermit(now, demand)
	}
	s.mutex.Unlock()
	var encoder wire.Encoder
	quota.EncodePermits(&encoder, permits)
	return encoder.Buffer, nil
}
