#!/usr/bin/env -S python3 -B
"""Steps: five voters and a gateway store 100 events, and are all ready. Three voters are killed, so the quorum is lost. The former
leader, one other voter and the gateway keep running; none of them has restarted, and none has served a read yet.
With CONTROL=1 each of them serves one read before the kill.
Expected: `quorlog read --consistency follower` "works without a quorum", and so does an HTTP page with consistency=follower
that has an event. Only a restarted member may refuse all reads (N32)."""
import time

from harness import IS_CONTROL, QUORLOG, Cluster, expect, require, run_case, run_command, stop_members, wait_until


def check_follower_reads_need_no_quorum():
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    leader = cluster.find_leader()
    replicas = [voter for voter in cluster.voters if voter is not leader]
    survivors = [leader, replicas[0], gateway]
    gateway.append_events("scan", 100)
    time.sleep(5)
    if IS_CONTROL:
        require(all(member.read_events("limit=1") for member in survivors), "a read with a quorum failed")
    stop_members(replicas[1:])
    wait_until(lambda: not any(member.is_ready() for member in survivors), "the survivors to notice the lost quorum")

    status_codes = {member.name: member.send_request("/v1/events?consistency=follower&limit=10")[0] for member in survivors}
    result = run_command(QUORLOG, "read", "--servers", ",".join(member.address for member in survivors), "--consistency", "follower")
    expect(result.returncode == 0 and len(result.stdout.split()) == 100 and status_codes[leader.name] == status_codes[replicas[0].name] == 200,
           f"`quorlog read --consistency follower` printed {len(result.stdout.split())} of 100 events and exited with {result.returncode}; "
           f"HTTP pages with consistency=follower got {status_codes}; {result.stderr[:160]}")
    return "follower reads returned the events without a quorum"


run_case(check_follower_reads_need_no_quorum)
