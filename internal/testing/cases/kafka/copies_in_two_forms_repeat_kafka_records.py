#!/usr/bin/env -S python3 -B
"""Steps: an idempotent kcat writes 3 records. They are imported into a standby from lines without `append_count`, as v0.3.0 exports them, and into a third cluster from a current export.
The standby is then copied to the third cluster.
Expected (docs/cli.md, Copy events): the third cluster has each record once, or the import fails.
With CONTROL=1, the standby also gets the current export."""
import json

from harness import IS_CONTROL, QUORLOG, Cluster, expect, run_case, run_command, run_required
from lib_kafka import copy_events, create_cluster, run_cli
from lib_known import set_voter_count

RECORDS = ["first", "second", "third"]


def check_records_are_stored_once():
    source = create_cluster(gateway_count=1).start_until_ready()
    standby, third = (set_voter_count(Cluster(name), 1).start_until_ready() for name in ("standby", "third"))
    run_required("kcat", "-b", source.gateways[0].kafka_address, "-P", "-t", "events", "-X", "enable.idempotence=true", input="\n".join(RECORDS) + "\n")
    lines = map(json.loads, run_cli(source, "read", "--format", "jsonl").splitlines())
    export = "".join(json.dumps({name: value for name, value in line.items() if IS_CONTROL or not name.startswith("append_")}) + "\n" for line in lines)
    run_cli(standby, "append", "--input-format", "jsonl", "--allow-partial-appends", input=export)
    copy_events(source, third)
    result = run_command(QUORLOG, "append", "--servers", third.servers, "--input-format", "jsonl", input=run_cli(standby, "read", "--format", "jsonl"))
    stored = run_cli(third, "read").split()
    summary = f"the last import exited with {result.returncode}, and the third cluster has {stored}"
    expect(stored == RECORDS, summary)
    return summary


run_case(check_records_are_stored_once)
