"""One round's arithmetic, from key bytes to the sum, without messages."""

import numpy as np

from padsum.masking.checksum import ChecksumContext
from padsum.masking.coder import MaskedSum, RoundCoder
from padsum.masking.pad import Pad, consume_pads, get_pad_size
from padsum.masking.segments import get_pad_format
from tests.masking.layouts import find_groups


class MaskedRound:
    """Every hospital in `skips` uploads. Two partial sums are merged, as if separate workers had added the uploads."""

    def __init__(self, rng, scheme, updates, skips):
        self.coder = RoundCoder(scheme, ChecksumContext(rng.bytes(32), 1, int(np.abs(updates).max())))
        self.payloads, self.pad_tags = {}, {}
        self._scheme, self._skips, self._materials, self._retained = scheme, skips, {}, {}
        self._pad_format = get_pad_format(scheme.segments)
        partial_sums = MaskedSum(self.coder), MaskedSum(self.coder)
        for key, skipped_ids in skips.items():
            links = [(key, peer_id) for peer_id in scheme.get_recipient_ids(key, skipped_ids)]
            self._materials |= {link: rng.bytes(get_pad_size(self._pad_format)) for link in links}
            pads = self._consume_pads(links)
            self.pad_tags[key] = self.coder.compute_tags(pads)
            self.payloads[key], self._retained[key] = self.coder.mask_update(key, updates[key], pads, skipped_ids)
            partial_sums[key % 2].add_upload(key, skipped_ids, self.pad_tags[key], self.payloads[key])
        self.masked_sum = partial_sums[0]
        self.masked_sum.merge_partial_sum(partial_sums[1].encode())

    def compute_response(self, holder_id, participant_ids):
        sender_ids = self._scheme.get_sender_ids(holder_id, self._select_skips(participant_ids))
        pads = list(zip(*self._consume_pads((sender_id, holder_id) for sender_id in sender_ids), strict=True))
        return self.coder.compute_response(holder_id, participant_ids, pads, self._retained.get(holder_id))

    def compute_response_tags(self, participant_ids):
        return self.coder.compute_response_tags(self._select_skips(participant_ids), self.pad_tags)

    def decode_sum(self, participant_ids, responder_ids):
        for key in self._skips.keys() - set(participant_ids):
            self.masked_sum.remove_upload(key, self._skips[key], self.payloads[key])
        listed_skips = self._select_skips(participant_ids)
        self._scheme.check_participants(listed_skips, find_groups(self._scheme, listed_skips))
        response_tags = self.compute_response_tags(participant_ids)
        responses = {
            key: self.coder.decode_responses({key: self.compute_response(key, participant_ids)}, response_tags)[key]
            for key in responder_ids
        }
        return self.coder.decode_sum(self.masked_sum.encode(), participant_ids, responses)[0]

    def _select_skips(self, participant_ids):
        return {sender_id: self._skips[sender_id] for sender_id in participant_ids}

    def _consume_pads(self, links):
        return consume_pads([Pad(b"", bytearray(self._materials[link]), 1.0) for link in links], self._pad_format, 0.0)
