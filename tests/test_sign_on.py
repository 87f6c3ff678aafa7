"""Tokens from an identity provider, the grants of groups, and first-level review through each client."""

import json
import os
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from http.client import HTTPSConnection
from pathlib import Path

import pytest
from playwright.sync_api import expect

import tideline
from browsing import clear_the_coding, downloaded, settled, shown
from providers import SigningKey, StandIn, real_provider
from support import Cluster, Proxy, eventually

UNMARKED = {"not": {"eq": {"privileged": True}}}
FIRST_LEVEL = {"role": "review", "may_patch": ["tags", "privileged"], "filter": UNMARKED}


def make_mail(cluster, size=3, name="mail"):
    attributes = {"matter": "keyword", "tags": "keywords", "privileged": "boolean"}
    mail = cluster.client().create_collection(name, attributes=attributes, cluster_by="matter")
    matters = ["m1", "m2", "m3"]
    mail.write({"id": f"{it}-{n:03}", "text": "memo", "matter": it} for it in matters for n in range(size))
    return mail


def mark(collection, id):
    collection.write(patch=[{"id": id, "set": {"privileged": True}}])


def send(cluster, token, request="GET /v1/whoami", body=None, node=0):
    method, path = request.split()
    headers = {"Authorization": f"Bearer {token}"}
    return cluster.http.request(
        method, cluster.urls[node] + path, headers=headers, json=None if method == "GET" else body
    )


def cluster_with_stand_in(folder, nodes):
    with StandIn() as provider, pytest.MonkeyPatch.context() as patch:
        patch.setenv("TIDELINE_OIDC_ISSUER", provider.url)
        patch.setenv("TIDELINE_OIDC_AUDIENCES", "tideline")
        with Cluster(folder, nodes) as cluster:
            patch.undo()
            cluster.nodes[0]["command"] += ["--oidc-issuer", provider.url, "--oidc-audiences", "tideline"]
            cluster.client().set_grant("staff", role="read")
            yield cluster, provider


@pytest.fixture(scope="module")
def firm(tmp_path_factory):
    yield from cluster_with_stand_in(tmp_path_factory.mktemp("firm"), 3)


@pytest.fixture(scope="module")
def junk_firm(tmp_path_factory):
    """Its groups hand documents over to each other, which those of `firm` must not."""
    for cluster, provider in cluster_with_stand_in(tmp_path_factory.mktemp("junk"), 3):
        cluster.client().set_grant("taggers", receives_from=["cleaners"], **FIRST_LEVEL)
        cluster.client().set_grant("cleaners", role="write", filter=JUNK, receives_from=["*"])
        yield cluster, provider


@pytest.fixture
def own_firm(tmp_path):
    yield from cluster_with_stand_in(tmp_path / "firm", 1)


def test_a_token_that_is_wrong_in_any_way_gets_a_401(firm):
    cluster, provider = firm
    key, now, good = provider.keys[0], int(time.time()), provider.claims("staff")
    assert send(cluster, key.sign(good)).json()["name"] == "sso:u-17"
    changes = [{"iss": "https://other.example"}, {"aud": "other"}, {"aud": []}, {"sub": ""}, {"events": {}}]
    changes += [{"exp": now - 1}, {"exp": "never"}, {"nbf": now + 600}, {"nbf": "x"}, {"iat": now + 600}]
    changes += [{name: None} for name in ["iss", "aud", "sub", "exp"]]
    bad = {str(change): provider.token("staff", **change) for change in changes}
    bad |= {name: key.sign(good, alg=name) for name in ["none", "HS256", "PS256"]}
    bad["another key"] = SigningKey().sign(good, kid=key.id)
    bad["another kind of key"] = SigningKey("ES256").sign(good, kid=key.id)
    bad["its own key"] = (own := SigningKey()).sign(good, jwk=own.published)
    signature = provider.token().rpartition(".")[2]
    bad["other claims"] = f"{key.sign(good).rpartition('.')[0]}.{signature}"
    bad["no token"] = "a.b"
    assert {name: send(cluster, token).status_code for name, token in bad.items()} == dict.fromkeys(bad, 401)
    assert send(cluster, provider.token("strangers")).status_code == 403
    brief = provider.token("staff", exp=int(time.time()) + 2)
    eventually("a remembered token to expire", lambda: send(cluster, brief).status_code == 401)


