"""A resumed import skips only what is in, and writes over nothing that others have done meanwhile."""

import json
import threading
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import pytest

from support import SCHEMA, TIMEOUT_S, Cluster, Proxy
from test_import import save
from test_import_again import as_texts, messages, new_key, progress_file, resume
from test_import_keeps_tags import RECORDS, mail, mark_all, marked, texts  # noqa: F401
from test_import_removed_mail import LAY, UNMARKED
from test_load_files import rejects
from test_meaning import endpoint, node  # noqa: F401

GARBLED = [it | {"text": "garbled"} for it in RECORDS]


def lose_first_write(cluster, *words):
    """Kills an import whose one write never arrives."""
    is_sent, is_killed = threading.Event(), threading.Event()
    keys = [it.removeprefix("--key=") for it in words if it.startswith("--key=")]
    headers = {"Authorization": f"Bearer {keys[0]}"} if keys else {}
    http = SimpleNamespace(request=partial(cluster.http.request, headers=headers))
    with Proxy(
        SimpleNamespace(http=http, urls=cluster.urls), lambda _path, _request, answer: answer
    ) as proxy:

        class Swallow(proxy.RequestHandlerClass):
            def do_POST(self):
                if not self.path.endswith("/write"):
                    return self.relay()
                is_sent.set()
                is_killed.wait(TIMEOUT_S)

        proxy.RequestHandlerClass = Swallow
        child = cluster.spawn("import", *words, "--url", proxy.url)
        assert is_sent.wait(TIMEOUT_S)
        child.kill()
        child.wait()
        is_killed.set()


def stop_after(cluster, collection, records, count):
    save("in.jsonl", records[:count] + [{}])
    assert f"{count} records are in" in cluster.refuse(
        "import", collection.name, "in.jsonl", "--batch-size=10"
    )
    save("in.jsonl", records)


def as_older_versions_wrote_it(**changes):
    progress = json.loads(progress_file().read_text())
    progress.pop("chain", None)
    progress_file().write_text(json.dumps(progress | changes))


def test_a_resume_sends_no_mail_that_was_imported_or_purged_meanwhile(cluster, mail):  # noqa: F811
    Path("in.mbox").write_bytes(messages(range(5)))
    words = [mail.name, "in.mbox", LAY]
    cluster.run("import", mail.name, "skilling", "--create", "--set=custodian=skilling")
    mail.write(delete=list(texts(mail)))
    lose_first_write(cluster, *words)
    cluster.run("import", *words, "--progress=other")
    purged, *tagged = mark_all(mail)
    cluster.run("purge", mail.name, purged, "--yes")
    cluster.run("import", *words, "--rejects=rejects.jsonl")
    assert marked(mail) == set(texts(mail)) == set(tagged) and [it["id"] for it in rejects()] == [purged]


@pytest.mark.parametrize("cause", ["outage", "bad record"])
def test_a_resume_stops_at_records_that_were_imported_meanwhile(cluster, empty, cause):
    save("in.jsonl", RECORDS)
    if cause == "outage":
        lose_first_write(cluster, empty.name, "in.jsonl")
    else:
        stop_after(cluster, empty, RECORDS, 20)
    resume(cluster, empty, "--progress=other")
    tagged = mark_all(empty)
    assert "something else has imported" in cluster.refuse("import", empty.name, "in.jsonl")
    assert marked(empty) == tagged


@pytest.mark.parametrize("key", [{}, {"filter": UNMARKED}], ids=["plain", "filter"])
def test_a_resume_writes_what_never_arrived(cluster, empty, key):
    empty.write(GARBLED)
    save("in.jsonl", RECORDS)
    key = new_key(cluster, **key)
    lose_first_write(cluster, empty.name, "in.jsonl", key)
    resume(cluster, empty, key)
    assert texts(empty) == as_texts(RECORDS) and not list(Path().glob("*progress*"))


