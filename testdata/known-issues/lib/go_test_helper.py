"""Runs a Go test that is expected to fail."""

import re
import subprocess

from lacetest import finish_check, require


def run_go_test(package, test_name, expected_failure):
    """Exits with status 1 if test_name fails with a line that matches expected_failure, and with 2 after any other failure."""
    command = ["go", "test", "-count=1", "-v", package, "-run", f"^{test_name}$", "-known-issues"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    has_passed = result.returncode == 0 and f"--- PASS: {test_name} " in result.stdout
    failures = [line.strip() for line in result.stdout.splitlines() if re.search(expected_failure, line)]
    require(has_passed or (result.returncode != 0 and failures), result.stdout + result.stderr)
    finish_check([] if has_passed else failures, f"{test_name} passes" if has_passed else failures[0])