def test_rotated_keys_are_picked_up_and_an_outage_ends_no_token(own_firm):
    cluster, provider = own_firm
    old = provider.token("staff")
    assert send(cluster, old).status_code == 200
    provider.keys = [SigningKey("ES256")]
    new = provider.token("staff")
    assert [send(cluster, token).status_code for token in [new, old]] == [200, 401]
    provider.is_down, provider.keys = True, [SigningKey()]
    cluster.stop(0)
    cluster.start(0)
    cluster.wait_until_ready()
    assert [send(cluster, it).status_code for it in [new, old, provider.token("staff")]] == [200, 503, 503]
    provider.is_down = False
    assert [send(cluster, it).status_code for it in [provider.token("staff"), new, old]] == [200, 401, 401]


def test_every_route_treats_a_group_as_it_treats_a_key_with_the_same_grant(own_firm):
    cluster, provider = own_firm
    make_mail(cluster).place_hold("keep")
    roles = [{"role": "read"}, {"role": "review", "may_patch": ["tags"]}, {"role": "write"}]
    limits = [{}, {"collections": ["mail"]}, {"collections": ["other"]}]
    grants = [{"role": "admin"} | limit for limit in limits]
    limits += [{"filter": UNMARKED}, {"scopes": ["m1"]}]
    grants += [role | limit for role in roles for limit in limits]
    paths = send(cluster, "none", "GET /openapi.json").json()["paths"]
    routes = [f"{method.upper()} {path}" for path, methods in paths.items() for method in methods]
    routes = [re.sub("[{}]", "", it.replace("{name}", "mail").replace("{id}", "m1-000")) for it in routes]
    for number, grant in enumerate(grants):
        key = send(cluster, cluster.key, f"PUT /v1/keys/k{number}", grant).json()["secret"]
        cluster.client().set_grant(f"g{number}", **grant)
        callers = [key, provider.token(f"g{number}")]
        for route in routes:
            statuses = [send(cluster, caller, route, {}).status_code for caller in callers]
            assert 401 not in statuses and statuses.count(403) != 1, (grant, route, statuses)


def test_two_groups_never_combine_into_more_than_either_gives(firm):
    cluster, provider = firm
    everything, admin = make_mail(cluster, name="two"), cluster.client()
    for id in ["m1-001", "m2-001"]:
        mark(everything, id)
    admin.set_grant("/review/m1", scopes=["m1"], **FIRST_LEVEL)
    admin.set_grant("counsel m2", role="read", scopes=["m2"])
    admin.set_grant("load m3", role="write", scopes=["m3"])
    admin.set_grant("load m4", role="write", scopes=["m4"])
    admin.set_grant("elsewhere", role="admin", collections=["other"])
    ada = cluster.client(key=provider.token("/review/m1", "counsel m2", "load m3", "load m4", "elsewhere"))
    mail = ada.collection("two")
    answers = [mail.search(scope=scope, count=True) for scope in ["m1", "m2", "m3"]]
    assert [ada.rerun(answer.receipt).count for answer in answers] == [2, 3, 3]
    assert all(mail.document(id) and mail.history(id) for id in ["m1-000", "m2-001", "m3-000"])
    mail.write(patch=[{"id": "m1-000", "add": {"tags": ["hot"]}}])
    mail.write(delete=["m3-002"])
    assert mail.patch({"and": []}, scope="m1", add={"tags": ["seen"]}).count == 2
    for refused in [
        lambda: mail.search(),
        lambda: mail.search_all([{"scope": "m2"}, {"scope": "m1"}]),
        lambda: mail.document("m1-001"),
        lambda: mail.history("m1-001"),
        lambda: ada.rerun(everything.search(scope="m1").receipt),
        lambda: mail.write(patch=[{"id": "m2-000", "add": {"tags": ["hot"]}}]),
        lambda: mail.patch({"and": []}, scope="m2", add={"tags": ["hot"]}),
        lambda: mail.write(delete=["m1-000"]),
        lambda: mail.write([{"id": "m3-000", "matter": "m4"}]),
        lambda: mail.place_hold("mine"),
    ]:
        with pytest.raises((tideline.Forbidden, tideline.NotFound)):
            refused()


JUNK = {"eq": {"tags": "junk"}}


