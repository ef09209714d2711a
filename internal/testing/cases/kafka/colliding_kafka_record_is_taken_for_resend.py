#!/usr/bin/env -S python3 -B
"""Steps: kcat sends two records with one `quorlog-request-id` and different values of 32 bytes. Both start with the sum of XXH3's default secret and
the seed that follows from the topic and the null key, which makes that hash ignore the next 8 bytes, in which they differ.
Expected: the second gets INVALID_RECORD. With CONTROL=1 the values have another prefix."""
from pathlib import Path

from harness import IS_CONTROL, expect, require, run_case, start_process
from lib_kafka import create_cluster, create_topic

PREFIX = b"y" * 8 if IS_CONTROL else bytes.fromhex("5018428a581164e3")


def send_amount(gateway, amount):
    """Return the exit code of kcat."""
    Path("value").write_bytes((PREFIX + amount).ljust(32, b"x"))
    return start_process("kcat.log", "kcat", "-b", gateway.kafka_address, "-P", "-t", "payments", "-H", "quorlog-request-id=payment", "value").wait(30)


def check_other_content_conflicts():
    cluster = create_cluster(gateway_count=1).start_until_ready()
    create_topic(cluster, "payments", 1)
    for attempt in ("send", "resend"):
        require(send_amount(cluster.gateways[0], b"00000100") == 0, f"the {attempt} of the first value failed")
    expect(send_amount(cluster.gateways[0], b"00099900") != 0, "another value under the same request ID was acknowledged")
    require("validate record" in Path("kcat.log").read_text(), f"kcat printed {Path('kcat.log').read_text()!r}")
    return "the second value got INVALID_RECORD"


run_case(check_other_content_conflicts)