@pytest.mark.parametrize("is_older", [False, True])
def test_it_does_not_resume_into_another_cluster_that_has_the_same_ids(cluster, empty, tmp_path, is_older):
    empty.write(GARBLED)
    # With a newer file it is noticed even if the last records are the same in both.
    records = RECORDS if is_older else RECORDS[:10] + GARBLED[10:]
    stop_after(cluster, empty, records, 30)
    if is_older:
        as_older_versions_wrote_it()
    progress = json.loads(progress_file().read_text())
    with Cluster(tmp_path / "other", nodes=1) as other:
        copy = other.client().create_collection(empty.name, **SCHEMA)
        copy.write(GARBLED)
        # As if the first cluster had seen no more writes than this one.
        snapshot = copy.describe()["snapshot"]
        progress["witness"][1] = snapshot
        if progress.get("chain"):
            progress["chain"]["snapshot"] = snapshot
        progress_file().write_text(json.dumps(progress))
        assert "doesn't show what the last run wrote" in other.refuse("import", empty.name, "in.jsonl")


@pytest.mark.parametrize("is_older", [False, True])
@pytest.mark.parametrize("is_purged", [False, True])
def test_a_resume_knows_its_collection_after_tags_and_purges(cluster, empty, is_older, is_purged):
    kinds = {"sent": "date", "to": "keywords", "subject": "text"}
    empty.add_attributes(kinds)
    values = {"sent": "2001-03-14", "to": ["b", "a", "b"], "subject": "Hi", "privileged": False}
    records = [it | values | {"vector": [3] * 8} for it in RECORDS]
    stop_after(cluster, empty, records, 30)
    if is_older:
        as_older_versions_wrote_it()
    tagged = mark_all(empty)
    purged = {json.loads(progress_file().read_text())["witness"][0]} if is_purged else set()
    for id in purged:
        cluster.run("purge", empty.name, id, "--yes")
    resume(cluster, empty)
    assert marked(empty) == tagged - purged and set(texts(empty)) == set(as_texts(RECORDS)) - purged


def test_mail_that_an_older_version_read_otherwise_is_finished_by_a_repeat(cluster, mail):  # noqa: F811
    Path("box").mkdir()
    Path("box/a.mbox").write_bytes(messages(range(3)))
    Path("box/b.eml").write_text("no message")
    command = ["import", mail.name, "box", "--create", "--batch-size=1"]
    assert "3 records are in" in cluster.refuse(*command)
    done = json.loads(progress_file().read_text())["done"]
    as_older_versions_wrote_it(done=done | {"digest": done["digest"][::-1]})
    tagged = mark_all(mail)
    Path("box/b.eml").write_bytes(messages([3]))
    assert "give --repeat" in cluster.refuse(*command)
    progress_file().unlink()
    cluster.run(*command, "--repeat", "--rejects=rejects.jsonl")
    assert marked(mail) == tagged and len(texts(mail)) == 4


def test_a_resume_does_not_take_the_next_custodians_mail_for_the_same(cluster, mail):  # noqa: F811
    Path("box").mkdir()
    Path("box/a.mbox").write_bytes(messages(range(3)))
    Path("box/b.eml").write_text("no message")
    command = ["import", mail.name, "box", "--create", "--batch-size=1"]
    assert "3 records are in" in cluster.refuse(*command)
    as_older_versions_wrote_it()
    Path("box/a.mbox").write_bytes(messages([7, 1, 2]))
    Path("box/b.eml").unlink()
    assert "records have changed" in cluster.refuse(*command) and len(texts(mail)) == 3


def test_a_key_with_scopes_saves_the_same_chain_as_any_other(cluster, empty):
    scoped = cluster.client().create_collection(f"{empty.name}s", **SCHEMA, cluster_by="custodian")
    records = [it | {"custodian": "lay"} for it in RECORDS]
    save("in.jsonl", records[:20] + [{}])
    cluster.refuse("import", scoped.name, "in.jsonl", "--batch-size=10", new_key(cluster, scopes=["lay"]))
    assert json.loads(progress_file().read_text())["chain"]
    save("in.jsonl", records)
    resume(cluster, scoped)