def tag_as_junk(collection, id):
    collection.write(patch=[{"id": id, "add": {"tags": ["junk"]}}])


def test_nobody_uses_a_grant_on_a_document_that_they_have_patched_into_it(junk_firm):
    cluster, provider = junk_firm
    everything, admin = make_mail(cluster, name="junk"), cluster.client()
    both = cluster.client(key=provider.token("taggers", "cleaners"))
    ada = both.collection("junk")
    tag_as_junk(ada, "m1-000")
    tagger = both.as_group("taggers").collection("junk")
    assert tagger.patch({"and": []}, scope="m2", add={"tags": ["junk"]}).count == 3

    forged = {"id": "m1-000", "text": "forged", "matter": "m1"}

    def assert_refused():
        for client in [both, both.as_group("cleaners"), cluster.client(key=provider.token("cleaners"))]:
            for change in [
                lambda mail: mail.write(delete=["absent", "m1-000"]),
                lambda mail: mail.write(delete=["m2-000"], if_unchanged_since=mail.describe()["snapshot"]),
                lambda mail: mail.write([{"id": "m2-001", "text": "forged", "tags": ["junk"]}]),
                lambda mail: mail.upload([forged], replace=True, override=["text"]),
            ]:
                with pytest.raises(tideline.Forbidden, match="only by your own patch"):
                    change(client.collection("junk"))
            # It was once hidden from that grant, so any text may be an earlier one, and is left out.
            with pytest.raises(tideline.NotAllUploaded, match="differs in text"):
                client.collection("junk").upload([forged], replace=True)
            assert everything.document("m1-000").text != "forged"
        with pytest.raises(tideline.Forbidden, match='group "cleaners"'):
            both.as_group("cleaners").collection("junk").patch(JUNK, set={"tags": ["junk"]})

    assert_refused()
    everything.upload([{"id": "m1-000", "text": "corrected", "matter": "m1"}], replace=True)
    everything.split(2 * everything.describe()["shards"])
    eventually("the split to end", lambda: not everything.describe().get("splitting"))
    assert_refused()
    cluster.run("backup", "junk", "--archive", "archive")
    admin.drop_collection("junk")
    cluster.run("restore", "junk", "--archive", "archive")
    assert_refused()

    cluster.client(key=provider.token("cleaners", sub="bob")).collection("junk").write(delete=["m2-000"])
    tag_as_junk(everything, "m1-000")
    ada.write(delete=["m1-000"])
    ada.write(patch=[{"id": "m2-001", "remove": {"tags": ["junk"]}}])
    admin.set_grant("trusted with both", role="write", filter=UNMARKED, receives_from=["cleaners"])
    trusted = cluster.client(key=provider.token("taggers", "cleaners", "trusted with both"))
    trusted.collection("junk").write(delete=["m2-002"])
    assert not everything.search(filter=JUNK).hits


def test_a_delete_that_races_with_its_authors_tag_never_succeeds(junk_firm):
    cluster, provider = junk_firm
    everything = make_mail(cluster, 20, "racing")
    tagger, cleaner = (
        cluster.client(key=provider.token(group)).collection("racing") for group in ["taggers", "cleaners"]
    )
    with ThreadPoolExecutor() as pool:
        for id in (f"m1-{n:03}" for n in range(20)):
            tagging = pool.submit(tag_as_junk, tagger, id)
            for _ in range(3):
                with pytest.raises(tideline.Forbidden):
                    cleaner.write(delete=[id])
            tagging.result()
    assert everything.search(filter=JUNK, count=True).count == 20


def test_a_person_without_a_grant_is_in_the_audit_log_and_a_stranger_is_not(firm):
    cluster, provider = firm
    assert send(cluster, provider.token("no such group", sub="ungranted")).status_code == 403
    assert send(cluster, provider.token(sub="lost"), "GET /v1/nowhere").status_code == 404
    assert send(cluster, provider.token("staff", sub="stranger", aud="other")).status_code == 401
    with pytest.raises(tideline.Forbidden):
        cluster.client(key=provider.token("staff", sub="pretender")).as_group("partners").whoami()
    files = cluster.folder.glob("*/audit/*.jsonl")
    lines = [json.loads(line) for file in files for line in file.read_text().splitlines()]
    statuses = {line["key"]: line.get("status") for line in lines}
    people = ["ungranted", "lost", "pretender", "stranger"]
    assert [statuses.get(f"sso:{name}") for name in people] == [403, 404, 403, None]


