"""Remembers the rows of a load file that later batches may be attached to, since the node sees only one."""

import re
from collections.abc import Iterator

from ._families import MESSAGE_ID, Body, Families, exported_family

#: The node looks at no more holders of one record.
MOST_HOLDERS = 100
MEMBERS_PER_TRIAL = 500


class EarlierRows:
    """Of each row it keeps only what names its family, its message and its `scope`."""

    def __init__(self, families: Families, scope: str | None) -> None:
        self._families, self._scope = families, scope
        self._rows: dict[str, Body] = {}
        #: The ids of the rows with a Message-ID, by the families that they name.
        self._messages: dict[str, list[str]] = {}
        #: The rows that may keep another out: messages, and those that were kept out themselves.
        self._telling: set[str] = set()

    def add(self, body: Body, is_kept_out: bool = False) -> None:
        id, named = body["id"], self._families.named_by(body)
        # A message whose own cell is empty heads the family that has its id.
        may_head = self._families.matter and not exported_family(id)
        if not (may_head or is_kept_out):
            return
        cells = {name: it for name, it in body.get("attributes", {}).items() if it}
        ids = {name for name in cells if MESSAGE_ID.fullmatch(re.sub("[^a-z]", "", name.lower()))}
        if not (named or ids or is_kept_out):
            return
        ties = {it for it in cells if self._families.named_by({"id": id, "attributes": {it: cells[it]}})}
        kept = ids | ties | {self._scope}
        attributes = {name: it for name, it in body.get("attributes", {}).items() if name in kept}
        self._rows[id] = {"id": id, "attributes": attributes}
        if ids or is_kept_out:
            self._telling.add(id)
        for family in named if ids else ():
            messages = self._messages.setdefault(family, [])
            if len(messages) < MOST_HOLDERS and id not in messages:
                messages.append(id)

    def trials(self, batch: list[Body]) -> Iterator[tuple[list[Body], list[Body]]]:
        """The records that may be attached to a message of another batch, and the rows that lead to it."""
        ids = {body["id"] for body in batch}
        members = [body for body in batch if (self._holders(body).keys() - ids) & self._telling]
        for start in range(0, len(members), MEMBERS_PER_TRIAL):
            some = members[start : start + MEMBERS_PER_TRIAL]
            rows = {id: row for body in some for id, row in self._holders(body).items()}
            own = {body["id"] for body in some}
            yield some, [row for id, row in rows.items() if id not in own]

    def _holders(self, body: Body) -> dict[str, Body]:
        holders: dict[str, Body] = {}
        rows = [body]
        while rows and len(holders) < MOST_HOLDERS:
            for family in self._families.named_by(rows.pop()):
                for id in [family, *self._messages.get(family, ())]:
                    if id in self._rows and id not in holders:
                        holders[id] = self._rows[id]
                        rows.append(holders[id])
        return holders
