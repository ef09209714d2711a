"""The import of a part of an atomic append, followed by that of the whole append."""
import json
import os

from harness import QUORLOG, Cluster, expect, require, run_case, run_command
from lib_known import set_voter_count

OLD_RELEASE = "698a258"
OLD_EXECUTABLE = f"bin/quorlog-{OLD_RELEASE}"


def run_export_case(member_executable, read_executable):
    """member_executable is that of the source cluster, or None for this release."""
    def check_append_stays_atomic():
        source, destination = (set_voter_count(Cluster(name), 1) for name in ("source", "destination"))
        if member_executable:
            source.voters[0].executable = os.path.abspath(member_executable)
        source.start_until_ready(), destination.start_until_ready()
        line = {"request_id": "transfer", "events": [{"topic": "payments", "data_text": str(index)} for index in range(4)]}
        require(source.voters[0].send_request("/v1/appends", json.dumps(line).encode())[0] == 200, "the append failed")
        for flags in (["--limit", 2], []):
            export = run_command(read_executable, "read", "--servers", source.servers, "--format", "jsonl", "--topic", "payments", *flags)
            result = run_command(QUORLOG, "append", "--servers", destination.servers, "--input-format", "jsonl", input=export.stdout)
        stored_count = len(destination.voters[0].read_request_ids())
        expect(stored_count == 4, f"the destination has {stored_count} of 4 events; the whole export gave {result.stderr!r}")
        return "the destination has the whole append"

    run_case(check_append_stays_atomic, revisions=[OLD_RELEASE])
