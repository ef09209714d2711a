#!/usr/bin/env -S python3 -B
"""Steps: voters advertise host names. While voter-1 is stopped, the four others move to new IP addresses, and DNS is updated. Copies of their directories
run at the former addresses, with their own hosts file. Production is stopped for maintenance, and voter-1 starts first, without a reboot.
DNS answers correctly after 5 s, because the first name server is down.
Expected: voter-1 joins production, and each append that it acknowledges is in production's log. CONTROL=1 has no dead name server."""
import shutil
import signal
import time
from pathlib import Path

from harness import (IS_CONTROL, QUORLOG, Cluster, NameServer, allocate_ip, are_ready, drop_packets, expect, list_states, list_warnings, run_case,
                     run_command, start_members, stop_members, wait_until)


def check_voter_joins_production():
    production, rehearsal = Cluster(domain="log.test"), Cluster("rehearsal", domain="log.test")
    name_server = NameServer(production)
    acknowledged = production.start_until_ready().find_leader().append_events("before", 5)
    time.sleep(2)
    stopped, others, copies = production.voters[0], production.voters[1:], rehearsal.voters[1:]
    stop_members([stopped], signal.SIGTERM)
    stop_members(others, signal.SIGTERM)
    for voter, copy in zip(others, copies):
        shutil.copytree(voter.data_directory, copy.data_directory)
        copy.ip, voter.ip = voter.ip, allocate_ip()
        name_server.ips[f"{voter.name}.log.test"] = voter.ip
        copy.executable = Path("quorlog-rehearsal").resolve()
    Path("hosts").write_text("".join(f"{copy.ip} {copy.name}.log.test\n" for copy in rehearsal.voters))
    copies[0].executable.write_text(f"#!/bin/sh\nexec unshare --mount sh -c 'mount --bind hosts /etc/hosts && exec {QUORLOG} \"$@\"' sh \"$@\"\n")
    copies[0].executable.chmod(0o755)
    start_members(others + copies)
    wait_until(lambda: are_ready(others), "production to be ready")

    def attest_copies():
        run_command(copies[0].executable, "recover", "--servers", ",".join(f"{copy.ip}:7400" for copy in copies), "--attest-not-restored")
        return are_ready(copies)
    wait_until(attest_copies, "the copies to be ready")
    copies[0].append_events("rehearsal", 3)
    acknowledged |= others[0].append_events("production", 3)
    if not IS_CONTROL:
        drop_packets("ip daddr 127.0.9.9 udp dport 53")
        Path("resolv.conf").write_text("nameserver 127.0.9.9\n" + Path("resolv.conf").read_text())
    stop_members(others, signal.SIGTERM)
    stopped.start_process()
    receipt = stopped.try_append(6, "payment")
    start_members(others)
    receipt = receipt or stopped.try_append(30, "payment")
    wait_until(lambda: are_ready(others), "production to be ready again")
    time.sleep(2)
    stored = others[0].read_request_ids()
    summary = (f"{stopped.name} acknowledged {receipt}; production has {list(stored.values())[5:]}; "
               f"the copy has {list(copies[0].read_request_ids().values())[5:]}; "
               f"it is {list_states([stopped])}, ready={stopped.is_ready()}, warnings {list_warnings([stopped])} {stopped.get_exit_message()}")
    expect(receipt and receipt.items() <= stored.items(), summary)
    return summary


run_case(check_voter_joins_production)
