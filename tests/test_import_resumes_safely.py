"""A resumed import skips only what is in, and writes over nothing that others have done meanwhile."""

import io
import itertools
import json
import shutil
import threading
from pathlib import Path

import pytest

from support import SCHEMA, TIMEOUT_S, Cluster, Proxy
from test_archive_ahead import go_back, restart
from test_import import save
from test_import_again import messages, new_key
from test_import_keeps_tags import RECORDS, mail, mark_all, marked, texts  # noqa: F401
from test_import_removed_mail import UNMARKED
from test_load_files import rejects

GARBLED = [it | {"text": "garbled"} for it in RECORDS]


def as_texts(records):
    return {it["id"]: it["text"] for it in records}


def stop_at(cluster, number, *words):
    """Runs an import in which no batch with a text that ends in this number or more reaches the node."""
    with Proxy(cluster, lambda _path, _request, answer: answer) as proxy:

        class Gate(proxy.RequestHandlerClass):
            def do_POST(self):
                body = self.rfile.read(int(self.headers["Content-Length"]))
                request = json.loads(body)
                numbers = [int(it["text"].split()[-1]) for it in request.get("documents", []) if it["text"]]
                if max(numbers, default=-1) >= number:
                    self.path = "/nowhere"
                self.rfile = io.BytesIO(body)
                self.relay()

        proxy.RequestHandlerClass = Gate
        return cluster.refuse("import", *words, "--url", proxy.url)


def stop_after(cluster, collection, records, count, *flags):
    save("in.jsonl", records)
    said = stop_at(cluster, count, collection.name, "in.jsonl", "--batch-size=10", *flags)
    assert "The same command goes on from there" in said and texts(collection)


def resume(cluster, collection, *flags):
    return json.loads(cluster.run("import", collection.name, "in.jsonl", "--json", *flags))


def test_a_resume_sends_only_the_rest(cluster, empty):
    stop_after(cluster, empty, RECORDS, 20)
    assert json.loads(Path(f"in.jsonl.{empty.name}.progress").read_text())["offset"] == 20
    tagged = mark_all(empty)
    summary = resume(cluster, empty)
    assert (summary["skipped"], summary["unchanged"], summary["inserted"]) == (20, 0, 40)
    assert texts(empty) == as_texts(RECORDS) and marked(empty) == tagged
    assert not list(Path().glob("*progress*"))


def test_records_that_were_put_before_the_offset_are_not_passed_over(cluster, empty):
    stop_after(cluster, empty, RECORDS, 20)
    records = [{"id": "new", "text": "inserted"}, *RECORDS]
    save("in.jsonl", records)
    assert resume(cluster, empty)["skipped"] == 0 and texts(empty) == as_texts(records)


def test_a_resume_with_other_flags_passes_over_nothing(cluster, empty):
    empty.write([RECORDS[3]])
    empty.write(delete=["D03"])
    stop_after(cluster, empty, RECORDS, 20)
    resume(cluster, empty, "--bring-back=deleted")
    assert "D03" in texts(empty)


def test_it_starts_over_in_another_collection_of_the_same_name(cluster, empty, tmp_path):
    stop_after(cluster, empty, RECORDS, 20)
    [path] = Path().glob("*.progress")
    saved = path.read_text()
    cluster.client().drop_collection(empty.name)
    cluster.client().create_collection(empty.name, **SCHEMA)
    assert resume(cluster, empty)["inserted"] == 60
    path.write_text(saved)
    with Cluster(tmp_path / "other", nodes=1) as other:
        other.client().create_collection(empty.name, **SCHEMA).write(GARBLED)
        assert "60 records" in other.refuse("import", empty.name, "in.jsonl")


@pytest.mark.parametrize("later_writes", [0, 40])
def test_a_resume_sends_again_what_the_cluster_has_lost_meanwhile(tmp_path, later_writes):
    with Cluster(tmp_path / "other", nodes=1) as cluster:
        cases = cluster.client().create_collection("cases", **SCHEMA)
        restart(cluster, lambda: shutil.copytree(cluster.folder / "n1", "earlier"))
        stop_after(cluster, cases, RECORDS, 20)
        go_back(cluster)
        cases = cluster.client().collection("cases")
        for _ in range(later_writes):
            cases.write(delete=["absent"])
        assert resume(cluster, cases)["inserted"] == 60 and texts(cases) == as_texts(RECORDS)


def test_a_resume_names_again_what_the_first_run_named(cluster, empty):
    empty.write([GARBLED[3]])
    stop_after(cluster, empty, RECORDS, 30, "--rejects=rejects.jsonl")
    cluster.refuse("import", empty.name, "in.jsonl", "--rejects=rejects.jsonl")
    assert [it["id"] for it in rejects()] == ["D03"] and len(texts(empty)) == 60


def test_the_last_record_of_an_id_counts_although_the_import_is_resumed(cluster, empty):
    records = RECORDS + [{"id": "D03", "text": "memo 99"}]
    stop_after(cluster, empty, records, 21)
    assert resume(cluster, empty)["replaced"] == 1 and texts(empty) == as_texts(records)
    assert resume(cluster, empty)["unchanged"] == 60


def test_a_resume_keeps_the_tags_of_records_far_ahead_that_another_command_has_imported(cluster, empty):
    records = [{"id": f"N{number}", "text": f"price {number}"} for number in range(1100)]
    stop_after(cluster, empty, records, 20)
    empty.write(records[1090:])
    tagged = mark_all(empty)
    cluster.run("purge", empty.name, "N1095", "--yes")
    summary = resume(cluster, empty)
    assert (summary["unchanged"], summary["removed"]) == (9, 1)
    assert marked(empty) == tagged - {"N1095"} and len(texts(empty)) == 1099


