package member

import (
	"strings"
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

// makeVoterReport returns the report of the voter at address, whose name is its second character. The first of voterAddresses leads.
func makeVoterReport(address, voterAddresses, formerAddresses string) seedReport {
	report := seedReport{address: address, name: address[1:], clusterID: event.ClusterID{1}, formerAddresses: strings.Fields(formerAddresses)}
	for voterAddress := range strings.FieldsSeq(voterAddresses) {
		report.voters = append(report.voters, service.Endpoint{Name: voterAddress[1:], Address: voterAddress})
	}
	report.origin = &service.LeaderIdentity{Leader: report.voters[0]}
	return report
}

func TestMinorityOfSeedsDoesNotOutweighFormerAddresses(t *testing.T) {
	const former, current = "p1 p2 p3", "c1 c2 c3"
	relocated, leaderless := makeVoterReport("c1", current, former), makeVoterReport("c2", current, "")
	leaderless.origin = nil
	for name, test := range map[string]struct {
		addresses    string
		voterReports []seedReport
		isAccepted   bool
	}{
		"original is silent":           {addresses: "c1 p1 p2", voterReports: []seedReport{relocated}},
		"voter has not met its peers":  {addresses: "c1 p1 p2", voterReports: []seedReport{relocated, leaderless}},
		"no voter has a leader":        {addresses: "c1 x1 x2", voterReports: []seedReport{leaderless}},
		"a voter has stayed verified":  {addresses: "c1 p1 p2", voterReports: []seedReport{relocated, makeVoterReport("c3", current, "")}, isAccepted: true},
		"former and current addresses": {addresses: "c1 c2 c3 p1 p2 p3 x1", voterReports: []seedReport{relocated}, isAccepted: true},
		"unknown addresses are silent": {addresses: "c1 x1 x2", voterReports: []seedReport{relocated}, isAccepted: true},
	} {
		ownCount, others := splitSeeds(relocated, []seedReport{relocated}, strings.Fields(test.addresses))
		if err := checkFormerAddresses(relocated, test.voterReports, ownCount, others); (err == nil) != test.isAccepted {
			t.Errorf("%s: checkFormerAddresses returned %v, expected isAccepted to be %t", name, err, test.isAccepted)
		}
	}
}

func TestVotersWithoutFormerAddressesHaveMovedSingly(t *testing.T) {
	stated := makeVoterReport("p1", "p1 p2 p3", "").voters
	makeReport := func(address, formerAddresses string) seedReport {
		report := makeVoterReport(address, "p1 c2 c3", formerAddresses)
		report.statesFormerAddresses = true
		return report
	}
	chosen := makeReport("p1", "")
	for name, test := range map[string]struct {
		others   []seedReport
		expected bool
	}{
		"single moves":              {[]seedReport{makeReport("c2", "")}, true},
		"earlier relocation":        {[]seedReport{makeReport("c2", "x1 x2 x3")}, true},
		"copy of an older snapshot": {[]seedReport{makeReport("c2", "p1 x2 x3")}, false},
		"only the seed answers":     {nil, false},
		"copy with empty voters":    {[]seedReport{makeReport("c2", ""), makeReport("c3", "p1 p2 p3")}, false},
		"previous release":          {[]seedReport{makeVoterReport("c2", "p1 c2 c3", "")}, false},
	} {
		if result := haveMovedSingly(chosen, append([]seedReport{chosen}, test.others...), stated); result != test.expected {
			t.Errorf("%s: haveMovedSingly returned %t, expected %t", name, result, test.expected)
		}
	}
}

func TestSeedAtAStatedAddressMayBeANamesake(t *testing.T) {
	stated := makeVoterReport("p1", "p1 p2 p3", "").voters
	for _, test := range []struct {
		address, voterAddresses string
		expected                bool
	}{{"p1", "p1 c2 c3", true}, {"c2", "p1 c2 c3", false}, {"p1", "p1 p2 c3", false}} {
		if result := makeVoterReport(test.address, test.voterAddresses, "").mayBeNamesake(stated); result != test.expected {
			t.Errorf("mayBeNamesake of %s with the voters %s is %t, expected %t", test.address, test.voterAddresses, result, test.expected)
		}
	}
}
