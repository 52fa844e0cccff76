"""A forker and an accomplice must not leave honest members with different blocks or decision states.

While two honest organizations are cut off from each other, the first references the forker's chain. The accomplice
points to that reference, and supplies its past to the second in 201 ranges that each end in a forked block. One of
the last has the forker's rejection. --control supplies the original ranges.
"""

import hmac

from second_faulty_member import *

RANGE_COUNT, REJECTION = 201, 2


def compute_verdict_tag(disclosure, member):
    document = json.loads(base64.b64decode(disclosure))
    creator, sequence, digest = document["block"].split(":")
    message = b"lace/1/verdict\0" + bytes.fromhex(creator) + int(sequence).to_bytes(8, "big") + bytes.fromhex(digest)
    return hmac.digest(bytes.fromhex(document["terms"]["salt"]), message + member + bytes([REJECTION]), "sha256")


def get_decision_state(node, disclosure):
    return node.call_api("GetDecision", {"proposal": {"disclosure": disclosure}})[1].get("decision", {}).get("state")


with Network(4, is_proxied=True) as network:
    forker, accomplice, (sponsor, victim) = replace_two_members(network)
    request = {"record": {"terms": encode_base64(b"terms")}, "rule": {"parties": [forker.nodes[0].member_name]}}
    require(
        wait_until(lambda: sponsor[0].call_api("Append", {"idempotency_key": "first"})[0] == "ok", 30) is not None,
        "no append succeeds",
    )
    code, proposal = sponsor[0].call_api("RecordProposal", request)
    require(code == "ok", f"RecordProposal: {proposal}")
    require(
        wait_until(lambda: all(has_block(node, proposal["receipt"]["id"]) for node in victim), 30) is not None,
        "the proposal has not spread",
    )

    head_id, originals, replies, end_ids = f"{forker.member.hex()}:0:{forker.network_id.hex()}", [], [], []
    for index in range(RANGE_COUNT):
        body, end = forker.create_body(index == 0), b"\x21"
        if index == RANGE_COUNT - 5:
            end = forker.create_body(flags=0x24) + b"\1" + compute_verdict_tag(proposal["disclosure"], forker.member)
        extended, end_id = sign_range(forker, head_id, [body, end])
        original, head_id = sign_range(forker, head_id, [body])
        originals, end_ids = [*originals, original], [*end_ids, end_id]
        replies.append(original if "--control" in sys.argv else extended)

    network.set_cut(sponsor, victim, True)
    link = MeshLink(forker, sponsor[0])
    link.send_frame(b"".join(bytes([RANGE]) + original for original in originals))
    require(
        wait_until(lambda: all(has_block(node, head_id) for node in sponsor), 30) is not None,
        "the forker's chain is not stored",
    )
    reference_id = append_record(sponsor, references=[head_id])
    require(wait_until(lambda: has_block(sponsor[0], reference_id), 30) is not None, "the reference is not published")
    link.send_frame(bytes([ANCESTOR_REQUEST, 1]) + encode_list([encode_id(reference_id)]) + encode_varint(100))
    replies += link.wait_for_message([ANCESTOR_REPLY], 30)[1][1]
    pointer = (bytes.fromhex(sponsor[0].member), get_sequence(reference_id), get_hash(reference_id))
    pack, _ = sign_range(accomplice, f":0:{forker.network_id.hex()}", [accomplice.create_body(True, [pointer])])

    relay, fetch = open_fetch(accomplice, victim[0], 30)
    relay.send_frame(bytes([PACK]) + encode_varint(fetch[0]) + pack, 2)
    relay.wait_for_message([ANCESTOR_REQUEST], 10)
    relay.send_frame(bytes([ANCESTOR_REPLY]) + encode_varint(fetch[0]) + encode_list(replies), 2)
    wait_until(lambda: all(has_block(node, reference_id) for node in victim), 10)
    relay.close_link()
    next_range, next_id = sign_range(forker, head_id, [forker.create_body()])
    link.send_frame(bytes([RANGE]) + next_range)
    require(
        wait_until(lambda: all(has_block(node, next_id) for node in sponsor), 30) is not None,
        "the forker's next block is not stored",
    )
    record_id = append_record(sponsor, references=[next_id])
    network.set_cut(sponsor, victim, False)

    time.sleep(45)
    is_stalled = not any(has_block(node, record_id) for node in victim)
    branch_counts = [sum(has_block(nodes[0], end_id) for end_id in end_ids) for nodes in (sponsor, victim)]
    states = [get_decision_state(nodes[0], proposal["disclosure"]) for nodes in (sponsor, victim)]
finish_check(
    ["an honest chain stalls"] * is_stalled
    + ["the blocks differ"] * (len(set(branch_counts)) > 1)
    + ["the states differ"] * (len(set(states)) > 1),
    f"after 45 s: forked blocks {branch_counts}, decision states {states}, honest record missing: {is_stalled}",
)
