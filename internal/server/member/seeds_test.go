package member

import (
	"slices"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

func TestChooseCluster(t *testing.T) {
	// A report is the cluster's letter and the leader's address, each of which may be unknown.
	makeReport := func(text string) seedReport {
		report := seedReport{address: text}
		if text[0] != '-' {
			report.clusterID = event.ClusterID{text[0]}
		}
		if text[1] != '-' {
			report.origin = &service.LeaderIdentity{Leader: service.Endpoint{Name: "voter-1", Address: text[1:]}}
		}
		return report
	}
	for name, test := range map[string]struct {
		reports                        []string
		seedCount                      int
		chosen                         string
		foreign                        []string
		isTied, isFinal, isOutnumbered bool
	}{
		"foreign cluster":          {reports: []string{"b2", "a1", "a1"}, seedCount: 3, chosen: "a1", foreign: []string{"b2"}, isFinal: true},
		"running fork":             {reports: []string{"a2", "a1", "a1"}, seedCount: 5, chosen: "a1", foreign: []string{"a2"}},
		"lone foreign voter":       {reports: []string{"b-", "a1", "a1"}, seedCount: 5, chosen: "a1", foreign: []string{"b-"}},
		"majority without leader":  {reports: []string{"b2", "a-", "a-"}, seedCount: 3, foreign: []string{"b2"}},
		"election beside a fork":   {reports: []string{"a2", "a-", "a-"}, seedCount: 3, chosen: "a2", isOutnumbered: true},
		"tie":                      {reports: []string{"a1", "a2"}, seedCount: 2, chosen: "a1", foreign: []string{"a2"}, isTied: true},
		"one of five is running":   {reports: []string{"a1"}, seedCount: 5, chosen: "a1"},
		"cluster that has not run": {reports: []string{"--", "--"}, seedCount: 3},
	} {
		var reports []seedReport
		for _, text := range test.reports {
			reports = append(reports, makeReport(text))
		}
		choice := chooseCluster(reports, test.seedCount)
		if choice.chosen.address != test.chosen || !slices.Equal(choice.foreign, test.foreign) ||
			choice.isTied != test.isTied || choice.isFinal != test.isFinal || choice.isOutnumbered != test.isOutnumbered {
			t.Errorf("%s: the choice is %+v, expected %+v", name, choice, test)
		}
	}
}

func TestSeedsWithoutALeaderCountForTheirVoters(t *testing.T) {
	// A report is the cluster's letter, the host of its voters, and an L if the seed follows a leader.
	makeReport := func(text string) seedReport {
		report := seedReport{address: text, clusterID: event.ClusterID{text[0]}}
		for _, name := range []string{"1", "2", "3"} {
			report.voters = append(report.voters, service.Endpoint{Name: name, Address: text[1:2] + ":" + name})
		}
		if text[2] == 'L' {
			report.origin = &service.LeaderIdentity{Leader: report.voters[0]}
		}
		return report
	}
	for name, test := range map[string]struct {
		reports         []string
		seedCount       int
		chosen          string
		isTied, isFinal bool
	}{
		"outage beside a copy":             {reports: []string{"acL", "ap-", "ap-"}, seedCount: 6, chosen: "ap-"},
		"outage beside another cluster":    {reports: []string{"bcL", "ap-", "ap-"}, seedCount: 6, chosen: "ap-"},
		"one seed of each":                 {reports: []string{"ap-", "acL"}, seedCount: 6, chosen: "acL", isTied: true},
		"no leader in either":              {reports: []string{"ap-", "ac-"}, seedCount: 2, chosen: "ap-", isTied: true},
		"seeds that are cut off":           {reports: []string{"ap-", "ap-", "apL"}, seedCount: 3, chosen: "apL", isFinal: true},
		"voter on a foreign directory":     {reports: []string{"bp-", "apL"}, seedCount: 5, chosen: "apL"},
		"foreign directory without leader": {reports: []string{"bp-", "ap-"}, seedCount: 5, chosen: "bp-"},
	} {
		var reports []seedReport
		for _, text := range test.reports {
			reports = append(reports, makeReport(text))
		}
		choice := chooseCluster(reports, test.seedCount)
		if choice.chosen.address != test.chosen || choice.isTied != test.isTied || choice.isFinal != test.isFinal {
			t.Errorf("%s: the choice is %+v, expected %+v", name, choice, test)
		}
	}
}

func TestSeedReportListsTheLatestAddressOfEachVoter(t *testing.T) {
	moved, leader := service.Endpoint{Name: "a", Address: "new:1"}, service.Endpoint{Name: "b", Address: "new:2"}
	report := seedReport{voters: service.VoterSet{{Name: "a", Address: "old:1"}, {Name: "b", Address: "old:2"}, moved}, origin: &service.LeaderIdentity{Leader: leader}}
	if voters, expected := report.listVoters(), []service.Endpoint{leader, moved}; !slices.Equal(voters, expected) {
		t.Errorf("listVoters returned %v, expected %v", voters, expected)
	}
}

func TestOnlyAMajorityOrAnAcceptedSeedConfirmsALeader(t *testing.T) {
	following := seedReport{clusterID: event.ClusterID{1}, origin: &service.LeaderIdentity{Leader: service.Endpoint{Name: "voter-1", Address: "new"}}}
	leaderless := seedReport{clusterID: event.ClusterID{1}}
	for name, test := range map[string]struct {
		reports              []seedReport
		isAccepted, expected bool
	}{
		"majority":                      {reports: []seedReport{following, following}, expected: true},
		"lone unknown seed":             {reports: []seedReport{following}},
		"lone accepted seed":            {reports: []seedReport{following}, isAccepted: true, expected: true},
		"accepted seed beside election": {reports: []seedReport{following, leaderless}, isAccepted: true},
		"no answer":                     {isAccepted: true},
	} {
		if isConfirmed := chooseCluster(test.reports, 3).confirmsLeader(test.isAccepted); isConfirmed != test.expected {
			t.Errorf("%s: confirmsLeader = %t, expected %t", name, isConfirmed, test.expected)
		}
	}
}
