package metrics

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// RegisterBackgroundSpeed exports the speed of a voter's background scheduler.
func (r Registry) RegisterBackgroundSpeed(getRelativeSpeed func() float64) {
	promauto.With(r.registry).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "quorlog_background_speed_ratio", Help: "The speed of background work relative to normal. It is below 1 while that work yields to commits.",
	}, getRelativeSpeed)
}