@pytest.mark.parametrize("first_key", [{}, {"filter": UNMARKED}], ids=["plain", "filter"])
def test_a_key_with_a_filter_resumes_although_a_record_repeats_its_document(cluster, empty, first_key):
    empty.write([{"id": "other", "text": "advice"}, RECORDS[30]])
    stop_after(cluster, empty, RECORDS, 20, new_key(cluster, **first_key))
    empty.write(patch=[{"id": "other", "set": {"privileged": True}}])
    resume(cluster, empty, new_key(cluster, filter=UNMARKED))
    assert len(texts(empty)) == 61


def test_a_key_with_a_filter_changes_no_document_that_is_hidden_from_it(cluster, empty):
    empty.write([RECORDS[3] | {"privileged": True}])
    save("in.jsonl", RECORDS)
    for flags in [], ["--replace"]:
        cluster.refuse("import", empty.name, "in.jsonl", new_key(cluster, filter=UNMARKED), *flags)
        assert marked(empty) == {"D03"}


def test_a_key_with_scopes_imports_and_resumes(cluster, empty):
    scoped = cluster.client().create_collection(f"{empty.name}s", **SCHEMA, cluster_by="custodian")
    stop_after(cluster, scoped, [it | {"custodian": "lay"} for it in RECORDS], 20)
    assert resume(cluster, scoped, new_key(cluster, scopes=["lay"]))["inserted"] == 40


def test_resumed_mail_needs_no_repeat_but_the_next_custodians_does(cluster, mail):  # noqa: F811
    for custodian in "lay", "skilling":
        Path(custodian, "in.mbox").write_bytes(messages(range(5)))
    cluster.run("import", mail.name, "lay/Inbox", "--create")
    stop_at(cluster, 3, mail.name, "lay/in.mbox", "--batch-size=1")
    assert "--set custodian=" in cluster.refuse("import", mail.name, "skilling/in.mbox")
    cluster.run("import", mail.name, "lay/in.mbox")
    assert len(texts(mail)) == 6


def test_a_file_that_holds_no_progress_is_left_alone(cluster, empty):
    save("in.jsonl", RECORDS[:1])
    said = cluster.refuse("import", empty.name, "in.jsonl", "--progress=in.jsonl")
    assert "not a progress file" in said and json.loads(Path("in.jsonl").read_text()) == RECORDS[0]


def test_a_progress_file_that_cannot_be_read_only_costs_time(cluster, empty):
    Path(f"in.jsonl.{empty.name}.progress").write_text(
        json.dumps({"done": {"records": 40}, "more": "x" * 999})
    )
    stop_after(cluster, empty, RECORDS, 20)
    assert resume(cluster, empty)["skipped"] == 20 and len(texts(empty)) == 60


def test_a_second_run_beside_one_that_is_stuck_does_no_harm(cluster, empty):
    save("in.jsonl", RECORDS)
    is_stuck, may_go = threading.Event(), threading.Event()

    def stall(path, _, answer):
        if path.endswith("/load"):
            is_stuck.set()
            may_go.wait(TIMEOUT_S)
        return answer

    with Proxy(cluster, stall) as proxy:
        first = cluster.spawn("import", empty.name, "in.jsonl", "--batch-size=10", "--url", proxy.url)
        try:
            assert is_stuck.wait(TIMEOUT_S)
            resume(cluster, empty)
            tagged = mark_all(empty)
        finally:
            may_go.set()
            first.communicate(timeout=TIMEOUT_S)
    assert first.returncode == 0 and marked(empty) == tagged == set(as_texts(RECORDS))


def test_a_lost_answer_is_still_counted_as_written(cluster, empty):
    save("in.jsonl", RECORDS)
    tries = itertools.count()
    with Proxy(
        cluster, lambda path, _, it: None if path.endswith("/load") and next(tries) < 2 else it
    ) as proxy:
        assert resume(cluster, empty, "--url", proxy.url)["inserted"] == 60


def test_files_that_change_between_the_two_readings_fail_the_import(cluster, empty):
    save("in.jsonl", RECORDS)
    lookups = itertools.count()

    def cut_short(path, _, answer):
        # The collection is looked up twice before the first reading.
        if path.endswith(empty.name) and next(lookups) == 2:
            save("in.jsonl", RECORDS[:30])
        return answer

    with Proxy(cluster, cut_short) as proxy:
        assert "have changed" in cluster.refuse("import", empty.name, "in.jsonl", "--url", proxy.url)


def test_an_import_that_could_not_say_that_it_has_ended_resumes(cluster, empty):
    save("in.jsonl", RECORDS)
    with open("/dev/full", "w") as full:
        child = cluster.spawn("import", empty.name, "in.jsonl", stdout=full)
        child.communicate(timeout=TIMEOUT_S)
    tagged = mark_all(empty)
    assert child.returncode != 0 and resume(cluster, empty)["skipped"] == 60
    assert marked(empty) == tagged and len(tagged) == 60


def test_the_progress_file_is_not_taken_for_mail(cluster, mail, monkeypatch):  # noqa: F811
    monkeypatch.chdir("lay")
    cluster.run("import", mail.name, ".", "--create")
    assert len(texts(mail)) == 1


def test_a_text_that_is_too_long_as_json_is_set_aside(cluster, empty):
    Path("long.txt").write_bytes(b"\x01" * (11 << 20))
    Path("short.txt").write_text("memo")
    Path("in.csv").write_text("id,text_path\na,short.txt\nb,long.txt\nc,short.txt\n")
    cluster.run("import", empty.name, "in.csv", "--rejects=rejects.jsonl")
    assert set(texts(empty)) == {"a", "c"} and [it["id"] for it in rejects()] == ["b"]
