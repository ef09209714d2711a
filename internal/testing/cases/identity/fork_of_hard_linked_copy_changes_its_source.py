#!/usr/bin/env -S python3 -B
"""Steps: the stopped voters' directories, with several segments each, are copied with `cp -al`. The copies are forked at other addresses, and take appends.
Then the originals start. Expected: `verify` calls no such copy complete, no byte of the originals changes, and they serve their own log.
CONTROL=1 copies with `cp -a`."""
import hashlib
import signal
from pathlib import Path

from harness import IS_CONTROL, QUORLOG, Cluster, create_archive_flags, expect, run_case, run_command, run_required, stop_members
from lib_known import fork_copy, set_voter_count


def hash_files(directory):
    return {str(path): hashlib.sha256(path.read_bytes()).hexdigest() for path in Path(directory).rglob("*") if path.is_file()}


def check_source_is_unchanged():
    flags = [*create_archive_flags(), "--local-window", "8MiB", "--compression", "none"]
    production, copy = (set_voter_count(Cluster(name, flags), 3) for name in ("production", "copy"))
    acknowledged = production.start_until_ready().find_leader().append_events("payment", 30, b"x" * 100_000)
    stop_members(production.voters, signal.SIGTERM)
    run_required("cp", "-a" if IS_CONTROL else "-al", "production", "copy")
    expected_hashes = hash_files("production")
    exit_code = run_command(QUORLOG, "verify", copy.voters[0].data_directory).returncode
    fork_copy(copy).voters[0].append_events("load-test", 30, b"y" * 100_000)
    stop_members(copy.voters, signal.SIGTERM)
    changed_paths = sorted(path for path, _ in expected_hashes.items() ^ hash_files("production").items() if "voter-1" in path)
    expect(hash_files("production") == expected_hashes, f"the fork changed files of its source, such as {set(changed_paths)}; verify of the copy had exited with {exit_code}")
    expect(exit_code == 3, f"verify of the copy exited with {exit_code}, expected 3")
    expect(run_command(QUORLOG, "verify", production.voters[0].data_directory).returncode == 0, "verify does not call the original complete")
    leader = production.start_until_ready().find_leader()
    leader.expect_events(dict(list(acknowledged.items())[:5]), "after the fork")
    expect(leader.try_append(10, "later") == {30: "later"}, "the original does not continue at offset 30")
    return "the source kept every byte"


run_case(check_source_is_unchanged)
