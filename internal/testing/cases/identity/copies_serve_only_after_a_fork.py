#!/usr/bin/env -S python3 -B
"""Steps: the voters' directories are copied one at a time while production takes appends, so the copies end differently, and one stays empty.
The copies run at other addresses, and share production's archive. The operator forks them, first with mistakes.
Expected: the copies acknowledge nothing before the fork. The fork has the longest log, its request IDs and cursors, and another ID. Production is unaffected."""
import shutil
import signal

from harness import QUORLOG, Cluster, are_ready, create_archive_flags, expect, require, run_case, run_command, run_required, start_members, stop_members, wait_until


def check_fork_leaves_production_alone():
    production, staging = Cluster(voter_flags=create_archive_flags()).start_until_ready(), Cluster("staging", create_archive_flags())
    run_required(QUORLOG, "cursors", "set", "billing", 0, "--servers", production.servers)
    common = {}
    for original, copy in zip(production.voters, staging.voters[:4]):
        common |= original.append_events(original.name, 3)
        stop_members([original], signal.SIGTERM)
        shutil.copytree(original.data_directory, copy.data_directory)
        original.start_process()
        wait_until(lambda: are_ready(production.voters), "production to be ready")
    acknowledged = common | production.voters[0].append_events("payment", 3)

    expect("takes part in cluster" in production.run_formation("fork", "--rehearsal"), "production did not refuse the fork")
    start_members(staging.voters)
    expect(not staging.voters[0].try_append(3), "a copy acknowledged an append before the fork")
    expect("--rehearsal" in (error := staging.run_formation("fork")), f"without a purpose, fork printed: {error}")
    expect("is running" in (error := staging.run_formation("fork", "--supersede")), f"beside running production, fork --supersede printed: {error}")
    results = [run_command(QUORLOG, "cluster", "fork", "--rehearsal", "--servers", staging.voters[1].address, "--timeout", "30s") for _ in range(2)]
    staging.id = results[0].stdout.strip()
    expect(staging.id not in ("", production.id) and results[1].stdout.strip() == staging.id, f"fork and its repeat printed {results}")
    expect(f"before offset {len(common)}" in results[0].stderr, f"fork printed {results[0].stderr}, expected offset {len(common)}")

    gateway = staging.add_member("gateway")
    gateway.flags = ["--join", production.servers]
    gateway.start_process()
    expect(gateway.try_append(10, "voter-1-0", b"voter-1-0") == {0: "voter-1-0"}, "the fork does not know a request ID of its parent")
    forked = common | gateway.append_events("load-test", 5)
    staging.wait_until_archived(len(forked))
    expect(gateway.send_request("/v1/events?from=1")[0] == 409, "the fork accepted an offset without its cluster ID")
    expect(gateway.get_json("/v1/cursors/billing"), "the fork lacks its parent's cursor")
    stop_members(staging.voters, signal.SIGTERM)
    for voter in staging.voters:
        result = run_command(QUORLOG, "verify", voter.data_directory)
        require(result.returncode == 0, f"verify of {voter.name} printed {result.stdout} {result.stderr}")
        voter.replace_runtime_directory()
    start_members(staging.voters)
    wait_until(lambda: are_ready(staging.members), "the fork to resume after a reboot")
    for voter in staging.voters:
        expect(voter.read_request_ids() == forked, f"{voter.name} of the fork has {voter.read_request_ids()}")
    acknowledged |= production.voters[0].append_events("later", 3)
    expect(production.voters[0].read_request_ids() == acknowledged, "production's log has changed")
    return "the copies served only as a fork, with the longest log"


run_case(check_fork_leaves_production_alone)
