"""Two matters may use the same control numbers, and a load then takes nothing from the one for the other."""

import uuid
from pathlib import Path

import pytest

import tideline
from test_resends import loader, purge
from test_sign_on import send

ACME = {"matter": "acme", "notes": "counsel advised settling"}
OTHER_SCOPE = [{"id": "REL1", "fields": ["attributes.matter"]}]
EVERY_WAY = {"replace": True, "override": ["matter", "notes"], "bring_back": ["deleted", "purged"]}


@pytest.fixture
def firm(cluster):
    attributes = {"matter": "keyword", "notes": "keyword"}
    firm = cluster.client().create_collection(uuid.uuid4().hex, attributes=attributes, cluster_by="matter")
    firm.write([{"id": "REL1", "text": "minutes", "matter": "acme"}])
    firm.write(patch=[{"id": "REL1", "set": {"notes": ACME["notes"]}}])
    return firm


def load(cluster, firm, attributes, key=None, **options):
    documents = [{"id": "REL1", "text": "minutes", "attributes": attributes}]
    return loader(cluster, firm.name, key, documents=documents, **options)(idempotency_key=None)


def test_import_leaves_out_another_matters_id_and_offers_no_flag_that_takes_it(cluster, firm):
    Path("bolt.csv").write_text("Control Number,Extracted Text\nREL1,complaint\nREL2,invoice\n")
    words = ["import", firm.name, "bolt.csv", "--set=matter=bolt"]
    for flags in [], ["--replace"], ["--replace", "--override=matter"]:
        said = cluster.refuse(*words, *flags)
        assert "REL1 is taken by a document of another `matter`" in said and "--" not in said
    assert (firm.document("REL1").text, firm.document("REL1").attributes) == ("minutes", ACME)
    assert firm.document("REL2").attributes == {"matter": "bolt"}
    cluster.run(*words, "--replace", "--move")
    assert firm.document("REL1").attributes == ACME | {"matter": "bolt"}


def test_a_record_that_names_no_matter_changes_no_matters_document(cluster, firm):
    Path("bolt.csv").write_text("Control Number,Extracted Text\nREL1,complaint\n")
    words = ["import", firm.name, "bolt.csv", "--replace"]
    assert "give --set matter=VALUE" in cluster.refuse(*words)
    with pytest.raises(tideline.NotAllUploaded, match="name a record's scope"):
        firm.upload([{"id": "REL1", "text": "complaint"}], replace=True)
    assert firm.upload([{"id": "REL1", "text": "minutes"}], replace=True).unchanged == 1
    assert firm.document("REL1").text == "minutes"
    cluster.run(*words, "--set=matter=acme")
    assert (firm.document("REL1").text, firm.document("REL1").attributes) == ("complaint", ACME)


@pytest.mark.parametrize("scopes, text", [(["acme"], "agenda"), (["acme", "bolt"], "minutes")])
def test_a_key_of_one_matter_need_not_name_it(cluster, firm, scopes, text):
    key = cluster.new_key(firm.name, role="write", scopes=scopes)
    body = {"documents": [{"id": "REL1", "text": "agenda"}], "replace": True}
    assert send(cluster, key, f"POST /v1/collections/{firm.name}/load", body).status_code == 200
    assert (firm.document("REL1").text, firm.document("REL1").attributes) == (text, ACME)


def test_import_refuses_an_id_that_comes_again_in_another_matter(cluster, firm):
    Path("both.csv").write_text("id,text,matter\nREL2,prices,acme\nREL2,invoice,bolt\nREL3,memo,bolt\n")
    assert "line 3" in cluster.refuse("import", firm.name, "both.csv")
    assert "1 set aside" in cluster.run("import", firm.name, "both.csv", "--rejects=bad.jsonl")
    assert [firm.document(id).text for id in ("REL2", "REL3")] == ["prices", "memo"]


def test_upload_leaves_out_another_matters_id_unless_it_is_told_to_move(firm):
    records = [{"id": "REL1", "text": "complaint", "matter": "bolt"}]
    for options in {}, {"replace": True}:
        with pytest.raises(tideline.NotAllUploaded, match="another `matter`") as raised:
            firm.upload(records, **options)
        assert "replace" not in str(raised.value) and firm.document("REL1").attributes == ACME
    assert firm.upload(records, replace=True, move=True).replaced == 1
    assert firm.document("REL1").attributes == ACME | {"matter": "bolt"}


@pytest.mark.parametrize("container", [list, iter])
@pytest.mark.parametrize("batch_size", [1, 10])
def test_upload_refuses_an_id_that_comes_again_in_another_matter(firm, container, batch_size):
    records = [{"id": "REL2", "matter": matter} for matter in ("acme", "bolt")]
    with pytest.raises(ValueError, match="'acme' and as 'bolt'"):
        firm.upload(container(records), batch_size=batch_size)
    assert firm.search(scope="bolt", count=True).count == 0


@pytest.mark.parametrize("removal", ["none", "delete", "purge"])
def test_no_load_gives_an_id_another_scope_or_none(cluster, firm, removal):
    if removal == "delete":
        firm.write(delete=["REL1"])
    elif removal == "purge":
        purge(cluster, firm.name, "REL1")
    before = firm.describe()["snapshot"]
    for options in {}, EVERY_WAY, EVERY_WAY | {"dry_run": True}:
        assert load(cluster, firm, {"matter": "bolt"}, **options)["different"] == OTHER_SCOPE
        assert load(cluster, firm, {}, columns=["matter"], **options)["different"] == OTHER_SCOPE
    assert load(cluster, firm, {"notes": "overlay"}, **EVERY_WAY)["different"] == OTHER_SCOPE
    assert firm.describe()["snapshot"] == before

    load(cluster, firm, {"notes": "overlay"}, **EVERY_WAY, move=True)
    assert firm.document("REL1").attributes == {"matter": "acme", "notes": "overlay"}


def test_a_document_without_a_scope_gets_one_only_by_a_move(cluster, firm):
    firm.write([{"id": "REL1", "text": "minutes"}])
    assert load(cluster, firm, {"matter": "bolt"}, replace=True)["different"] == OTHER_SCOPE
    assert load(cluster, firm, {"matter": "bolt"}, replace=True, move=True)["replaced"] == ["REL1"]


def test_a_hold_goes_on_covering_a_document_that_was_moved_out_of_its_scope(cluster, firm):
    cluster.run("hold", firm.name, "case-1", "--scope=acme")
    assert load(cluster, firm, {"matter": "bolt"}, replace=True, move=True)["replaced"] == ["REL1"]
    reply = send(cluster, cluster.key, f"POST /v1/collections/{firm.name}/purge", {"ids": ["REL1"]})
    assert reply.status_code == 409 and "case-1" in reply.text


def test_a_confined_key_gets_one_refusal_whatever_it_guesses_of_another_matters_document(cluster, firm):
    key = cluster.new_key(firm.name, role="write", scopes=["bolt"])
    replies = set()
    for remove in (
        lambda: None,
        lambda: firm.write(delete=["REL1"]),
        lambda: purge(cluster, firm.name, "REL1"),
    ):
        remove()
        for matter in "acme", "bolt":
            for options in {}, EVERY_WAY, EVERY_WAY | {"move": True}:
                body = {"documents": [{"id": "REL1", "attributes": {"matter": matter}}], **options}
                reply = send(cluster, key, f"POST /v1/collections/{firm.name}/load", body)
                replies.add((reply.status_code, reply.json()["error"]["message"]))
    assert replies == {(403, 'the last version of "REL1" is outside this key\'s filter')}
