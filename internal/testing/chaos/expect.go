package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/google/uuid"

	"github.com/quorlog/quorlog/client"
	"github.com/quorlog/quorlog/internal/base/clock"
	"github.com/quorlog/quorlog/internal/base/service"
	"github.com/quorlog/quorlog/internal/tools/checker"
	"github.com/quorlog/quorlog/internal/tools/localcluster"
)

const (
	// progressTimeout bounds every wait for something that must happen. It is not a speed target.
	progressTimeout = 2 * time.Minute
	pollInterval    = 50 * time.Millisecond
	// outageDuration is long enough for the checker to require refusals.
	outageDuration = 9 * time.Second
)

// waitUntil is pollUntil, and logs its success.
func (r *run) waitUntil(description string, check func() error) error {
	err := r.pollUntil(description, check)
	if err == nil {
		r.logf("saw    %s", description)
	}
	return err
}

// pollUntil calls check until it returns nil, for at most progressTimeout.
func (r *run) pollUntil(description string, check func() error) error {
	for deadline := time.Now().Add(progressTimeout); ; {
		err := check()
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("expected %s within %v: %w", description, progressTimeout, err)
		}
		if err := sleepFor(pollInterval)(r); err != nil {
			return err
		}
	}
}

// expectProgress waits for the acknowledgement of an append that arrives after this step starts.
func expectProgress(r *run) error {
	start := clock.Now()
	return r.waitUntil("progress", func() error {
		if !r.load.HasProgressSince(start) {
			return errors.New("no new append was acknowledged")
		}
		return nil
	})
}

func expectNewLeader(r *run) error {
	return r.waitUntil("a new leader", func() error {
		if leader := selectLeader(r); slices.Equal(leader, firstLeader(r)) {
			return fmt.Errorf("%s still leads", leader[0])
		}
		return nil
	})
}

// expectOutcome waits until `quorlog elections` has an episode of voter A with the expected outcome.
func expectOutcome(expected service.ElectionOutcome) step {
	return expectUnlessStalled(func(r *run) error {
		return r.useClient(client.DefaultTimeout, func(inspector *client.Client) error {
			return r.waitUntil("the outcome "+string(expected), func() error {
				report, err := inspector.ListElections(r.ctx, "")
				if err == nil && !slices.ContainsFunc(report.Elections, func(e service.Election) bool { return e.Outcome == expected && e.Leader == r.voterNames[0] }) {
					return fmt.Errorf("the elections are %+v", report.Elections)
				}
				return err
			})
		})
	})
}

// expectReadyCluster waits until all running members are ready and see one another alive.
func expectReadyCluster(r *run) error {
	ctx, cancel := context.WithTimeout(r.ctx, progressTimeout)
	defer cancel()
	return r.waitUntil("all members ready", func() error { return r.cluster.WaitUntilReady(ctx) })
}

// expectOutage has the checker verify that, for outageDuration, no new append is acknowledged,
// and that appends are refused once the members have had time to notice.
func expectOutage(r *run) error {
	r.logf("expect an outage of %v", outageDuration)
	start := clock.Now()
	err := sleepFor(outageDuration)(r)
	r.outages = append(r.outages, checker.Outage{Start: start, End: clock.Now(), RequiresRefusals: true})
	return err
}

// statusCondition is a named predicate on a member's status.
type statusCondition struct {
	description string
	isMet       func(service.Status) bool
}

var (
	isRecovered = statusCondition{"ready", func(s service.Status) bool { return s.IsReady && s.State != service.StateRecovering }}
	isWaiting   = statusCondition{"waiting for a named voter", func(s service.Status) bool { return !s.IsReady && len(s.WaitingFor) > 0 }}
	// needsOperator holds for a member that has stopped serving, and says why.
	needsOperator = statusCondition{"not ready, with a warning", func(s service.Status) bool {
		return !s.IsReady && slices.ContainsFunc(s.Warnings, func(warning string) bool { return warning != service.WarmUpWarning })
	}}
	needsAttestation = statusCondition{"waiting for an attestation", func(s service.Status) bool { return s.AcceptedAttestation != "" }}
)

func (c statusCondition) checkMember(ctx context.Context, member localcluster.Member) error {
	status, err := member.FetchStatus(ctx)
	if err == nil && !c.isMet(status) {
		return fmt.Errorf("its status is %+v", status)
	}
	return err
}

func (r *run) waitForStatus(member localcluster.Member, condition statusCondition) error {
	return r.waitUntil(member.Name+" "+condition.description, func() error { return condition.checkMember(r.ctx, member) })
}

func expectEach(members selector, check func(*run, localcluster.Member) error) step {
	return func(r *run) error { return applyToEach(check)(r, members(r)) }
}

func expectStatus(condition statusCondition, members selector) step {
	return expectEach(members, func(r *run, member localcluster.Member) error { return r.waitForStatus(member, condition) })
}

// expectRepair waits until the bytes that corruptDisk wrote are gone from the members' disks.
func expectRepair(members selector) step {
	return expectEach(members, func(r *run, member localcluster.Member) error {
		corruptions := r.disks[member.Name].corruptions
		if len(corruptions) == 0 {
			return nil
		}
		return r.waitUntil(member.Name+" repaired", func() error {
			if index := slices.IndexFunc(corruptions, corruption.isPresent); index >= 0 {
				return fmt.Errorf("position %d of %s is still corrupt", corruptions[index].position, corruptions[index].path)
			}
			return nil
		})
	})
}

// expectFsyncFaults keeps a scenario from passing because the product syncs by other system calls.
func expectFsyncFaults(members selector) step {
	return expectEach(members, func(r *run, member localcluster.Member) error {
		if r.disks[member.Name].injector.CountFaults() == 0 {
			return fmt.Errorf("%s called neither fsync nor fdatasync during the fault", member.Name)
		}
		return nil
	})
}

// expectRefusal waits until a new append is refused with the error code expected.
func expectRefusal(expected error) step {
	return func(r *run) error {
		return r.useClient(time.Second, func(probe *client.Client) error {
			return r.waitUntil("a refusal with "+expected.Error(), func() error {
				_, err := probe.Append(r.ctx, uuid.NewString(), client.Event{Data: []byte("probe")})
				if err == nil {
					return errors.New("the append was acknowledged")
				}
				if errors.Is(err, expected) && errors.Is(err, client.ErrRefused) {
					return nil
				}
				return err
			})
		})
	}
}
