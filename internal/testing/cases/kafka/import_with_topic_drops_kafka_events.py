#!/usr/bin/env -S python3 -B
"""Steps: a Kafka client writes three records to the topic scans. `quorlog read --topic scans --format jsonl` is piped into
`quorlog append --input-format jsonl --topic scans-v2` on the same cluster. Needs kcat on PATH.
Expected: `append` either stores the events in scans-v2, or fails as it does for other events (another topic is a conflict).
With CONTROL=1 the three events come from `quorlog append`."""
from harness import IS_CONTROL, QUORLOG, Cluster, expect, get_last_line, run_case, run_command, run_required


def check_exit_code_is_true():
    cluster = Cluster()
    gateway, servers = cluster.add_member("gateway"), ["--servers", cluster.servers]
    cluster.start_until_ready()
    producer = [QUORLOG, "append", *servers, "--topic", "scans"] if IS_CONTROL else ["kcat", "-P", "-b", gateway.kafka_address, "-t", "scans"]
    run_required(*producer, input="a\nb\nc\n")
    export = run_required(QUORLOG, "read", *servers, "--topic", "scans", "--format", "jsonl")
    result = run_command(QUORLOG, "append", *servers, "--input-format", "jsonl", "--topic", "scans-v2", input=export)
    copied_count = len(run_required(QUORLOG, "read", *servers, "--topic", "scans-v2").splitlines())
    summary = f"append exited with {result.returncode} and printed {get_last_line(result.stdout)!r}, and scans-v2 has {copied_count} of 3 events"
    expect(result.returncode != 0 or copied_count == 3, summary)
    return summary


run_case(check_exit_code_is_true)
