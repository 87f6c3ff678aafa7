"""One collection as one machine would hold it. A row is a document between two of its changes."""

import base64
import bisect
import json
import re
from collections import defaultdict

import numpy as np
from oracle import COMPARISONS, NEVER, Oracle, bits, dot, tokens
from review_oracle import facet, in_order
from vectors import packed


def unpacked(vector):
    return np.frombuffer(base64.b64decode(vector), "<f4")


def patched(attributes, edit):
    attributes = {name: value for name, value in attributes.items() if name not in edit.get("unset", [])}
    for name, gone in edit.get("remove", {}).items():
        attributes[name] = [value for value in attributes.get(name, []) if value not in gone]
    for name, new in edit.get("add", {}).items():
        attributes[name] = (held := attributes.get(name, [])) + [
            value for value in dict.fromkeys(new) if value not in held
        ]
    return {name: value for name, value in {**attributes, **edit.get("set", {})}.items() if value != []}


def shows(key, attributes):
    return (
        attributes.get("matter") in ("m1", "m2")
        if key == "scoped"
        else key == "admin" or attributes.get("privileged") is not True
    )


class Model(Oracle):
    def __init__(self, metric):
        self.metric, self.versions, self.added, self.removed, self.purged_by = metric, [], [], [], []
        self.events, self.numbers, self.masks = (
            defaultdict(list),
            [],
            {},
        )  # An event is (number, kind, row, edit).

    def stored(self, sent):
        def scaled(vector):
            return packed(self._prepared(unpacked(vector)))

        document = {
            "id": sent["id"],
            "text": sent.get("text", ""),
            "attributes": patched(sent.get("attributes", {}), {}),
        }
        if "vector" in sent:
            document["vector"] = scaled(sent["vector"])
        if "passages" in sent:
            document["passages"] = [
                {**passage, "vector": scaled(passage["vector"])} for passage in sent["passages"]
            ]
        return document

    def until(self, id, snapshot):
        events = self.events.get(id, [])
        return events[: bisect.bisect_right(events, snapshot, key=lambda event: event[0])]

    def last(self, id, snapshot):
        events = self.events.get(id, [])
        at = bisect.bisect_right(events, snapshot, key=lambda event: event[0])
        return events[at - 1] if at else (0, None, None, None)

    def lives(self, id, snapshot):
        """The id's versions since its last purge, each as the list of its events."""
        lives = []
        for event in reversed(self.until(id, snapshot)):
            if event[1] == "purge":
                break
            if event[1] != "delete":
                lives.append(event)
        grouped = []
        for event in reversed(lives):
            grouped.append([event]) if event[1] == "upsert" else grouped[-1].append(event)
        return grouped

    def whole(self, row):
        return {name: value for name, value in self.versions[row].items() if name != "written"}

    def apply(self, number, kind, id, what=None):
        _, previous, row, _ = self.last(id, NEVER)
        if row is None and kind in ("patch", "delete") or kind == "purge" and not previous:
            return
        if row is not None:
            self.removed[row] = number
        if kind == "purge":
            for event in self.events[id]:
                if event[2] is not None:
                    self.purged_by[event[2]] = min(self.purged_by[event[2]], number)
        new = None
        if kind in ("upsert", "patch"):
            new = len(self.versions)
            self.versions.append(
                {**what, "written": number}
                if kind == "upsert"
                else {**self.versions[row], "attributes": patched(self.versions[row]["attributes"], what)}
            )
            self.added.append(number), self.removed.append(NEVER), self.purged_by.append(NEVER)
        self.events[id].append((number, kind, new, what if kind == "patch" else None))

    def close(self):
        self.added, self.removed, self.purged_by = map(np.array, (self.added, self.removed, self.purged_by))
        self.ids = np.array([version["id"] for version in self.versions])
        self.written = np.array([version["written"] for version in self.versions])
        self.id_order = np.argsort(np.argsort(self.ids))
        self._index_text()
        pairs = [
            (row, part["vector"])
            for row, version in enumerate(self.versions)
            for part in version.get("passages", [version])
            if "vector" in part
        ]
        self.owner, self.vectors = (
            np.array([row for row, _ in pairs]),
            np.array([unpacked(vector) for _, vector in pairs]),
        )
        self.threads = np.array(
            [int(version["attributes"].get("thread", "t-1")[1:]) for version in self.versions]
        )
        self.shown = {
            key: np.array([shows(key, version["attributes"]) for version in self.versions])
            for key in ("admin", "filtered", "scoped", "reviewer")
        }

    # Loads

    def judge_record(self, body, sent, snapshot, key):
        """The list that a record belongs in (or "forbidden"), the fields that go with it, and the
        document to write."""
        id, record, back = sent["id"], self.stored(sent), body["bring_back"]
        given, kind, lives = record["attributes"], self.last(id, snapshot)[1], self.lives(id, snapshot)
        if self.hides_last(key, id, snapshot):
            return "forbidden", [], None
        last = next(
            (
                self.versions[event[2]]["attributes"]
                for event in reversed(self.until(id, snapshot))
                if event[2] is not None
            ),
            None,
        )
        names_scope = "matter" in given or "matter" in body["columns"]

        def is_foreign(would_change):
            return last is not None and (
                given.get("matter") != last.get("matter")
                if names_scope
                else would_change and "matter" in last
            )

        if not lives:
            if is_foreign("purged" in back):
                return "different", ["attributes.matter"], None
            return (
                ("purged", [], None)
                if kind and "purged" not in back
                else ("inserted", [], record)
                if shows(key, given)
                else ("forbidden", [], None)
            )

        def of(event):
            return self.versions[event[2]]["attributes"]

        upserted, stored, owned, decided = (
            self.whole(lives[-1][0][2]),
            self.whole(lives[-1][-1][2]),
            {*sent.get("attributes", {}), *body["columns"]},
            {},
        )
        for life in lives:
            decided = {name: value for name, value in decided.items() if of(life[0]).get(name) == value}
            decided.update(
                {
                    name: of(life[-1]).get(name)
                    for event in life[1:]
                    for part in ("set", "unset", "add", "remove")
                    for name in event[3].get(part, [])
                }
            )
        sees_upsert = shows(key, upserted["attributes"])
        sees_all = all(shows(key, of(life[0])) and shows(key, of(life[-1])) for life in lives)
        known, decided = (
            lives if sees_all else lives[-1:] * sees_upsert,
            owned & set(decided) if sees_all else owned,
        )
        outdated = {
            name for name in decided if any(of(life[0]).get(name) == given.get(name) for life in known)
        }
        against = upserted if sees_upsert else stored

        def named(names, other):
            return sorted(
                f"attributes.{name}" for name in names if given.get(name) != other["attributes"].get(name)
            )

        differences = [
            name
            for name in ("text", "vector", "passages")
            if name in sent and record[name] != against.get(name)
        ] + named(owned - outdated, against)
        overruled, doubtful = (
            named(outdated, stored) * body["replace"],
            named(decided - outdated - {*body.get("override", []) * sees_all}, stored),
        )
        if kind != "delete" and differences and not body["replace"]:
            return "different", sorted(differences), None
        if is_foreign(bool(differences) and (kind != "delete" or "deleted" in back)):
            return "different", ["attributes.matter"], None
        if kind == "delete" and "deleted" not in back:
            return "deleted", [], None
        if doubtful:
            return "different", doubtful, None
        if kind != "delete" and not differences:
            return "overruled" if overruled else "unchanged", overruled, None
        new = dict(stored)
        if "text" in sent and record["text"] != new["text"]:
            new["text"], _ = record["text"], new.pop("passages", None)
        for name, other in ("vector", "passages"), ("passages", "vector"):
            if name in record:
                new[name], _ = record[name], new.pop(other, None)
        new["attributes"] = {
            **{n: v for n, v in stored["attributes"].items() if n not in owned - outdated},
            **{n: v for n, v in given.items() if n not in outdated},
        }
        return (
            ("inserted" if kind == "delete" else "replaced", overruled, new)
            if shows(key, new["attributes"])
            else ("forbidden", [], None)
        )

    # Confined keys

    def hides_last(self, key, id, snapshot):
        events = self.until(id, snapshot) if key != "admin" else []
        row = next((event[2] for event in reversed(events) if event[2] is not None), None)
        return row is not None and (
            not self.is_shown(key, row) or events[-1][1] == "purge" and key != "scoped"
        )

    def is_shown(self, key, row):
        return shows(key, self.versions[row]["attributes"])

    def hidden_since(self, key, id, snapshot, now, scope=None):
        """Whether the version at `snapshot`, or a later one, was hidden as it ended or is hidden `now`."""
        events = self.until(id, now)
        for at in range(len(events) - 1, -1, -1):
            number, _, row, _ = events[at]
            if row is not None and (at + 1 == len(events) or events[at + 1][1] != "patch"):
                if (
                    not self.is_shown(key, row)
                    or scope
                    and self.versions[row]["attributes"].get("matter") != scope
                ):
                    return True
            if number <= snapshot:
                return False
        return False

    def changes(self, key, id, snapshot):
        told, state, current = [], {"text": "", "attributes": {}}, None
        for number, kind, row, _ in self.until(id, snapshot):
            is_hidden = current is not None and not self.is_shown(key, current)
            if kind == "purge" or kind != "patch" and is_hidden:
                told, state = [], {"text": "", "attributes": {}}
            if row is None and (key == "admin" or kind == "delete" and not is_hidden):
                told.append({"snapshot": number, "kind": kind, "attributes": {}, "text_changed": False})
                state = {"text": "", "attributes": {}}
            elif row is not None and self.is_shown(key, row):
                old, new = state["attributes"], self.versions[row]["attributes"]
                told.append(
                    {
                        "snapshot": number,
                        "kind": "reveal" if kind == "patch" and is_hidden else kind,
                        "text_changed": state["text"] != self.versions[row]["text"],
                        "attributes": {
                            name: {"from": old.get(name), "to": new.get(name)}
                            for name in {*old, *new}
                            if old.get(name) != new.get(name)
                        },
                    }
                )
                state = self.versions[row]
            current = row
        return [] if current is not None and not self.is_shown(key, current) else told[::-1]

    # Searches

    def _vector_scores(self, vector, allowed):
        scores, some = np.full(len(allowed), -np.inf, np.float32), np.flatnonzero(allowed[self.owner])
        np.maximum.at(
            scores,
            self.owner[some],
            dot(self.vectors[some], self._prepared(unpacked(vector))).astype(np.float32),
        )
        return np.where(matches := scores > -np.inf, scores, np.float32(0)), matches

    def holders(self, term):
        mask = np.zeros(len(self.versions), bool)
        mask[self.postings.get(term, [])[::2]] = True
        return mask

    def matching(self, expression):
        """The few forms that the clients send."""
        expression = expression.strip("()")
        for word, join in (
            (" OR ", np.logical_or),
            (" AND NOT ", lambda a, b: a & ~b),
            (" AND ", np.logical_and),
        ):
            if word in expression:
                return join(*map(self.matching, expression.split(word, 1)))
        if expression.endswith("*"):
            return np.any(
                [self.holders(f"w{n}") for n in range(60) if f"w{n}".startswith(expression[:-1])], axis=0
            )
        if " " not in expression:
            return self.holders(expression)
        if expression not in self.masks:
            near = re.fullmatch(r"(\w+) (W|PRE)/(\d+) (\w+)", expression)
            words = [near[1], near[4]] if near else tokens(expression)
            mask = np.all([self.holders(word) for word in words], axis=0)
            for row in np.flatnonzero(mask):
                text = tokens(self.versions[row]["text"])
                if near:
                    a, b = ([at for at, token in enumerate(text) if token == word] for word in words)
                    mask[row] = any(
                        1 <= (abs(j - i) if near[2] == "W" else j - i) <= int(near[3]) for i in a for j in b
                    )
                else:
                    mask[row] = any(text[at : at + len(words)] == words for at in range(len(text)))
            self.masks[expression] = mask
        return self.masks[expression]

    def passing(self, condition, visible):
        ((kind, body),) = condition.items()
        if kind in ("and", "or"):
            return (np.all if kind == "and" else np.any)(
                [self.passing(part, visible) for part in body], axis=0
            )
        if kind == "not":
            return ~self.passing(body, visible)
        if kind == "related":
            found = self.passing(body["to"], visible) & visible
            return found | (self.threads >= 0) & np.isin(self.threads, self.threads[found])
        if kind == "similar":
            scores, matches = self._vector_scores(body["vector"], visible)
            return matches & (scores >= np.float32(body["gte"]))
        if kind == "in":
            mask = np.zeros(len(visible), bool)
            mask[
                [event[2] for id in body["_id"] for event in self.events.get(id, []) if event[2] is not None]
            ] = True
            return mask
        if kind == "range" and "_written" in body:
            return np.all(
                [COMPARISONS[side](self.written, limit) for side, limit in body["_written"].items()], axis=0
            )
        if kind == "match":
            return self.matching(body)
        if (name := json.dumps(condition)) not in self.masks:

            def holds(version):
                if kind == "exists":
                    return body in version["attributes"]
                ((attribute, wanted),) = body.items()
                if (value := version["attributes"].get(attribute)) is None:
                    return False
                return (
                    all(COMPARISONS[side](value, limit) for side, limit in wanted.items())
                    if kind == "range"
                    else wanted in (value if isinstance(value, list) else [value])
                )

            self.masks[name] = np.array([holds(version) for version in self.versions])
        return self.masks[name]

    def live(self, request, snapshot):
        live = (self.added <= snapshot) & (snapshot < self.removed)
        return live & self.passing({"eq": {"matter": request["scope"]}}, live) if "scope" in request else live

    def allowed(self, request, snapshot, key, without=()):
        visible = self.live(request, snapshot) & self.shown[key]
        visible[list(without)] = False
        return visible & self.passing(request["filter"], visible) if "filter" in request else visible

    def search(self, request, snapshot, key, without=(), uncounted=()):
        live, allowed = (
            self.live(request, snapshot) & self.shown["admin" if request.get("counts_hidden") else key],
            self.allowed(request, snapshot, key, without),
        )
        live[list(uncounted)] = False
        sides = [self._text_scores(request["text"], live)] if "text" in request else []
        sides += [self._vector_scores(request["vector"], allowed)] if "vector" in request else []
        scores, matches = (
            self._fused(sides, allowed, request)
            if len(sides) == 2
            else sides[0]
            if sides
            else (np.zeros(len(live), np.float32), allowed)
        )
        rows, sorts = self._ranked(scores, matches & allowed).tolist(), {}
        answer = {"count": len(rows)} if request.get("count") else {}
        if "facets" in request:
            answer["facets"] = {
                name: facet([self.versions[row] for row in rows], name, wanted)
                for name, wanted in request["facets"].items()
            }
        after, behind = request.get("after"), lambda row: True
        if sort := request.get("sort"):
            listed = [{**self.versions[row], "row": row} for row in rows]
            if after:
                bisect.insort_right(
                    listed,
                    {"id": after["id"], "attributes": {sort.get("by"): after["sort"]}, "row": -1},
                    key=lambda hit: hit["id"],
                )
            sorts = {hit["row"]: {"sort": hit["sort"]} for hit in in_order(listed, sort)}
            rows = [row for row in sorts if row >= 0]
            if after:
                behind = set(rows[list(sorts).index(-1) :]).__contains__
        elif after:
            place = -np.uint32(int(after["score_bits"], 16)).view(np.float32), after["id"]

            def behind(row):
                return (-scores[row], self.versions[row]["id"]) > place

        if "collapse" in request:
            first = {}
            rows = [
                row
                for row in rows
                if self.threads[row] < 0 or first.setdefault(self.threads[row], row) == row
            ]
        hits = []
        for row in filter(behind, rows):
            if len(hits) == request.get("k", 10):
                break
            hit = {
                "id": self.versions[row]["id"],
                "score": float(scores[row]),
                "score_bits": bits(scores[row]),
                **sorts.get(row, {}),
            }
            hit.update(self.whole(row) if "include" in request else {})
            if "passages" in hit and "passage" in request["include"]:
                each = dot(
                    np.array([unpacked(part["vector"]) for part in hit["passages"]]),
                    self._prepared(unpacked(request["vector"])),
                ).astype(np.float32)
                best = hit["passages"][index := int(each.argmax())]
                hit["passage"] = {
                    "index": index,
                    "start": best["start"],
                    "end": best["end"],
                    "text": hit["text"][best["start"] : best["end"]],
                }
            hits.append(hit)
        return {**answer, "hits": hits}


