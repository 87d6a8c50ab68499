import pytest

from padsum.config.federation import check_new_federation, parse_federation
from padsum.errors import ConfigError
from padsum.protocol.messages import decode_hospital_message, encode_message
from padsum.protocol.stock_reports import build_stock_report, decode_stock_report
from padsum.scheduling.capacity import SharedCapacity, Trunk
from tests.support.keys import start_key_network

TRUNK = {"side_a": [0, 1], "side_b": [10, 11], "bytes_per_s": 20}


async def test_groups_reach_the_coordinators_and_every_hospital_reports_its_own(tmp_path):
    trunks = (Trunk((0, 1), (10, 11), 20),)
    async with start_key_network(tmp_path, site_bytes_per_s=50, trunks=trunks) as network:
        assert network.load_config("coordinator-0").key_capacity == SharedCapacity(50, trunks)
        assert len(await network.create_client(0).draw_pads(1, [5, 11], 600, 30, 30)) == 2
        stock = await network.create_client(11).get_stock([], 30)
        stock = decode_stock_report(decode_hospital_message(encode_message(build_stock_report((), 1, stock))), 0)
        assert stock.group_bytes == {"device of hospital 11": 4400, "trunk 1": 1400}


@pytest.mark.parametrize(
    ("table", "message"),
    [
        ({"key_server_count": 2, "key": {"trunk": [TRUNK]}}, "key servers cannot share a pool"),
        ({"key": {"trunk": [TRUNK | {"side_b": [40]}]}}, r"key.trunk\[0\] has no link"),
        ({"key": {"trunk": TRUNK}}, "double brackets"),
        ({"key": {"site_bytes_per_s": 0}}, "key.site_bytes_per_s = 0"),
    ],
)
def test_invalid_groups_are_refused(table, message):
    with pytest.raises(ConfigError, match=message):
        check_new_federation(parse_federation({"hospital_count": 40} | table, "federation.toml"))
