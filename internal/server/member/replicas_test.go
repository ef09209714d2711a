package member

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/base/service"
)

func TestGatewaySampleIsBoundedAndStableAndHasThisMember(t *testing.T) {
	var gateways []service.Endpoint
	for index := range 600 {
		gateways = append(gateways, service.Endpoint{Name: fmt.Sprint("gateway-", index)})
	}
	own := gateways[333]
	sample := sampleGateways(gateways, own.Name)
	if len(sample) != sampledGatewayCount || !slices.Contains(sample, own) {
		t.Fatalf("sample = %v, expected %d gateways including %s", sample, sampledGatewayCount, own.Name)
	}
	remaining := slices.DeleteFunc(gateways, func(gateway service.Endpoint) bool {
		return gateway.Name < own.Name && !slices.Contains(sample, gateway)
	})
	if next := sampleGateways(remaining, own.Name); !slices.Equal(next, sample) {
		t.Errorf("sample = %v after other gateways left, expected %v", next, sample)
	}
}
