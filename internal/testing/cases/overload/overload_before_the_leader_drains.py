#!/usr/bin/env -S python3 -B
"""Steps: the link from one gateway to the voters carries about 500 appends a second. Producers offer 1,500 a second for 5 s, and retry after each attempt's timeout of 2 s.
The queue forms in front of the leader, as it does in the sockets of a leader that lacks CPU, and grows beyond that timeout.
Expected: the backlog drains, and no append fails within 45 s. With CONTROL=1 they offer 300 a second."""
import json
import subprocess
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, Cluster, expect, require, run_case, run_required, start_process
from lib_stress import mount_memory_disk


def limit_uplink_rate(gateway, voters):
    run_required("ip", "link", "set", "lo", "mtu", "1500")
    run_required("nft", "-f", "-", input=f"""table ip slow_link {{ chain output {{ type filter hook output priority 0;
        ip saddr {gateway.ip} ip daddr {{ {",".join(voter.ip for voter in voters)} }} meta l4proto tcp meta priority set 1:2
        }}\n}}\n""")
    run_required("tc", *"qdisc add dev lo root handle 1: htb".split())
    run_required("tc", *"class add dev lo parent 1: classid 1:2 htb rate 1gbit".split())
    run_required("tc", *"qdisc add dev lo parent 1:2 tbf rate 2mbit burst 16k latency 200ms".split())


def check_backlog_drains():
    mount_memory_disk("production", "2g")
    cluster = Cluster()
    gateway = cluster.add_member("gateway")
    cluster.start_until_ready()
    limit_uplink_rate(gateway, cluster.voters)
    start_process("bench.log", QUORLOG, "bench", "--json", "--servers", gateway.address, "--readers", 0, "--producers", 16, "--event-size", 400,
                  "--rate", 300 if IS_CONTROL else 1500, "--duration", "5s", "--timeout", "45s", stderr=subprocess.DEVNULL).wait(150)
    result = json.loads(Path("bench.log").read_text())
    summary = {name: result.get(name) for name in ("acknowledged_count", "failed_count", "refused_attempt_count", "unknown_attempt_count", "drain_ms", "last_error")}
    expect(result["failed_count"] == 0, summary)
    require(result["verified"], f"the log is not verified: {result}")
    return summary


run_case(check_backlog_drains)
