"""Sends the batches of one upload, and accounts for every record. The node decides which are written."""

import logging
from collections import Counter, deque
from collections.abc import Awaitable, Callable, Iterable, Mapping
from contextlib import suppress
from itertools import groupby
from typing import Any

from ._documents import batches as in_batches
from ._earlier_rows import EarlierRows
from ._families import Body, Families, exported_family, rank
from ._io import Io, Task
from .errors import Conflict, NotAllUploaded
from .results import Uploaded

#: The lists of a load's answer that hold only ids.
PLAIN_OUTCOMES = ("inserted", "replaced", "unchanged", "deleted", "purged")
MOST_NAMED = 10
IDS_PER_LOAD = 1000
#: While the nodes work on these, the next batch is encoded.
MOST_BATCHES_IN_FLIGHT = 4

log = logging.getLogger("tideline")


class Upload:
    """`change(route, body)` sends a change. No record may change its id's value of the attribute `scope`."""

    def __init__(
        self,
        io: Io,
        change: Callable[[str, Body], Awaitable[Any]],
        options: Mapping[str, Any],
        snapshot: int,
        scope: str | None,
        families: Families,
    ) -> None:
        self._io, self._scope, self._families = io, scope, families
        self._change, self._options = change, options
        # Batches may be sent by several threads. They have no id in common, and each step below is atomic.
        self._snapshots = {snapshot}
        #: What became of the last record of each id, and at which snapshot.
        self._outcomes: dict[str, tuple[str, int]] = {}
        self._different: dict[str, list[str]] = {}
        self._overruled: dict[str, list[str]] = {}
        self._unembedded: dict[str, str] = {}
        #: Why each id counts as mail that was purged under another.
        self._purged_copies: dict[str, str] = {}
        self._earlier = EarlierRows(families, scope)
        #: The exported attachments that came before another member of their families.
        self._early: dict[str, Body] = {}
        self._blank: set[str] = set()
        #: The ids that came again without a vector.
        self._repeated: set[str] = set()

    async def send_all(self, batches: Iterable[list[Body]]) -> None:
        """Batches that share an id or a family are sent in turn. So is the first, which shows most errors."""
        in_flight: deque[tuple[set[str], Task[None]]] = deque()

        async def finish_oldest() -> None:
            await in_flight[0][1]
            in_flight.popleft()

        try:
            for number, batch in enumerate(batches):
                ids = {tie for body in batch for tie in self._families.ties(body)}
                while len(in_flight) == MOST_BATCHES_IN_FLIGHT or any(ids & sent for sent, _ in in_flight):
                    await finish_oldest()
                # A model is slower than all else, so more batches would only queue for it.
                if number == 0 or self._options["embed"]:
                    await self._send(batch)
                else:
                    in_flight.append((ids, self._io.start(self._send(batch))))
            while in_flight:
                await finish_oldest()
        except Exception:
            # No batch may arrive after what the caller writes next. Only an interrupt doesn't wait.
            for _, task in in_flight:
                with suppress(Exception):
                    await task
            raise
        finally:
            for _, task in in_flight:
                task.cancel()
        early = sorted(self._early.values(), key=rank)
        for batch in in_batches(early, IDS_PER_LOAD):
            await self._send(batch)
        if self._options["embed"]:
            await self._embed_repeated()

    async def _send(self, batch: list[Body]) -> None:
        for body in batch:
            is_known = body["id"] in self._outcomes or body["id"] in self._different
            is_bare = not body.keys() & {"vector", "passages"}
            (self._repeated.add if is_known and is_bare else self._repeated.discard)(body["id"])
            self._different.pop(body["id"], None)
            self._overruled.pop(body["id"], None)
            self._unembedded.pop(body["id"], None)
            self._purged_copies.pop(body["id"], None)
            self._early.pop(body["id"], None)
            (self._blank.discard if str(body.get("text", "")).strip() else self._blank.add)(body["id"])
            self._earlier.add(body)
        rewritten = await self._rewrite_own(batch)
        rest = await self._without_purged([body for body in batch if body["id"] not in rewritten])
        while rest:
            answer = await self._change("load", {"documents": rest, **self._options})
            overruled = {it["id"]: it["fields"] for it in answer["overruled"]}
            self._overruled |= overruled
            self._note(overruled, "overruled", answer["snapshot"])
            for outcome in PLAIN_OUTCOMES:
                self._note(answer[outcome], outcome, answer["snapshot"])
            self._different |= {it["id"]: it["fields"] for it in answer["different"]}
            self._unembedded |= {it["id"]: it["reason"] for it in answer["unembedded"]}
            self._purged_copies |= {it["id"]: it["reason"] for it in answer.get("purged_copies", ())}
            for body in rest:
                reason = self._purged_copies.get(body["id"])
                if reason == "changed":
                    self._early[body["id"]] = body
                elif reason == "message_id" and not exported_family(body["id"]):
                    self._earlier.add(body, is_kept_out=True)
            pending = set(answer["pending"])
            rest = [body for body in rest if body["id"] in pending]

    async def _without_purged(self, batch: list[Body]) -> list[Body]:
        """Leaves out what the node would if it also saw the messages that earlier batches had."""
        reasons: dict[str, str] = {}
        for members, rows in self._earlier.trials(batch):
            trial = {"documents": rows + members, "bring_back": self._options["bring_back"], "dry_run": True}
            answer = await self._change("load", trial)
            copies = {it["id"]: it["reason"] for it in answer.get("purged_copies", ())}
            for body in members:
                if body["id"] in copies:
                    reasons[body["id"]] = copies[body["id"]]
                    self._earlier.add(body, is_kept_out=True)
        self._purged_copies |= reasons
        self._note(reasons, "purged", max(self._snapshots))
        return [body for body in batch if body["id"] not in reasons]

    def outcome(self) -> Uploaded:
        named = dict.fromkeys([*self._different, *self._unembedded, *self._kept_out("changed", "forwarded")])
        counts = Counter(outcome for id, (outcome, _) in self._outcomes.items() if id not in named)
        uploaded = Uploaded(max(self._snapshots))
        uploaded.inserted, uploaded.replaced = counts["inserted"], counts["replaced"]
        uploaded.unchanged, uploaded.removed = counts["unchanged"], counts["deleted"] + counts["purged"]
        uploaded.different, uploaded.unembedded = self._different, self._unembedded
        uploaded.overruled, uploaded.without_text = self._overruled, len(self._blank)
        if self._overruled:
            log.warning("patches overruled values of %d records: see `overruled`", len(self._overruled))
        if uploaded.unchanged or uploaded.removed:
            told = "upload skipped %d records that were already there, and %d that had been deleted or purged"
            log.warning(told, uploaded.unchanged, uploaded.removed)
        if alike := self._kept_out("message_id"):
            log.warning(
                "these have the Message-ID, or the sender, date and length, of purged mail: %s", alike
            )
        if named:
            failure = NotAllUploaded(self._complaint(), ids=list(named))
            failure.uploaded = uploaded
            raise failure
        return uploaded

    async def _rewrite_own(self, batch: list[Body]) -> set[str]:
        """Writes the records whose ids this upload has inserted, and returns those ids.

        Only an iterator gives such records, since it can't be searched for repeats beforehand. One whose
        document has changed since is left to the load, which reports it. So is one whose document may
        have been brought back with its tags.
        """
        if self._options["bring_back"]:
            return set()

        def outcome(body: Body) -> tuple[str, int]:
            return self._outcomes.get(body["id"], ("", 0))

        rewritten: set[str] = set()
        own = sorted((body for body in batch if outcome(body)[0] == "inserted"), key=outcome)
        for (_, inserted_at), bodies in [(key, list(group)) for key, group in groupby(own, outcome)]:
            while bodies:
                try:
                    answer = await self._change(
                        "write", {"upsert": bodies, "if_unchanged_since": inserted_at}
                    )
                except Conflict as conflict:
                    if not conflict.ids:
                        raise
                    bodies = [body for body in bodies if body["id"] not in conflict.ids]
                else:
                    rewritten.update(ids := [body["id"] for body in bodies])
                    self._note(ids, "inserted", answer["snapshot"])
                    break
        return rewritten

    async def _embed_repeated(self) -> None:
        """A plain write embeds nothing, so a load gives the rewritten documents their vectors.

        It comes last, since a later rewrite couldn't tell it from a colleague's change. It covers the ones
        that are unchanged, since an earlier upload may have ended before it.
        """
        ids = sorted(self._repeated & self._outcomes.keys() - self._different.keys())
        ids = [id for id in ids if self._outcomes[id][0] in ("inserted", "unchanged")]
        while bodies := [{"id": id} for id in ids[:IDS_PER_LOAD]]:
            answer = await self._change("load", {"documents": bodies, "replace": True})
            self._snapshots.add(answer["snapshot"])
            self._unembedded |= {it["id"]: it["reason"] for it in answer["unembedded"]}
            ids[:IDS_PER_LOAD] = answer["pending"]

    def _note(self, ids: Iterable[str], outcome: str, snapshot: int) -> None:
        self._outcomes |= dict.fromkeys(ids, (outcome, snapshot))
        self._snapshots.add(snapshot)

    def _kept_out(self, *reasons: str) -> list[str]:
        return [id for id, it in self._purged_copies.items() if it in reasons]

    def _complaint(self) -> str:
        taken = {
            id for id, it in self._different.items() if self._scope and f"attributes.{self._scope}" in it
        }
        reasons = [
            f"the id {id!r} is taken by a document of another `{self._scope}` than its record names"
            if id in taken
            else f"{id!r} is there, and differs in {', '.join(fields)}"
            for id, fields in self._different.items()
        ]
        reasons += [f"{id!r} gets no vector: {reason}" for id, reason in self._unembedded.items()]
        doubt = "may lie in purged mail, as its family is incomplete. If not, `bring_back` 'untraceable'"
        reasons += [f"{id!r} {doubt}" for id in self._kept_out("changed")]
        doubt = "may be a purged attachment that was forwarded. If not, `bring_back` 'untraceable'"
        reasons += [f"{id!r} {doubt}" for id in self._kept_out("forwarded")]
        shown = "; ".join(reasons[:MOST_NAMED]) + ("; ..." if len(reasons) > MOST_NAMED else "")
        hint = ". `replace=True` writes records that differ, and keeps other attributes"
        if self._options["replace"]:
            hint = ". Those may undo a patch: leave them out, or `override` them with an unconfined key"
            hint += ". An earlier `text` may undo a redaction, so it must be overridden too"
        if taken:
            hint = ". All scopes share the collection's ids, so name a record's scope, or give it its own id"
        return f"all records but {len(reasons)} are in: {shown}{hint if self._different else ''}"