def test_a_body_that_no_route_reads_costs_neither_the_answer_nor_the_connection(firm):
    cluster, _ = firm
    with closing(HTTPSConnection(cluster.urls[0].removeprefix("https://"), context=cluster.trust)) as node:
        for path in ["/metrics", "/openapi.json", "/v1/whoami"]:
            node.request("GET", path, b" " * (4 << 20), {"Authorization": f"Bearer {cluster.key}"})
            answer = node.getresponse()
            assert answer.status == 200 and answer.read() and not answer.will_close


def test_a_search_that_two_groups_would_answer_differently_must_choose_one(firm):
    cluster, provider = firm
    make_mail(cluster, name="choice")
    for matter in ["m1", "m2"]:
        filter = json.dumps({"eq": {"matter": matter}})
        cluster.run(
            "grant", "set", matter, "--role", "read", "--filter", filter, "--receives-from", "loading"
        )
    token = provider.token("m1", "m2")
    with pytest.raises(tideline.InvalidRequest, match="choose the group"):
        cluster.client(key=token).collection("choice").search()
    assert cluster.client(key=token).as_group("m2").collection("choice").search().hits[0].id == "m2-000"
    assert "m1-000" in cluster.run("search", "choice", "--key", token, "--as-group", "m1")
    with pytest.raises(tideline.Forbidden):
        cluster.client(key=token).as_group("staff").whoami()


def test_a_persons_write_takes_effect_once_whichever_grant_its_retry_runs_under(firm):
    cluster, provider = firm
    everything, admin = make_mail(cluster, name="retry"), cluster.client()
    for matter in ["m1", "m2"]:
        admin.set_grant(f"retry {matter}", scopes=[matter], **FIRST_LEVEL)

    def write(id, edit, sub="ada"):
        body = {"patch": [{"id": id} | edit], "idempotency_key": id}
        token = provider.token("retry m1", "retry m2", sub=sub)
        return send(cluster, token, "POST /v1/collections/retry/write", body).json()

    hide, tag = {"set": {"privileged": True}}, {"add": {"tags": ["hot"]}}
    marked, tagged = write("m2-000", hide), write("m2-001", tag)
    assert write("m2-000", hide) == marked
    assert write("m2-000", hide, sub="bob")["error"]["code"] == "not_found"
    everything.write(patch=[{"id": "m2-001", "unset": ["tags"]}])
    admin.set_grant("retry m2", scopes=["m2", "m3"], **FIRST_LEVEL)
    assert write("m2-001", tag) == tagged
    assert not everything.search(filter={"exists": "tags"}).hits


def test_a_reviewer_may_still_mark_when_another_group_makes_her_a_writer(firm):
    cluster, provider = firm
    make_mail(cluster, name="marking")
    cluster.client().set_grant("marking", scopes=["m1"], **FIRST_LEVEL)
    cluster.client().set_grant("loading", role="write", filter=UNMARKED)
    mail = cluster.client(key=provider.token("marking", "loading")).collection("marking")
    mark(mail, "m1-000")
    assert mail.patch({"and": []}, scope="m1", set={"privileged": True}).count == 2
    mail.write(patch=[{"id": "m2-000", "add": {"tags": ["hot"]}}])
    with pytest.raises(tideline.Forbidden):
        mark(mail, "m2-000")


def test_a_condition_does_not_tell_a_reviewer_which_ids_are_taken(firm):
    cluster, provider = firm
    everything = make_mail(cluster, 4, "probed")
    cluster.client().set_grant("probing", scopes=["m1"], **FIRST_LEVEL)
    for id in ["m1-001", "m1-002"]:
        mark(everything, id)
    everything.write(delete=["m1-002"])
    purged = send(cluster, cluster.key, "POST /v1/collections/probed/purge", {"ids": ["m1-003"]})
    newest = purged.json()["snapshot"]

    def tag(since, *ids):
        body = {"patch": [{"id": id, "add": {"tags": ["hot"]}} for id in ids], "if_unchanged_since": since}
        return send(cluster, provider.token("probing"), "POST /v1/collections/probed/write", body)

    for since in [0, newest, 1 << 30]:
        for hidden in ["m1-001", "m1-002", "m1-003", "m2-000"]:
            answers = [tag(since, "m1-000", id) for id in [hidden, "absent"]]
            assert [answer.status_code for answer in answers] == [403, 403]
            assert answers[0].text == answers[1].text.replace("absent", hidden)
    assert [tag(newest, "m1-000").status_code for _ in range(2)] == [200, 409]


