import pytest

from padsum.key_server import copies
from padsum.key_server.copies import Copy, CopyStore, Draw


def add_copy(store, key_id, void_at=10, expires_at=20):
    draw = Draw(sender_id=0, round_id=1, void_at=void_at, key_ids=[key_id], held_count=1)
    material = bytearray(b"\xff" * 100)
    store.add_copies(draw, [Copy(draw, 1, expires_at, material)])
    return material


@pytest.mark.parametrize(
    "void_copy",
    [
        lambda store: store.void_overdue(10),
        lambda store: store.void_rounds(0, [1]),
        lambda store: store.void_nonmembers({0}),
        lambda store: store.void_nonmembers({1}),
    ],
)
def test_voiding_zeroes_the_copy_and_frees_the_senders_capacity(void_copy, monkeypatch):
    monkeypatch.setattr(copies, "MAX_HELD_BYTES_PER_SENDER", 500)
    store = CopyStore()
    material = add_copy(store, b"key")
    assert store.void_overdue(9) == 0
    assert not store.has_capacity(0, 1, 100)
    assert store.has_capacity(1, 1, 100)
    void_copy(store)
    assert (len(store), any(material), store.has_capacity(0, 1, 100)) == (0, False, True)


def test_copy_is_not_found_from_its_expiry_on():
    store = CopyStore()
    add_copy(store, b"key", expires_at=5)
    assert store.find_copy(b"key", 4.9) is not None
    assert store.find_copy(b"key", 5) is None
