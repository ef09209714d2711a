#!/usr/bin/env -S python3 -B
"""Steps: a cluster is restored from its archive. examples/node/erasure.mjs stores one address before that, and one after. The log is copied to
another cluster with `--request-id`. The second address is then repeated 1,500 times, so that `read` needs a page beyond the restored offset.
Expected: `read` prints every address from each cluster. With CONTROL=1 there is no restore, and the copy keeps the request IDs."""
import os

from harness import HTTP_PORT, IS_CONTROL, QUORLOG, Cluster, create_archive_flags, expect, require, run_case, run_command, run_required, stop_members

EXAMPLES_DIRECTORY = os.environ.setdefault("EXAMPLES_DIRECTORY", os.path.abspath("examples"))
COMMAND = ["node", f"{EXAMPLES_DIRECTORY}/node/erasure.mjs", ".", "c-1042"]


def select_cluster(cluster):
    os.environ["QUORLOG_URLS"] = f"http://{cluster.voters[0].ip}:{HTTP_PORT}"


def check_addresses_are_readable():
    source, target = Cluster("source", voter_flags=create_archive_flags()).start_until_ready(), Cluster("target").start_until_ready()
    select_cluster(source)
    run_required(*COMMAND, "create")
    run_required(*COMMAND, "append", "move-1", "Hamburg")
    if not IS_CONTROL:
        source.wait_until_archived(1)
        stop_members(source.voters)
        require(not (message := source.restore_voters()), f"restore failed: {message}")
        source.start_until_ready()
    run_required(*COMMAND, "append", "move-2", "Bremen")
    stored_data = run_required(QUORLOG, "read", "--servers", source.servers).splitlines()[-1]
    export = run_required(QUORLOG, "read", "--servers", source.servers, "--format", "jsonl")
    run_required(QUORLOG, "append", "--servers", target.servers, "--input-format", "jsonl", *([] if IS_CONTROL else ["--request-id", "copy"]), input=export)
    run_required(QUORLOG, "append", "--servers", source.servers, "--topic", "customers", "--key", "c-1042", input=f"{stored_data}\n" * 1500)
    for cluster, expected in ((source, ["Hamburg"] + ["Bremen"] * 1501), (target, ["Hamburg", "Bremen"])):
        select_cluster(cluster)
        result = run_command(*COMMAND, "read")
        printed = [line.split()[-1] for line in result.stdout.splitlines()]
        expect(printed == expected, f"read printed {len(printed)} of {len(expected)} addresses of {cluster.name}: {result.stderr[-300:]}")
    return "read printed every address"


run_case(check_addresses_are_readable)