def test_the_list_of_signers_has_the_histories_of_all_a_persons_groups(own_firm):
    cluster, provider = own_firm
    for name in ["first", "second"]:
        mark(make_mail(cluster, name=name), "m1-000")
        cluster.client().set_grant(name, role="read", collections=[name])
    cluster.client().set_grant("barred", role="read", collections=["second"], filter=UNMARKED)
    send(cluster, cluster.key, "POST /v1/signers/rotate").raise_for_status()

    def histories(*groups):
        return send(cluster, provider.token(*groups), "GET /v1/signers").json()["histories"]

    assert histories("second") != histories("barred")
    for other in ["second", "barred"]:
        assert histories("first", other) == histories("first") + histories(other)


def test_a_changed_grant_binds_a_token_on_every_node_at_once(firm):
    cluster, provider = firm
    make_mail(cluster, name="changing")
    token = provider.token("changing")
    nodes = [cluster.client(url, key=token).collection("changing") for url in cluster.urls]
    for allowed, barred in [("m1", "m2"), ("m2", "m1")] * 3:
        cluster.client().set_grant("changing", role="read", scopes=[allowed])
        for mail in reversed(nodes):
            with pytest.raises(tideline.Forbidden):
                mail.search(scope=barred)
            assert mail.search(scope=allowed).hits
    cluster.run("grant", "revoke", "changing")
    assert [send(cluster, token, node=node).status_code for node in range(3)] == [403] * 3


@pytest.mark.parametrize("old", [["m1"], ["m1", "m2"]], ids=["too-few-hits", "told-to-choose"])
def test_a_node_that_is_behind_answers_no_search_without_a_new_grant(tmp_path, old):
    with contextmanager(cluster_with_stand_in)(tmp_path / "firm", 3) as (cluster, provider):
        make_mail(cluster)
        admin = cluster.client(cluster.urls[0])
        for matter in old:
            admin.set_grant(matter, role="read", filter={"eq": {"matter": matter}})
        host = cluster.urls[2].removeprefix("https://")
        with closing(HTTPSConnection(host, context=cluster.trust)) as behind:
            for group in (f"new {n}" for n in range(20)):
                headers = {"Authorization": f"Bearer {provider.token(*old, group)}"}
                behind.request("GET", "/v1/whoami", headers=headers)
                behind.getresponse().read()
                os.kill(cluster.nodes[2]["pid"], signal.SIGSTOP)
                try:
                    admin.set_grant(group, role="read")
                    behind.request("POST", "/v1/collections/mail/search", '{"count": true}', headers)
                finally:
                    os.kill(cluster.nodes[2]["pid"], signal.SIGCONT)
                answer = behind.getresponse()
                body = json.load(answer)
                assert body["count"] == 9 if answer.status == 200 else body["error"]["retryable"], body


def test_receipts_histories_and_the_audit_log_name_the_verified_subject(firm):
    cluster, provider = firm
    everything = make_mail(cluster, name="named")
    cluster.client().set_grant("named", **FIRST_LEVEL)
    token = provider.token("named", sub="u-99")
    mail = cluster.client(cluster.urls[0], key=token, user="someone else").collection("named")
    assert mail.search().receipt["asked_by"] == "sso:u-99"
    mark(mail, "m1-000")
    assert everything.history("m1-000")[0].by == "sso:u-99"
    told = cluster.run("history", "named", "m1-000")
    assert "by sso:u-99 (ada@firm.example)\n    privileged: null -> true" in told
    send(cluster, token, f"GET /v1/whoami?access_token={token}")
    audit = "".join(file.read_text() for file in cluster.folder.glob("*/audit/*.jsonl"))
    assert '"key":"sso:u-99","user":"ada@firm.example"' in audit
    assert "someone else" not in audit and token not in audit


