package swim

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/base/wire"
)

const (
	maxReports       = 2048
	maxEvidenceBytes = 240
	maxCauseBytes    = 32
)

// report is an impairment of one process. Reports travel apart from records, so that they never
// refute a suspicion or make two views differ. An empty Evidence withdraws an earlier report.
type report struct {
	service.Impairment
	subject   string
	processID uint64
	// sequence orders the reports of one reporter.
	sequence uint64
}

// A report:
//
//	subject | its process ID u64 | cause | reporter | sequence u64 | evidence
func (r *report) encode(encoder *wire.Encoder) {
	encoder.PutString(r.subject)
	encoder.PutUint64(r.processID)
	encoder.PutString(string(r.Cause))
	encoder.PutString(r.Reporter)
	encoder.PutUint64(r.sequence)
	encoder.PutString(r.Evidence)
}

// decodeReports reads reports up to the end of the input.
func decodeReports(decoder *wire.Decoder) []report {
	var reports []report
	for decoder.Len() > 0 {
		r := report{subject: decoder.ReadString(), processID: decoder.ReadUint64()}
		r.Cause, r.Reporter = service.ImpairmentCause(decoder.ReadString()), decoder.ReadString()
		r.sequence, r.Evidence = decoder.ReadUint64(), decoder.ReadString()
		if err := errors.Join(validateText("subject", r.subject, maxNameBytes), validateText("cause", string(r.Cause), maxCauseBytes),
			validateText("reporter", r.Reporter, maxNameBytes), validateText("evidence", r.Evidence, maxEvidenceBytes)); err != nil {
			decoder.Failf("%v", err)
		}
		reports = append(reports, r)
	}
	return reports
}

// ReportChange is the start of a report of this node about the member Name, or its end if Evidence is empty.
type ReportChange struct {
	Name string
	service.Impairment
}

type storedReport struct {
	report
	storedAt clock.Instant
	isUnsent bool
}

// reportTable has the latest report of each subject, cause and reporter, sorted by those.
type reportTable struct {
	reports []storedReport
	// hasNews is true if an unsent report starts or ends an impairment. Renewals wait for a tick.
	hasNews bool
	// nextNewsTime spaces the packets that have room left, so that the reports of many draining members share them.
	nextNewsTime clock.Instant
}

func (t *reportTable) findReport(r *report) (index int, isKnown bool) {
	return slices.BinarySearchFunc(t.reports, r, func(stored storedReport, r *report) int {
		return cmp.Or(cmp.Compare(stored.subject, r.subject), cmp.Compare(stored.Cause, r.Cause), cmp.Compare(stored.Reporter, r.Reporter))
	})
}

func (t *reportTable) storeReport(now clock.Instant, r report) {
	index, isKnown := t.findReport(&r)
	if isKnown && r.sequence <= t.reports[index].sequence || !isKnown && len(t.reports) >= maxReports {
		return
	}
	if !isKnown {
		t.reports = slices.Insert(t.reports, index, storedReport{})
	}
	t.hasNews = t.hasNews || r.processID != t.reports[index].processID || (r.Evidence == "") != (t.reports[index].Evidence == "")
	t.reports[index] = storedReport{report: r, storedAt: now, isUnsent: true}
}

// ReportImpairment tells every member about an impairment of the current process of the member
// name, which may be this node. It lasts until a call with empty evidence. A call that only changes
// the evidence sends nothing before the next renewal.
func (n *Node) ReportImpairment(now clock.Instant, name string, cause service.ImpairmentCause, evidence string) {
	n.now = now
	subject := n.byName[name]
	if subject == nil {
		return
	}
	evidence = strings.Join(strings.Fields(strings.ToValidUTF8(evidence[:min(len(evidence), maxEvidenceBytes)], "")), " ")
	r := report{Impairment: service.Impairment{Cause: cause, Reporter: n.self.Name, Evidence: evidence}, subject: name, processID: subject.processID}
	index, isKnown := n.reports.findReport(&r)
	isActive := isKnown && n.reports.reports[index].Evidence != ""
	if isActive && evidence != "" && n.reports.reports[index].processID == r.processID {
		n.reports.reports[index].Evidence = evidence
	} else if isActive || evidence != "" {
		n.publishReport(r)
		n.effects.Reports = append(n.effects.Reports, ReportChange{Name: name, Impairment: r.Impairment})
	}
}

