"""A node becomes ready after a planned restart 10 s after a sibling's file system has hung.

The file system of one follower is frozen (FIFREEZE on its own loop device) under load. 10 s later another node is
restarted with SIGTERM. Both healthy nodes must become ready. --control restarts it after 25 s.
"""

import fcntl

from known_limits_helper import *

FIFREEZE, FITHAW = 0xC0045877, 0xC0045878


def control_disk(node, request):
    descriptor = os.open(node.data_directory, os.O_RDONLY)
    try:
        assert os.path.ismount(node.data_directory) and os.major(os.fstat(descriptor).st_dev) == 7, (
            "data_directory is not a loop mount"
        )
        fcntl.ioctl(descriptor, request, struct.pack("I", 0))
    finally:
        os.close(descriptor)


if not shutil.which("mkfs.ext4") or not os.access("/dev/loop-control", os.R_OK | os.W_OK):
    print("this machine lacks mkfs.ext4 or loop devices")
    sys.exit(77)

with Network(2, is_started=False) as network:
    first, second, frozen = network.organizations[0]
    image = str(network.root / "disk.img")
    subprocess.run(["truncate", "-s", "3G", image], check=True)
    subprocess.run(["mkfs.ext4", "-q", "-m", "0", "-N", "4096", "-J", "size=8", image], check=True)
    (frozen.data_directory / "RESERVE").unlink(missing_ok=True)
    network.mount_data(frozen, "-o", "loop", image)
    network.start_nodes(network.nodes)
    if network.find_leader(0) is frozen:
        stop_nodes([frozen])
        network.start_nodes([frozen])
    Appender([first, second], interval_s=0.05), Appender(network.organizations[1], interval_s=0.3)
    time.sleep(2)
    control_disk(frozen, FIFREEZE)
    network.cleanups.append(lambda: control_disk(frozen, FITHAW))
    time.sleep(25 if IS_CONTROL else 10)
    stop_nodes([second])
    second.start_process()
    ready_after_s = wait_until(lambda: first.is_ready() and second.is_ready(), 45)
    codes = [
        (node.call_api("Append", {"payload": "eA=="})[0], node.call_api("GetFrontier")[0]) for node in (first, second)
    ]
    reasons = [
        line
        for node in (first, second)
        for line in node.get_monitoring("/readyz")[1].splitlines()
        if line.startswith("failed")
    ]
    finish_check(
        [f"two healthy nodes are not ready after 45 s: {reasons}"] * (ready_after_s is None),
        f"ready after {ready_after_s} s; Append and GetFrontier: {codes}",
    )
