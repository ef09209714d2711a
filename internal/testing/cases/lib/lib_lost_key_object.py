"""A key with three events in an intact object of the archive, and one in a lost object."""
import base64
import os

from harness import IS_CONTROL, wait_until
from lib_known import confirm_archive_directory, set_voter_count
from lib_reads import append_lines, append_until_removed, create_archiving_cluster, list_archive_objects


def append_object(cluster, name, keys):
    """Append 200 events, the events with keys, and 200 more. Return the archive's new objects and the timestamp of the last event."""
    voter, previous_objects = cluster.voters[0], set(list_archive_objects())
    padding = [{"key_text": "padding", "data_base64": base64.b64encode(os.urandom(100)).decode()} for _ in range(200)]
    append_lines(voter, [(f"{name}-0", padding)])
    append_lines(voter, [(f"{name}-1", [{"key_text": key, "data_text": name} for key in keys])])
    offset = append_lines(voter, [(f"{name}-2", padding)])[0]["offset"]
    cluster.wait_until_archived(offset + len(padding))
    return set(list_archive_objects()) - previous_objects, voter.read_events(f"from={offset}&limit=1")[0]["timestamp"]


def start_cluster_with_lost_object():
    """Return the cluster, its gateway, and times before, inside and after an object with the key `parcel`, which is lost unless CONTROL=1."""
    cluster = set_voter_count(create_archiving_cluster(), 1)
    follower, gateway, voter = cluster.add_member("follower"), cluster.add_member("gateway"), cluster.voters[0]
    follower.flags += ["--cache-size", "1MiB", "--tail-size", "1MiB"]  # The log exceeds the cache.
    gateway.flags += ["--tail-size", "1MiB"]
    cluster.start_until_ready()
    confirm_archive_directory()
    append_object(cluster, "first", ["parcel", "parcel", "parcel", "other"])
    _, before_time = append_object(cluster, "second", ["padding"])
    append_object(cluster, "third", ["padding"])
    lost_objects, inside_time = append_object(cluster, "lost", ["parcel"])
    _, after_time = append_object(cluster, "fifth", ["padding"])
    end_offset = append_until_removed(cluster)
    wait_until(lambda: follower.get_status()["key_index"]["end_offset"] >= end_offset, "the key index")
    for path in [] if IS_CONTROL else lost_objects:
        path.unlink()
    return cluster, gateway, before_time, inside_time, after_time
