package tokenstore

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/quorlog/quorlog/internal/net/transport"
)

// WaitUntilPropagated returns once the members at addresses know the committed token in dialer's
// Identity, so that they accept it even if the quorum is lost next. A member renews its lease during
// a handshake with a token that it does not know. If a handshake fails, the wait lasts propagationTimeout.
func WaitUntilPropagated(ctx context.Context, dialer transport.Dialer, addresses []string) {
	ctx, cancel := context.WithTimeout(ctx, propagationTimeout)
	defer cancel()
	var dials errgroup.Group
	dials.SetLimit(maxPropagationDials)
	for _, address := range addresses {
		dials.Go(func() error {
			conn, err := dialer.Dial(ctx, address, transport.ChannelClient)
			if err == nil {
				conn.Abort()
			}
			return err
		})
	}
	if dials.Wait() != nil {
		<-ctx.Done()
	}
}
