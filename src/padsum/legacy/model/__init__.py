"""Model formats 1 to 5. A round log stores their aggregates and digests, so their rounds are replayed bit for bit.

No hospital contributes to such a model. Only `upgrade` follows the live format; every other module is frozen.
"""
