package metrics

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorlog/quorlog/internal/base/service"
)

// statusCollector derives gauges from the member's status at each scrape.
type statusCollector struct {
	inspector service.Inspector
}

// RegisterStatus adds the gauges that come from inspector.
func (r Registry) RegisterStatus(inspector service.Inspector) {
	r.registry.MustRegister(statusCollector{inspector})
}

// Describe declares nothing, because the set of gauges depends on the member's state.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(output chan<- prometheus.Metric) {
	status := service.GetStatusWithCursors(c.inspector)
	gaugeWriter(output).writeStatus(status)
	gaugeWriter(output).writeMembers(selectSlotOwners(c.inspector.ListMembers(), status.Assignments))
}

// selectSlotOwners replaces the voters among members with the owners of the slots, unless those are unknown.
// Gossip keeps a former name for an hour, and may never have heard of a voter that is down.
func selectSlotOwners(members []service.Member, assignments service.VoterAssignments) []service.Member {
	if len(assignments) == 0 {
		return members
	}
	var owners []service.Member
	for _, assignment := range assignments {
		owner := service.Member{Name: assignment.Name, Role: service.RoleVoter, State: service.Dead}
		if index := slices.IndexFunc(members, func(member service.Member) bool { return member.Name == owner.Name && member.Role == owner.Role }); index >= 0 {
			owner = members[index]
		}
		owners = append(owners, owner)
	}
	return append(owners, slices.DeleteFunc(slices.Clone(members), func(member service.Member) bool { return member.Role == service.RoleVoter })...)
}

type gaugeWriter chan<- prometheus.Metric

func (w gaugeWriter) writeGauge(name, help string, value float64, labels prometheus.Labels) {
	w <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, labels), prometheus.GaugeValue, value)
}

func (w gaugeWriter) writeFlag(name, help string, isSet bool) {
	value := 0.0
	if isSet {
		value = 1
	}
	w.writeGauge(name, help, value, nil)
}

func (w gaugeWriter) writeStatus(status service.Status) {
	w.writeGauge("quorlog_member_info", "This member's name, role and version.", 1,
		prometheus.Labels{"name": status.Name, "role": string(status.Role), "version": status.Version})
	w.writeGauge("quorlog_feature_level", "The cluster's feature level, as far as this member knows.", float64(status.FeatureLevel), nil)
	w.writeFlag("quorlog_ready", "1 if this member can serve the requests of its role.", status.IsReady)
	w.writeFlag("quorlog_has_quorum", "1 if this member knows a leader that can commit on a majority.", status.HasQuorum)
	w.writeFlag("quorlog_commit_stalled", "1 while the leader hears a majority that cannot store its batches.", status.IsCommitStalled)
	w.writeFlag("quorlog_superseded", "1 while the cluster refuses every write, because another one has replaced it.", status.IsSuperseded)
	w.writeFlag("quorlog_link_congested", "1 while other voters forward the leader's batches, because its link is too small.", status.IsLinkCongested)
	for _, blocker := range status.CommitBlockers {
		w.writeGauge("quorlog_commit_blocker", "1 on the leader for each voter that a stalled commit waits for.", 1,
			prometheus.Labels{"voter": blocker.Name, "cause": blocker.Cause})
	}
	for _, slow := range status.SlowVoters {
		labels := prometheus.Labels{"voter": slow.Name, "cause": string(slow.Cause)}
		w.writeGauge("quorlog_slow_voter", "1 for each voter that a majority measures as slower than another.", 1, labels)
		w.writeGauge("quorlog_slow_voter_round_trip_seconds", "The round trip from a majority to a slow voter.", slow.Measured.RoundTripMilliseconds/1000, labels)
		w.writeGauge("quorlog_slow_voter_loss_ratio", "The packet loss between a majority and a slow voter.", slow.Measured.LossRatio, labels)
		w.writeGauge("quorlog_slow_voter_paused_seconds", "The pauses of a slow voter in the last two minutes.", float64(slow.Measured.PausedMilliseconds)/1000, labels)
	}
	if status.Role == service.RoleVoter {
		w.writeGauge("quorlog_transfer_hold_down_seconds", "The time until a slow leader may transfer leadership again.", float64(status.TransferHoldDownSeconds), nil)
	}
	w.writeFlag("quorlog_is_leader", "1 on the leader.", status.State == service.StateLeader)
	w.writeGauge("quorlog_term", "The highest term that this member knows.", float64(status.Term), nil)
	w.writeGauge("quorlog_start_offset", "The first offset that no trim has removed.", float64(status.StartOffset), nil)
	w.writeGauge("quorlog_end_offset", "The end of this member's committed log.", float64(status.EndOffset), nil)
	w.writeGauge("quorlog_warnings", "The number of warnings in this member's status.", float64(len(status.Warnings)), nil)
	if progress := status.CatchUp; progress != nil {
		w.writeGauge("quorlog_catch_up_bytes_per_second", "The rate of the running catch-up.", progress.BytesPerSecond, nil)
		w.writeGauge("quorlog_catch_up_remaining_seconds", "The estimated time until the running catch-up ends.", progress.RemainingSeconds, nil)
	}
	for _, cursor := range status.Cursors {
		labels := prometheus.Labels{"cursor": cursor.Name}
		w.writeGauge("quorlog_cursor_next_offset", "The offset at which a cursor's reader resumes.", float64(cursor.NextOffset), labels)
		w.writeGauge("quorlog_cursor_lag_events", "The number of committed events from a cursor's offset.", float64(cursor.Lag), labels)
	}
	if archive := status.Archive; archive != nil {
		w.writeGauge("quorlog_archive_end_offset", "The end of the archived events.", float64(archive.EndOffset), nil)
		w.writeGauge("quorlog_archive_size_bytes", "The total size of the archived objects.", float64(archive.TotalBytes), nil)
		w.writeGauge("quorlog_archive_lag_seconds", "The age of the oldest event that is not archived.", archive.LagSeconds, nil)
		w.writeFlag("quorlog_archive_failing", "1 while this voter cannot write or verify the archive.", archive.IsFailing)
	}
	if index := status.KeyIndex; index != nil {
		w.writeGauge("quorlog_key_index_missing_events", "The number of old events that this follower's key index does not cover.", float64(index.MissingEventCount), nil)
		w.writeGauge("quorlog_key_index_size_bytes", "The disk space of this follower's key index.", float64(index.DiskBytes), nil)
	}
	if status.Credentials != nil {
		w.writeGauge("quorlog_certificate_expiry_timestamp_seconds", "When this member's certificate expires.", float64(status.Credentials.CertificateExpiresAt.Unix()), nil)
	}
}

func (w gaugeWriter) writeMembers(members []service.Member) {
	counts := service.CountMembers(members)
	for _, role := range service.Roles {
		for _, state := range service.LivenessStates {
			w.writeGauge("quorlog_members", "Members in this member's gossip view.", float64(counts[role][state]),
				prometheus.Labels{"role": string(role), "state": string(state)})
		}
	}
	for _, member := range members {
		for _, impairment := range member.Impairments {
			w.writeGauge("quorlog_member_impaired", "1 for each report that a live member is impaired. GET /v1/members has the measured values.", 1,
				prometheus.Labels{"member": member.Name, "role": string(member.Role), "cause": string(impairment.Cause), "reporter": impairment.Reporter})
		}
		if member.Phi != nil {
			w.writeGauge("quorlog_phi", "The suspicion level of each member that this one observes.", *member.Phi, prometheus.Labels{"member": member.Name})
		}
	}
}
