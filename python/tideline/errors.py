"""One exception for each error code of the API, and three for what only the client can see."""

from collections.abc import Sequence
from typing import TYPE_CHECKING, ClassVar

if TYPE_CHECKING:
    from .results import Uploaded


class Error(Exception):
    """The base of them all. `shards` and `ids` are those at fault, if any are."""

    code: ClassVar[str] = "unknown"
    retryable: ClassVar[bool] = False

    def __init__(self, message: str, shards: Sequence[int] = (), ids: Sequence[str] = ()) -> None:
        super().__init__(message)
        self.shards = tuple(shards)
        self.ids = list(ids)


class InvalidRequest(Error):
    code = "invalid_request"


class Unauthorized(Error):
    code = "unauthorized"


class Forbidden(Error):
    code = "forbidden"


class NotFound(Error):
    code = "not_found"


class Conflict(Error):
    """After a write with `if_unchanged_since`, `ids` are the documents that had changed.

    After the purge of a scope, they are those that also have a version outside it.
    """

    code = "conflict"


class NotAllUploaded(Conflict):
    """An upload has left out the records in `ids`. `uploaded` says why, and what became of the rest."""

    uploaded: "Uploaded"


class Closed(Error):
    """The collection is closed, or is being closed or opened."""

    code = "closed"


class ReadOnly(Error):
    """The collection follows another site."""

    code = "read_only"


class SnapshotPurged(Error):
    code = "snapshot_purged"


class TooLarge(Error):
    code = "too_large"


class CorruptData(Error):
    code = "corrupt_data"


class Overloaded(Error):
    code, retryable = "overloaded", True


class ShardUnavailable(Error):
    code, retryable = "shard_unavailable", True


class ShardRejoining(Error):
    code, retryable = "shard_rejoining", True


class NoQuorum(Error):
    code, retryable = "no_quorum", True


class ModelUnavailable(Error):
    """The endpoint of the collection's embedding model is down or slow."""

    code, retryable = "model_unavailable", True


class OutcomeUnknown(Error):
    """The change may have taken effect. A write can be sent again with `idempotency_key`."""

    code, retryable = "outcome_unknown", True
    idempotency_key: str | None = None


class Incomplete(Error):
    code, retryable = "incomplete", True


class DiskFull(Error):
    code, retryable = "disk_full", True


class MemoryFull(Error):
    code, retryable = "memory_full", True


class NotSent(Error):
    """No node could be reached, so the request had no effect."""

    code, retryable = "not_sent", True


class NoAnswer(Error):
    """The request was sent, but no whole answer came from a node."""

    code, retryable = "no_answer", True


BY_CODE: dict[str, type[Error]] = {kind.code: kind for kind in Error.__subclasses__()}
