"""Every short history of one small family, judged by the node and by brute force, under every kind of key.

Each history gets a family of its own: a message, an attachment and a sibling. Most are named after no member.
The others are named after the message, whose own cell is empty.
"""

import itertools
import json
import math
import re
import uuid
from dataclasses import dataclass, replace
from pathlib import Path

import pytest
from playwright.sync_api import expect

from browsing import search, settled
from support import eventually
from test_console import visit  # noqa: F401
from test_console_withholding import exported_ids
from test_disclose import Firm, all_bytes
from test_sign_on import UNMARKED, send

STEPS = [
    "wait",
    "mark",
    "unmark",
    "mark sibling",
    "refile",
    "delete",
    "slip sheet",
    "reload",
    "move",
    "purge",
    "move annex",
    "move all",
    "renumber",
]
#: Each history, and whether its family is named after its message.
HISTORIES = [(steps, False) for steps in itertools.product(STEPS, repeat=3)] + [
    ((first, *steps), True) for first in ["wait", "mark"] for steps in itertools.product(STEPS, repeat=2)
]
MEMBERS = ["message", "annex", "sibling"]
GRANTS = {
    "reader": {},
    "scoped": {"scopes": ["acme"]},
    "filtered by matter": {"filter": {"eq": {"matter": "acme"}}},
    "filtered by mark": {"filter": UNMARKED},
}


@dataclass(frozen=True)
class State:
    #: The step that wrote this version.
    version: int
    text: str
    family: str | None
    matter: str = "acme"
    privileged: bool = False


class Family:
    """The brute force: each member's state after each step, or None. A purge erases the earlier ones."""

    def __init__(self, number):
        self.number, self.purged = number, set()
        self.steps, self.is_named = HISTORIES[number]
        family = self.id("message") if self.is_named else f"F-{number}"
        self.first = {it: State(0, f"{it} {it}{number}x", family) for it in MEMBERS}
        if self.is_named:
            self.first["message"] = replace(self.first["message"], family=None)
        self.states = {name: [state] for name, state in self.first.items()}

    def id(self, name):
        return f"{name}-{self.number}"

    def record(self, name):
        return {"id": self.id(name)} | {
            k: v for k, v in vars(self.states[name][-1]).items() if k != "version" and v is not None
        }

    def tie(self, name, state):
        return state.matter, state.family or self.id(name)

    def carry(self, step, changes):
        """As an overlay does, this keeps the marks and reaches only the documents that are there."""
        for name in ["annex"] if step == "move annex" else MEMBERS:
            if last := self.states[name][-1]:
                moved = {"matter": "bolt" if last.matter == "acme" else "acme"}
                new = {"family": self.tie(name, last)[1] + "r"} if step == "renumber" else moved
                self.states[name][-1] = replace(last, version=len(self.states[name]) - 1, **new)
                changes["upsert"].append(self.record(name))

    def take(self, step, changes):
        for states in self.states.values():
            states.append(states[-1])
        name = "sibling" if step == "mark sibling" else "message"
        states, id = self.states[name], self.id(name)
        patch = {"unmark": {"privileged": False}, "refile": {"family": f"G-{self.number}"}}.get(step)
        patch = {"privileged": True} if step.startswith("mark") else patch
        upsert = {"slip sheet": {"text": "withheld"}, "reload": {}, "move": {"matter": "bolt"}}.get(step)
        if step in ["move annex", "move all", "renumber"]:
            self.carry(step, changes)
        elif patch and states[-1]:
            states[-1] = replace(states[-1], **patch)
            changes["patch"].append({"id": id, "set": patch})
        elif upsert is not None:
            states[-1] = replace(self.first[name], version=len(states) - 1, **upsert)
            changes["upsert"].append(self.record(name))
        elif step == "delete" and states[-1]:
            states[-1] = None
            changes["delete"].append(id)
        elif step == "purge" and any(states):
            for state in filter(None, states):
                self.purged.add((self.tie(name, state), len(states) - 1))
                self.purged.add(((state.matter, id), len(states) - 1))
            states[:] = [None] * len(states)
            changes["purge"].append(id)

    def ends(self, name):
        """The last state of each version, with the step after which it had that, and what replaced it."""
        pairs = enumerate(itertools.pairwise([*self.states[name], None]))
        return [(it, at, next) for at, (it, next) in pairs if it and (not next or next.version != it.version)]

    def since(self, name, step):
        shown = self.states[name][step]
        return [shown] * bool(shown) + [state for state, at, _ in self.ends(name) if at >= step]

    def is_shown(self, name, step, scope):
        return bool(self.states[name][step]) and self.states[name][step].matter == scope

    def has_hidden_past(self, name, step):
        return any(it and it.matter != "acme" for it in self.states[name][:step])

    def ties(self, name, step, sees_all):
        """Each family that it has had, in each matter, with the step since which it has had another."""
        seen = [
            (at, it) for at, it in enumerate(self.states[name]) if it and (sees_all or it.matter == "acme")
        ]
        until = {self.tie(name, it)[1]: math.inf if at >= step else at + 1 for at, it in seen}
        return {tie: until[tie[1]] for tie in (self.tie(name, it) for _, it in seen)}

    def may_leave(self, name, step, key, scope="acme"):
        own, sees_all = self.since(name, step), key in ["root", "reader"]
        if not self.is_shown(name, step, scope) or any(it.privileged for it in own):
            return False
        if key == "filtered by mark":
            return True
        ties = self.ties(name, step, sees_all)
        if not sees_all and any(it.matter != "acme" for it in own):
            return False
        if name != "message" and any(when <= ties.get(tie, 0) for tie, when in self.purged):
            return False
        return not any(self.objects(other, ties, step, sees_all) for other in MEMBERS if other != name)

    def objects(self, name, ties, step, sees_all):
        later = self.since(name, step)
        if self.states[name][step] and ties.get(self.tie(name, later[0])) == math.inf:
            if any(it.privileged or not sees_all and it.matter != "acme" for it in later):
                return True
        for state, at, next in self.ends(name):
            tie = self.tie(name, state)
            until = ties.get(tie, 0)
            if until < at + 1:
                continue
            if at < step and next and next.matter != "acme" and not sees_all:
                return True
            if at < step and next and next.text == state.text:
                went_to = self.tie(name, next)
                if ties.get(went_to, 0) >= until or until < math.inf and went_to[1] != tie[1]:
                    continue
            if state.privileged:
                return True
        return False


