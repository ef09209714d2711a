#!/usr/bin/env -S python3 -B
"""Steps: a cluster has an archive. One voter is down while the others remove the events that it lacks. All hosts then lose power, and only that voter
and two others return. The operator runs a true `quorlog recover --attest-not-restored` once, which all three accept. No process is restarted afterwards.
Expected: three waiting voters suffice to resume, so an append is acknowledged within 40 s.
Control: the voter is not down before the power loss, so it needs no checkpoint."""
from harness import IS_CONTROL, Cluster, create_archive_flags, expect, list_states, require, run_case, start_members, stop_members, wait_until
from lib_design import append_random_events, get_local_start_offset
from lib_known import cut_power, get_requested_attestation, run_recover


def check_cluster_resumes():
    cluster = Cluster(voter_flags=[*create_archive_flags(), "--local-window", "8MiB"]).start_until_ready()
    leader = cluster.find_leader()
    lagging, second, *_ = [voter for voter in cluster.voters if voter is not leader]
    leader.append_events("before", 5)
    if not IS_CONTROL:
        stop_members([lagging])
    append_random_events(leader, "large", 200, 1000 << 10)
    wait_until(lambda: all(get_local_start_offset(voter) > 180 for voter in (leader, second)), "the voters to remove events")
    cut_power(cluster.voters)
    running = [leader, second, lagging]
    start_members(running)
    wait_until(lambda: all(map(get_requested_attestation, running)), "the voters to ask for an attestation")
    exit_code, output = run_recover(running, "--attest-not-restored")
    require(exit_code == 0 and output.count("accepted the attestation") == 3, f"recover exited with {exit_code}: {output}")
    expect(leader.try_append(40), f"no append is acknowledged within 40 s of the attestation; the states are {list_states(running)}, {lagging.name} "
           f"copied a checkpoint: {'copying a checkpoint' in lagging.log_path.read_text()}, and warns: {lagging.get_status().get('warnings')}")
    return f"the cluster resumed; {lagging.name} copied a checkpoint: {'copying a checkpoint' in lagging.log_path.read_text()}"


run_case(check_cluster_resumes)