@pytest.mark.parametrize("key", [{}, {"filter": {"not": {"eq": {"date": 1}}}}], ids=["plain", "filter"])
@pytest.mark.parametrize("has_texts", [False, True])
def test_a_resume_sees_another_import_beyond_the_mended_record(cluster, empty, has_texts, key):
    records = [it | {"custodian": "lay"} for it in RECORDS]
    empty.write([{"id": "other", "text": "advice"}] + RECORDS * has_texts)
    stop_after(cluster, empty, records, 20)
    empty.write(records[21:])
    tagged = mark_all(empty)
    empty.write(patch=[{"id": "other", "set": {"date": 1}}])
    said = cluster.refuse("import", empty.name, "in.jsonl", new_key(cluster, **key))
    assert "something else has imported D21" in said and marked(empty) == tagged


def test_a_resume_writes_what_comes_before_the_next_bad_record(cluster, empty):
    stop_after(cluster, empty, RECORDS, 20)
    stop_after(cluster, empty, RECORDS, 40)
    assert texts(empty) == as_texts(RECORDS[:40])


@pytest.mark.parametrize("is_any_in", [False, True])
def test_a_key_with_a_filter_resumes_after_a_document_was_hidden_from_it(cluster, empty, is_any_in):
    empty.write([{"id": "other", "text": "advice"}, *RECORDS])
    records = [it | {"custodian": "lay"} for it in RECORDS]
    key = new_key(cluster, filter=UNMARKED)
    if is_any_in:
        stop_after(cluster, empty, records, 20)
    else:
        save("in.jsonl", records)
        lose_first_write(cluster, empty.name, "in.jsonl", key)
    empty.write(patch=[{"id": "other", "set": {"privileged": True}}])
    resume(cluster, empty, key)
    assert len(texts(empty, filter={"eq": {"custodian": "lay"}})) == 60


def test_a_resume_goes_on_if_its_witness_was_tagged_before_a_slower_write(cluster, empty):
    stop_after(cluster, empty, [it | {"privileged": False} for it in RECORDS], 20)
    tagged = mark_all(empty)
    progress = json.loads(progress_file().read_text())
    # As if the first write had committed only now.
    progress["witness"][1] = empty.describe()["snapshot"]
    progress_file().write_text(json.dumps(progress))
    resume(cluster, empty)
    assert marked(empty) == tagged and len(texts(empty)) == 60


def test_a_progress_file_that_lists_no_writes_brings_no_purged_record_back(cluster, empty):
    stop_after(cluster, empty, RECORDS, 20)
    as_older_versions_wrote_it(key_filter=None)
    empty.write(RECORDS[20:30])
    cluster.run("purge", empty.name, "D25", "--yes")
    assert "D25, which has been deleted or purged" in cluster.refuse("import", empty.name, "in.jsonl")
    rest = RECORDS[:25] + RECORDS[26:]
    save("in.jsonl", rest)
    tagged = mark_all(empty)
    resume(cluster, empty)
    assert marked(empty) == tagged and texts(empty) == as_texts(rest)


def test_a_second_run_does_not_take_over_from_one_that_is_alive(cluster, empty):
    save("in.jsonl", RECORDS)
    is_stuck, may_go = threading.Event(), threading.Event()

    def stall(path, _, answer):
        if path.endswith("/write"):
            is_stuck.set()
            may_go.wait(TIMEOUT_S)
        return answer

    with Proxy(cluster, stall) as proxy:
        command = ["import", empty.name, "in.jsonl", "--batch-size=10"]
        first = cluster.spawn(*command, "--url", proxy.url)
        try:
            assert is_stuck.wait(TIMEOUT_S)
            assert "another import is using" in cluster.refuse(*command)
        finally:
            may_go.set()
            first.communicate(timeout=TIMEOUT_S)
    assert first.returncode == 0 and texts(empty) == as_texts(RECORDS)


def test_an_import_that_could_not_say_that_it_has_ended_resumes(cluster, empty):
    save("in.jsonl", RECORDS)
    with open("/dev/full", "w") as full:
        child = cluster.spawn("import", empty.name, "in.jsonl", stdout=full)
        child.communicate(timeout=TIMEOUT_S)
    tagged = mark_all(empty)
    assert child.returncode != 0 and "Imported 60 records" in resume(cluster, empty)
    assert marked(empty) == tagged and len(tagged) == 60


