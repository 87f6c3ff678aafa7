"""Orders an upload so that the node sees each attachment beside its message, which may be purged mail."""

import pickle
import re
from collections.abc import Iterable, Iterator, Mapping
from tempfile import SpooledTemporaryFile
from typing import Any

Body = dict[str, Any]

#: Beyond this, the records that are put off wait on disk.
MOST_WAITING_BYTES = 16 << 20
#: The id of an imported message, with which those of its attachments begin.
MESSAGE = re.compile("M-[0-9a-f]{24,}")
#: The names of attributes in letters alone. The node has the exact lists.
FAMILY = re.compile(
    "(prod|production|beg|begin|doc|document|bates|control|number|num|no)*"
    "(family|parent|beg(in)?att|attach(ment)?(beg|range|group|parent)|groupid)(?!.*(date|name|subject)).*"
)
MESSAGE_ID = re.compile(".*(message|msg)id")
NO_PARENT = re.compile(
    "|n|na[nt]?|nil|no|none|null|false|blank|empty|unknown|root|top|self|(no)?parent|standalone"
    "|notapplicable|loose|orphan"
)


def is_placeholder(attribute: str, value: str) -> bool:
    """The likes of `0` and `N/A`. Any word may be a kind of family, but most for a parent are its id."""
    if value != "-1" and re.search("[1-9]", value):
        return False
    return "parent" not in attribute.lower() or bool(
        NO_PARENT.fullmatch(re.sub(r"[\W\d_]", "", value.lower()))
    )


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

    @property
    def matter(self) -> bool:
        return bool(self._attributes)

    def named_by(self, body: Body) -> set[str]:
        """The families and parents that a load file's record names, but for the likes of `0` and `N/A`."""
        cells = ((name, body.get("attributes", {}).get(name)) for name in self._attributes)
        values = ((name, word) for name, it in cells for word in (it if isinstance(it, list) else [it]))
        named = {it for name, it in values if isinstance(it, str) and not is_placeholder(name, it)}
        return set() if exported_family(body["id"]) else named

    def ties(self, body: Body) -> set[str]:
        """Two batches that share one of these must be sent in turn."""
        return {exported_family(body["id"]) or body["id"]} | self.named_by(body)

    def in_order(self, bodies: Iterable[Body]) -> Iterator[Body]:
        """Puts a load file's record off until the end, unless it heads its family or its parent has come.

        Where only a family is named, any later record may be the attached message that holds this one.
        """
        if not self.matter:
            yield from bodies
            return
        heads: set[str] = set()
        #: Where each waiting record lies in the file, which has no name and ends with this process.
        waiting: dict[str, int | Body] = {}
        with SpooledTemporaryFile(MOST_WAITING_BYTES) as file:
            for body in bodies:
                id, named = body["id"], self.named_by(body)
                waiting.pop(id, None)
                cells = body.get("attributes", {}).items()
                parents = self.named_by(
                    {"id": id, "attributes": {n: it for n, it in cells if "parent" in n.lower()}}
                )
                if named - {id} and not parents & heads:
                    try:
                        waiting[id] = file.tell()
                        file.write(pickle.dumps(body))
                    # A value of a local class, such as an enum, can only wait in memory.
                    except (pickle.PicklingError, AttributeError, TypeError):
                        waiting[id] = body
                else:
                    heads.add(id)
                    yield body
            for id in sorted(waiting, key=lambda id: rank({"id": id})):
                if isinstance(place := waiting[id], int):
                    file.seek(place)
                    yield pickle.load(file)
                else:
                    yield place
