package metrics

import (
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorlog/quorlog/internal/base/service"
)

func TestImpairedMemberIsNamed(t *testing.T) {
	collector := prometheus.CollectorFunc(func(output chan<- prometheus.Metric) {
		gaugeWriter(output).writeMembers([]service.Member{
			{Name: "healthy", Role: service.RoleGateway, State: service.Alive},
			{Name: "g", Role: service.RoleGateway, State: service.Alive, Impairments: []service.Impairment{{Cause: service.ImpairmentLate, Reporter: "g"}}},
		})
	})
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector)
	families, err := registry.Gather()
	var labels []string
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			for _, label := range metric.GetLabel() {
				if family.GetName() == "quorlog_member_impaired" {
					labels = append(labels, label.GetName()+"="+label.GetValue())
				}
			}
		}
	}
	if expected := []string{"cause=late", "member=g", "reporter=g", "role=gateway"}; err != nil || !slices.Equal(labels, expected) {
		t.Errorf("the labels are %v with error %v, expected %v", labels, err, expected)
	}
}
