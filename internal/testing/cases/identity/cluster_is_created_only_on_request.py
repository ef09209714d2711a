#!/usr/bin/env -S python3 -B
"""Steps: four empty voters start, and then the fifth. The operator runs `cluster create` twice, and starts a gateway without and with the ID.
All disks are then lost, and a script repeats `cluster create`, first while one voter is pinned.
Expected: no log exists before the command, a repeat prints the same ID, and the gateway never joins the second log."""
import shutil

from harness import QUORLOG, Cluster, are_ready, expect, list_warnings, poll_until, run_case, run_command, start_members, stop_members, wait_until


def check_creation_is_explicit():
    cluster = Cluster()
    cluster.creates_automatically, voters = False, cluster.voters
    start_members(voters[:4])
    error = cluster.run_formation("create", "--timeout", "2s")
    expect("voter-5 is unreachable" in error, f"with four voters, create printed: {error}")
    voters[4].start_process()
    expect(not voters[0].try_append(2), "empty voters acknowledged an append before `cluster create`")
    expect("quorlog cluster create" in str(list_warnings(voters)), f"the waiting voters warn: {list_warnings(voters)}")

    results = [run_command(QUORLOG, "cluster", "create", "--servers", voters[0].address) for _ in range(2)]
    first_id = voters[0].get_status()["cluster_id"]
    expect([result.stdout for result in results] == [f"{first_id}\n"] * 2, f"create printed {results}, expected {first_id} twice")
    gateway = cluster.add_member("gateway")
    result = run_command(QUORLOG, "serve", "--role", "gateway", "--name", "gateway", "--listen", gateway.address, "--join", cluster.servers)
    expect(result.returncode == 1 and f"--cluster-id {first_id}" in result.stderr, f"a gateway without an ID printed: {result.stderr}")
    gateway.start_process()
    gateway.append_events("first", 3)

    stop_members(voters)
    voters[0].flags = ["--cluster-id", "1" * 32]
    voters[0].start_process()
    expect(first_id in poll_until(voters[0].get_exit_message, 10), "a voter that is pinned to another cluster did not name its directory's")
    for voter in voters:
        shutil.rmtree(voter.data_directory)
        voter.replace_runtime_directory()
    voters[0].flags = ["--cluster-id", first_id]
    start_members(voters)
    error = cluster.run_formation("create")
    expect(f"joins only cluster {first_id}" in error and not voters[1].try_append(1), f"beside a pinned voter, create printed: {error}")
    stop_members(voters[:1])
    voters[0].flags = []
    voters[0].start_process()
    expect(not voters[1].try_append(2), "a restart formed a cluster after a refused `cluster create`")
    expect(not cluster.run_formation("create") and cluster.id != first_id, f"the second log has the ID {cluster.id}")
    wait_until(lambda: are_ready(voters), "the second cluster")
    expect(poll_until(lambda: f"is in cluster {cluster.id}" in str(list_warnings([gateway])), 20), f"the gateway warns: {list_warnings([gateway])}")
    expect(not gateway.try_append(1), "the gateway of the first cluster appended to the second")
    return "each log needed the command, and the gateway stayed out of the second"


run_case(check_creation_is_explicit)
