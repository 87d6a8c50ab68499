import asyncio

from padsum.keys.expiry_total import FILE_NAME, ExpiryTotal


async def test_total_survives_a_restart(tmp_path):
    (tmp_path / FILE_NAME).write_bytes(b"\xff damaged")
    for expected_bytes in (0, 500, 1000):
        total = ExpiryTotal(tmp_path)
        assert total.expired_bytes == expected_bytes
        task = asyncio.create_task(total.run())
        await asyncio.sleep(0)
        total.expired_bytes += 500
        task.cancel()
        await asyncio.wait([task])
    path = tmp_path / FILE_NAME
    path.write_bytes(path.read_bytes().replace(b":1500", b":9500"))
    assert ExpiryTotal(tmp_path).expired_bytes == 0
