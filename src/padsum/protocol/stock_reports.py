"""Converts between a hospital's view of its links and the StockReport message."""

import numpy as np
from msgspec import UNSET

from padsum.protocol.errors import ProtocolError
from padsum.protocol.messages import StockReport
from padsum.scheduling.network import Floats, Mask
from padsum.scheduling.stock import LinkStock

_VALUE_TYPE = np.dtype("<f4")
# Most reports of a federation with hubs have no link.
_NO_VALUES = np.zeros(0)
# An advisory value with one bit per link, in hexadecimal.
_LOWER_BOUNDS_KEY = "rate_lower_bounds"


def build_stock_report(drawn_round_ids: tuple[int, ...], roster_version: int, stock: LinkStock) -> StockReport:
    stock_data, rate_data, outgoing_data = (
        b"" if values is None else np.asarray(values, _VALUE_TYPE).tobytes()
        for values in (stock.stock_bytes, stock.rates, stock.outgoing_bytes)
    )
    bound_bits = b"" if stock.is_lower_bound is None else np.packbits(stock.is_lower_bound).tobytes()
    return StockReport(
        drawn_round_ids,
        roster_version,
        stock_data,
        rate_data,
        stock.expired_bytes,
        stock.failed_peer_ids,
        outgoing_data,
        stock.discarded_bytes,
        stock.buffered_bytes,
        dict(stock.group_bytes),
        stock.draw_limit_bytes_per_s,
        dict(stock.latencies_s),
        advisory={_LOWER_BOUNDS_KEY: bound_bits.hex()} if any(bound_bits) else UNSET,
    )


def decode_stock_report(report: StockReport, link_count: int) -> LinkStock:
    stock = LinkStock(
        _NO_VALUES,
        _NO_VALUES,
        report.expired_bytes,
        report.failed_peer_ids,
        group_bytes=report.group_bytes,
        draw_limit_bytes_per_s=report.draw_limit_bytes_per_s,
        latencies_s=report.latencies_s,
    )
    if not (link_count or report.stock_bytes or report.rates_bytes_per_s):
        return stock
    stock_bytes, rates = (_decode_values(data, link_count) for data in (report.stock_bytes, report.rates_bytes_per_s))
    if not all((np.isfinite(values) & (values >= 0)).all() for values in (stock_bytes, rates)):
        raise ProtocolError("the stock report has a negative or non-finite value")
    outgoing_bytes = _decode_values(report.outgoing_bytes, link_count) if report.outgoing_bytes else None
    is_bound = _decode_lower_bounds(report, link_count)
    return stock._replace(stock_bytes=stock_bytes, rates=rates, outgoing_bytes=outgoing_bytes, is_lower_bound=is_bound)


def _decode_lower_bounds(report: StockReport, link_count: int) -> Mask | None:
    if not report.advisory or not isinstance(text := report.advisory.get(_LOWER_BOUNDS_KEY), str):
        return None
    try:
        bits = np.frombuffer(bytes.fromhex(text), np.uint8)
    except ValueError:
        return None
    return np.unpackbits(bits, count=link_count) > 0 if len(bits) else None


def _decode_values(data: bytes, link_count: int) -> Floats:
    if len(data) != link_count * _VALUE_TYPE.itemsize:
        raise ProtocolError(f"the stock report does not have link_count={link_count} values")
    # Converting a signalling NaN would warn.
    with np.errstate(invalid="ignore"):
        return np.frombuffer(data, _VALUE_TYPE).astype(np.float64)
