#!/usr/bin/env -S python3 -B
"""Steps: all hosts of a cluster with credentials lose power, and three voters return. `recover --attest-not-restored` runs as soon as they listen.
Expected: it exits with 0, and appends resume. With CONTROL=1 it runs 5 s later."""
import socket
import time

from harness import IS_CONTROL, QUORLOG, Cluster, expect, get_last_line, run_case, run_command, start_members, wait_until
from lib_known import SecureCluster, cut_power


def is_listening(voter):
    with socket.socket() as connection:
        return connection.connect_ex((voter.ip, int(voter.address.rpartition(":")[2]))) == 0


def check_recover_succeeds():
    cluster = Cluster()
    secure, returned = SecureCluster(cluster), cluster.voters[:3]
    cluster.start_until_ready()
    secure.run_admin("append", "first")
    cut_power(cluster.voters)
    start_members(returned)
    wait_until(lambda: all(map(is_listening, returned)), "the voters to listen")
    time.sleep(5 if IS_CONTROL else 0)
    result = run_command(QUORLOG, "recover", "--servers", ",".join(voter.address for voter in returned), "--credentials", "credentials/admin", "--attest-not-restored")
    expect(result.returncode == 0, f"recover exited with {result.returncode}: {get_last_line(result.stderr)}")
    secure.run_admin("append", "second")
    return "recover exited with 0, and appends resumed"


run_case(check_recover_succeeds)