def test_pages_survive_marks_and_a_backup_keeps_their_proof_the_authors_and_the_holds(firm):
    cluster, provider = firm
    everything = make_mail(cluster, 6, "paged")
    cluster.client().set_grant("paged", **FIRST_LEVEL)
    token = provider.token("paged")
    ranking = cluster.client(key=token).collection("paged").ranking(text="memo", scope="m1", page_size=2)
    mark(everything, "m1-003")
    pages = list(ranking.pages())
    assert [hit.id[-1] for page in pages for hit in page] == list("01245")
    assert len(ranking.to_pandas()) == 5

    assert '27-cv-1 (scope "m2")' in cluster.run("hold", "paged", "27-cv-1", "--scope", "m2")
    history = everything.history("m1-003")
    cluster.run("backup", "paged", "--archive", "archive")
    Path("page.json").write_text(json.dumps(pages[1].receipt))
    Path("signers.json").write_text(send(cluster, cluster.key, "GET /v1/signers").text)
    assert "VERIFIED" in cluster.run(
        "verify", "page.json", "--archive", "archive", "--signers", "signers.json"
    )
    everything.release_hold("27-cv-1")
    cluster.client().drop_collection("paged")
    cluster.run("restore", "paged", "--archive", "archive")
    assert everything.history("m1-003") == history
    assert everything.describe()["hold_scopes"] == {"27-cv-1": "m2"}


@pytest.mark.parametrize("hidden", ["m1-000", "m1-005", "m2-000"])
def test_an_export_stops_only_if_one_of_its_own_matches_is_hidden_meanwhile(firm, hidden, monkeypatch):
    cluster, provider = firm
    everything = make_mail(cluster, 6, hidden)
    cluster.client().set_grant("exporting", **FIRST_LEVEL)
    cluster.client().set_grant("unconfined", role="read", collections=["other"])
    token = provider.token("exporting", "unconfined")
    monkeypatch.setitem(cluster.http.headers, "Authorization", f"Bearer {token}")

    def hide_after_the_second_page(_path, request, answer):
        if request.get("after", {}).get("id") == "m1-001":
            mark(everything, hidden)
        return answer

    with Proxy(cluster, hide_after_the_second_page) as proxy:
        export = [
            "export",
            hidden,
            "--where",
            "matter=m1",
            "--page-size",
            2,
            "--url",
            proxy.url,
            "-o",
            "out.csv",
        ]
        if hidden.startswith("m2"):
            assert "Exported 6 of 6" in cluster.run(*export)
        else:
            assert "hidden from this key meanwhile" in cluster.refuse(*export, "--ignore-later-marks")
            assert not list(Path().glob("out*"))


def test_a_reviewer_exports_families_and_an_old_snapshot_beside_a_colleagues_marks(firm, monkeypatch):
    cluster, provider = firm
    kinds = {"family": "keyword", "privileged": "boolean"}
    everything = cluster.client().create_collection("families", attributes=kinds)
    old = everything.write({"id": f"d{n}", "family": f"f{n // 2}", "text": f"w{n % 2}"} for n in range(8))
    cluster.client().set_grant("exporting", **FIRST_LEVEL)
    Path("signers.json").write_text(send(cluster, cluster.key, "GET /v1/signers").text)
    monkeypatch.setitem(cluster.http.headers, "Authorization", f"Bearer {provider.token('exporting')}")
    unmarked = ["d0", "d7"]

    def hide_after_the_first_page(_path, request, answer):
        while request.get("k") == 2 and unmarked:
            mark(everything, unmarked.pop())
        return answer

    def exported(*flags):
        assert json.loads(cluster.run(*export, "--json", *flags))["hidden_as_of"] > old
        return "".join(json.loads(line)["id"][1] for line in Path("out.jsonl").read_text().splitlines())

    with Proxy(cluster, hide_after_the_first_page) as proxy:
        export = ["export", "families", "--match=w0", "--page-size=2", "--url", proxy.url, "-o", "out.jsonl"]
        assert exported("--families=family", "--ignore-hidden-relatives") == "23456"
        assert "--ignore-hidden-relatives" in cluster.refuse(*export, "--families=family")
        cluster.run("backup", "families", "--archive", "archive")
        assert "VERIFIED" in cluster.run(
            "verify", "out.jsonl.receipts.jsonl", "--archive=archive", "--signers=signers.json"
        )
        assert "--skip-hidden" in cluster.refuse(*export, "--snapshot", old)
        assert exported("--snapshot", old, "--skip-hidden", "--ignore-hidden-relatives") == "246"
        Path("batch.txt").write_text("w0\n")
        found = cluster.run("search", "families", "--batch=batch.txt", "--snapshot", old, "--url", proxy.url)
        assert re.findall(r"\bd(\d)\b", found) == list("246")


