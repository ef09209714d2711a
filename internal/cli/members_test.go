package cli

import (
	"strings"
	"testing"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/service"
)

func TestMembersPrintsTheEvidenceOfEachCauseOnce(t *testing.T) {
	var output strings.Builder
	err := printMembers(&output, []client.Member{{Name: "gateway-1", Role: service.RoleGateway, State: service.Alive, Impairments: []service.Impairment{
		{Cause: service.ImpairmentLate, Reporter: "gateway-1", Evidence: "52 ms"},
		{Cause: service.ImpairmentUDPBlocked, Reporter: "voter-1", Evidence: "only TCP"},
		{Cause: service.ImpairmentUDPBlocked, Reporter: "voter-2", Evidence: "only TCP"},
	}}})
	if expected := "late: 52 ms (gateway-1); udp_blocked: only TCP (voter-1)\n"; err != nil || !strings.HasSuffix(output.String(), expected) {
		t.Errorf("printed %q with error %v, expected the suffix %q", output.String(), err, expected)
	}
}