class World:
    def __init__(self, cluster):
        kinds = {"matter": "keyword", "family": "keyword", "privileged": "boolean"}
        self.cases = cluster.client().create_collection(
            uuid.uuid4().hex, attributes=kinds, cluster_by="matter"
        )
        self.families = [Family(number) for number in range(len(HISTORIES))]
        self.snapshots = [self.cases.write(it.record(name) for it in self.families for name in it.states)]
        for steps in zip(*(it.steps for it in self.families), strict=True):
            # Only the last purges may still have their content.
            eventually("the erasure", lambda: not self.cases.describe()["erasing"])
            changes = {kind: [] for kind in ["upsert", "patch", "delete", "purge"]}
            for family, step in zip(self.families, steps, strict=True):
                family.take(step, changes)
            self.cases.purge(changes.pop("purge"))
            self.snapshots.append(self.cases.write(changes.pop("upsert"), **changes))
        grant = {"role": "read", "collections": [self.cases.name]}
        keys = {name: cluster.new_key(uuid.uuid4().hex, **grant, **more) for name, more in GRANTS.items()}
        self.keys = {"root": cluster.key} | keys

    def free_annexes(self, key):
        return sorted(it.id("annex") for it in self.families if it.may_leave("annex", 3, key))


@pytest.fixture(scope="module")
def world(cluster):
    return World(cluster)


