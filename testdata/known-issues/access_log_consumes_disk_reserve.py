"""On a full disk a node deletes RESERVE and still serves reads and erasures.

Another program fills the 128 MiB volumes (tmpfs; needs root) of all three nodes, which delete RESERVE. Applications
keep calling GetContent, as the documents allow, up to 60,000 times per node. One record is then read and erased.
--control makes 300 reads per node.
"""

from lacetest import *

READ_COUNT = 300 if "--control" in sys.argv else 60000
MARKER = "ERASED-SECRET-" + os.urandom(8).hex()


def read_content(node, block_id, read_counts):
    """Stops after READ_COUNT / 4 reads, or after 20 consecutive failures."""
    failure_count = 0
    for _ in range(READ_COUNT // 4):
        is_served = node.call_api("GetContent", {"id": block_id})[0] == "ok"
        read_counts[node.node_index] += is_served
        failure_count = 0 if is_served else failure_count + 1
        if failure_count == 20:
            return
        time.sleep(0.05 * (not is_served))


with Network(2, is_started=False) as network:
    nodes = network.organizations[0]
    for node in nodes:
        network.mount_data(node, "-t", "tmpfs", "-o", "size=128m", "tmpfs")
    network.start_nodes(network.nodes)
    kept_id = nodes[0].call_api("Append", {"payload": encode_base64(b"kept")})[1]["id"]
    erased_id = nodes[0].call_api("Append", {"payload": encode_base64(MARKER.encode() * 10)})[1]["id"]
    require(
        wait_until(lambda: all((node.data_directory / "RESERVE").exists() for node in nodes), 10) is not None,
        "setup: no RESERVE",
    )
    time.sleep(1)
    print("RESERVE:", (nodes[0].data_directory / "RESERVE").stat().st_size, "bytes")
    for node in nodes:
        with open(node.data_directory / "other-program.bin", "wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(node.data_directory).free - (1 << 20))
    require(
        wait_until(lambda: not any((node.data_directory / "RESERVE").exists() for node in nodes), 10) is not None,
        "setup: RESERVE was not deleted",
    )

    read_counts = multiprocessing.RawArray("q", 3)
    workers = [start_worker(read_content, node, kept_id, read_counts) for node in nodes for _ in range(4)]
    network.workers += workers
    for worker in workers:
        worker.join()
    print(
        "reads served (approximate):",
        list(read_counts),
        "free bytes:",
        [shutil.disk_usage(node.data_directory).free for node in nodes],
    )
    failures = []
    for command in ("content", kept_id), ("erase", erased_id), ("backup", str(network.root / "backup.tar")):
        exit_code, output = network.run_command(0, *command)
        if exit_code != 0:
            failures.append(f"lace {command[0]}: {output[:250]}")
    if (
        wait_until(lambda: not any(node.find_files_containing(MARKER) for node in nodes), 10 if failures else 60, 1)
        is None
    ):
        failures.append("the payload is still on the disks")
    finish_check(failures, f"failures: {len(failures)}, expected 0")
