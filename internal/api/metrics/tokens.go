package metrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/quorlog/quorlog/internal/base/auth"
)

// RegisterTokens exports the refusals and the coming expiries of clients' tokens.
func (r Registry) RegisterTokens(authenticator *auth.Authenticator) {
	factory := promauto.With(r.registry)
	for _, reason := range auth.RefusalReasons {
		factory.NewCounterFunc(prometheus.CounterOpts{
			Name: "quorlog_token_refusals_total", Help: "HTTP requests and other connections whose token was refused.",
			ConstLabels: prometheus.Labels{"reason": string(reason)},
		}, func() float64 { return float64(authenticator.CountRefusals(reason)) })
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "quorlog_expiring_tokens", Help: "Tokens that this member's clients use and that expire soon."},
		func() float64 { return float64(len(authenticator.ListExpiringTokens(time.Now()))) })
}
