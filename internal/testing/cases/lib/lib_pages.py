"""Runs the shell blocks of the manual's pages."""
import os
import re
import textwrap
from pathlib import Path

from harness import QUORLOG, expect, run_command

DOCS_DIRECTORY = Path(__file__).resolve().parents[4] / "docs"


def list_blocks(page_name):
    return [textwrap.dedent(block) for block in re.findall(r"```sh\n(.*?)\n *```", (DOCS_DIRECTORY / page_name).read_text(), re.DOTALL)]


def add_quorlog_to_path():
    os.makedirs("path")
    os.symlink(QUORLOG, "path/quorlog")
    os.environ["PATH"] = f"{os.path.abspath('path')}:{os.environ['PATH']}"


def run_block(block, expected_code=0, **variables):
    result = run_command("env", *(f"{name}={value}" for name, value in variables.items()), "bash", "-e", "-o", "pipefail", "-c", block)
    expect(result.returncode == expected_code, f"{block} exited with {result.returncode}, expected {expected_code}: {result.stdout}{result.stderr}")
    return result.stdout + result.stderr