def test_a_list_of_searches_survives_a_mark_between_its_batches(firm, monkeypatch):
    cluster, provider = firm
    everything = make_mail(cluster, name="batches")
    cluster.client().set_grant("batching", **FIRST_LEVEL)
    monkeypatch.setitem(cluster.http.headers, "Authorization", f"Bearer {provider.token('batching')}")

    def hide_after_a_batch(path, _request, answer):
        if path.endswith("/searches"):
            mark(everything, "m1-000")
        return answer

    with Proxy(cluster, hide_after_a_batch) as proxy:
        answers = tideline.Client(proxy.url).collection("batches").search_all([{"k": 1}] * 1001)
    assert [answer.hits[0].id for answer in answers[-2:]] == ["m1-000", "m1-001"]


def test_a_reviewer_signs_in_to_the_console_and_reviews_beside_a_colleague(browser, tmp_path, monkeypatch):
    with real_provider() as (issuer, register):
        monkeypatch.setenv("TIDELINE_OIDC_ISSUER", issuer)
        monkeypatch.setenv("TIDELINE_OIDC_CLIENT_ID", "console")
        with Cluster(tmp_path / "firm", 1) as cluster, browser.new_context(ignore_https_errors=True) as tabs:
            register(f"{cluster.urls[0]}/")
            everything = make_mail(cluster, 60)
            cluster.client().set_grant("m1", scopes=["m1"], **FIRST_LEVEL)
            # The provider's pages ask for a font from the internet.
            tabs.route(re.compile("googleapis"), lambda route: route.abort())
            page = tabs.new_page()
            sign_in(page, f"{cluster.urls[0]}/#search?collection=mail", "ada+m1")
            review(page, everything)


def sign_in(page, url, login):
    page.goto(url.replace("#", "?code=stolen&state=forged#"))
    expect(page.locator("#key-dialog .error")).to_contain_text("did not begin in this tab")
    page.click("#sign-in")
    page.fill("[name=login]", login)
    page.fill("[name=password]", "any")
    page.get_by_role("button", name="Sign-in").click()
    page.get_by_role("button", name="Continue").click()
    expect(page.locator("#key-button")).to_have_text("ada@firm.example")
    expect(page.locator("#count")).to_contain_text("60")
    assert page.url == f"{url}&scope=m1"


def review(page, everything):
    page.select_option("#coding [name=privileged]", "true")
    expect(page.locator("#coding")).to_contain_text("now hidden from you")
    expect(page.locator("#failed-saves")).to_be_empty()
    assert everything.history("m1-000")[0].user == "ada@firm.example"

    mark(everything, "m1-055")
    page.evaluate("document.getElementById('more').click()")
    expect(page.locator(".hit")).to_have_count(59)
    expect(page.locator("#more")).to_be_hidden()
    assert "m1-055" not in shown(page)

    everything.write(patch=[{"id": "m1-001", "add": {"tags": ["<b>hot</b>"]}}])
    page.click("#next")
    page.clock.set_fixed_time(time.time() + 7200)
    with page.expect_request(lambda request: "refresh_token" in (request.post_data or "")):
        page.click("#history summary")
    expect(page.locator("#history li").first).to_contain_text(re.compile("root.*<b>hot</b>"))

    page.reload()
    expect(page.locator("#count")).to_contain_text("58")
    settled(page)
    mark(everything, "m1-002")
    page.click("#export")
    page.click("#export-jsonl")
    expect(page.locator("#search-error")).to_contain_text("hidden")
    page.reload()
    expect(page.locator("#count")).to_contain_text("57")
    page.click("#export")
    clear_the_coding(page)
    assert len(Path(downloaded(page, "#export-jsonl", ".jsonl")).read_text().splitlines()) == 57

    page.click("#key-button")
    page.click("#sign-out")
    expect(page.locator("#sign-in")).to_be_visible()
    assert shown(page) == []
