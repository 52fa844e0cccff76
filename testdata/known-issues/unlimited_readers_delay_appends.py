"""Appends come before reads, so their p99 stays within the 500 ms of read-overload.json beside 4,000 concurrent reads.

The leader runs on one core, and the reads stay below its limit of 4,096. Appends use the readers' HTTP/2 client
("shared") and another ("separate"). --control keeps 64 reads in flight, which also saturates that core.
"""

from known_limits_helper import *

with Network(2, is_started=False) as network:
    reader_binary = network.root / "reader"
    subprocess.run(
        ["go", "build", "-o", reader_binary, Path(__file__).resolve().with_name("unlimited_reader.go")],
        check=True,
    )
    cores = sorted(os.sched_getaffinity(0))
    for index, node in enumerate(network.nodes):
        os.sched_setaffinity(0, [cores[(os.getpid() + index) % len(cores)]] if index < 3 else cores)
        node.start_process()
    require(
        wait_until(lambda: all(node.is_ready() for node in network.nodes), 60) is not None, "the nodes are not ready"
    )
    leader, directory = network.find_leader(0), network.directory / "org-0"
    block_id = append_record(leader)
    wait_for_block([leader], block_id)
    result = json.loads(
        subprocess.check_output(
            [
                reader_binary,
                f"https://127.0.0.1:{leader.api_port}",
                directory / "api-ca.crt",
                directory / "token",
                block_id,
                "64" if IS_CONTROL else "4000",
            ],
            env={**os.environ, "GOMAXPROCS": "3"},
        )
    )
    finish_check(
        ["the p99 of the appends exceeds 500 ms"] * (max(result["shared_p99_ms"], result["separate_p99_ms"]) > 500),
        json.dumps(result),
    )
