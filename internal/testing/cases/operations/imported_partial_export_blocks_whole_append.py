#!/usr/bin/env -S python3 -B
"""Steps: a log has two atomic appends of 4 events. It is copied to another cluster in two parts, with `read --limit 6` and `read --from 6`, and then
again as a whole.
Expected: the destination never has only a part of an atomic append under its request ID, and the whole export completes it. Any step may refuse the cut.
Control: the parts are cut at offset 4, between the appends."""
import json

from harness import IS_CONTROL, QUORLOG, Cluster, expect, get_last_line, require, run_case, run_command
from lib_known import set_voter_count


def copy_events(source, destination, *read_flags):
    export = run_command(QUORLOG, "read", "--servers", source.servers, "--format", "jsonl", "--encoding", "json", *read_flags)
    result = run_command(QUORLOG, "append", "--servers", destination.servers, "--input-format", "jsonl", input=export.stdout)
    return export.returncode, export.stderr, result.returncode, get_last_line(result.stderr)


def check_append_stays_atomic():
    source, destination = (set_voter_count(Cluster(name), 1).start_until_ready() for name in ("source", "destination"))
    lines = [{"request_id": request_id, "events": [{"data_text": f"{request_id}/{index}"} for index in range(4)]} for request_id in ("transfer-1", "transfer-2")]
    require(source.voters[0].send_request("/v1/appends", "\n".join(map(json.dumps, lines)).encode())[0] == 200, "the appends failed")
    cut_offset = 4 if IS_CONTROL else 6
    results = [copy_events(source, destination, *flags) for flags in (["--limit", cut_offset], ["--from", cut_offset], [])]
    stored = list(destination.voters[0].read_request_ids().values())
    expect(stored.count("transfer-2") == 4, f"the destination has {stored.count('transfer-2')} of the 4 events of transfer-2; the first part gave {results[0]}, "
                                            f"and the whole export gave {results[2]}")
    return "the destination has both appends"


run_case(check_append_stays_atomic)
