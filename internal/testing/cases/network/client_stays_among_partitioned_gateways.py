#!/usr/bin/env -S python3 -B
"""Steps: a cluster has 30 gateways in one zone and 15 in another. Four running `quorlog append` commands each have three gateways of the
first zone in --servers, and have discovered others. That zone loses its links to the other members, but clients still reach every
member. 8 s later, each command gets one more line. With CONTROL=1, the gateways of the first zone are killed instead.
Expected: the Go client retries `no_quorum` through other servers, finds one of the 15 healthy gateways or 5 voters, and stores
the line within --timeout, which is 60 s."""
import subprocess
import time
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, Cluster, drop_packets, expect, poll_until, require, run_case, start_process, stop_members, wait_until

CLIENT_COUNT, TIMEOUT_SECONDS = 4, 60


def check_clients_find_a_healthy_server():
    cluster = Cluster()
    gateways = [cluster.add_member("gateway", f"gateway-{number}") for number in range(45)]
    zone, voter = gateways[:30], cluster.voters[0]
    cluster.start_until_ready()
    time.sleep(3)  # Gossip makes all gateways known.
    commands = [start_process(f"append-{index}.log", QUORLOG, "append", "--request-id", f"client-{index}", "--timeout", f"{TIMEOUT_SECONDS}s", "--servers",
                              ",".join(gateway.address for gateway in zone[3 * index:3 * index + 3]), stdin=subprocess.PIPE, text=True) for index in range(CLIENT_COUNT)]

    def write_lines():
        for command in commands:
            print("scan", file=command.stdin, flush=True)

    def count_stored(suffix):
        return sum(bool(voter.get_json(f"/v1/requests/client-{index}{suffix}")) for index in range(CLIENT_COUNT))

    write_lines()
    wait_until(lambda: count_stored("") == CLIENT_COUNT, "the first lines to be stored")
    if IS_CONTROL:
        stop_members(zone)
    else:
        inside, outside = (f"{{ {', '.join(member.ip for member in cluster.members if (member in zone) == is_inside)} }}" for is_inside in (True, False))
        drop_packets(f"ip saddr {inside} ip daddr {outside}", f"ip saddr {outside} ip daddr {inside}")
    time.sleep(8)
    write_lines()
    start_time = time.monotonic()
    poll_until(lambda: count_stored("%232") == CLIENT_COUNT, TIMEOUT_SECONDS + 2)
    require(all(gateway.try_append(5) for gateway in gateways[30:]), "a gateway of the second zone takes no append")
    errors = [Path(f"append-{index}.log").read_text() for index, command in enumerate(commands) if command.poll()]
    expect(count_stored("%232") == CLIENT_COUNT, f"only {count_stored('%232')} of {CLIENT_COUNT} clients stored their line in {TIMEOUT_SECONDS} s: {errors[:1]}")
    return f"all clients stored their line within {time.monotonic() - start_time:.1f} s"


run_case(check_clients_find_a_healthy_server)
