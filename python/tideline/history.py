"""A document's history."""

from collections.abc import Mapping
from dataclasses import dataclass
from datetime import datetime
from typing import Any, Literal, Self


@dataclass(frozen=True)
class Change:
    """What one write did to a document. Writes of release 0.6 and earlier have no `at`, `by` or `user`."""

    snapshot: int
    kind: Literal["upsert", "patch", "delete", "purge", "reveal"]
    at: datetime | None
    #: The name of the API key, or `sso:` and the subject of a token.
    by: str | None
    user: str | None
    #: The old and the new value of each attribute that changed. `None` is no value.
    attributes: dict[str, tuple[Any, Any]]
    text_changed: bool

    @classmethod
    def from_json(cls, body: Mapping[str, Any]) -> Self:
        author = body.get("author", {})
        return cls(
            snapshot=body["snapshot"],
            kind=body["kind"],
            at=datetime.fromisoformat(author["at"]) if author else None,
            by=author.get("by"),
            user=author.get("user"),
            attributes={name: (it["from"], it["to"]) for name, it in body["attributes"].items()},
            text_changed=body["text_changed"],
        )
