package cli

import (
	"strings"
	"testing"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

func newVoterWithLeader(name, leader string, term event.Term) voterReport {
	return voterReport{Name: name, Status: &client.Status{Leader: &leader, Term: term, HasQuorum: true}}
}

func formatReport(t *testing.T, voters ...voterReport) string {
	t.Helper()
	var output strings.Builder
	if err := printReport(&output, buildReport(nil, voters)); err != nil {
		t.Fatal(err)
	}
	return output.String()
}

func TestReport(t *testing.T) {
	for _, test := range []struct {
		name, expected string
		voters         []voterReport
	}{
		{"the highest term names the leader", "b leads term 3", []voterReport{
			newVoterWithLeader("a", "b", 3), newVoterWithLeader("b", "b", 3), newVoterWithLeader("c", "c", 2),
		}},
		{"one voter's claim is not a quorum", "No quorum", []voterReport{
			newVoterWithLeader("a", "a", 1), {Name: "b", Error: "refused"}, {Name: "c", Error: "refused"},
		}},
		{"voters share a host", "warning: a, c share the host 192.0.2.1", []voterReport{
			{Name: "a", Address: "192.0.2.1:1"}, {Name: "b", Address: "192.0.2.2:1"}, {Name: "c", Address: "192.0.2.1:2"},
		}},
		{"all voters await creation", "await the creation", []voterReport{{Name: "a", Status: &client.Status{AwaitsCreation: true}}}},
		{"a silent voter may have a log", "No quorum.\n", []voterReport{{Name: "a", Status: &client.Status{AwaitsCreation: true}}, {Name: "b"}}},
		{"catch-up progress", "offset 5 of 9, 3.0 GB copied, 80 MB/s, 1m30s left", []voterReport{
			{Name: "a", Status: &client.Status{CatchUp: &service.CatchUpProgress{
				EndOffset: 5, TargetEndOffset: 9, CopiedBytes: 3e9, BytesPerSecond: 8e7, RemainingSeconds: 90,
			}}},
		}},
	} {
		if output := formatReport(t, test.voters...); !strings.Contains(output, test.expected) {
			t.Errorf("%s: expected %q in:\n%s", test.name, test.expected, output)
		}
	}
}

func TestReportFindsVotersThatOneGossipViewLacks(t *testing.T) {
	statuses := map[string]*client.Status{
		"a:1":     {Voters: []service.Endpoint{{Name: "b", Address: "new-b:1"}, {Name: "c", Address: "c:1"}}},
		"new-b:1": {},
	}
	voters := collectVoters([]service.Endpoint{{Name: "a", Address: "a:1"}, {Name: "b", Address: "old-b:1"}},
		func(voter *voterReport) { voter.Status = statuses[voter.Address] })
	output := formatReport(t, voters...)
	if !strings.Contains(output, "new-b:1") || strings.Contains(output, "old-b:1") || !strings.Contains(output, "warning: c is unreachable") {
		t.Errorf("expected b at its new address and c unreachable in:\n%s", output)
	}
}

func TestReportWaitsOnlyForVotersThatAnOperatorCanStart(t *testing.T) {
	report := buildReport(nil, []voterReport{
		{Name: "a", Status: &client.Status{State: service.StateCandidate, WaitingFor: []string{"b", "c"}}},
		{Name: "b", Status: &client.Status{State: service.StateRecovering, WaitingFor: []string{"c"}}},
	})
	if actual := strings.Join(report.WaitingFor, ","); actual != "c" {
		t.Errorf("the report waits for %q, expected c", actual)
	}
}

func TestLoopbackVotersGetNoSharedHostWarning(t *testing.T) {
	if warnings := listSharedHostWarnings([]voterReport{{Address: "127.0.0.1:1"}, {Address: "127.0.0.1:2"}}); len(warnings) > 0 {
		t.Errorf("warnings = %q, expected none", warnings)
	}
}

func TestReportEscapesControlCharacters(t *testing.T) {
	const text = "a\x1b[2J\t\r\n\u202eb"
	voter := newVoterWithLeader(text, text, 1)
	voter.Warnings = []string{text}
	output := formatReport(t, voter)
	if strings.ContainsAny(output, "\x1b\t\r\u202e") || !strings.Contains(output, `a\x1b[2J\t\r\n\u202eb`) {
		t.Errorf("the report is not escaped: %q", output)
	}
}
