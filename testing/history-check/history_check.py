"""Judges a record of history.py. The cluster's history only says which try became which write, and which
ids a filter or a load chose.
Those claims are checked too. All content is worked out from what the clients sent."""

import bisect
import copy
import json
import re
from collections import Counter, defaultdict

import numpy as np
from history_model import Model, Several, patched, shows
from oracle import NEVER
from promises_check import FAULT_PROMISES, RETRYABLE, STATUS, Highest, may_have_acted
from promises_record import code
from vectors import packed

FEATURES = {
    '"snapshot"': "P28",
    '"filter"': "P32",
    '"count"': "P33",
    '"facets"': "P33",
    '"sort"': "P34",
    '"related"': "P35",
    '"scope"': "P36",
    '"after"': "P37",
    '"include"': "P38",
    '"vector": "': "N31",
    '"passage"': "N32",
    '"collapse"': "N33",
    '"similar"': "N34",
    '"_written"': "N27",
    '"skip_hidden"': "N110",
    '"fusion"': "N22",
}
NEAR = {
    **{kinds: [f"P{n}" for n in numbers] for kinds, numbers in FAULT_PROMISES.items()},
    "split": ["N90"],
    "lose-zone": ["N86"],
    "nearly-full": ["P76"],
}
SIZES_ALL = ["hot", "big", "hot2"]
LISTS = ["inserted", "replaced", "unchanged", "deleted", "purged", "pending"]


def difference(got, wanted, at="reply"):
    if got == wanted:
        return None
    if isinstance(got, dict) and isinstance(wanted, dict):
        return next(
            filter(
                None,
                (difference(got.get(name), wanted.get(name), f"{at}.{name}") for name in {**wanted, **got}),
            ),
            None,
        )
    if isinstance(got, list) and isinstance(wanted, list):
        inner = (difference(a, b, f"{at}[{n}]") for n, (a, b) in enumerate(zip(got, wanted, strict=False)))
        return next(
            filter(None, inner),
            len(got) != len(wanted) and f"{at} has {len(got)} items, should have {len(wanted)}" or None,
        )
    return f"{at} is {str(got)[:200]}, should be {str(wanted)[:200]}"


def essence(reply):
    return {name: reply[name] for name in ("count", "facets", "hits") if name in reply}


def repacked(document):
    parts = {"passages": [*map(repacked, document["passages"])]} if "passages" in document else {}
    return {
        **document,
        **parts,
        **({"vector": packed(np.array(document["vector"]))} if "vector" in document else {}),
    }


def has_negated_related(condition, negated=False):
    return any(
        kind == "related"
        and (negated or has_negated_related(body["to"]))
        or kind == "not"
        and has_negated_related(body, True)
        or kind in ("and", "or")
        and any(has_negated_related(part, negated) for part in body)
        for kind, body in condition.items()
    )


def leaves_out(body):
    """Whether `skip_hidden` leaves documents out of this search. The clients send the others no
    fingerprint."""
    return not (
        "rrf" in body.get("fusion", {})
        or "collapse" in body
        or has_negated_related(body.get("filter", {}))
        and "after" in body
    )


def ids_in(write, *fields):
    found = []
    for item in (item for field in fields for item in write.get(field, [])):
        found += [item] if isinstance(item, str) else item.get("ids") or [item["id"]]
    return sorted(found)


def outline(write):
    return [
        ids_in(write, *fields)
        for fields in (("upsert", "erased"), ("patch", "erased_patch"), ("delete",), ("purge",))
    ]


