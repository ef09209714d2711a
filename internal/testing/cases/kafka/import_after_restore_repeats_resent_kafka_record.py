#!/usr/bin/env -S python3 -B
"""Steps: two idempotent Kafka producers store one record each, and the second gets no response, so it keeps retrying. A reader exports both.
Four disks are lost, and the cluster is restored from a voter that had stopped before both records. The second producer's retry is stored
under its original request ID. The operator then imports the export, to recover the lost events.
Expected: "an ID ~kafka/NAME is a duplicate if the cluster has it", so each record is in the log once.
In the variant copy the log is instead copied to another cluster, before and after the restore, and that cluster must have each record once.
CONTROL=1 leaves out the first producer."""
import shutil
import signal
import subprocess
from pathlib import Path

from harness import IS_CONTROL, VARIANT, Cluster, expect, require, require_restore, run_case, run_required, start_process, stop_members, wait_until
from lib_kafka import KafkaProxy, copy_events, create_cluster, run_cli

VARIANTS = ("import", "copy")


def check_import_skips_stored_record():
    cluster = create_cluster(gateway_count=1)
    destination = Cluster("standby").start_until_ready() if VARIANT == "copy" else cluster
    proxy = KafkaProxy(cluster.gateways[0])
    cluster.start_until_ready()
    run_cli(cluster, "append", "before")
    survivor = next(voter for voter in cluster.voters if voter is not cluster.find_leader())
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
    if VARIANT == "copy":
        copy_events(cluster, destination)
    else:
        Path("export.jsonl").write_text(run_cli(cluster, "read", "--format", "jsonl"))

    stop_members([member for member in cluster.members if member is not survivor])
    require_restore("--source", survivor.data_directory, "--data-dir", "restored")
    for voter in cluster.voters:
        shutil.rmtree(voter.data_directory)
        shutil.copytree("restored", voter.data_directory)
        voter.replace_runtime_directory()
    proxy.responses_to_drop = 0
    cluster.start_until_ready()
    require(producer.wait(60) == 0, f"kcat failed: {Path('kcat.log').read_text()[-300:]}")
    require(run_cli(cluster, "read").split() == ["before", "second"], "the retry was not stored once")

    if VARIANT == "copy":
        copy_events(cluster, destination)
    else:
        print(run_cli(cluster, "append", "--input-format", "jsonl", "--file", "export.jsonl"))
    stored = run_cli(destination, "read").split()
    expect(stored.count("second") == 1, f"the log holds {stored} after the {VARIANT}")
    return f"the log holds {stored}"


run_case(check_import_skips_stored_record)
