import contextlib
import errno
import os

import msgspec
import pytest

from padsum.errors import PadsumError
from padsum.storage import (
    append_durably,
    create_directory,
    decode_with_checksum,
    encode_with_checksum,
    lock_directory,
    rewrite_durably,
    write_durably,
    write_verifiable_files,
)


def test_checksummed_file_keeps_the_bytes_of_a_raw_value():
    # msgspec gives a struct with 16 or more fields this long header, however many of them are unset.
    value = {"body": msgspec.Raw(b"\xde\x00\x01\xa1a\x01")}
    content = encode_with_checksum(value, msgspec.msgpack)
    assert decode_with_checksum(content, dict[str, msgspec.Raw], msgspec.msgpack) == value


def test_failed_write_keeps_the_old_content_and_no_temporary_file(tmp_path, monkeypatch):
    def fail_fsync(descriptor):
        raise OSError("the disk is full")

    path = tmp_path / "state"
    write_durably(path, b"old")
    monkeypatch.setattr(os, "fsync", fail_fsync)
    with pytest.raises(OSError, match="full"):
        write_durably(path, b"new")
    assert {item.name: item.read_bytes() for item in tmp_path.iterdir()} == {"state": b"old"}
    assert path.stat().st_mode & 0o777 == 0o600


def test_append_replaces_the_tail_and_refuses_a_short_file(tmp_path):
    path = tmp_path / "log"
    write_durably(path, b"header, torn record")
    append_durably(path, 6, b"+new")
    assert path.read_bytes() == b"header+new"
    with pytest.raises(OSError, match="size_bytes=10; expected at least 11"):
        append_durably(path, 11, b"gap")
    assert path.read_bytes() == b"header+new"


def test_lock_is_exclusive_and_removes_the_files_of_a_crashed_write(tmp_path):
    (tmp_path / ".crashed.tmp").touch()
    with lock_directory(tmp_path):
        assert not list(tmp_path.iterdir())
        (tmp_path / ".in-progress.tmp").touch()
        with pytest.raises(PadsumError, match="in use"), lock_directory(tmp_path):
            pass
        assert (tmp_path / ".in-progress.tmp").exists()
    with lock_directory(tmp_path):
        assert not list(tmp_path.iterdir())


def test_verifiable_files_are_private_and_replace_torn_ones(tmp_path):
    (tmp_path / "torn").write_bytes(b"a longer, incomplete copy")
    files = {tmp_path / "new": b"new", tmp_path / "empty": b"", tmp_path / "torn": b"whole"}
    write_verifiable_files(files)
    assert {path: path.read_bytes() for path in tmp_path.iterdir()} == files
    assert {path.stat().st_mode & 0o777 for path in files} == {0o600}


@pytest.mark.parametrize("failing_name", [None, "fdatasync", "link", "replace", "fsync"])
def test_rewritten_file_is_whole_after_a_failure_at_any_step(tmp_path, monkeypatch, failing_name):
    def fail(*arguments):
        raise OSError("the disk has failed")

    path, contents = tmp_path / "state", [bytes([size]) * size for size in (90, 80, 70, 9, 100, 1, 50)]
    for index, content in enumerate(contents):
        with monkeypatch.context() as patch, contextlib.suppress(OSError):
            if failing_name and index == 3:
                patch.setattr(os, failing_name, fail)
            rewrite_durably(path, content)
        is_lost = index == 3 and failing_name in ("fdatasync", "replace")
        assert path.read_bytes() == contents[index - is_lost]
        assert (path.stat().st_nlink, path.stat().st_mode & 0o777) == (
            1 + (is_lost and failing_name == "replace"),
            0o600,
        )
    with lock_directory(tmp_path):
        assert list(tmp_path.iterdir()) == [path]


class StoredState(msgspec.Struct):
    costs: dict[int, float]
    digest: bytes
    name: str = ""


@pytest.mark.parametrize("codec", [msgspec.json, msgspec.msgpack])
def test_no_flipped_bit_changes_a_value_with_a_checksum(codec):
    state = StoredState({1: 0.04, 7: 1e-9}, b"\x00\xffdigest", "first")
    data = encode_with_checksum(state, codec)
    assert decode_with_checksum(data, StoredState, codec) == state
    for index in range(8 * len(data)):
        damaged = bytearray(data)
        damaged[index // 8] ^= 1 << index % 8
        with contextlib.suppress(msgspec.DecodeError):
            assert decode_with_checksum(bytes(damaged), StoredState, codec) == state


@pytest.mark.parametrize("codec", [msgspec.json, msgspec.msgpack])
def test_files_with_and_without_a_checksum_open_in_both_readers(codec):
    state = StoredState({1: 0.5}, b"digest")
    assert decode_with_checksum(codec.encode(state), StoredState, codec) == state
    assert codec.decode(encode_with_checksum(state, codec), type=StoredState) == state


@pytest.mark.parametrize("relative_path", ["blobs", "blobs/f7"])
def test_directory_of_a_killed_process_is_synced_once(tmp_path, monkeypatch, relative_path):
    (tmp_path / "blobs").mkdir()
    synced_directories = []
    monkeypatch.setattr("padsum.storage.sync_directory", synced_directories.append)
    for _ in range(2):
        create_directory(tmp_path / relative_path)
    assert synced_directories.count(tmp_path) == 1


def test_failed_sync_of_an_existing_directory_is_repeated(tmp_path, monkeypatch):
    def fail_sync(directory):
        raise OSError(errno.EIO, "Input/output error")

    monkeypatch.setattr("padsum.storage.sync_directory", fail_sync)
    for _ in range(2):
        with pytest.raises(OSError, match="Input/output"):
            create_directory(tmp_path)
    assert tmp_path.is_dir()


@pytest.mark.parametrize("error_number", [errno.EACCES, errno.EINVAL, errno.EROFS])
def test_existing_directory_is_usable_in_a_parent_that_cannot_be_synced(tmp_path, monkeypatch, error_number):
    def sync_own_directory(directory):
        if directory != tmp_path:
            raise OSError(error_number, os.strerror(error_number))

    monkeypatch.setattr("padsum.storage.sync_directory", sync_own_directory)
    create_directory(tmp_path / "data")
    assert (tmp_path / "data").is_dir()