class Check:
    def __init__(self, entries, only=None):
        self.evidence, self.breaches, self.by_op, self.only = Counter(), [], defaultdict(list), only
        for entry in entries:
            self.by_op[entry["op"]].append(entry)
        self.each, self.joined, self.covered = {}, {}, Counter()
        self.by_id, self.tries = {entry["id"]: entry for entry in entries if "id" in entry}, defaultdict(list)
        for entry in self.by_op["change"]:
            self.tries[entry["serial"]].append(entry)
        self.near = defaultdict(set)
        for fault in self.by_op["fault"]:
            for second in range(int(fault["t0"]), int(fault["t1"]) + 3):
                self.near[second].update(
                    promise
                    for kinds, promises in NEAR.items()
                    if re.search(kinds, fault["kind"])
                    for promise in promises
                )
        self.unread, self.kept, self.erased, self.resends = [], set(), set(), Counter()
        for name, settings in self.by_op["setup"][0]["settings"].items():
            self.collection(name, settings)
        if not self.unread:
            self.across()
        self.operations()

    def judge(self, promises, entry, problem, near=True):
        promises = {
            *promises.split(),
            *(
                self.near[int(entry["t0"])]
                if near and entry["op"] in ("change", "search") and entry["status"] == 200
                else []
            ),
        }
        self.evidence.update(promises)
        if problem:
            self.breaches.append((sorted(promises), entry, problem))

    def at_some(self, entry, test, below=NEVER):
        """None if `test` finds no problem at some snapshot that the request may have read."""
        first, last = self.floor(entry), min(self.begun.before(entry["t1"]), below - 1)
        numbers, problem = self.model.numbers, None
        for snapshot in [
            first,
            *numbers[bisect.bisect_right(numbers, first) : bisect.bisect_right(numbers, last)],
        ]:
            if not (found := test(snapshot)):
                return None
            problem = problem or found
        return f"{problem} (at any of {first}..{last})"

    def floor(self, entry):
        return self.owed.before(entry["t0"])

    def last_write(self, snapshot):
        return (
            [0]
            + self.model.numbers[max(0, (at := bisect.bisect_right(self.model.numbers, snapshot)) - 1) : at]
        )[-1]

    def collection(self, name, settings):
        def mine(*ops):
            return [entry for op in ops for entry in self.by_op[op] if entry.get("collection") == name]

        pages = [page for page in mine("history") if page["status"] == 200]
        if not any(page["final"] and page["reply"]["through"] == page["last"] for page in pages):
            return self.unread.append(name)
        self.history = {
            write["number"]: write for page in pages if page["final"] for write in page["reply"]["writes"]
        }
        self.model = model = Model(settings["metric"])
        model.numbers, self.number_of, self.author = sorted(self.history), {}, {}
        self.restored = min([entry["t1"] for entry in mine("restored")], default=NEVER)
        for page in pages:

            def brief(writes):
                return {write["number"]: [write.get("author"), outline(write)] for write in writes}

            now = brief(
                write
                for number, write in self.history.items()
                if page["after"] < number <= page["reply"]["through"]
            )
            self.judge(
                "P13",
                page,
                (found := difference(now, brief(page["reply"]["writes"])))
                and f"the history changed later: {found}",
            )
        for number in model.numbers:
            self.replay(number, self.history[number], pages[-1])
        model.close()
        for number in self.author:
            for document in self.history[number].get("upsert", []):
                row = model.last(document["id"], number)[2]
                self.judge(
                    "P16 N3" if self.author[number]["kind"] == "write" else "N16 N18 N19 N21",
                    self.author[number],
                    row is not None
                    and (found := difference(document, model.whole(row)))
                    and f"stored wrongly: write {number}, {document['id']}: {found}",
                )
                self.judge(
                    "P53",
                    pages[-1],
                    row is not None
                    and model.purged_by[row] != NEVER
                    and f"purged content in the history: {number}",
                )
            for document in self.history[number].get("erased", []):
                row = model.last(document["id"], number)[2]
                self.judge(
                    "P55 N59",
                    pages[-1],
                    row is not None
                    and model.purged_by[row] == NEVER
                    and f"erased without a purge: {number} {document['id']}",
                )
        for row, version in enumerate(model.versions):
            (self.kept if model.purged_by[row] == NEVER else self.erased).update(
                re.findall("zq[0-9a-f]{16}", f"{version['text']} {version['attributes'].get('note')}")
            )
        for entry in mine(
            "change"
        ):  # A record may be sent again after its purge, and a refused write stays for a while.
            if entry["kind"] == "load" and entry["t1"] > pages[-1]["t0"] - 120 or entry["kind"] == "patch":
                self.kept.update(re.findall("zq[0-9a-f]{16}", json.dumps(entry["body"])))
        seen = [
            entry
            for entry in mine("change", "search", "batch", "changes", "versions")
            if entry["status"] == 200
        ]
        self.owed = Highest((entry["t1"], self.last_write(entry["reply"]["snapshot"])) for entry in seen)
        self.begun = Highest((entry["t0"], number) for number, entry in self.author.items())
        self.each[name] = {field: getattr(self, field) for field in ("model", "owed", "begun")}
        self.followed = Highest(
            (entry["t1"], self.last_write(entry["reply"]["snapshot"]))
            for entry in mine("follower")
            if entry["status"] == 200
        )
        for op in (
            "follower",
            "follower-rerun",
            "follower-write",
            "promoted",
            "closed-disks",
            "change",
            "search",
            "batch",
            "fetch",
            "changes",
            "versions",
            "rerun",
            "preview",
            "verify",
            "disclose",
        ):
            for entry in mine(op):
                if (
                    entry.get("status") != 0
                    and code(entry) not in RETRYABLE
                    and self.only in (None, id(entry))
                ):
                    if "status" not in entry or entry.get("site") == 2 or self.is_open(entry, [name]):
                        getattr(self, op.replace("-", "_"))(entry)

    # Closing, several collections and the second site

    def may_be_closed(self, name, entry):
        return any(
            span["collection"] == name and span["t0"] < entry["t1"] and entry["t0"] < span["t1"]
            for span in self.by_op["closing"]
        )

    def is_shut(self, name, entry):
        return any(
            span["collection"] == name
            and span["shut"]
            and span["shut"][0] < entry["t0"]
            and entry["t1"] < span["shut"][1]
            for span in self.by_op["closing"]
        )

    def is_open(self, entry, names):
        """Judges a refusal as `closed`, or its absence. Returns whether the rest is to be judged."""
        if code(entry) == "closed":
            self.judge(
                "C1",
                entry,
                not any(self.may_be_closed(name, entry) for name in names)
                and f"closed without a closing: {entry['reply']}",
            )
            return False
        if any(self.is_shut(name, entry) for name in names):
            self.judge(
                "C1",
                entry,
                entry["status"] == 200
                and f"a closed collection served: {entry['op']} {str(entry['reply'])[:200]}",
            )
        return True

    def closed_disks(self, entry):
        words = {
            word for version in self.model.versions for word in re.findall("zq[0-9a-f]{16}", version["text"])
        }
        left = {word: entry["words"][word] for word in words & set(entry["words"])}
        self.judge(
            "C2", entry, left and f"a closed collection is on a node: {len(left)} {set(left.values())}"
        )

    def was_dropped(self, names, entry):
        return any(
            drop["collection"] in names and drop["t0"] < entry["t1"] for drop in self.by_op["dropping"]
        )

    def each_of(self, names):
        for name in names:
            vars(self).update(self.each[name])
            yield name

    def several_model(self, names):
        if (names := tuple(names)) not in self.joined:
            self.joined[names] = Several({name: self.each[name]["model"] for name in names})
        return self.joined[names]

    def across(self):
        for entry in (
            self.by_op["several"]
            + self.by_op["rerun-several"]
            + [e for e in self.by_op["verify"] if "names" in e]
        ):
            if entry.get("status") != 0 and code(entry) not in RETRYABLE and self.only in (None, id(entry)):
                (self.several if entry["op"] == "several" else self.several_again)(entry)

    def several(self, entry):
        body, reply, key, names = entry["body"], entry["reply"], entry["key"], entry["names"]
        left_out, at = reply.get("left_out", []), body.get("snapshot")
        self.judge(
            "C1 S1",
            entry,
            any(not body.get("open_only") or not self.may_be_closed(name, entry) for name in left_out)
            and f"left out though open: {left_out}",
        )
        asked, names = names, [name for name in names if name not in left_out]
        if code(entry) == "closed" and body.get("open_only"):
            self.judge(
                "C1 S1",
                entry,
                not all(self.may_be_closed(name, entry) for name in names)
                and f"closed despite open_only: {reply}",
            )
        if not self.is_open(entry, names):
            return
        if refusal := code(entry):
            excused = at and (
                refusal == "snapshot_purged"
                and (
                    self.was_dropped(SIZES_ALL, entry)
                    or any(
                        self.shows_purged({}, at, self.begun.before(entry["t1"])) for _ in self.each_of(names)
                    )
                )
                or refusal == "forbidden"
                and any(
                    not self.at_some(entry, lambda now: not self.hidden(key, at, now) and "no")
                    for _ in self.each_of(names)
                )
            )
            return self.judge(
                "S1 P2", entry, not excused and f"a search of several was refused: {key} at {at}: {reply}"
            )
        snapshot = reply["snapshot"]
        self.judge(
            "S1",
            entry,
            (reply["collections"], at or snapshot) != (names, snapshot)
            and f"other collections or another snapshot: {reply['collections']} {snapshot}",
        )
        for name in self.each_of(names):
            if not at:
                self.is_fresh(entry, snapshot)
                continue
            self.judge(
                "P53",
                entry,
                self.shows_purged({}, at, self.floor(entry))
                and f"a purged snapshot of several was searched: {name}",
            )
            self.judge(
                "P107",
                entry,
                self.at_some(
                    entry,
                    lambda now: (
                        any(
                            self.model.purged_by[row] > self.begun.before(entry["t1"])
                            for row in self.hidden(key, at, now)
                        )
                        and f"several showed a hidden snapshot: {name}"
                    ),
                ),
            )
        due = (
            self.several_model(names).search(body, snapshot, key) if names else {**essence(reply), "hits": []}
        )
        self.judge(
            "S1 P1",
            entry,
            (found := difference(essence(reply), due))
            and f"wrong answer of several: {key} at {snapshot}: {found}",
        )

    def several_again(self, entry):
        first = self.by_id[entry["of"]]
        body, reply, names = first["body"], first["reply"], first["reply"]["collections"]
        if not names or "status" in entry and not self.is_open(entry, names):
            return
        gone = np.flatnonzero(
            np.concatenate(
                [
                    self.model.live({}, reply["snapshot"])
                    & (self.model.purged_by <= self.begun.before(entry["t1"]))
                    for _ in self.each_of(names)
                ]
            )
        )
        model, key = self.several_model(names), entry.get("key", "admin")
        if entry.get("status") == 200:
            self.judge(
                "S2 P9",
                entry,
                (found := difference(essence(entry["reply"]), essence(reply)))
                and f"a rerun of several differs: {found}",
            )
            for name in self.each_of(names):
                rows = [
                    self.model.last(hit["id"], reply["snapshot"])[2]
                    for hit in reply["hits"]
                    if hit["collection"] == name
                ]
                self.judge(
                    "P53",
                    entry,
                    any(self.model.purged_by[row] <= self.floor(entry) for row in rows)
                    and "a rerun of several served a purged document",
                )
                self.judge(
                    "P107",
                    entry,
                    self.at_some(
                        entry,
                        lambda now: (
                            set(rows) & set(self.hidden(key, reply["snapshot"], now))
                            and "a rerun of several served a hidden document"
                        ),
                    ),
                )
        elif code(entry) == "forbidden":
            self.judge(
                "S2",
                entry,
                all(
                    self.at_some(entry, lambda now: not self.hidden(key, reply["snapshot"], now) and "no")
                    for _ in self.each_of(names)
                )
                and f"a rerun of several was forbidden: {entry['reply']}",
            )
        else:
            excused = len(gone) and (
                key != "admin" or essence(reply) != model.search(body, reply["snapshot"], first["key"], gone)
            )
            fine = entry.get("exit") == 0 or excused and code(entry) in (None, "snapshot_purged")
            self.judge(
                "S2 P9",
                entry,
                not fine
                and f"a receipt of several failed in {entry['op']}: {entry.get('reply') or entry['output']}",
            )

    def follower(self, entry):
        body, reply, key, name = entry["body"], entry["reply"], entry["key"], entry["collection"]
        if refusal := code(entry):
            self.covered[f"follower: {refusal}"] += 1
            has_served = self.followed.before(entry["t0"]) > 0
            excused = (
                not has_served
                or self.was_dropped([name], entry)
                or (refusal in ("closed", "not_found") or "partly restored" in str(reply))
                and any(
                    span["collection"] == name and span["t0"] < entry["t1"] for span in self.by_op["closing"]
                )
                or refusal == "snapshot_purged"
                and "snapshot" in body
                and self.shows_purged(body, body["snapshot"], self.begun.before(entry["t1"]))
            )
            return self.judge("F1", entry, not excused and f"a follower refused with {refusal}: {reply}")
        snapshot = reply["snapshot"]
        self.judge(
            "F1 P1",
            entry,
            (found := difference(essence(reply), self.model.search(body, snapshot, key)))
            and f"a follower's wrong answer: {key} at {snapshot}: {found}",
        )
        self.judge(
            "F1",
            entry,
            (reply.get("following") is not True or body.get("snapshot", snapshot) != snapshot)
            and "a follower did not say so",
        )
        self.judge(
            "F2",
            entry,
            "snapshot" not in body
            and snapshot < self.followed.before(entry["t0"])
            and f"a follower went back: {snapshot}, had {self.followed.before(entry['t0'])}",
        )
        self.judge(
            "F2 P53",
            entry,
            self.shows_purged(body, snapshot, self.followed.before(entry["t0"]))
            and "a follower served what it knows to be purged",
        )

    def follower_rerun(self, entry):
        _, _, reply = self.original(entry)
        if not code(entry):
            return self.judge(
                "F1 P9",
                entry,
                (found := difference(essence(entry["reply"]), essence(reply)))
                and f"a follower's rerun differs: {found}",
            )
        self.covered[f"follower's rerun: {code(entry)}"] += 1
        name = entry["collection"]
        excused = (
            max(reply["snapshot"], reply["receipt"].get("hidden", {}).get("as_of", 0))
            > self.followed.before(entry["t0"])
            or self.was_dropped([name], entry)
            or (code(entry) in ("closed", "not_found") or "partly restored" in str(entry["reply"]))
            and any(span["collection"] == name and span["t0"] < entry["t1"] for span in self.by_op["closing"])
            or "key that this cluster does not know" in str(entry["reply"])
            and self.followed.before(entry["t0"]) <= self.begun.before(self.by_id[entry["of"]]["t1"])
            or code(entry) == "snapshot_purged"
            and self.depends_on_purged(entry)
        )
        self.judge("F1 P9", entry, not excused and f"a follower refused a rerun: {entry['reply']}")

    def follower_write(self, entry):
        self.judge(
            "F3",
            entry,
            code(entry) not in ("read_only", "closed", "not_found", "unauthorized")
            and "partly restored" not in str(entry["reply"])
            and f"a follower's write: {entry['reply']}",
        )

    def promoted(self, entry):
        last = self.model.numbers[-1]
        due = self.model.search(entry["body"], last, "admin")
        self.judge(
            "F4 P12",
            entry,
            (found := difference(essence(entry["reply"]), due)) and f"a promoted collection differs: {found}",
        )

    def replay(self, number, write, page):
        entry, model = self.by_id.get(write.get("author", {}).get("user")), self.model
        self.judge(
            "P20 P109",
            page,
            (not entry or entry["key"] != write["author"].get("by"))
            and f"nobody sent write {number}: {write.get('author')}",
        )
        if not entry:
            return
        self.judge(
            "P19",
            entry,
            not may_have_acted(entry) and f"a refused try took effect: {code(entry)} is write {number}",
        )
        self.judge(
            "P17 P20",
            entry,
            entry["serial"] in self.number_of
            and f"applied twice: {self.number_of[entry['serial']]} and {number}",
        )
        self.number_of.setdefault(entry["serial"], number)
        self.author[number], body, (upserted, tagged, _, _) = entry, entry["body"], outline(write)
        if entry["kind"] == "load":
            sent = {record["id"]: record for record in body["documents"]}
            for id in upserted:
                verdict, _, document = model.judge_record(
                    body, sent.get(id, {"id": id}), number - 1, entry["key"]
                )
                self.judge(
                    "N16 N18 N20",
                    entry,
                    (not document or body["dry_run"] or id not in sent)
                    and f"a load wrote what it should not: {id} is {verdict} at {number}",
                )
                model.apply(number, "upsert", id, document or model.stored(sent.get(id, {"id": id})))
            return
        body = (
            {"purge": body["ids"]}
            if entry["kind"] == "purge"
            else {"patch": [{**body, "id": id} for id in tagged]}
            if entry["kind"] == "patch"
            else body
        )
        self.judge(
            "P16", entry, (found := difference(outline(write), outline(body))) and f"not atomic: {found}"
        )
        for kind in "upsert", "patch", "delete", "purge":
            for item in body.get(kind, []):
                model.apply(
                    number,
                    kind,
                    *(
                        [item]
                        if isinstance(item, str)
                        else [item["id"], model.stored(item) if kind == "upsert" else item]
                    ),
                )

    # Changes

    def obstacles(self, entry, snapshot):
        """The refusals that a write deserves at a snapshot, and the ids that break its condition."""
        model, body, key, found = self.model, entry["body"], entry["key"], set()
        ids, since = ids_in(body, "upsert", "patch", "delete"), body.get("if_unchanged_since")
        changed = [id for id in ids if since is not None and model.last(id, snapshot)[0] > since]

        def row(id):
            return model.last(id, snapshot)[2]

        for patch in body.get("patch", []):
            if row(patch["id"]) is None or not model.is_shown(key, row(patch["id"])):
                found.add("forbidden" if key == "reviewer" and since is not None else "not_found")
            elif key != "reviewer" and not shows(
                key, patched(model.versions[row(patch["id"])]["attributes"], patch)
            ):
                found.add("forbidden")
        if (
            any(not shows(key, document["attributes"]) for document in body.get("upsert", []))
            or any(
                row(id) is not None and not model.is_shown(key, row(id))
                for id in ids_in(body, "upsert", "delete")
            )
            or any(
                model.hides_last(key, id, snapshot)
                for id in (ids if since is not None else ids_in(body, "upsert"))
            )
        ):
            found.add("forbidden")
        return found | ({"conflict"} if changed else set()), changed

    def change(self, entry):
        model, body, reply, kind, key = self.model, entry["body"], entry["reply"], entry["kind"], entry["key"]
        number, refusal = self.number_of.get(entry["serial"]), code(entry)
        is_author = self.author.get(number) is entry
        again = (
            "P17"
            + " N13" * ("if_unchanged_since" in body)
            + " N4" * ("patch" in body or kind == "patch")
            + " N20" * (kind == "load")
        )
        again += " N66" * bool(number and self.author[number]["t0"] < self.restored < entry["t0"])
        if number and not is_author:
            self.judge(
                again,
                entry,
                refusal
                and number <= self.floor(entry)
                and f"a resend was refused: {kind} {refusal}, but it is write {number}: "
                f"{reply['error']['message']}",
            )
        if refusal and any(
            other["status"] == 200 and other["t1"] < entry["t0"] for other in self.tries[entry["serial"]]
        ):
            self.judge(again, entry, f"a resend was refused after an answer: {kind} {reply}")
        if is_author:
            self.judge(
                "P15" + " N65" * (entry["t0"] > self.restored),
                entry,
                number <= self.floor(entry) and f"numbered too low: {number}",
            )
        if not refusal and kind != "load":
            self.judge(
                "P3 P12 P15",
                entry,
                (number or reply.get("count") != 0)
                and reply["snapshot"] != number
                and f"acknowledged, but not in the history: {kind} {reply}, there {number}",
            )
            first = next(other for other in self.tries[entry["serial"]] if other["status"] == 200)
            self.judge(
                again if first is not entry else "",
                entry,
                first["reply"] != reply and f"a resend got another answer: {reply}, first {first['reply']}",
            )
        if kind == "write":
            promises = (
                "N11 N12 N13 N14" if "if_unchanged_since" in body else "P22" if "patch" in body else "P16"
            )
            promises += (
                " P62" * (key != "admin") + " P106" * (key == "reviewer") + " N113" * (key == "filtered")
            )
            if is_author and (key != "admin" or "if_unchanged_since" in body):
                found = self.obstacles(entry, number - 1)
                self.judge(
                    promises, entry, found[0] and f"a write passed an obstacle: {key} {found} at {number}"
                )
            elif is_author:
                self.judge(
                    promises,
                    entry,
                    self.at_some(
                        entry,
                        lambda at: self.obstacles(entry, at)[0] and "a patch of a missing document succeeded",
                        number,
                    ),
                )
            elif refusal:

                def unjust(at):
                    codes, changed = self.obstacles(entry, at)
                    wrong = (
                        refusal not in codes
                        or refusal == "conflict"
                        and sorted(reply["error"].get("ids", [])) != changed
                    )
                    return (
                        wrong
                        and f"a write was refused wrongly with {refusal}: {key} {reply['error']}, due "
                        f"{codes} {changed}, own write {number}"
                    )

                self.judge(
                    promises,
                    entry,
                    self.at_some(entry, unjust, number if number and refusal == "conflict" else NEVER),
                )
        elif kind == "purge":

            def held(at):
                return entry["collection"] == "big" and any(
                    model.versions[life[0][2]]["attributes"].get("matter") == "m3"
                    for id in body["ids"]
                    for life in model.lives(id, at)
                )

            self.judge(
                "P108 P56 N60" * (entry["collection"] == "big"),
                entry,
                held(number - 1) and "purged under a hold"
                if number
                else self.at_some(
                    entry,
                    lambda at: not (refusal == "conflict" and held(at)) and f"a purge was refused: {reply}",
                ),
            )
        elif kind == "patch":

            def left_out(at):
                return self.hidden(key, body["snapshot"], at, body) if body.get("skip_hidden") else ()

            def chosen(at):
                return sorted(
                    model.ids[model.allowed(body, body.get("snapshot", at), key, left_out(at))].tolist()
                )

            if is_author or not refusal and len(self.tries[entry["serial"]]) == 1:
                ids = outline(self.history[number])[1] if number else []
                self.judge(
                    "P23",
                    entry,
                    self.at_some(
                        entry,
                        lambda at: chosen(at) != ids and f"a filter chose wrongly: {ids}, due {chosen(at)}",
                        number or NEVER,
                    ),
                )
                rows = [row for id in ids if (row := model.last(id, number - 1)[2]) is not None]
                self.judge(
                    "P62" * (key != "admin"),
                    entry,
                    any(
                        not model.is_shown(key, row)
                        or key != "reviewer"
                        and not shows(key, patched(model.versions[row]["attributes"], body))
                        for row in rows
                    )
                    and "a patch by filter reached beyond its key",
                )
            if not refusal:
                self.judge(
                    "P23",
                    entry,
                    reply["count"] != len(outline(self.history.get(number, {}))[1])
                    and f"a patch was counted wrongly: {reply}",
                )
            elif refusal == "snapshot_purged":
                self.judge(
                    "P55",
                    entry,
                    self.at_some(
                        entry,
                        lambda at: (
                            not self.shows_purged(
                                body, body.get("snapshot", at), self.begun.before(entry["t1"])
                            )
                            and f"a patch was refused without a purge: {reply}"
                        ),
                    ),
                )
                self.judge(
                    "P23",
                    entry,
                    "snapshot" not in body and f"a fresh patch by filter is snapshot_purged: {reply}",
                )
            else:
                self.judge(
                    "P23",
                    entry,
                    (key == "admin" or refusal != "forbidden") and f"a patch by filter was refused: {reply}",
                )
        elif refusal:

            def due(at):
                return refusal == "forbidden" and any(
                    model.judge_record(body, record, at, key)[0] == "forbidden"
                    for record in body["documents"]
                )

            self.judge(
                "N16 N112",
                entry,
                self.at_some(entry, lambda at: not due(at) and f"a load was refused wrongly: {reply}"),
            )
        else:
            listed = [(id, name) for name in LISTS for id in reply[name]] + [
                (item["id"], "different") for item in reply["different"]
            ]
            fields = {item["id"]: sorted(item["fields"]) for item in reply["different"] + reply["overruled"]}
            listed[:0] = [
                (item["id"], "overruled")
                for item in reply["overruled"]
                if item["id"] not in reply["inserted"] + reply["replaced"]
            ]
            self.judge(
                "N17",
                entry,
                sorted(id for id, _ in listed) != ids_in(body, "documents")
                and "a load's ids are not each in one list: "
                f"{[id for id, n in Counter(id for id, _ in listed).items() if n > 1]}",
                near=False,
            )
            wrote = outline(self.history[number])[0] if number and number <= reply["snapshot"] else []
            if not body["dry_run"]:
                due = {
                    id: "inserted" if model.last(id, number - 1)[2] is None else "replaced" for id in wrote
                }
                found = difference({id: name for id, name in listed if name in LISTS[:2]}, due)
                self.judge(
                    "N17 P12" + " N20" * (not is_author),
                    entry,
                    found and f"a load lists other writes than it made: {found}",
                )
            if is_author and len(self.tries[entry["serial"]]) == 1:
                due = {
                    record["id"]: model.judge_record(body, record, number - 1, key)[1]
                    for record in body["documents"]
                    if record["id"] in wrote
                }
                self.judge(
                    "N17",
                    entry,
                    (found := difference({id: fields.get(id, []) for id in wrote}, due))
                    and f"overruled is wrong: {found}",
                )
            self.skipped(
                entry,
                {id: (name, fields.get(id, [])) for id, name in listed if id not in wrote},
                number,
                wrote,
            )

    def skipped(self, entry, told, number, wrote):
        """Judges the records that a load did not write. Every try with a key must get the answer of the
        try that took it."""
        model, body, key, named = self.model, entry["body"], entry["key"], entry["reply"]["snapshot"]
        records, tries = (
            [record for record in body["documents"] if record["id"] in told],
            self.tries[entry["serial"]],
        )
        first = min((other for other in tries if other["status"] == 200), key=lambda other: other["t1"])
        if first is not entry:
            self.resends["judged"] += 1
            return self.judge(
                "N17 N20 P17",
                entry,
                (found := difference(entry["reply"], first["reply"]))
                and f"a resent load got another answer: {found}",
            )
        taker = self.author.get(number) or min(
            (other for other in tries if may_have_acted(other)), key=lambda other: other["t0"]
        )
        span, latest = {"t0": taker["t0"], "t1": entry["t1"]}, self.begun.before(entry["t1"])

        def purged(record, after):
            return any(kind == "purge" and by > after for by, kind, _, _ in model.until(record["id"], latest))

        def untrue(at):
            """A purge that races the load may already have erased what it compares."""
            for record in records:
                verdict, erased = (
                    model.judge_record(body, record, at, key)[:2],
                    ["pending", "inserted"] if "purged" in body["bring_back"] else ["purged"],
                )
                due = (
                    [verdict]
                    + [(name, []) for name in erased if purged(record, at)]
                    + [("pending", [])] * (verdict[0] in LISTS[:2])
                )
                if told[record["id"]] not in due:
                    return f"a load's list is untrue: {record['id']} is {told[record['id']]}, should be {due}"

        self.judge(
            "N20" * bool(wrote),
            entry,
            wrote and named != number and f"a load names {named}, but is write {number}",
        )
        # An empty write that only takes the key comes after the comparison,
        # so only a load without a key must be true at `named`.
        if wrote or "idempotency_key" in body:
            self.judge("N17", entry, self.at_some(span, untrue, named + 1))
            self.judge(
                "N17",
                entry,
                named < self.floor(span) and f"stale: a load names {named}, owed {self.floor(span)}",
            )
        else:
            self.judge(
                "N17",
                entry,
                named < self.floor(entry)
                and f"stale: a load names {named}, owed {self.floor(entry)}"
                or untrue(named),
            )

    # Reads

    def shows_purged(self, body, snapshot, by):
        return bool((self.model.live(body, snapshot) & (self.model.purged_by <= by)).any())

    def hidden(self, key, snapshot, now, body=None):
        model = self.model
        rows = (
            np.flatnonzero(model.live(body or {}, snapshot) & model.shown[key] & (model.removed <= now))
            if key != "admin"
            else []
        )
        return [
            row
            for row in rows
            if model.hidden_since(
                key, model.ids[row], snapshot, now, key == "scoped" and (body or {}).get("scope")
            )
        ]

    def is_fresh(self, entry, snapshot):
        self.judge(
            "P4 P30",
            entry,
            snapshot < self.floor(entry) and f"stale: snapshot {snapshot}, owed {self.floor(entry)}",
        )

    def search(self, entry, body=None, reply=None):
        model, body, reply, key = self.model, body or entry["body"], reply or entry["reply"], entry["key"]
        if refusal := code(entry):
            latest, bodies = self.begun.before(entry["t1"]), body.get("searches", [body])
            if "snapshot" not in body:
                return self.judge("P2", entry, f"a fresh search was refused with {refusal}: {key} {reply}")
            if refusal == "snapshot_purged":
                return self.judge(
                    "P55 N56",
                    entry,
                    not any(self.shows_purged(one, body["snapshot"], latest) for one in bodies)
                    and f"snapshot_purged without a purge: {key} {reply}",
                )

            def due(at):
                return refusal == "forbidden" and (
                    self.hidden(key, body["snapshot"], at)
                    or body.get("skip_hidden")
                    and self.hidden(key, body["snapshot"], at, body)
                )

            return self.judge(
                "P107",
                entry,
                self.at_some(entry, lambda at: not due(at) and f"an old snapshot was refused: {key} {reply}"),
            )
        snapshot, spelled = reply["snapshot"], json.dumps(body)
        if (
            entry.get("may_be_old") and reply["receipt"]["scoring"] < 100
        ):  # Version 6 counts hidden documents.
            body["counts_hidden"] = True
        self.covered.update(["in a crowd"] * ("burst" in entry) + ["many families"] * ("families" in entry))
        promises = " ".join(
            ["P1 P31 P21 N5", *(promise for mark, promise in FEATURES.items() if mark in spelled)]
        )
        promises += (
            " N35" * (entry["op"] == "batch")
            + " P62 N37 N108" * (key != "admin")
            + " P50" * (entry["t0"] > self.restored)
        )

        def wrong(without=(), uncounted=()):
            return (
                found := difference(essence(reply), model.search(body, snapshot, key, without, uncounted))
            ) and f"wrong answer: {key} at {snapshot}: {found}"

        self.judge(
            "P46",
            entry,
            (reply["receipt"]["snapshot"], reply["receipt"]["hits"])
            != (body.get("snapshot", snapshot), len(reply["hits"]))
            and "a receipt of another answer",
        )
        if "snapshot" not in body:
            self.is_fresh(entry, snapshot)
        else:
            self.judge(
                "P53 N56",
                entry,
                self.shows_purged(body, snapshot, self.floor(entry))
                and f"a purged snapshot was searched: {key}",
            )
        if "snapshot" not in body or key == "admin":
            self.judge(promises, entry, wrong())
        elif body.get("skip_hidden") and leaves_out(body):

            def hidden(at):
                return self.hidden(key, snapshot, max(at, snapshot), body)

            if "text" in body and entry.get(
                "first_page"
            ):  # A later page is scored as the first was, whose own check covers `as_of`.
                uncounted = hidden(
                    self.by_id[entry["first_page"]]["reply"]["receipt"]
                    .get("hidden", {})
                    .get("as_of", snapshot)
                )
                self.judge(
                    promises + " P107",
                    entry,
                    self.at_some(entry, lambda at: wrong(hidden(at) + uncounted, uncounted)),
                )
            else:
                self.judge(
                    promises + " P107", entry, self.at_some(entry, lambda at: wrong(hidden(at), hidden(at)))
                )
                as_of = reply["receipt"].get("hidden", {}).get("as_of", snapshot)
                self.judge(
                    "P107 P46",
                    entry,
                    (found := wrong(hidden(as_of), hidden(as_of))) and f"not as of its receipt: {found}",
                )
        else:
            self.judge(promises, entry, wrong())

            def unpurged(at):
                return [
                    model.ids[row]
                    for row in self.hidden(key, snapshot, at)
                    if model.purged_by[row] > self.begun.before(entry["t1"])
                ]

            self.judge(
                "P107",
                entry,
                self.at_some(
                    entry,
                    lambda at: (
                        unpurged(at)
                        and f"an old snapshot with hidden documents was served: {key} {unpurged(at)}"
                    ),
                ),
            )

    def batch(self, entry):
        if code(entry):
            return self.search(entry)
        body, reply = entry["body"], entry["reply"]
        self.judge(
            "N35",
            entry,
            [answer["snapshot"] for answer in reply["answers"]] != [reply["snapshot"]] * len(body["searches"])
            and "a batch of several snapshots",
        )
        for one, answer in zip(body["searches"], reply["answers"], strict=False):
            self.search(
                entry, {**one, **({"snapshot": body["snapshot"]} if "snapshot" in body else {})}, answer
            )

    def original(self, entry):
        first = self.by_id[entry["of"]]
        return (
            (first, first["body"], first["reply"])
            if first["op"] == "search"
            else (first, first["body"]["searches"][0], first["reply"]["answers"][0])
        )

    def depends_on_purged(self, entry):
        (first, body, reply), model = self.original(entry), self.model
        gone = np.flatnonzero(
            model.live(body, reply["snapshot"]) & (model.purged_by <= self.begun.before(entry["t1"]))
        )
        return len(gone) and (
            body.get("skip_hidden")
            or essence(reply) != model.search(body, reply["snapshot"], first["key"], gone)
        )

    def rerun(self, entry):
        (_, body, reply), model, key = self.original(entry), self.model, entry["key"]
        rows = [
            row for hit in reply["hits"] if (row := model.last(hit["id"], reply["snapshot"])[2]) is not None
        ]
        if not code(entry):
            self.judge(
                "P9 N37 N41 N42" + " P50" * (entry["t0"] > self.restored),
                entry,
                (found := difference(essence(entry["reply"]), essence(reply)))
                and f"a rerun differs: {found}",
            )
            self.judge(
                "P53",
                entry,
                any(model.purged_by[row] <= self.floor(entry) for row in rows)
                and "a rerun served a purged document",
            )
            if key != "admin":
                self.judge(
                    "P107",
                    entry,
                    self.at_some(
                        entry,
                        lambda at: (
                            set(rows) & set(self.hidden(key, reply["snapshot"], at))
                            and "a rerun served a hidden document"
                        ),
                    ),
                )
        elif code(entry) == "forbidden":

            def due(at):
                return self.hidden(key, reply["snapshot"], at) or self.hidden(
                    key, reply["snapshot"], at, body
                )

            self.judge(
                "P107",
                entry,
                self.at_some(
                    entry, lambda at: not due(at) and f"a rerun was forbidden: {key} {entry['reply']}"
                ),
            )
        else:
            excused = (
                self.depends_on_purged(entry)
                or key != "admin"
                and self.shows_purged(body, reply["snapshot"], self.begun.before(entry["t1"]))
            )
            self.judge(
                "P9 P55",
                entry,
                not (code(entry) == "snapshot_purged" and excused)
                and f"a rerun was refused: {key} {entry['reply']}",
            )

    def verify(self, entry):
        fine = (
            entry["exit"] == 0 or self.depends_on_purged(entry) or entry["exit"] == 4 and entry.get("package")
        )
        self.judge(
            "P103" if entry.get("package") else "P48 N37",
            entry,
            not fine
            and f"a true {'package' if entry.get('package') else 'receipt'} did not verify: "
            f"{entry['exit']} {entry['output'][-500:]}",
        )

    def disclose(self, entry):
        refused = entry["exit"] and "has been purged" in entry["output"] and not self.depends_on_purged(entry)
        self.judge(
            "P103",
            entry,
            refused
            and "an unrelated purge stopped a package: "
            f"{sorted(self.original(entry)[1].get('fusion', []))} {entry['of']}",
        )

    def fetch(self, entry):
        model, id, key = self.model, entry["document"], entry["key"]

        def wrong(now):
            at = entry["at"] or now
            row = model.last(id, at)[2]
            due = [
                "not_found"
                if row is None or not model.is_shown(key, row)
                else "snapshot_purged"
                if model.purged_by[row] <= now
                else model.whole(row)
            ]
            if key != "admin" and entry["at"]:
                hidden = self.hidden(key, at, max(at, now))
                due = (
                    due * (row not in hidden)
                    + ["forbidden"] * bool(hidden)
                    + ["snapshot_purged"] * (isinstance(due[0], str) and self.shows_purged({}, at, now))
                )
            return (
                code(entry) or repacked(entry["reply"])
            ) not in due and f"a fetch is wrong: {key} {str(entry['reply'])[:200]}, due {str(due)[:200]}"

        self.judge("P38 P30 P53" + " P62 N107" * (key != "admin"), entry, self.at_some(entry, wrong))

    def changes(self, entry):
        model, id, key, reply = self.model, entry["document"], entry["key"], entry["reply"]
        promises = "P109 N59" + " N111" * (key != "admin")
        if code(entry):
            return self.judge(
                promises,
                entry,
                self.at_some(
                    entry,
                    lambda at: (
                        (code(entry) != "not_found" or model.changes(key, id, at))
                        and f"a history was refused: {key} {reply}"
                    ),
                ),
            )
        self.is_fresh(entry, reply["snapshot"])
        due = [
            change
            for change in model.changes(key, id, reply["snapshot"])
            if change["snapshot"] < (entry["before"] or NEVER)
        ]
        page = [
            {
                **change,
                "author": None
                if change["kind"] == "reveal"
                else self.history[change["snapshot"]].get("author"),
            }
            for change in due[: entry["limit"]]
        ]
        found = difference(
            reply,
            {
                "snapshot": reply["snapshot"],
                "changes": page,
                "before": page[-1]["snapshot"] if len(due) > len(page) else None,
            },
        )
        self.judge(
            promises, entry, found and f"a history is wrong: {key} {id} at {reply['snapshot']}: {found}"
        )

    def versions(self, entry):
        if code(entry):
            return self.judge("N10", entry, f"versions was refused: {entry['reply']}")
        self.is_fresh(entry, snapshot := entry["reply"]["snapshot"])
        due, since = {}, entry["body"]["since"]
        for id in entry["body"]["ids"]:
            events = [event for event in self.model.until(id, snapshot) if event[1] != "patch"]
            spans = [
                {"first": event[0], "last": then and then[0] - 1}
                for event, then in zip(events, events[1:] + [None], strict=False)
                if event[1] == "upsert"
            ]
            spans = [span for span in spans if (span["last"] or NEVER) >= since]
            if any(span["last"] for span in spans):
                due[id] = spans
        self.judge(
            "N10",
            entry,
            (found := difference(entry["reply"]["versions"], due)) and f"versions is wrong: {found}",
        )

    def preview(self, entry):
        if code(entry):
            return
        model, snapshot = self.model, entry["reply"]["snapshot"]
        rows = [
            event[2] for id in entry["body"]["ids"] for life in model.lives(id, snapshot) for event in life
        ]

        def named(at):
            return any(
                span["first"] <= at <= (span["last"] or NEVER) for span in entry["reply"]["unsearchable"]
            )

        missed = [
            int(model.added[row])
            for row in rows
            if not named(model.added[row]) and model.purged_by[row] > self.begun.before(entry["t1"])
        ]
        self.judge("N56 P57", entry, missed and f"a preview misses snapshots: {missed[:5]}")

    # The rest

    def operations(self):
        for entry in self.by_id.values():
            if (name := code(entry)) and entry["op"] != "ready" and "burst" not in entry:
                shape = entry["status"], entry["reply"]["error"]["retryable"], bool(entry["retry_after"])
                self.judge(
                    "P43 P2",
                    entry,
                    shape != (STATUS.get(name), name in RETRYABLE, name in RETRYABLE)
                    and f"an error's shape: {name} {shape}",
                )
                self.judge("", entry, name == "corrupt_data" and f"corrupt_data: {entry['reply']}")
        for op, promises, problem in [
            (
                "exit",
                "P73",
                lambda e: (
                    not e["removed"]
                    and not e["starved_at_start"]
                    and f"a node ended: {e['status']} {e['log']}"
                ),
            ),
            ("up", "P73", lambda e: None),
            ("closing", "C3", lambda e: not e["ok"] and "a closing or an opening did not end"),
            ("upgraded", "P87", lambda e: not e["ok"] and "the version did not rise"),
            ("step", "F4", lambda e: not e["ok"] and f"at the second site: {e['what']}"),
            (
                "terminated",
                "P86",
                lambda e: e["status"] and not e.get("is_old") and f"SIGTERM gave: {e['status']}",
            ),
            ("recovery", "P72", lambda e: e["late"] and f"no recovery: {e['late']}"),
            ("one-failure", "P74", lambda e: e["late"] and f"one failure stopped others: {e}"),
            (
                "settled",
                "P102 N55",
                lambda e: not e["ok"] and f"a split or an erasure did not end: {e['state']}",
            ),
            ("restored", "P50 P52", lambda e: not e["ok"] and "a restore did not end"),
            (
                "backup",
                "P51",
                lambda e: e.get("final") and e["exit"] != 0 and f"the last backup failed: {e['output']}",
            ),
            (
                "disks",
                "P54 N54 N57 P110",
                lambda e: (
                    not self.unread
                    and (left := {w: e["words"][w] for w in (self.erased - self.kept) & set(e["words"])})
                    and f"purged words on disk: {left}"
                ),
            ),
        ]:
            for entry in self.by_op[op]:
                self.judge(promises, entry, problem(entry))
        for entry in self.by_op["check-archive"]:
            if any(
                backup["exit"] == 0
                and backup["collection"] == entry["collection"]
                and backup["t1"] <= entry["t0"]
                for backup in self.by_op["backup"]
            ):
                self.judge(
                    "P105 P51", entry, entry["exit"] != 0 and f"an archive is not whole: {entry['output']}"
                )

    def show(self):
        broken, kinds = (
            {promise for promises, _, _ in self.breaches for promise in promises},
            defaultdict(list),
        )
        print("evidence:", *(f"{promise}={count}" for promise, count in sorted(self.evidence.items())))
        print(
            "faults:",
            dict(Counter(fault["kind"] for fault in self.by_op["fault"])),
            "restores:",
            len(self.by_op["restored"]),
        )
        print(
            "outcomes:",
            dict(
                Counter(
                    code(entry) or entry["status"]
                    for entry in self.by_id.values()
                    if entry["op"] not in ("ready", "probe")
                )
            ),
        )
        runs = {entry["run"]: entry["counts"] for entry in self.by_op["metrics"]}
        print(
            "sampled counters:",
            dict(sum(map(Counter, runs.values()), Counter())),
            "covered:",
            dict(self.covered),
            "closings:",
            len(self.by_op["closing"]),
        )
        print("resent loads:", {name: int(count) for name, count in self.resends.items()})
        for breach in self.breaches:
            kinds[re.sub(r"\d+", "", breach[2]).partition(":")[0]].append(breach)
        for found in kinds.values():
            for _promises, entry, problem in found[:2]:
                print(
                    f"! {len(found)}x {entry['op']} {entry.get('id', '')} {entry.get('node', '')} "
                    f"{entry.get('collection', '')} {entry['t0']:.3f}-{entry['t1']:.3f}: "
                    f"{' '.join(problem.split())[:650]}"
                )
        is_half_upgraded = (
            self.by_op["setup"][0]["options"].get("upgrade_from") and not self.by_op["upgraded"]
        )
        thin = is_half_upgraded or self.unread or self.evidence["P1"] < 300 or self.evidence["P12"] < 100
        print(
            f"BROKEN: {' '.join(sorted(broken))}"
            if self.breaches
            else "too little for a verdict"
            if thin
            else "no breach",
            *self.unread,
        )
        return 1 if self.breaches else 2 if thin else 0


