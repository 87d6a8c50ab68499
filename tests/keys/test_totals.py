import asyncio

from padsum.keys.totals import FILE_NAME, KeyTotals, KeyTotalsFile


async def test_total_survives_a_restart(tmp_path):
    (tmp_path / FILE_NAME).write_bytes(b"\xff damaged")
    for expected_bytes in (0, 500, 1000):
        totals_file = KeyTotalsFile(tmp_path)
        assert totals_file.totals.expired_bytes == expected_bytes
        task = asyncio.create_task(totals_file.run())
        await asyncio.sleep(0)
        totals_file.totals.expired_bytes += 500
        task.cancel()
        await asyncio.wait([task])
    path = tmp_path / FILE_NAME
    path.write_bytes(path.read_bytes().replace(b":1500", b":9500"))
    assert KeyTotalsFile(tmp_path).totals.expired_bytes == 0


def test_file_of_an_earlier_release_keeps_its_expired_key(tmp_path):
    (tmp_path / FILE_NAME).write_text('{"format_version":1,"expired_bytes":700}')
    assert KeyTotalsFile(tmp_path).totals == KeyTotals(expired_bytes=700, unused_bytes=0)
