"""Takes a share of one core at real-time priority, in periods of 5 to 40 ms, as a busy host does to a VM.

Usage, as root: take_cpu.py CORE SHARE SECONDS
"""

import os
import random
import sys
import time

core, share, seconds = int(sys.argv[1]), float(sys.argv[2]), float(sys.argv[3])
os.sched_setaffinity(0, {core})
os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(5))
end = time.monotonic() + seconds
while time.monotonic() < end:
    period = random.uniform(0.005, 0.04)
    busy_end = time.monotonic() + period * share
    while time.monotonic() < busy_end:
        pass
    time.sleep(period * (1 - share))
