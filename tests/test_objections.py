"""Every short history of one small family, judged by the node and by brute force, under every kind of key.

Each history gets a family of its own: a message, an attachment and a sibling. None is named after a member.
"""

import itertools
import json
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
]
HISTORIES = list(itertools.product(STEPS, repeat=3))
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
    family: str
    matter: str = "acme"
    privileged: bool = False


class Family:
    """The brute force: each member's state after each step, or None. A purge erases the earlier ones."""

    def __init__(self, number):
        self.number, self.purged = number, set()
        self.first = {
            it: State(0, f"{it} {it}{number}x", f"F-{number}") for it in ["message", "annex", "sibling"]
        }
        self.states = {name: [state] for name, state in self.first.items()}

    def id(self, name):
        return f"{name}-{self.number}"

    def record(self, name):
        return {"id": self.id(name)} | {
            k: v for k, v in vars(self.states[name][-1]).items() if k != "version"
        }

    def take(self, step, changes):
        for states in self.states.values():
            states.append(states[-1])
        name = "sibling" if step == "mark sibling" else "message"
        states, id = self.states[name], self.id(name)
        patch = {"unmark": {"privileged": False}, "refile": {"family": f"G-{self.number}"}}.get(step)
        patch = {"privileged": True} if step.startswith("mark") else patch
        upsert = {"slip sheet": {"text": "withheld"}, "reload": {}, "move": {"matter": "bolt"}}.get(step)
        if patch and states[-1]:
            states[-1] = replace(states[-1], **patch)
            changes["patch"].append({"id": id, "set": patch})
        elif upsert is not None:
            states[-1] = replace(self.first[name], version=len(states) - 1, **upsert)
            changes["upsert"].append(self.record(name))
        elif step == "delete" and states[-1]:
            states[-1] = None
            changes["delete"].append(id)
        elif step == "purge" and any(states):
            for state in filter(lambda it: it and it.matter == "acme", states):
                self.purged |= {state.family, self.first[name].family}
            states[:] = [None] * len(states)
            changes["purge"].append(id)

    def ends(self, name):
        """The last state of each version, with the step after which it had that, and what replaced it."""
        pairs = enumerate(itertools.pairwise([*self.states[name], None]))
        return [(it, at, next) for at, (it, next) in pairs if it and (not next or next.version != it.version)]

    def since(self, name, step):
        shown = self.states[name][step]
        return [shown] * bool(shown) + [state for state, at, _ in self.ends(name) if at >= step]

    def is_shown(self, name, step):
        return bool(self.states[name][step]) and self.states[name][step].matter == "acme"

    def may_leave(self, name, step, key):
        own, sees_all = self.since(name, step), key in ["root", "reader"]
        if not self.is_shown(name, step) or any(it.privileged for it in own):
            return False
        if key == "filtered by mark":
            return True
        families = {it.family for it in own if it.matter == "acme"}
        if (
            not sees_all
            and any(it.matter != "acme" for it in own)
            or name != "message"
            and families & self.purged
        ):
            return False
        return not any(
            self.objects(other, families, step, sees_all) for other in self.states if other != name
        )

    def objects(self, name, families, step, sees_all):
        def is_member(state):
            return state.matter == "acme" and state.family in families

        later = self.since(name, step)
        if self.is_shown(name, step) and is_member(later[0]):
            if any(it.privileged or not sees_all and it.matter != "acme" for it in later):
                return True
        for state, at, next in self.ends(name):
            is_recoded = at < step and next and replace(next, version=state.version, privileged=True) == state
            has_left_sight = at < step and next and next.matter != "acme" and not sees_all
            if is_member(state) and (has_left_sight or state.privileged and not is_recoded):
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
        for steps in zip(*HISTORIES, strict=True):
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


@pytest.mark.parametrize("key", ["root", *GRANTS])
def test_the_node_objects_to_just_what_the_brute_force_does(cluster, world, key):
    def stopped(ids, snapshot, **waived):
        request = {"ids": ids, "scope": "acme", "snapshots": [snapshot], "waived": waived}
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
            if it.may_leave(name, step, key) == (it.id(name) in found)
        ]
        assert wrong[:9] == [], f"after step {step}"
        assert stopped(ids, snapshot) == (set(ids) if key == "filtered by mark" else found)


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
    assert written("--filter", json.dumps({"in": {"_id": free}})) == free
    if key != "filtered by matter":
        assert written("--withhold-families=privileged=true") == free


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
        firm.receipts([("search", {"filter": {"in": {"_id": world.free_annexes("root")}}, "k": 1000})])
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
    if key == "filtered by mark":
        page.get_by_label("Export without checking hidden relatives").check()
    else:
        for chips, label in enumerate(["Withhold their whole families", "Withhold their families"], 1):
            page.get_by_role("button", name=label, exact=True).click()
            expect(page.locator(".chip", has_text="Withheld")).to_have_count(chips)
            settled(page)
    assert sorted(exported_ids(page)) == world.free_annexes(key)
