import pytest

from padsum.keys.wire import KEY_ID_SIZE, DeliveryHeader, DeliveryRequest, encode_delivery_header, get_max_reply_bytes


@pytest.mark.parametrize("link_count", [0, 1, 2, 400])
@pytest.mark.parametrize("peer_id", [0, 128, 2**31])
def test_delivery_fits_the_clients_limit(link_count, peer_id):
    size_bytes = 9000
    header = DeliveryHeader([peer_id] * link_count, bytes(KEY_ID_SIZE * link_count), [899.5] * link_count)
    request = DeliveryRequest(peer_ids=[], round_id=1, size_bytes=size_bytes, nonce=b"nonce")
    body = bytes(size_bytes * link_count) + encode_delivery_header(header, request, b"request")
    assert len(body) <= get_max_reply_bytes(link_count, size_bytes)
