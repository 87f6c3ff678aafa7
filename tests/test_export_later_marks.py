"""An export of an older snapshot, whose documents have been deleted, replaced or moved since."""

import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import httpx
import pytest

import tideline
from support import TIMEOUT_S, Proxy, eventually
from test_import_again import new_key
from test_review import exported
from test_strangers_and_audit import CASES, Node

MARK = {"patch": [{"id": "a", "set": {"privileged": True}}]}
UNMARK = {"patch": [{"id": "a", "set": {"privileged": False}}]}
DELETE = {"delete": ["a"]}


def upsert(text="advice", matter="acme", **attributes):
    return {"upsert": [{"id": "a", "text": text, "matter": matter} | attributes]}


@pytest.fixture
def cases(cluster):
    kinds = {"matter": "keyword", "privileged": "boolean"}
    cases = cluster.client().create_collection(uuid.uuid4().hex, attributes=kinds, cluster_by="matter")
    cases.write([{"id": id, "text": "advice", "matter": "acme"} for id in "ab"])
    return cases


def change(cases, *writes):
    """Returns the flags that export the collection as it was before the writes."""
    flags = ["--scope=acme", f"--snapshot={cases.describe()['snapshot']}"]
    for write in writes:
        cases.write(write.get("upsert", []), patch=write.get("patch", []), delete=write.get("delete", []))
    return flags


def refusal(cluster, cases, *flags):
    said = cluster.refuse("export", cases.name, *flags, "-o", "late.jsonl")
    assert not list(Path().glob("late*"))
    return said


@pytest.mark.parametrize(
    "writes",
    [
        [MARK, DELETE, upsert()],
        [MARK, upsert()],
        [MARK, upsert("redacted"), upsert()],
        [upsert("draft"), MARK, upsert("redacted")],
        [upsert(matter="vault", privileged=True), DELETE],
        [upsert(matter="vault"), MARK, upsert()],
    ],
    ids=["restored", "written-again", "text-restored", "second-text", "moved-and-deleted", "moved-back"],
)
def test_an_export_stops_at_a_mark_on_any_later_version(cluster, cases, writes):
    flags = change(cases, *writes)
    for key in [[], [new_key(cluster, role="read")], [new_key(cluster, scopes=["acme", "vault"])]]:
        assert "a has come under" in refusal(cluster, cases, *flags, *key)


def test_an_export_without_texts_stops_at_a_document_that_was_marked_and_replaced(cluster, cases):
    flags = change(cases, MARK, upsert("redacted"))
    assert "a has come under" in refusal(cluster, cases, *flags, "--no-text")


def test_versions_without_a_mark_stop_no_export(cluster, cases):
    flags = change(cases, MARK, UNMARK, DELETE, upsert("draft"), upsert(matter="vault"), DELETE, upsert())
    for key in [[], [new_key(cluster, role="read")], [new_key(cluster, scopes=["acme", "vault"])]]:
        assert exported(cluster, cases, *flags, *key) == "ab"


@pytest.mark.parametrize(
    "grant",
    [{"scopes": ["acme"]}, {"filter": {"not": {"eq": {"privileged": True}}}}],
    ids=["scope", "filter"],
)
@pytest.mark.parametrize("end", [[upsert()], [upsert(), DELETE]], ids=["back", "deleted"])
def test_an_export_says_so_if_a_later_version_is_hidden_from_its_key(cluster, cases, grant, end):
    flags = change(cases, upsert(matter="vault", privileged=True), *end)
    assert "hidden from this key" in refusal(cluster, cases, *flags, new_key(cluster, **grant))


def test_an_export_says_so_if_a_document_is_hidden_from_its_key_while_it_runs(cluster, cases):
    key = new_key(cluster, filter={"not": {"eq": {"privileged": True}}})
    writes = [MARK, DELETE]

    def hide(path, _, answer):
        while path.endswith("/search") and writes:
            change(cases, writes.pop(0))
        return answer

    headers = {"Authorization": f"Bearer {key.removeprefix('--key=')}"}
    with (
        httpx.Client(headers=headers, verify=cluster.trust, trust_env=False, timeout=TIMEOUT_S) as http,
        Proxy(SimpleNamespace(http=http, urls=cluster.urls), hide) as proxy,
    ):
        assert "can't be told" in refusal(cluster, cases, "--url", proxy.url)


def test_a_key_is_told_no_versions_of_a_document_that_is_hidden_or_purged(cluster, cases):
    def versions(key, ids="abcdz", since=0):
        headers = {"Authorization": f"Bearer {key.removeprefix('--key=')}"}
        url = f"{cluster.urls[0]}/v1/collections/{cases.name}/versions"
        return cluster.http.post(url, json={"ids": list(ids), "since": since}, headers=headers)

    cases.write([{"id": id, "matter": "acme"} for id in "cd"])
    cases.write([{"id": id, "matter": "vault"} for id in "ab"])
    cases.write(delete=["b", "c"])
    before_purge = cases.describe()["snapshot"]
    cluster.run("purge", cases.name, "d", "--yes")
    reader = new_key(cluster, role="read")
    assert list(versions(reader).json()["versions"]) == list("abcd")
    assert list(versions(reader, since=before_purge).json()["versions"]) == ["d"]
    assert versions(reader, ids="a" * 1001).status_code == versions(reader, since=2**62).status_code == 400
    for grant in [{"scopes": ["acme"]}, {"filter": {"eq": {"matter": "acme"}}}]:
        assert list(versions(new_key(cluster, **grant)).json()["versions"]) == ["c"]


