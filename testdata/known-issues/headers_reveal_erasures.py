"""Another member cannot count an organization's erasures from its headers."""

from known_limits_helper import *

with Network(2) as network:
    node, peer = network.nodes[0], network.organizations[1][0]
    call_checked(node, "Erase", {"ids": append_batch(node, 20)[:7]})
    wait_for_block([peer], append_record(node))
    blocks = call_checked(peer, "ListBlocks", {"filter": {"creators": [node.member]}})["blocks"]
    tag_count = sum(len(block.get("tags") or []) for block in blocks if not block.get("commitment"))
    finish_check(["the headers show the number of erasures"] * (tag_count == 7), f"{tag_count} tags for 7 erasures")