def test_the_lock_is_not_taken_for_mail(cluster, mail, monkeypatch):  # noqa: F811
    monkeypatch.chdir("lay")
    cluster.run("import", mail.name, ".", "--create")
    assert len(texts(mail)) == 1


@pytest.mark.parametrize("text", ["typed by hand", RECORDS[7]["text"]])
def test_one_changed_document_does_not_pass_for_a_whole_write(cluster, empty, text):
    empty.write(GARBLED)
    save("in.jsonl", RECORDS)
    lose_first_write(cluster, empty.name, "in.jsonl", new_key(cluster, filter=UNMARKED))
    empty.write([{"id": "D07", "text": text}])
    assert "the documents don't tell" in cluster.refuse("import", empty.name, "in.jsonl")


def test_a_text_that_is_too_long_as_json_is_set_aside(cluster, empty):
    Path("long.txt").write_bytes(b"\x01" * (11 << 20))
    Path("short.txt").write_text("memo")
    Path("in.csv").write_text("id,text_path\na,short.txt\nb,long.txt\nc,short.txt\n")
    cluster.run("import", empty.name, "in.csv", "--rejects=rejects.jsonl")
    assert set(texts(empty)) == {"a", "c"} and [it["id"] for it in rejects()] == ["b"]


@pytest.fixture
def zero_vectors(node, endpoint):  # noqa: F811
    embed = endpoint.embed
    endpoint.embed = lambda text: embed(text) * (text != "memo 1")
    save("in.jsonl", RECORDS[:3])
    return ["import", "notes", "in.jsonl", "--create", "--model=words", "--rejects=rejects.jsonl"]


def test_a_record_to_which_the_model_gives_the_zero_vector_is_named(node, zero_vectors):  # noqa: F811
    assert "gives D01 the zero vector" in node.refuse(*zero_vectors)
    save("in.jsonl", [RECORDS[0], RECORDS[2]])
    assert "2 documents" in node.run(*zero_vectors)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="records are embedded after they are accepted")
def test_a_record_to_which_the_model_gives_the_zero_vector_is_set_aside(node, zero_vectors):  # noqa: F811
    node.run(*zero_vectors)
    assert [it["id"] for it in rejects()] == ["D01"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a resume looks only at its next 1,000 records")
def test_a_resume_keeps_the_tags_of_records_far_ahead_that_another_command_has_imported(cluster, empty):
    records = [{"id": f"N{number}", "text": "price"} for number in range(1100)]
    stop_after(cluster, empty, records, 20)
    empty.write(records[1090:])
    tagged = mark_all(empty)
    cluster.spawn("import", empty.name, "in.jsonl").communicate(timeout=TIMEOUT_S)
    assert marked(empty) == tagged


def test_a_resume_without_any_acknowledgment_does_not_take_other_mail_for_the_same(cluster, mail):  # noqa: F811
    Path("earlier.mbox").write_bytes(messages([9]))
    cluster.run("import", mail.name, "earlier.mbox", "--create")
    Path("in.mbox").write_bytes(messages(range(3)))
    with Proxy(cluster, lambda path, _, answer: "forbidden" if path.endswith("/write") else answer) as proxy:
        cluster.refuse("import", mail.name, "in.mbox", "--url", proxy.url)
    Path("in.mbox").write_bytes(messages([7, 1, 2]))
    assert "records have changed" in cluster.refuse("import", mail.name, "in.mbox")
    Path("in.mbox").write_bytes(messages(range(4)))
    cluster.run("import", mail.name, "in.mbox")
    assert len(texts(mail)) == 5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the key can't see who wrote that document")
def test_a_key_with_a_filter_resumes_although_a_record_repeats_its_document(cluster, empty):
    empty.write([{"id": "other", "text": "advice"}, RECORDS[30]])
    stop_after(cluster, empty, RECORDS, 20)
    empty.write(patch=[{"id": "other", "set": {"privileged": True}}])
    resume(cluster, empty, new_key(cluster, filter=UNMARKED))