def ask_versions(cluster, cases, key, ids):
    headers = {"Authorization": f"Bearer {key.removeprefix('--key=')}"}
    url = f"{cluster.urls[0]}/v1/collections/{cases.name}/versions"
    return cluster.http.post(url, json={"ids": ids, "since": 0}, headers=headers)


@pytest.mark.parametrize("grant", [{"scopes": ["acme"]}, {"filter": {"eq": {"matter": "acme"}}}])
def test_a_key_learns_only_that_an_id_with_a_hidden_past_is_taken(cluster, cases, grant):
    ids = ["hidden", "purged", "unused"]
    cases.write([{"id": "hidden", "matter": "vault"}, {"id": "purged", "matter": "vault"}])
    cases.write(delete=["hidden"])
    cluster.run("purge", cases.name, "purged", "--yes")
    key = new_key(cluster, **grant)
    own = cluster.client(key=key.removeprefix("--key=")).collection(cases.name)
    refusals = set()
    for id in ["hidden", "purged"]:
        with pytest.raises(tideline.Forbidden) as refusal:
            own.write([{"id": id, "matter": "acme"}])
        refusals.add(str(refusal.value).replace(f'"{id}"', ""))
    assert len(refusals) == 1
    own.write([{"id": "free", "matter": "acme"}])
    cases.write([{"id": id, "matter": "acme"} for id in ids])
    assert ask_versions(cluster, cases, key, ids).json()["versions"] == {}
    own.write(delete=ids)
    hidden, purged, unused = ask_versions(cluster, cases, key, ids).json()["versions"].values()
    assert hidden == purged == unused and len(unused) == 1


@pytest.mark.parametrize("removal", ["hidden", "purged"])
def test_an_export_says_so_if_a_document_is_replaced_out_of_its_keys_sight_at_its_end(
    cluster, cases, removal
):
    key = new_key(cluster, filter={"not": {"eq": {"privileged": True}}})
    is_changed = []

    # The node is asked for its objections after the last page.
    def replace(path, request, answer):
        if path.endswith("/search") and request.get("include") and not is_changed:
            is_changed.append(True)
            change(cases, MARK)
            if removal == "purged":
                cluster.run("purge", cases.name, "a", "--yes")
            change(cases, upsert("redacted"))
        return answer

    headers = {"Authorization": f"Bearer {key.removeprefix('--key=')}"}
    with (
        httpx.Client(headers=headers, verify=cluster.trust, trust_env=False, timeout=TIMEOUT_S) as http,
        Proxy(SimpleNamespace(http=http, urls=cluster.urls), replace) as proxy,
    ):
        assert "can't be told" in refusal(cluster, cases, "--url", proxy.url)


def test_an_answer_has_a_bounded_number_of_versions_and_an_export_asks_in_parts(cluster, cases):
    ids = [f"n{number}" for number in range(900)]
    records = [{"id": id, "text": "advice", "matter": "acme"} for id in ids]
    cases.write(records)
    flags = change(cases, *[{"upsert": records}] * 11)
    assert ask_versions(cluster, cases, new_key(cluster, role="read"), ids).status_code == 413
    assert ask_versions(cluster, cases, new_key(cluster, scopes=["vault"]), ids).json()["versions"] == {}
    cluster.run("export", cases.name, *flags, "-o", "all.jsonl")
    change(cases, {"patch": [{"id": "n7", "set": {"privileged": True}}]}, {"upsert": records})
    assert "n7 has come under" in refusal(cluster, cases, *flags)


def test_many_requests_for_countless_versions_keep_a_node_within_its_memory_limit(tmp_path):
    ids = [f"n{number}" for number in range(1000)]
    with Node(tmp_path, "--memory-limit", "256MiB", threads=32) as node, ThreadPoolExecutor(100) as pool:
        for _ in range(250):
            write = {"upsert": [{"id": id} for id in ids]}
            eventually("room", lambda write=write: node.ask(node.key, f"POST {CASES}/write", write)[0] == 200)
        request = [node.key, f"POST {CASES}/versions", {"ids": ids, "since": 0}]
        statuses = set(pool.map(lambda _: node.ask(*request)[0], range(300)))
        assert node.peak_mib() < 256 and statuses <= {413, 429}


def test_an_export_says_so_if_a_document_is_hidden_just_while_it_is_judged(cluster, cases):
    cases.add_attributes({"sealed": "boolean"})
    key = new_key(cluster, filter={"not": {"eq": {"sealed": True}}})
    flags = change(cases, MARK, upsert("redacted"))
    steps = [True, False]

    def seal(path, request, answer):
        if path.endswith("/objections") or path.endswith("/search") and request.get("include"):
            cases.write(patch=[{"id": "a", "set": {"sealed": steps.pop(0)}}])
        return answer

    headers = {"Authorization": f"Bearer {key.removeprefix('--key=')}"}
    with (
        httpx.Client(headers=headers, verify=cluster.trust, trust_env=False, timeout=TIMEOUT_S) as http,
        Proxy(SimpleNamespace(http=http, urls=cluster.urls), seal) as proxy,
    ):
        assert "can't be told" in refusal(cluster, cases, *flags, "--url", proxy.url) and not steps
