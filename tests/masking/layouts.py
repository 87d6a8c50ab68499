"""Schemes and skip lists for the masking tests."""

from padsum.masking.field import Field
from padsum.masking.graph import GraphScheme
from padsum.masking.segments import VectorFormat
from padsum.masking.striped import StripedScheme

SMALL_FIELD = Field(101)


def create_striped(holder_ids, threshold, spare_count, skip_limit=0, vector_length=None, field=SMALL_FIELD):
    """By default each stripe has one symbol."""
    stripe_count = len(holder_ids) - spare_count - threshold - skip_limit
    return StripedScheme(
        VectorFormat(field, vector_length or stripe_count), threshold, holder_ids, spare_count, skip_limit
    )


def create_graph(hospital_count, threshold, reach=None, vector_length=1, field=SMALL_FIELD):
    """Join each hospital to the next `reach` on a ring. The default is the complete graph."""
    ids = range(hospital_count)
    if reach is None:
        recipients = {sender_id: ids[sender_id + 1 :] for sender_id in ids}
    else:
        recipients = {sender_id: [(sender_id + step + 1) % len(ids) for step in range(reach)] for sender_id in ids}
    return GraphScheme(VectorFormat(field, vector_length), threshold, ids, recipients)


def draw_subset(rng, ids, size):
    return sorted(rng.choice(list(ids), size, replace=False).tolist())


def draw_skips(rng, scheme, sender_ids, full_degree_ids, limit):
    """Let every sender outside `full_degree_ids` skip from 1 to `limit` random links."""
    skips = dict.fromkeys(sender_ids, ())
    for sender_id in sorted(skips.keys() - set(full_degree_ids)) if limit else ():
        peer_ids = scheme.get_recipient_ids(sender_id, ())
        skips[sender_id] = tuple(draw_subset(rng, peer_ids, min(len(peer_ids), rng.integers(1, limit + 1))))
    return skips


def find_groups(scheme, skips_by_participant):
    """Return the groups that an honest leader names, or none if it finds none."""
    return (isinstance(scheme, StripedScheme) and scheme.spanning_rule.find_groups(skips_by_participant)) or ()
