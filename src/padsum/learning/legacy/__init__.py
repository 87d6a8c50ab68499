"""Models of earlier formats. A round log stores their aggregates and digests, so their rounds are replayed bit for bit.

No hospital contributes to such a model. `GlobalModel.update_job` turns it into the current format.
"""
