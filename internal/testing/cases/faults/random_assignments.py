#!/usr/bin/env -S python3 -B
"""Steps: under the load of random_faults.py, voters are replaced, moved, copied and renamed. A kill or a power cut interrupts each
`voters assign`, also with a wiped or rolled-back disk, and the command is repeated. Former owners may keep running.
Expected: the same as in random_faults.py, and each assignment completes. Further setting: VOTERS."""
import os
import shutil
import signal
import threading
import time

import harness
import random_faults
from harness import QUORLOG, are_ready, clone_directory, expect, list_states, list_warnings, poll_until, run_command, run_required
from lib_known import copy_directory
from random_faults import rng


class AssignmentRun(random_faults.Run):
    def __init__(self):
        super().__init__()
        for voter in self.voters[int(os.environ.get("VOTERS", 5)):]:
            self.voters.remove(voter)
            self.members.remove(voter)
        self.write_members()
        self.former_owners, self.unused_names = [], ["alpha", "voter-2b", "zulu", "bravo", "voter-4b"]

    def prepare_successor(self, owner, kind):
        name = self.unused_names.pop(0) if rng.random() < 0.4 else owner.name
        if name != owner.name:
            self.unused_names.append(owner.name)
        successor = self.cluster.create_replacement(owner, name)
        successor.flags, successor.tls_context = list(owner.flags), owner.tls_context
        if random_faults.IS_SECURE and name != owner.name:
            if not os.path.exists(f"credentials/members/{name}"):
                run_required(QUORLOG, "credentials", "issue", "--dir", "credentials", "--voters", name)
            successor.flags[-1] = f"credentials/members/{name}"
        if kind != "replace":
            self.stop(owner, rng.choice([signal.SIGTERM, signal.SIGKILL]))
        if kind == "move":
            successor.data_directory = owner.data_directory
        elif kind in ("copy", "clone"):
            (copy_directory if kind == "copy" else clone_directory)(owner.data_directory, successor.data_directory)
            owner.start_process()
        return successor

    def cut_power(self, owner, successor, image_voter):
        running = [voter for voter in dict.fromkeys([*self.voters, successor, *self.former_owners]) if voter.is_running()]
        harness.stop_members(running)
        loss = rng.choice(["none", "wipe", "rollback" if owner in running else "wipe"]) if len(self.voters) == 5 else "none"
        if loss != "none":
            shutil.rmtree(image_voter.data_directory)
        if loss == "rollback":
            shutil.move("image", image_voter.data_directory)
        self.log(f"    {loss} {image_voter.name}")
        for voter in rng.sample(running, len(running)):
            voter.replace_runtime_directory()
            voter.start_process()

    def assign_with_fault(self):
        owner, image_voter = rng.sample(self.voters, 2)
        kind, fault = rng.choice(["replace", "replace", "move", "copy", "clone"]), rng.choice(["leader", "successor", "wipe_successor", "power", "power", "power"])
        self.stop(image_voter)
        clone_directory(image_voter.data_directory, "image")
        image_voter.start_process()
        self.expect_ready("a restart")
        successor = self.prepare_successor(owner, kind)
        self.log(f"{kind} {owner.name} at {owner.ip} by {successor.name} at {successor.ip}, with the fault {fault}")
        leader = self.cluster.find_leader()
        successor.start_process()
        errors, deadline = [], time.monotonic() + 60

        def repeat_assignment():
            while time.monotonic() < deadline and (not errors or errors[-1]):
                errors.append(self.cluster.run_assignment(owner, successor, "--timeout", "5s"))
                time.sleep(0.1)

        def is_committed():
            return any(slot["address"] == successor.address for slot in leader.get_status().get("assignments", []))
        command = threading.Thread(target=repeat_assignment)
        command.start()
        time.sleep(rng.uniform(0, 0.5)) if rng.random() < 0.4 else poll_until(is_committed, 5, 0.002)
        if fault == "power":
            self.cut_power(owner, successor, image_voter)
        else:
            target = leader if fault == "leader" else successor
            self.stop(target)
            if fault == "wipe_successor":
                shutil.rmtree(target.data_directory, ignore_errors=True)
            target.start_process()
        command.join(8)
        if command.is_alive() and fault == "power" and kind == "move":
            self.log("    attest")
            run_command(QUORLOG, "recover", "--attest-not-restored", "--servers", self.cluster.servers, *self.admin_flags)
        command.join()
        everyone = [*self.voters, successor]
        expect(not errors[-1], f"`voters assign` printed {errors[-1]}; {list_states(everyone)} {list_warnings(everyone)} {[voter.get_exit_message() for voter in everyone]}")
        if len(errors) > 1:
            self.log(f"    after {errors[0]}")
        successor.predecessor = None
        self.write_members()
        self.expect_ready("the assignment")
        if owner.is_running():
            expect(poll_until(lambda: not owner.is_ready(), 10), f"the former {owner.name} is ready")
            owner.predecessor = successor
            self.former_owners.append(owner)
        self.stop_former_owners(rng.randint(0, 1))

    def stop_former_owners(self, kept_count):
        while len(self.former_owners) > kept_count:
            harness.stop_members([former := self.former_owners.pop(0)])
            shutil.rmtree(former.data_directory)

    def expect_ready(self, context):
        expect(poll_until(lambda: are_ready(self.voters), 45), f"45 s after {context} the voters are {list_states(self.voters)}: "
               f"{list_warnings(self.voters)} {[voter.get_exit_message() for voter in self.voters]}")

    def inject_faults(self):
        while time.time() < self.start_time + random_faults.SECONDS and not harness.IS_CONTROL:
            self.assign_with_fault()
        self.stop_former_owners(0)


os.environ.setdefault("GATEWAYS", "3")
os.environ.setdefault("FOLLOWERS", "1")
os.environ.setdefault("LOAD_FLAGS", "-scale 0.1 -bulk 100")
harness.run_case(lambda: AssignmentRun().run(), go_programs=[] if os.environ.get("LOAD") else ["load"], timeout_seconds=random_faults.SECONDS + 420)
