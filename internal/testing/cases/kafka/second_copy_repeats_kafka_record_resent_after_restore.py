#!/usr/bin/env -S python3 -B
"""Steps: two idempotent Kafka producers store one record each in cluster A, and the second gets no response, so it keeps retrying. The log is copied to cluster B.
A is restored from a voter that had stopped before both records, and stores the second producer's retry at another offset. The log is copied to B again.
Expected (docs/cli.md, Copy events): a second run stores nothing twice. CONTROL=1 leaves out the first producer, so the retry gets the same offset."""
import shutil
import signal
import subprocess
from pathlib import Path

from harness import IS_CONTROL, Cluster, expect, require, require_restore, run_case, run_required, start_process, stop_members, wait_until
from lib_kafka import KafkaProxy, copy_events, create_cluster, run_cli


def check_second_copy():
    cluster, standby = create_cluster(gateway_count=1), Cluster("standby").start_until_ready()
    proxy = KafkaProxy(cluster.gateways[0])
    cluster.start_until_ready()
    survivor = next(voter for voter in cluster.voters if voter is not cluster.find_leader())
    cluster.gateways[0].append_events("before", 1)
    wait_until(lambda: survivor.get_status()["end_offset"] == 1, f"{survivor.name} to reach offset 1")
    stop_members([survivor], signal.SIGTERM)
    kcat = ["kcat", "-b", proxy.kafka_address, "-P", "-t", "events", "-E", "-X", "enable.idempotence=true", "-X", "reconnect.backoff.max.ms=500"]
    if not IS_CONTROL:
        run_required(*kcat, input="first\n")
    proxy.responses_to_drop = 1 << 30
    producer = start_process("kcat.log", *kcat, stdin=subprocess.PIPE, text=True)
    producer.stdin.write("second\n")
    producer.stdin.close()
    wait_until(lambda: "second" in run_cli(cluster, "read"), "the second record to be stored")
    copy_events(cluster, standby)

    stop_members([member for member in cluster.members if member is not survivor])
    require_restore("--source", survivor.data_directory, "--data-dir", "restored")
    for voter in cluster.voters:
        shutil.rmtree(voter.data_directory)
        shutil.copytree("restored", voter.data_directory)
        voter.replace_runtime_directory()
    proxy.responses_to_drop = 0
    cluster.start_until_ready()
    require(producer.wait(60) == 0, f"kcat failed: {Path('kcat.log').read_text()[-300:]}")
    copy_events(cluster, standby)
    stored = run_cli(standby, "read").split()
    expect(stored.count("second") == 1, f"cluster B holds {stored}")
    return f"cluster B holds {stored}"


run_case(check_second_copy)
