"""The access log still names a read after the loss of the disk of the node that served it."""

from known_limits_helper import *

with Network(2) as network:
    node = network.nodes[0]
    block_id = append_record(node)
    call_checked(node, "GetContent", {"id": block_id})

    def is_read_logged():
        return " read " in require_success(run_client(network, 0, "access-log", "--id", block_id))

    require(wait_until(is_read_logged, 10) is not None, "the read is not logged")
    node.kill_process()
    node.wipe_data()
    network.start_nodes([node])
    finish_check(["the read is no longer logged"] * (not is_read_logged()), "one disk was replaced")
