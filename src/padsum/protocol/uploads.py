"""The masked uploads of one round that have arrived at one process: an aggregator or the leader."""

from collections.abc import Collection, Set

from padsum.masking.coder import MaskedSum, RoundCoder
from padsum.protocol.round_messages import Upload


class RoundUploads:
    """Uploads are added as they arrive, and kept, so that the sum can follow any later choice of senders."""

    def __init__(self, coder: RoundCoder) -> None:
        self._masked_sum = MaskedSum(coder)
        # Decoded symbols can take twice the memory of a payload, and are needed again only for unlisted senders.
        self._uploads: dict[int, Upload] = {}
        self._summed_ids: set[int] = set()

    @property
    def sender_ids(self) -> Set[int]:
        return self._uploads.keys()

    def add_upload(self, upload: Upload) -> bool:
        """Return whether `upload` is its sender's first, or identical to that. Its manifest must have been verified.

        Raise FieldError or TagError, and add nothing, if the payload is malformed or has wrong symbols.
        """
        if (sender_id := upload.manifest.sender_id) not in self._uploads:
            self._add_term(upload)
            self._uploads[sender_id] = upload
        return self._uploads[sender_id] == upload

    def get_partial_sum(self, sender_ids: Collection[int]) -> bytes:
        """Return the encoded sum of exactly these senders, all of which must have an upload here."""
        for sender_id in self._summed_ids.difference(sender_ids):
            upload = self._uploads[sender_id]
            self._masked_sum.remove_upload(sender_id, upload.manifest.skipped_ids, upload.payload)
            self._summed_ids.remove(sender_id)
        for sender_id in set(sender_ids) - self._summed_ids:
            self._add_term(self._uploads[sender_id])
        return self._masked_sum.encode()

    def _add_term(self, upload: Upload) -> None:
        manifest = upload.manifest
        self._masked_sum.add_upload(manifest.sender_id, manifest.skipped_ids, manifest.tags, upload.payload)
        self._summed_ids.add(manifest.sender_id)
