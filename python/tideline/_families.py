"""Orders an upload so that the node sees each attachment beside its message, which may be purged mail."""

import re
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

Body = dict[str, Any]

#: The id of an imported message, with which those of its attachments begin.
MESSAGE = re.compile("M-[0-9a-f]{24,}")
#: The names of attributes in letters alone. The node has the exact lists.
FAMILY = re.compile(
    "(prod|production|beg|begin|doc|document|bates|control|number|num|no)*"
    "(family|parent|beg(in)?att|attach(ment)?(beg|range|group|parent)|groupid)(?!.*(date|name|subject)).*"
)
MESSAGE_ID = re.compile(".*(message|msg)id")


def rank(body: Body) -> tuple[str, int, str]:
    """Sorts the members of each exported family as the node needs them."""
    id = str(body["id"])
    return exported_family(id) or "", len(id), id


def exported_family(id: str) -> str | None:
    message = MESSAGE.match(str(id))
    return message[0] if message else None


class Families:
    """Those of a load file matter only in a collection that has had a purge, and has Message-IDs."""

    def __init__(self, described: Mapping[str, Any]) -> None:
        kinds = described["attributes"] if described.get("last_purge") else {}
        letters = {name: re.sub("[^a-z]", "", name.lower()) for name in kinds}
        has_message_ids = any(MESSAGE_ID.fullmatch(it) for it in letters.values())
        names = [
            name for name in kinds if kinds[name].startswith("keyword") and FAMILY.fullmatch(letters[name])
        ]
        self._attributes = names if has_message_ids else []

    def named_by(self, body: Body) -> set[str]:
        """The families and parents that a load file's record names, but for the likes of `0` and `N/A`."""
        cells = (body.get("attributes", {}).get(name) for name in self._attributes)
        values = (word for it in cells for word in (it if isinstance(it, list) else [it]))
        named = {it for it in values if isinstance(it, str) and re.search("[1-9]", it)}
        return set() if exported_family(body["id"]) else named

    def ties(self, body: Body) -> set[str]:
        """Two batches that share one of these must be sent in turn."""
        return {exported_family(body["id"]) or body["id"]} | self.named_by(body)

    def in_order(self, bodies: Iterable[Body]) -> Iterator[Body]:
        """Puts a load file's record off until the head of its family has come, or else until the end."""
        if not self._attributes:
            yield from bodies
            return
        heads: set[str] = set()
        waiting: dict[str, Body] = {}
        for body in bodies:
            id, named = body["id"], self.named_by(body)
            waiting.pop(id, None)
            if named - {id} and not named & heads:
                waiting[id] = body
            else:
                heads.add(id)
                yield body
        yield from sorted(waiting.values(), key=rank)
