package member

import (
	"testing"

	"github.com/quorlog/quorlog/internal/base/event"
	"github.com/quorlog/quorlog/internal/base/service"
)

func TestOnlyAMajorityOfAllSeedsEndsAProvisionalSelection(t *testing.T) {
	// A report is the cluster's letter, the host of its voters, and the name of its leader or a hyphen.
	makeReport := func(text string) seedReport {
		report := seedReport{address: text, clusterID: event.ClusterID{text[0]}}
		for _, name := range []string{"1", "2", "3"} {
			voter := service.Endpoint{Name: name, Address: text[1:2] + ":" + name}
			if report.voters = append(report.voters, voter); name == text[2:] {
				report.origin = &service.LeaderIdentity{Leader: voter}
			}
		}
		return report
	}
	for name, test := range map[string]struct {
		reports                              []string
		isConfirmed, isOverruled, hasWarning bool
	}{
		"outdated list":             {reports: []string{"ap1"}},
		"failover":                  {reports: []string{"ap1", "ap2", "ap-"}, isConfirmed: true},
		"outnumbered copy":          {reports: []string{"ap1", "ap1", "ac1"}},
		"minority in a copy":        {reports: []string{"ap1", "ac1", "ac1"}, hasWarning: true},
		"majority in a copy":        {reports: []string{"ap1", "ac1", "ac1", "ac1"}, isOverruled: true, hasWarning: true},
		"majority without leader":   {reports: []string{"ac-", "ac-", "ac-"}, hasWarning: true},
		"two copies":                {reports: []string{"ac1", "ac1", "ad1", "ad1"}, hasWarning: true},
		"minority with other IDs":   {reports: []string{"ap1", "xc1", "yd1"}, hasWarning: true},
		"majority with other IDs":   {reports: []string{"ap1", "xc1", "yd1", "ze1"}, isOverruled: true, hasWarning: true},
		"majority missed a restore": {reports: []string{"ap1", "xp-", "xp-", "xp-"}, hasWarning: true},
	} {
		var reports []seedReport
		for _, text := range test.reports {
			reports = append(reports, makeReport(text))
		}
		review := compareSelection(makeReport("ap-"), reports, 5)
		if review.isConfirmed != test.isConfirmed || review.isOverruled != test.isOverruled || len(review.dissenting) > 0 != test.hasWarning {
			t.Errorf("%s: the review is %+v, expected %+v", name, review, test)
		}
	}
}