JOINT = "\x01"


class Several(Model):
    """One collection with the documents of several. A filter sees each of them alone."""

    def __init__(self, parts):
        self.parts, models = list(parts.values()), parts.values()
        self.metric, self.starts = (
            self.parts[0].metric,
            np.cumsum([0, *(len(part.versions) for part in models)]),
        )
        self.versions = [
            {**one, "id": name + JOINT + one["id"]} for name, part in parts.items() for one in part.versions
        ]
        for name in "added", "removed", "purged_by", "vectors":
            setattr(self, name, np.concatenate([getattr(part, name) for part in models]))
        self.owner = np.concatenate([part.owner + start for part, start in zip(models, self.starts)])
        self.threads = np.concatenate(
            [np.where(part.threads < 0, -1, part.threads + (n << 32)) for n, part in enumerate(models)]
        )
        self.shown = {
            key: np.concatenate([part.shown[key] for part in models]) for key in self.parts[0].shown
        }
        self.id_order = np.argsort(np.argsort([one["id"] for one in self.versions]))
        self._index_text()

    def passing(self, condition, visible):
        return np.concatenate(
            [
                part.passing(condition, visible[a:b])
                for part, a, b in zip(self.parts, self.starts, self.starts[1:])
            ]
        )

    def search(self, request, snapshot, key, *more):
        if after := request.get("after"):
            request = {**request, "after": {**after, "id": after["collection"] + JOINT + after["id"]}}
        answer = super().search(request, snapshot, key, *more)
        for hit in answer["hits"]:
            hit["collection"], hit["id"] = hit["id"].split(JOINT)
        return answer
