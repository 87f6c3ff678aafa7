"""A mark ends no paging that it leaves whole, and a refusal tells nothing of the marked document."""

import uuid
from types import SimpleNamespace

import pytest
from playwright.sync_api import expect

import tideline
from support import Proxy, Relay
from test_console import visit  # noqa: F401
from test_sign_on import UNMARKED, mark, send
from test_small_requests import MAIL, key_with, make_mail, must
from test_strangers_and_audit import Node

SEARCHES = {
    "fusion": {"text": "memo", "vector": [1, 0], "fusion": {"rrf": {"window": 60}}},
    "collapse": {"text": "memo", "collapse": {"by": "thread"}},
    "negation": {
        "filter": {"not": {"related": {"by": "thread", "to": {"eq": {"_id": "d000"}}}}},
        "text": "memo",
    },
}


@pytest.fixture
def threads(cluster):
    kinds = {"thread": "keyword", "privileged": "boolean"}
    mail = cluster.client().create_collection(uuid.uuid4().hex, attributes=kinds, dimensions=2)
    mail.write(
        {"id": f"d{n:03}", "thread": f"t{n % 60}", "text": "memo", "vector": [100, n]} for n in range(120)
    )
    mail.write([{"id": "other", "text": "secret", "vector": [-1, 0]}])
    return mail, cluster.new_key(mail.name, role="read", filter=UNMARKED)


def test_a_colleagues_mark_on_another_document_ends_no_paging_of_families(tmp_path):
    with Node(tmp_path) as node:
        make_mail(node)
        key = key_with(node, {"not": {"eq": {"to": "counsel"}}})
        search = {"filter": {"related": {"by": "family", "to": {"range": {"n": {"lt": 20}}}}}, "k": 10}
        first = must(node, f"POST {MAIL}/search", search, key)
        must(node, f"POST {MAIL}/write", {"patch": [{"id": "ABC-00199", "add": {"to": ["counsel"]}}]})
        after = {name: first["hits"][-1][name] for name in ("score_bits", "id")}
        search |= {"after": after, "snapshot": first["snapshot"], "skip_hidden": True}
        assert len(must(node, f"POST {MAIL}/search", search, key)["hits"]) == 10


@pytest.mark.parametrize("kind", SEARCHES)
def test_pages_go_on_until_a_mark_changes_their_ranking(cluster, threads, kind):
    mail, key = threads
    ranking = cluster.client(key=key).collection(mail.name).ranking(page_size=7, **SEARCHES[kind])
    whole = list(ranking)
    mark(mail, "other")
    assert list(ranking) == whole and len(whole) >= 60
    mark(mail, "d000")
    with pytest.raises(tideline.Forbidden):
        list(ranking)


def test_a_fingerprint_confirms_no_guess_at_a_hidden_documents_words(cluster, threads):
    mail, key = threads
    old = {"snapshot": mail.describe()["snapshot"], "skip_hidden": True}
    mark(mail, "other")

    def outcomes(word):
        route, search = f"POST /v1/collections/{mail.name}/search", SEARCHES["collapse"] | {"text": word}
        now = send(cluster, key, route, search)
        fingerprint = now.headers["tideline-fingerprint"]
        assert "count" not in now.json()
        tries = [search | old | {"fingerprint": it} for it in [fingerprint, "0" * 64]]
        # What follows the dot is made of the request's own words and snapshots.
        return fingerprint.split(".")[0], [send(cluster, key, route, it).status_code for it in tries]

    assert outcomes("secret") == outcomes("absent") and outcomes("secret")[1] == [200, 403]


def test_an_export_of_threads_goes_on_after_a_mark_on_another_document(cluster, threads, monkeypatch):
    mail, key = threads
    fingerprints = []

    def request(*target, **body):
        response = cluster.http.request(*target, **body, headers={"Authorization": f"Bearer {key}"})
        if "tideline-fingerprint" in response.headers:
            fingerprints.append(response.headers["tideline-fingerprint"])
            mark(mail, "other")
        return response

    def end_headers(relay, end=Relay.end_headers):
        while fingerprints:
            relay.send_header("tideline-fingerprint", fingerprints.pop())
        end(relay)

    monkeypatch.setattr(Relay, "end_headers", end_headers)
    node = SimpleNamespace(http=SimpleNamespace(request=request), urls=cluster.urls)
    with Proxy(node, lambda _path, _request, answer: answer) as proxy:
        flags = ["--match=memo", "--collapse=thread", "--page-size=25", "--url", proxy.url]
        assert "Exported 60 of 120" in cluster.run("export", mail.name, *flags, "-o", "out.csv")


def test_the_console_shows_more_threads_after_a_mark(visit, cluster, threads):  # noqa: F811
    mail, key = threads
    page = visit(cluster, mail, key)
    page.goto(f"{cluster.urls[0]}/#search?collection={mail.name}&q=memo&collapse=thread")
    expect(page.locator("#count")).to_contain_text("120")
    mark(mail, "other")
    with page.expect_response(lambda it: '"after"' in (it.request.post_data or "")) as later:
        page.click("#more")
    assert "collapse" in later.value.request.post_data_json and later.value.status == 200
