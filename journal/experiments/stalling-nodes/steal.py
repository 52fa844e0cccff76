#!/usr/bin/env python3
"""Stops one process for 10 to 100 ms at a time, as a busy host stops a VM.

Usage: steal.py PID SHARE SECONDS. SHARE is the part of the time in which the process runs.
"""

import os
import random
import signal
import sys
import time

MEAN_STALL_SECONDS = 0.039


def stall_process(process_id: int, share: float, duration_seconds: float) -> None:
    generator = random.Random(0)
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(0.01 * 10 ** generator.random())
        os.kill(process_id, signal.SIGCONT)
        time.sleep(MEAN_STALL_SECONDS * share / (1 - share) * generator.uniform(0.2, 1.8))


if __name__ == "__main__":
    stall_process(int(sys.argv[1]), float(sys.argv[2]), float(sys.argv[3]))
