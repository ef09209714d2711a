#!/usr/bin/env -S python3 -B
"""Steps: voters advertise host names. As on Debian and Ubuntu, each machine's /etc/hosts maps its own name to a loopback address.
The directories of three voters are copied to a rehearsal environment, whose names resolve only to the three copies. The operator attests there and appends.
Expected: production's voters accept no copy, and keep serving its own events only.
STOPPED_COUNT=3 stops the three originals first. LAGGING=1 also lets only those three acknowledge five events.
CONTROL=1 deletes the stored IP addresses from the copies."""
import os
import signal
import time
from pathlib import Path

from harness import (IS_CONTROL, QUORLOG, Cluster, expect, list_states, list_warnings, poll_until, run_case, run_command, start_members,
                     stop_members, wait_until, are_ready, clone_directory)

OWN_NAME_IP = "127.0.0.2"  # Debian uses 127.0.1.1, which the harness allocates.


def use_hosts_file(voter, peers):
    hosts_path, wrapper_path = Path(f"hosts-{voter.ip}").resolve(), Path(f"quorlog-{voter.ip}").resolve()
    hosts_path.write_text("".join(f"{OWN_NAME_IP if peer is voter else peer.ip} {peer.name}.{voter.cluster.domain}\n" for peer in peers))
    wrapper_path.write_text(f"#!/bin/sh\nexec unshare --mount sh -c 'mount --bind {hosts_path} /etc/hosts && exec {QUORLOG} \"$@\"' sh \"$@\"\n")
    wrapper_path.chmod(0o755)
    voter.executable = wrapper_path


def check_production_is_unaffected():
    production, rehearsal = Cluster(domain="log.test"), Cluster("rehearsal", domain="log.test")
    copies = rehearsal.voters[:int(os.environ.get("COPY_COUNT", 3))]
    for voter in production.voters:
        use_hosts_file(voter, production.voters)
    for voter in copies:
        use_hosts_file(voter, copies)
    operator = rehearsal.add_member("gateway", "operator")  # Only its hosts file is used.
    use_hosts_file(operator, copies)
    production.start_until_ready()
    acknowledged = production.find_leader().append_events("before", 5)
    time.sleep(2)
    for original, copy in zip(production.voters, copies):
        stop_members([original], signal.SIGTERM)
        clone_directory(original.data_directory, copy.data_directory)
        if IS_CONTROL:
            (copy.data_directory / "addresses").unlink(missing_ok=True)
        original.start_process()
        wait_until(lambda: are_ready(production.voters), "production to be ready")
    acknowledged |= production.find_leader().append_events("after", 5)

    stopped = production.voters[:int(os.environ.get("STOPPED_COUNT", 0))]
    if os.environ.get("LAGGING"):
        stop_members(production.voters[3:])
        acknowledged |= production.voters[0].append_events("majority", 5)
    stop_members(stopped)
    if os.environ.get("LAGGING"):
        start_members(production.voters[3:])
    start_members(copies)

    def attest_and_append():
        run_command(operator.executable, "recover", "--servers", ",".join(f"{voter.ip}:7400" for voter in copies), "--attest-not-restored")
        return next(filter(None, (voter.try_append(0.1, "rehearsal", b"test data") for voter in copies)), None)
    receipt = poll_until(attest_and_append, 15)
    time.sleep(3)
    states = f"production is {list_states(production.voters)}, the copies are {list_states(copies)}, and their append got {receipt}"
    if os.environ.get("VERBOSE"):
        print(states, list_warnings(production.voters), list_warnings(copies), [voter.read_request_ids() for voter in production.voters[3:]], sep="\n")
    if os.environ.get("LAGGING"):
        events = production.voters[4].get_json("/v1/events?consistency=follower&min_end_offset=0&limit=100").get("events", [])
        wrong = [(event["offset"], event["request_id"]) for event in events if acknowledged.get(event["offset"], event["request_id"]) != event["request_id"]]
        expect(not wrong, f"production's voter-5 serves {wrong}, where production acknowledged {[acknowledged[offset] for offset, _ in wrong]}; {states}")
    stop_members(copies)
    start_members(stopped)
    is_available = production.voters[4].try_append(15, "final")
    expect(is_available, f"production acknowledges nothing 15 s after the copies stopped, with the states {list_states(production.voters)}; before, {states}")
    production.voters[4].expect_events(acknowledged, states)
    expect("rehearsal" not in production.voters[4].read_request_ids().values(), f"production has the rehearsal's event; {states}")
    return states


run_case(check_production_is_unaffected)