func (n *Node) publishReport(r report) {
	// The process ID rises with the start time, so a restarted reporter supersedes its old reports.
	r.sequence = n.self.processID + n.allocateSequence()
	n.storeReport(r)
}

func (n *Node) storeReport(r report) {
	if n.reports.storeReport(n.now, r); r.Cause == service.ImpairmentDraining {
		delete(n.endpointCache, service.RoleGateway)
	}
}

func (n *Node) mergeReports(reports []report) {
	for _, r := range reports {
		if r.Reporter != n.self.Name {
			n.storeReport(r)
		}
	}
}

// isReportActive is false once the subject has departed or restarted.
func (n *Node) isReportActive(r *report) bool {
	subject := n.byName[r.subject]
	return r.Evidence != "" && subject != nil && subject.processID == r.processID && subject.listedState.isLive()
}

func (n *Node) renewReports() {
	for _, stored := range n.reports.reports {
		if stored.Reporter == n.self.Name && n.now.Sub(stored.storedAt) >= reportRenewalInterval && n.isReportActive(&stored.report) {
			n.publishReport(stored.report)
		}
	}
	n.reports.reports = slices.DeleteFunc(n.reports.reports, func(stored storedReport) bool { return n.now.Sub(stored.storedAt) >= reportLifetime })
	n.sendReports()
}

// sendReports forwards one packet of unsent reports to the successor and gossipFanout other peers.
func (n *Node) sendReports() {
	n.reports.hasNews = false
	if n.successor == nil || len(n.reports.reports) == 0 {
		return
	}
	builder := n.newPacketBuilder(packet{kind: kindReports})
	for i := range n.reports.reports {
		stored := &n.reports.reports[i]
		if !stored.isUnsent {
			continue
		}
		if stored.encode(&builder.encoder); len(builder.encoder.Buffer) > MaxPacketBytes {
			n.reports.hasNews = true
			break
		}
		builder.packet.reports, stored.isUnsent = append(builder.packet.reports, stored.report), false
	}
	if len(builder.packet.reports) > 0 {
		if !n.reports.hasNews {
			n.reports.nextNewsTime = n.now.Add(gossipRepeatDelay)
		}
		n.multicastPacket(append(n.livePeers.sampleMembers(n.random, gossipFanout, n.successor), n.successor), builder.packet)
	}
}

func (n *Node) hasImpairment(m *member, cause service.ImpairmentCause) bool {
	return slices.ContainsFunc(n.ListImpairments(m.Name), func(i service.Impairment) bool { return i.Cause == cause })
}

// ListImpairedNames returns the members that have a current report of cause, or of any cause if that is empty, sorted.
func (n *Node) ListImpairedNames(cause service.ImpairmentCause) []string {
	var names []string
	for i := range n.reports.reports {
		if r := &n.reports.reports[i].report; (r.Cause == cause || cause == "") && n.isReportActive(r) {
			names = append(names, r.subject)
		}
	}
	return slices.Compact(names)
}

// ListImpairments returns the current reports about the member name.
func (n *Node) ListImpairments(name string) []service.Impairment {
	var impairments []service.Impairment
	index, _ := n.reports.findReport(&report{subject: name})
	for ; index < len(n.reports.reports) && n.reports.reports[index].subject == name; index++ {
		if r := &n.reports.reports[index].report; n.isReportActive(r) {
			impairments = append(impairments, r.Impairment)
		}
	}
	return impairments
}
