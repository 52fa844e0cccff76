"""One peer that claims to hold a flood must not make a node store more than the flooder's quota.

In a network of four, the flooder sends 34 ranges of 255 credentials, of which its account pays for 32, and the
other mock answers each HolderQuery with yes. --control answers with no.
"""

from second_faulty_member import *

RANGE_COUNT, PAID_BLOCK_COUNT = 34, 8192


def answer_holder_queries(link):
    while not link.is_closed:
        _, query = link.wait_for_message([HOLDER_QUERY], 1)
        if query is not None:
            flags = [bytes(["--control" not in sys.argv])] * len(query[1])
            link.send_frame(bytes([HOLDER_ANSWER]) + encode_varint(query[0]) + encode_list(flags))


with Network(4) as network:
    flooder, liar, (victim, _) = replace_two_members(network)
    head_id, ranges = f"{flooder.member.hex()}:0:{flooder.network_id.hex()}", []
    for _ in range(RANGE_COUNT):
        encoding, head_id = sign_range(flooder, head_id, [b"\x29" + flooder.credential] * 255)
        ranges.append(encoding)
    lying_link = MeshLink(liar, victim[0])
    start_thread(lambda: answer_holder_queries(lying_link))
    link, fetch = open_fetch(flooder, victim[0], 30)
    link.send_frame(bytes([PACK]) + encode_varint(fetch[0]) + b"".join(ranges), 2)

    def count_blocks():
        return get_sequence((victim[0].get_heads() or {}).get(flooder.member.hex(), ":0:"))

    require(wait_until(lambda: count_blocks() > PAID_BLOCK_COUNT / 2, 60) is not None, "the flood is not stored")
    wait_until(lambda: count_blocks() == RANGE_COUNT * 255, 15)
    count = count_blocks()
finish_check(
    ["the flood exceeds its quota"] * (count > PAID_BLOCK_COUNT + 255),
    f"{count} keys are stored, and the account pays for {PAID_BLOCK_COUNT}",
)
