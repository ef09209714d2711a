#!/usr/bin/env -S python3 -B
"""Steps: a cluster of v0.2.0 has an atomic append of 4 events. Its `read --topic --limit 2` exports a part of it, and this release's `append` imports that into
a new cluster. The whole topic is then exported and imported, with the flag that the refusal names.
Expected: the part is refused, and the destination gets all 4 events."""
import json
import os

from harness import QUORLOG, Cluster, expect, require, run_case, run_command, run_required
from lib_known import set_voter_count

OLD_RELEASE = "698a258"


def check_append_stays_atomic():
    source, destination = (set_voter_count(Cluster(name), 1) for name in ("source", "destination"))
    source.voters[0].executable = executable = os.path.abspath(f"bin/quorlog-{OLD_RELEASE}")
    source.start_until_ready(), destination.start_until_ready()
    line = {"request_id": "transfer", "events": [{"topic": "payments", "data_text": str(index)} for index in range(4)]}
    require(source.voters[0].send_request("/v1/appends", json.dumps(line).encode())[0] == 200, "the append failed")

    def copy_topic(read_flags, append_flags):
        export = run_required(executable, "read", "--servers", source.servers, "--format", "jsonl", "--topic", "payments", *read_flags)
        return run_command(QUORLOG, "append", "--servers", destination.servers, "--input-format", "jsonl", *append_flags, input=export)

    result = copy_topic(["--limit", 2], [])
    expect(result.returncode == 1 and "--allow-partial-appends" in result.stderr, f"the import of the part gave {result}")
    result = copy_topic([], ["--allow-partial-appends"])
    stored_count = len(destination.voters[0].read_request_ids())
    expect(stored_count == 4, f"the destination has {stored_count} of 4 events; the whole export gave {result.stderr!r}")
    return "the destination has the whole append"


run_case(check_append_stays_atomic, revisions=[OLD_RELEASE])
