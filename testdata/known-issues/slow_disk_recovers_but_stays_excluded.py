"""Two linked nodes with working disks must append, also if one disk was slow when the third node died.

Each fsync of one follower takes 3.3 s. After 30 s the other follower is killed, and 5 s later the slow disk is fast
again. No link is ever cut. The two running nodes must append within 40 s. --control uses an fsync of 1 s.
"""

from operator_helper import *

DELAY_MS = 1000 if IS_CONTROL else 3300

with Network(1) as network:
    leader = network.find_leader(0)
    slow, killed = [node for node in network.nodes if node is not leader]
    appender = Appender([leader], interval_s=0.1, timeout_s=6)
    tracer = subprocess.Popen(
        [
            "strace",
            "-qq",
            "-f",
            "-o",
            "/dev/null",
            "-p",
            str(slow.process.pid),
            "-e",
            "trace=fsync,fdatasync",
            "-e",
            f"inject=fsync,fdatasync:delay_enter={DELAY_MS}ms",
        ],
        stderr=subprocess.DEVNULL,
    )
    network.cleanups.append(tracer.kill)
    time.sleep(30)
    killed.kill_process()
    time.sleep(5)
    tracer.terminate()
    tracer.wait()
    previous_count = len(appender.ids)
    elapsed_s = wait_until(lambda: len(appender.ids) > previous_count + 5, 40)
    failures = [f"{node.name}: {describe_readiness(node)}" for node in (leader, slow) if elapsed_s is None]
    finish_check(failures, f"appends resume {elapsed_s} s after the disk has recovered")
