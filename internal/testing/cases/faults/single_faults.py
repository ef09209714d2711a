#!/usr/bin/env -S python3 -B
"""Steps: under load, one fault at a time lasts until every member that still reaches a majority, directly or through a voter, has served
each kind of request, or for 14 s. The fault is then healed, and the cluster must recover before the next.
Expected: those members serve all requests during the fault, and the record breaks no promise.
Settings: those of random_faults.py, and SCENARIOS, a list of names. Each variant applies every fourth of them."""
import contextlib
import http.client
import json
import os
import shutil
import signal
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import harness
from harness import run_case, start_process
from random_faults import Run, rng

VARIANTS = ("0", "1", "2", "3")
# Without this limit, glibc opens a file in /sys to count the CPUs when a new thread needs its ninth arena. A hung disk does not
# delay that call, but the injected delay of openat would, and the Go runtime then waits for that thread.
os.environ["MALLOC_ARENA_MAX"] = "64"


def cut_links(first, second, is_one_way=False, suffix="drop"):
    one, other = (f"{{ {', '.join(member.ip for member in group)} }}" for group in (first, second))
    return [f"ip saddr {one} ip daddr {other} {suffix}"] + ([] if is_one_way else [f"ip saddr {other} ip daddr {one} {suffix}"])


class SingleFaults(Run):
    def list_scenarios(self, leader):
        """Return name: (rules, paused members, restarted members, members that need not serve[, hung system calls, change of the disk])."""
        replicas = [voter for voter in self.voters if voter is not leader]
        rng.shuffle(replicas)
        followers, gateways, voters = self.followers, self.gateways, self.voters
        others = followers + gateways
        return {
            "leader_cut_from_two": (cut_links([leader], replicas[:2]), [], [], []),
            "leader_cut_from_three": (cut_links([leader], replicas[:3]), [], [], []),
            "leader_cut_from_voters": (cut_links([leader], replicas), [], [], [leader]),
            "leader_cannot_send": (cut_links([leader], replicas, True), [], [], [leader]),
            "leader_cannot_receive": (cut_links(replicas, [leader], True), [], [], [leader]),
            "leader_large_packets": (cut_links([leader], replicas + others, suffix="meta length > 1200 drop"), [], [], [leader]),
            "leader_cut_from_others": (cut_links([leader], others), [], [], []),
            "leader_cut_from_others_and_two": (cut_links([leader], others + replicas[:2]), [], [], []),
            "replicas_cut_from_others": (cut_links(replicas, others), [], [], []),
            "others_reach_one_replica": (cut_links([leader] + replicas[1:], others), [], [], []),
            "two_replicas_cut_from_voters": (cut_links(replicas[:2], [leader] + replicas[2:]), [], [], replicas[:2]),
            "replicas_cut_from_each_other": (cut_links(replicas, replicas), [], [], []),
            "minority_side": (cut_links(replicas[:2] + followers[:2], [leader] + replicas[2:]), [], [], replicas[:2] + followers[:2]),
            "followers_cut_from_voters": (cut_links(followers, voters), [], [], followers),
            "one_follower_cut_from_voters": (cut_links(followers[:1], voters), [], [], followers[:1]),
            "gateways_cut_from_followers": (cut_links(gateways, followers), [], [], []),
            "gateways_cut_from_each_other": (cut_links(gateways, gateways), [], [], []),
            "half_of_gateways_cut_from_voters": (cut_links(gateways[::2], voters), [], [], gateways[::2]),
            "no_udp": (["meta l4proto udp drop"], [], [], []),
            "no_udp_and_restarts": (["meta l4proto udp drop"], [], [leader, followers[0], gateways[0]], []),
            "followers_paused": ([], followers, [], followers),
            "followers_and_two_voters_paused": ([], followers + [leader, replicas[0]], [], followers + [leader, replicas[0]]),
            "restarts_while_leader_is_cut_from_others": (cut_links([leader], others), [], [followers[0], gateways[0]], []),
            "restarts_while_two_voters_paused": ([], replicas[:2], [followers[0], gateways[0], replicas[2]], replicas[:2]),
            "replica_restarts_cut_from_replicas": (cut_links(replicas[:1], replicas[1:] + followers), [], replicas[:1], []),
            "replica_restarts_cut_from_leader": (cut_links(replicas[:1], [leader]), [], replicas[:1], []),
            "follower_tcp_only_cut": (cut_links(followers[:2], voters + gateways + followers[2:], suffix="meta l4proto tcp drop"), [], [], followers[:2]),
            "two_replicas_tcp_only_cut": (cut_links(replicas[:2], [leader] + replicas[2:] + others, suffix="meta l4proto tcp drop"), [], [], replicas[:2]),
            "star": (cut_links([leader] + replicas[1:], [leader] + replicas[1:]), [], [], []),
            "line": (cut_links([leader], replicas[1:]) + cut_links(replicas[:1], replicas[2:]) + cut_links(replicas[1:2], replicas[3:]), [], [], replicas[3:] + [leader]),
            "others_cannot_hear_leader": (cut_links([leader], others, True), [], [], []),
            "others_reach_only_voters_cut_from_leader": (cut_links(others, [leader] + replicas[2:]) + cut_links(replicas[:2], [leader]), [], [], others),
            "leader_resets_others": (cut_links(others, [leader], True, "meta l4proto tcp tcp flags & rst == 0 reject with tcp reset"), [], [], []),
            "leader_resets_two": (cut_links(replicas[:2], [leader], True, "meta l4proto tcp tcp flags & rst == 0 reject with tcp reset"), [], [], []),
            "leader_accepts_no_connection": ([f"ip daddr {leader.ip} tcp flags == syn ip saddr != 127.0.0.1 drop"], [], replicas[:2], []),
            "large_packets_of_two_replicas": (cut_links(replicas[:2], self.members, suffix="meta length > 1500 drop"), [], [], replicas[:2]),
            "large_packets_of_followers": (cut_links(followers[:2], self.members, suffix="meta length > 1500 drop"), [], [], followers[:2]),
            "large_packets_of_relays": (cut_links(gateways[::2], self.members, suffix="meta length > 1500 drop"), [], [], gateways[::2]),
            "leader_disk_stalls": ([], [], [], [leader], {"fdatasync,fsync,pwrite64": [leader]}),
            "leader_disk_stalls_and_one_paused": ([], replicas[:1], [], [leader, replicas[0]], {"fdatasync,fsync,pwrite64": [leader]}),
            "leader_disk_hangs": ([], [], [], [leader], {"fdatasync,fsync,pwrite64,pread64,openat,fallocate,statfs,renameat,unlinkat": [leader]}),
            "leader_reads_hang": ([], [], [], [leader], {"pread64": [leader]}),
            "two_replica_disks_hang": ([], [], [], replicas[:2], {"fdatasync,fsync,pwrite64,pread64,openat,fallocate,statfs,renameat,unlinkat": replicas[:2]}),
            "follower_disks_hang": ([], [], [], [], {"fdatasync,fsync,pwrite64,pread64,openat,fallocate,statfs,renameat,unlinkat": followers[:2]}),
            "wipe_while_cut_from_leader": (cut_links(replicas[:1], [leader]), [], replicas[:1], replicas[:1], {}, "wipe"),
            "wipe_while_one_paused": ([], replicas[1:2], replicas[:1], replicas[1:2], {}, "wipe"),
            "wipe_while_one_disk_hangs": ([], [], replicas[:1], replicas[1:2], {"fdatasync,fsync,pwrite64,pread64": replicas[1:2]}, "wipe"),
            "reboot_while_one_disk_hangs": ([], [], replicas[:1], replicas[1:2], {"fdatasync,fsync,pwrite64,pread64": replicas[1:2]}, "reboot"),
            "reboot_while_cut_from_one": (cut_links(replicas[:1], replicas[1:2]), [], replicas[:1], [], {}, "reboot"),
            "reboot_leader_while_one_paused": ([], replicas[:1], [leader], replicas[:1], {}, "reboot"),
            "wipe_two_while_followers_paused": ([], followers, [leader, replicas[0]], followers, {}, "wipe"),
            "wipe_followers_while_two_paused": ([], replicas[:2], followers, replicas[:2], {}, "wipe"),
        }

    def send_probe(self, member, method, path, body=None, headers=None):
        with contextlib.closing(member.create_connection(6)) as connection:
            try:
                connection.request(method, path, body, (headers or {}) | self.authorization)
                response = connection.getresponse()
                return response.status, response.read()
            except (OSError, http.client.HTTPException) as error:
                return 0, repr(error).encode()

    def probe_member(self, member, deadline):
        """Return the requests that never succeeded before the deadline, and when the last one succeeded."""
        def read_newest():
            status_code, body = self.send_probe(member, "GET", "/v1/events?consistency=leader&limit=1&from=999999999")
            return self.send_probe(member, "GET", f"/v1/events/{json.loads(body)['end_offset'] - 1}") if status_code == 200 else (status_code, body)
        probes = {"append": lambda: self.send_probe(member, "POST", "/v1/events", b"probe", {"Idempotency-Key": str(uuid.uuid4())}),
                  "newest": read_newest, "old": lambda: self.send_probe(member, "GET", f"/v1/events?from={rng.randrange(2000)}&limit=10"),
                  "key": lambda: self.send_probe(member, "GET", f"/v1/events?key=key-{rng.randrange(20000)}"),
                  "cursor": lambda: self.send_probe(member, "PUT", "/v1/cursors/probe?if_version=any", b'{"next_offset":1}'), "ready": lambda: self.send_probe(member, "GET", "/readyz")}
        if member.role == "follower":
            del probes["append"]
        elif member.role == "voter":
            del probes["ready"]  # A voter that is cut from the leader serves through another, and is not ready.
        failures = {}
        while probes and time.time() < deadline:
            for name, probe in list(probes.items()):
                if (reply := probe())[0] in (200, 201):
                    del probes[name]
                    failures.pop(name, None)
                else:
                    failures[name] = reply
            time.sleep(0.3 if probes else 0)
        return failures, time.time()

    def run_scenario(self, name):
        leader = harness.wait_until(self.find_leader, "a leader")
        rules, paused, restarted, exempt, hung_calls, change = (*self.list_scenarios(leader)[name], {}, "")[:6]
        tracers = [start_process("strace.log", "strace", "-f", "-qq", "-o", "/dev/null", "-p", member.process.pid, "-e", f"trace={calls}", "-e", f"inject={calls}:delay_enter=60s")
                   for calls, members in hung_calls.items() for member in members]
        self.set_rules("fault", rules)
        harness.signal_members(paused, signal.SIGSTOP)
        harness.stop_members(restarted)
        for member in restarted if change else []:
            member.replace_runtime_directory() if change == "reboot" else shutil.rmtree(member.data_directory)
        time.sleep(3 if restarted else 0)
        harness.start_members(restarted)
        start = time.time()
        time.sleep(float(os.environ.get("PROBE_DELAY", 3)))
        probed = [member for member in self.voters + self.followers + self.gateways[:8] if member not in exempt]
        with ThreadPoolExecutor(len(probed)) as pool:
            results = list(pool.map(lambda member: self.probe_member(member, start + 14), probed))
        failed = [(member.name, failures) for member, (failures, _) in zip(probed, results) if failures]
        self.log(f"{name} (leader {leader.name}, now {getattr(self.find_leader(), 'name', None)}): {max(end for _, end in results) - start:.1f} s; "
                 f"failed: {[(member_name, list(failures)) for member_name, failures in failed]}")
        if failed:
            self.log(f"   {failed[0]!s:.700}")
            self.unavailable.append(name)
        self.set_rules("fault", [])
        harness.stop_processes(tracers)
        harness.signal_members(paused, signal.SIGCONT)
        self.has_logged = False
        self.check_recovery(30)

    def inject_faults(self):
        self.authorization = {"Authorization": "Bearer " + Path("credentials/admin/token").read_text().strip()} if self.admin_flags else {}
        self.unavailable = []
        time.sleep(5)
        for name in (os.environ.get("SCENARIOS", "").split() or list(self.list_scenarios(self.voters[0])))[int(harness.VARIANT)::len(VARIANTS)]:
            self.run_scenario(name)
        self.problems += [f"requests failed during {name}" for name in self.unavailable]


if __name__ == "__main__":
    run_case(lambda: SingleFaults().run(), go_programs=[] if os.environ.get("LOAD") else ["load"], timeout_seconds=900)