def self_test(entries):
    """Plants one lie at a time in an entry that had no breach. Returns 0 if each is caught."""
    ok, reply = (
        lambda op, kind=None: (
            lambda e: e["op"] == op and e["status"] == 200 and e.get("kind") == kind and e["key"] == "admin"
        ),
        lambda e: e["reply"],
    )

    def refuse(name, **more):
        return lambda e: e.update(
            status=STATUS[name],
            retry_after="1" * (name in RETRYABLE),
            reply={"error": {"code": name, "message": "", "retryable": name in RETRYABLE, **more}},
        )

    def hits(mark):
        return lambda e: (
            ok("search")(e)
            and len(e["reply"]["hits"]) > 1
            and mark in json.dumps([e["body"], e["reply"]["hits"][0]])
        )

    def alone(e):
        return ok("change", "write")(e) and "idempotency_key" not in e["body"]

    def conflict(e):
        return e["op"] == "change" and code(e) == "conflict" and len(e["reply"]["error"].get("ids", [])) > 1

    def loaded(name):
        return lambda e: ok("change", "load")(e) and e["reply"][name] and not e["body"]["dry_run"]

    first_answers = {}
    for entry in sorted(filter(ok("change", "load"), entries), key=lambda e: e["t1"]):
        first_answers.setdefault(entry["serial"], entry)

    def resent(name):
        return lambda e: (
            loaded(name)(e)
            and first_answers[e["serial"]]["t1"] < e["t0"]
            and bool(reply(e)["inserted"] + reply(e)["replaced"])
        )

    def relist(to):
        return lambda e: reply(e)[to].append(reply(e)["different"].pop()["id"])

    lies = {
        "a score's bit": (hits('"text"'), lambda e: reply(e)["hits"][0].update(score_bits="3f800001")),
        "a lost hit under similar": (hits('"similar"'), lambda e: reply(e)["hits"].pop(0)),
        "collapse in another order": (hits('"collapse"'), lambda e: reply(e)["hits"].reverse()),
        "another passage": (hits('"index"'), lambda e: reply(e)["hits"][0]["passage"].update(index=99)),
        "a count in a scope": (
            lambda e: hits('"scope"')(e) and "count" in e["body"],
            lambda e: reply(e).update(count=reply(e)["count"] + 1),
        ),
        "a stale search": (
            lambda e: ok("search")(e) and "snapshot" not in e["body"],
            lambda e: e.update(t0=10**4, t1=10**4),
        ),
        "a batch's snapshot": (ok("batch"), lambda e: reply(e)["answers"][1].update(snapshot=1)),
        "a refused write that shows": (alone, refuse("shard_unavailable")),
        "a lost write": (conflict, lambda e: e.update(status=200, reply={"snapshot": 1})),
        "a condition that was ignored": (
            lambda e: alone(e) and "patch" in e["body"],
            lambda e: e["body"].update(if_unchanged_since=1),
        ),
        "a short list of conflicts": (conflict, lambda e: reply(e)["error"]["ids"].pop()),
        "half a write": (alone, lambda e: e["body"].setdefault("delete", []).append("other")),
        "a load's lost record": (
            loaded("deleted"),
            lambda e: reply(e)["inserted"].append(reply(e)["deleted"].pop()),
        ),
        "a load that hides a difference": (
            loaded("different"),
            lambda e: reply(e)["unchanged"].append(reply(e)["different"].pop()["id"]),
        ),
        "a resend that hides a difference": (resent("different"), relist("unchanged")),
        "a resend that asks for a skipped record": (resent("different"), relist("pending")),
        "a resend that invents a purge": (resent("different"), relist("purged")),
        "a resend's snapshot": (
            resent("different"),
            lambda e: reply(e).update(snapshot=reply(e)["snapshot"] + 1),
        ),
        "a patch's count": (ok("change", "patch"), lambda e: reply(e).update(count=reply(e)["count"] + 1)),
        "a history without a change": (
            lambda e: ok("changes")(e) and len(reply(e)["changes"]) > 1,
            lambda e: reply(e)["changes"].pop(0),
        ),
        "a history's author": (
            lambda e: ok("changes")(e) and reply(e)["changes"],
            lambda e: reply(e)["changes"][0]["author"].update(by="x"),
        ),
        "a version left out": (
            lambda e: ok("versions")(e) and reply(e)["versions"],
            lambda e: reply(e)["versions"].popitem(),
        ),
        "a hidden document fetched": (
            lambda e: ok("fetch")(e) and reply(e)["attributes"].get("privileged"),
            lambda e: e.update(key="filtered"),
        ),
        "a rerun that differs": (
            lambda e: ok("rerun")(e) and reply(e)["hits"],
            lambda e: reply(e)["hits"].pop(),
        ),
        "a hit of another collection": (
            lambda e: (
                ok("several")(e)
                and len(e["names"]) == 2
                and any(hit["collection"] == "hot" for hit in reply(e)["hits"])
            ),
            lambda e: next(hit for hit in reply(e)["hits"] if hit["collection"] == "hot").update(
                collection="hot2"
            ),
        ),
        "a stale search of several": (
            lambda e: ok("several")(e) and "snapshot" not in e["body"],
            lambda e: e.update(t0=10**4, t1=10**4),
        ),
        "a rerun of several that differs": (
            lambda e: ok("rerun-several")(e) and reply(e)["hits"],
            lambda e: reply(e)["hits"].pop(),
        ),
        "closed for no reason": (
            lambda e: ok("search")(e) and not honest.may_be_closed(e["collection"], e),
            refuse("closed"),
        ),
        "a lost relative": (
            lambda e: hits('"related"')(e) and "families" in e,
            lambda e: reply(e)["hits"].pop(0),
        ),
        "a lost hit in a crowd": (lambda e: hits("")(e) and "burst" in e, lambda e: reply(e)["hits"].pop(0)),
        "a follower's lost hit": (
            lambda e: ok("follower")(e) and reply(e)["hits"],
            lambda e: reply(e)["hits"].pop(),
        ),
        "a follower that goes back": (
            lambda e: ok("follower")(e) and "snapshot" not in e["body"],
            lambda e: e.update(t0=10**4, t1=10**4),
        ),
        "a promotion that loses a document": (
            lambda e: e["op"] == "promoted",
            lambda e: reply(e)["hits"].pop(),
        ),
        "a stale load that wrote nothing": (
            lambda e: (
                loaded("different")(e)
                and "idempotency_key" in e["body"]
                and len(honest.tries[e["serial"]]) == 1
                and not reply(e)["inserted"] + reply(e)["replaced"]
            ),
            lambda e: reply(e).update(snapshot=1),
        ),
        "purged words on a disk": (
            lambda e: e["op"] == "disks",
            lambda e: e["words"].update(dict.fromkeys(honest.erased, "planted")),
        ),
    }
    honest, missed = Check(entries), 0
    blamed = {id(entry) for _, entry, _ in honest.breaches}
    for name, (fits, plant) in lies.items():
        places = [
            at
            for at, entry in enumerate(entries)
            if id(entry) not in blamed
            and ("status" in entry and "id" in entry or entry["op"] == "disks")
            and fits(entry)
        ]
        if not places:
            print(f"NOT PLANTED: {name}")
            continue
        at = places[len(places) // 2]
        plant(lie := copy.deepcopy(entries[at]))
        caught = [
            problem
            for _, entry, problem in Check([*entries[:at], lie, *entries[at + 1 :]], only=id(lie)).breaches
            if entry is lie
        ]
        print(f"{'caught' if caught else 'MISSED'}: {name}: {''.join(caught[:1])[:90]}")
        missed += not caught
    return int(missed > 0)
