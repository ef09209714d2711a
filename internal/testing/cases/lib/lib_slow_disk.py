"""An executable for members whose fdatasync takes 10 ms."""
import os
import shutil
from pathlib import Path

from harness import QUORLOG, require


def create_slow_disk_executable():
    require(shutil.which("strace"), "strace is not on PATH")
    Path("slow-disk").write_text("#!/bin/sh\nexec strace -D -f --seccomp-bpf -o /dev/null -e trace=fdatasync "
                                 f'-e inject=fdatasync:delay_exit=10ms "{QUORLOG}" "$@"\n')
    os.chmod("slow-disk", 0o755)
    return os.path.abspath("slow-disk")
