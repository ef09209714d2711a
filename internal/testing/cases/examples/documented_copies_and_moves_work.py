#!/usr/bin/env -S python3 -B
"""Steps: the shell blocks of docs/staging-copy.md and docs/moving-sites.md run as written, on secure clusters at the pages' addresses.
Expected: each block succeeds, each resulting cluster has every event, and no append through the gateway fails while the voters move."""
import os
import shutil
import signal
import ssl
import threading
import time
from pathlib import Path

from harness import QUORLOG, SETUP_TIMEOUT_SECONDS, Cluster, are_ready, expect, run_case, run_command, run_required, start_members, stop_members, wait_until
from lib_pages import add_quorlog_to_path, list_blocks, run_block


def plan_site(name, network, credentials_directory):
    cluster = Cluster(name)
    cluster.members = cluster.voters = []
    for number, role, member_name in [*((number, "voter", f"v{number}") for number in range(1, 6)), (9, "gateway", "g1")]:
        member = cluster.add_member(role, member_name)
        member.ip, member.flags = f"{network}.{number}", ["--credentials", f"{credentials_directory}/members/{member_name}"]
        member.tls_context = ssl._create_unverified_context()
        run_required("ip", "address", "replace", member.ip, "dev", "lo")
    cluster.voters = cluster.members[:5]
    return cluster


def run_client(address, *arguments, credentials_directory="quorlog-credentials"):
    return run_command(QUORLOG, *arguments, "--servers", address, "--credentials", f"{credentials_directory}/admin")


def read_fork(voter):
    """Return the output of the first read that succeeds. `cluster fork` waits only for a majority, so voter may refuse at first."""
    deadline = time.monotonic() + SETUP_TIMEOUT_SECONDS
    while (result := run_client(voter.address, "read")).returncode:
        expect(time.monotonic() < deadline, f"`read` on the fork exited with {result.returncode}: {result.stderr}")
        time.sleep(0.2)
    return result.stdout


def check_staging_copy(production):
    create_credentials, copy_voter, fork, store_id, check_result = list_blocks("staging-copy.md")
    staging = plan_site("staging", "10.0.8", "staging-credentials")
    run_block(create_credentials)
    os.mkdir("staging")
    for original, copy in zip(production.voters[:3], staging.voters):
        stop_members([original], signal.SIGTERM)
        run_block(copy_voter, DATA=original.data_directory, COPY=copy.data_directory)
        original.start_process()
        wait_until(original.is_ready, f"{original.name} to be ready")
    start_members(staging.voters)
    run_block("\n".join([fork, store_id]))
    wait_until(lambda: are_ready(staging.voters), "the staging voters to be ready")
    expect("first" in run_block(check_result), "the staging copy lacks production's event")
    staging.id = Path("staging-credentials/admin/cluster-id").read_text().strip()
    staging.members[5].start_process()
    wait_until(lambda: are_ready(staging.members), "staging to be ready")
    stop_members(staging.members)


def check_moves(production):
    issue_certificates, assign_slots, fork = list_blocks("moving-sites.md")
    gateway, old_voters = production.members[5], list(production.voters)
    run_block(issue_certificates)
    new_voters = plan_site("new-site", "10.0.8", "quorlog-credentials").voters
    for voter in new_voters:
        voter.cluster = production
    start_members(new_voters)
    results, has_moved = [], threading.Event()

    def append_until_moved():
        while not has_moved.is_set():
            results.append(run_client(gateway.address, "append", f"event-{len(results)}"))
    (producer := threading.Thread(target=append_until_moved, daemon=True)).start()
    listing = run_block(assign_slots)
    stop_members(old_voters)
    has_moved.set()
    producer.join()
    expect(all(voter.address in listing for voter in new_voters), f"the voters did not all move: {listing}")
    expect(not (failures := [result.stderr for result in results if result.returncode]), f"appends failed during the move: {failures}")

    # The second procedure starts from the first site's addresses, so the voters return there first.
    stop_members([gateway, *new_voters], signal.SIGTERM)
    for ips, command in (("10.0.0", fork.replace("10.0.8.", "10.0.0.")), ("10.0.8", fork)):
        site = plan_site(f"site-{ips}", ips, "quorlog-credentials")
        for previous, voter in zip(new_voters, site.voters):
            shutil.copytree(previous.data_directory, voter.data_directory)
        start_members(new_voters := site.voters)
        run_block(command)
        events = read_fork(new_voters[0]).split()
        expect(events == ["first", *(f"event-{index}" for index in range(len(results)))], f"the fork has {len(events)} events, expected {len(results) + 1}")
        stop_members(new_voters, signal.SIGTERM)


def check_pages_work():
    add_quorlog_to_path()
    production = plan_site("production", "10.0.0", "quorlog-credentials")
    run_required(QUORLOG, "init", "--gateways", "g1=10.0.0.9", "--voters", ",".join(f"{voter.name}={voter.ip}" for voter in production.voters))
    production.start_until_ready()
    expect(run_client(production.servers, "append", "first").returncode == 0, "the first append failed")
    check_staging_copy(production)
    check_moves(production)
    return "both pages work as written"


run_case(check_pages_work)
