package transport

import (
	"crypto/rand"
	"maps"
	"time"
)

// addStripeHandlers returns handlers with which the connections of stripedChannels accept stripes.
func addStripeHandlers(handlers Handlers) Handlers {
	extended, offers := maps.Clone(handlers), new(stripeOffers)
	for _, channel := range stripedChannels {
		if handler := handlers[channel]; handler != nil {
			extended[ChannelStripe], extended[channel] = offers.serveStripe, func(conn *Conn) {
				conn.allowStripes(nil, offers)
				handler(conn)
			}
		}
	}
	return extended
}

func (o *stripeOffers) serveStripe(conn *Conn) {
	var token stripeToken
	rand.Read(token[:])
	o.conns.Store(token, conn)
	defer o.conns.Delete(token)
	defer time.AfterFunc(2*stripeDialTimeout, func() {
		if o.conns.CompareAndDelete(token, conn) {
			conn.Close()
		}
	}).Stop()
	if conn.Send(kindStripeToken, token[:]) == nil {
		<-conn.ctx.Done()
	}
}