@pytest.mark.parametrize("key, scope", [("root", "bolt"), *((it, "acme") for it in ["root", *GRANTS])])
def test_the_node_objects_to_just_what_the_brute_force_does(cluster, world, key, scope):
    def stopped(ids, snapshot, **waived):
        request = {"ids": ids, "scope": scope, "snapshots": [snapshot], "waived": waived}
        answer = send(
            cluster, world.keys[key], f"POST /v1/collections/{world.cases.name}/objections", request
        )
        return {id for objection in answer.json()["objections"] for id in objection["ids"]}

    members = [(family, name) for family in world.families for name in family.states]
    ids = [family.id(name) for family, name in members]
    for step, snapshot in enumerate(world.snapshots):
        found = stopped(ids, snapshot, hidden_relatives=True)
        wrong = [
            (HISTORIES[it.number], name)
            for it, name in members
            if it.may_leave(name, step, key, scope) == (it.id(name) in found)
        ]
        assert wrong[:9] == [], f"after step {step}"
        moved_in = {it.id(name) for it, name in members if it.has_hidden_past(name, step)}
        unchecked = {"root": set(), "reader": set(), "filtered by mark": set(ids)}.get(key, moved_in)
        assert stopped(ids, snapshot) == found | unchecked


@pytest.mark.parametrize("key", ["root", *GRANTS])
def test_an_export_hands_over_just_that(cluster, world, key):
    words = [
        "export",
        world.cases.name,
        "--scope=acme",
        "--match=annex",
        f"--key={world.keys[key]}",
        "-o",
        "out.jsonl",
    ]
    free = world.free_annexes(key)

    def written(*flags):
        cluster.run(*words, *flags)
        return sorted(json.loads(line)["id"] for line in Path("out.jsonl").read_text().splitlines())

    said = cluster.refuse(*words)
    if key == "filtered by mark":
        assert "--ignore-hidden-relatives" in said and written("--ignore-hidden-relatives") == free
        return
    moved_in = {it.id("annex") for it in world.families if it.has_hidden_past("annex", 3)}
    is_confined = key not in ["root", "reader"]
    unasked = [id for id in free if not (is_confined and id in moved_in)]
    assert written("--filter", json.dumps({"in": {"_id": unasked}})) == unasked
    assert ("--ignore-hidden-relatives" in said) == is_confined
    if key != "filtered by matter":
        assert (
            written("--withhold-families=privileged=true", *["--ignore-hidden-relatives"] * is_confined)
            == free
        )


def test_a_package_hands_over_just_that(cluster, world):
    firm = Firm(cluster, world.cases.name)
    package = all_bytes(firm.disclose(firm.receipts([("search", {"filter": {"match": "nothing"}})])))
    shown = {
        f"{name.decode()}-{int(number)}"
        for name, number in re.findall(rb" (message|annex|sibling)(\d+)x", package)
    }
    members = [(it, name) for it in world.families for name in it.states if it.may_leave(name, 3, "root")]
    assert shown == {it.id(name) for it, name in members if it.states[name][3].text != "withheld"}

    for filter in [{"match": "annex"}, {"and": [{"match": "annex"}, UNMARKED]}]:
        receipts = firm.receipts([("search", {"filter": filter, "k": len(HISTORIES)})])
        assert "relatives that are marked" in cluster.refuse(*firm.disclosing(receipts, "--accept")[1])
    firm.disclose(
        firm.receipts(
            [("search", {"filter": {"in": {"_id": world.free_annexes("root")}}, "k": len(HISTORIES)})]
        )
    )


@pytest.mark.parametrize("key", ["root", "scoped", "filtered by mark"])
def test_the_console_hands_over_just_that(visit, cluster, world, key):  # noqa: F811
    page = visit(cluster, world.cases, world.keys[key])
    page.fill("#scope", "acme")
    search(page, words='"annex"')
    page.click("#export")
    page.click("#export-formats:not([inert]) #export-jsonl")
    expect(page.locator("#search-error")).to_contain_text("Nothing was exported")
    page.click("#export")
    if key != "filtered by mark":
        for chips, label in enumerate(
            ["Withhold their whole families", "Withhold their families", "Withhold those too"], 1
        ):
            page.get_by_role("button", name=label, exact=True).click()
            expect(page.locator(".chip", has_text="Withheld")).to_have_count(chips)
            settled(page)
    if key != "root":
        page.get_by_label("Export without checking hidden relatives").check()
    assert sorted(exported_ids(page)) == world.free_annexes(key)
