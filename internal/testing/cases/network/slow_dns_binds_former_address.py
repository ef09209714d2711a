#!/usr/bin/env -S python3 -B
"""Steps: voters have their host names in --listen. The first name server in resolv.conf is down, so each lookup is answered by the second after 2 s.
One machine gets a second IP address, its DNS record changes to it, and its voter is restarted.
Expected: it listens on the address that its name now has. With lookups of 5 s, it starts at the stored address, and moves when the answer arrives.
CONTROL=1 has no dead name server."""
import signal
import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, NameServer, Server, allocate_ip, drop_packets, expect, poll_until, run_case, stop_members, wait_until


def check_voter_binds_current_address():
    cluster = Cluster(domain="quorlog.test")
    name_server = NameServer(cluster)
    for voter in cluster.voters:
        voter.flags = ["--listen", voter.address]
    cluster.start_until_ready().find_leader().append_events("before", 3)
    if not IS_CONTROL:
        drop_packets("ip daddr 127.0.9.9 udp dport 53")
        Path("resolv.conf").write_text("nameserver 127.0.9.9\n" + Path("resolv.conf").read_text() + "options timeout:2\n")
    time.sleep(2)
    voter, new_server = cluster.voters[0], Server(allocate_ip())
    name_server.ips[f"{voter.name}.{cluster.domain}"] = new_server.ip
    stop_members([voter], signal.SIGTERM)
    voter.start_process()
    wait_until(lambda: voter.is_ready() or new_server.is_ready(), "the voter to be ready at either address")
    expect(not voter.is_ready(), f"the voter is ready at {voter.ip}, but its name has {new_server.ip}")
    Path("resolv.conf").write_text(Path("resolv.conf").read_text().replace("timeout:2", "timeout:5"))
    name_server.ips[f"{voter.name}.{cluster.domain}"] = voter.ip
    stop_members([voter], signal.SIGTERM)
    voter.start_process()
    expect(poll_until(voter.is_ready, 25), f"with lookups of 5 s, the voter is not ready at {voter.ip}")
    return "the voter listens on its new address"


run_case(check_voter_binds_current_address)
