"""`lace check` reports an own log that has lost an acknowledged record whose block is in the graph.

A node's `own` directory is replaced with a copy from before the last record. --control appends another record 6 s later.
"""

from known_limits_helper import *

with Network(2) as network:
    node = network.nodes[0]
    own_directory, saved_directory = node.data_directory / "own", network.root / "saved"

    def append_and_wait():
        block_id = append_record(node)
        wait_for_block([node], block_id)
        call_checked(node, "GetContent", {"id": block_id})

    append_and_wait()
    stop_nodes([node])
    shutil.copytree(own_directory, saved_directory)
    network.start_nodes([node])
    append_and_wait()
    if IS_CONTROL:
        time.sleep(6)
        append_and_wait()
    stop_nodes([node])
    require_success(run_offline(network, "check", "--config", node.config))
    shutil.rmtree(own_directory)
    saved_directory.rename(own_directory)
    code, output = run_offline(network, "check", "--config", node.config)
    require(code == 0 or "the log lacks the graph's own blocks" in output, f"lace check reports: {output}")
    finish_check(["lace check passes"] * (code == 0), f"lace check exits with {code}, expected 1")
