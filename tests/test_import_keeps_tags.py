"""An import that is run again changes no document unless told to, and even then keeps tags."""

import json
import random
import threading
import uuid
from pathlib import Path

import pyarrow as pa
import pytest

import tideline
from support import TIMEOUT_S, Proxy, eventually
from test_import import save
from test_meaning import endpoint, node  # noqa: F401

RECORDS = [{"id": f"D{number:02}", "text": f"memo {number}"} for number in range(60)]
MESSAGE = "From: counsel@firm.com\nSubject: Price\n\nMy advice is to stop.\n"


def texts(collection, **query):
    return {hit.id: hit.text for hit in collection.ranking(include=["text"], **query)}


def mark_all(collection):
    ids = set(texts(collection))
    collection.write(patch=[{"id": id, "set": {"privileged": True}} for id in ids])
    return ids


def marked(collection):
    return set(texts(collection, filter={"eq": {"privileged": True}}))


def interrupt(cluster, collection):
    """Kills an import of `RECORDS` whose first four writes are committed, but not acknowledged."""
    save("in.jsonl", RECORDS)
    is_killed = threading.Event()

    def withhold(path, _, answer):
        return None if path.endswith("/load") and is_killed.wait(TIMEOUT_S) else answer

    with Proxy(cluster, withhold) as proxy:
        child = cluster.spawn("import", collection.name, "in.jsonl", "--batch-size=10", "--url", proxy.url)
        eventually("four writes", lambda: len(texts(collection)) == 40)
        child.kill()
        child.wait()
        is_killed.set()
    return mark_all(collection)


@pytest.mark.parametrize("size", [3, 10, 1000])
def test_a_resume_with_any_batch_size_keeps_tags(cluster, empty, size):
    tagged = interrupt(cluster, empty)
    cluster.run("import", empty.name, "in.jsonl", "--batch-size", size)
    assert marked(empty) == tagged and len(texts(empty)) == 60


@pytest.mark.parametrize(
    "records",
    [[*RECORDS[:5], {"id": "new", "text": "inserted"}, *RECORDS[5:]], RECORDS[:5] + RECORDS[6:]],
    ids=["inserted", "removed"],
)
def test_a_resume_keeps_the_tags_of_records_that_have_moved(cluster, empty, records):
    tagged = interrupt(cluster, empty)
    save("in.jsonl", records)
    cluster.run("import", empty.name, "in.jsonl", "--batch-size=10")
    assert texts(empty) == {it["id"]: it["text"] for it in RECORDS + records} and marked(empty) == tagged


def test_a_second_import_skips_what_exists_or_was_removed_and_says_so(cluster, empty):
    save("in.jsonl", [it | {"privileged": False} for it in RECORDS[:50]])
    cluster.run("import", empty.name, "in.jsonl")
    tagged = mark_all(empty) - {"D01", "D02"}
    empty.write(delete=["D01"])
    cluster.run("purge", empty.name, "D02", "--yes")
    save("in.jsonl", [it | {"privileged": False} for it in RECORDS])
    said = cluster.run("import", empty.name, "in.jsonl")
    assert "60 records: 10 documents, 48 skipped as already there, 2 skipped as deleted or purged" in said
    assert marked(empty) == tagged and len(texts(empty)) == 58
    for removal, count in ("purged", 59), ("deleted", 60):
        cluster.run("import", empty.name, "in.jsonl", "--bring-back", removal)
        assert len(texts(empty)) == count and marked(empty) >= tagged
    assert "D01" in marked(empty)


@pytest.mark.parametrize("flags", [[], ["--rejects=rejects.jsonl"]])
def test_a_record_that_differs_is_named_and_the_rest_go_in(cluster, empty, flags):
    Path("in.csv").write_text("id,text,custodian\na,memo,lay\nb,memo,lay\nc,memo,lay\n")
    cluster.run("import", empty.name, "in.csv")
    tagged = mark_all(empty)
    Path("in.csv").write_text("id,text,custodian\na,corrected,lay\nb,memo,\nc,memo,lay\nd,new,lay\n")
    said = cluster.refuse("import", empty.name, "in.csv", "--batch-size=1", *flags)
    named = Path("rejects.jsonl").read_text() if flags else said
    assert "a is in the collection, and differs in text" in named and "in.csv" in named
    assert "b is in the collection, and differs in attributes.custodian" in named
    assert "2 records" in said and "--replace" in said
    assert texts(empty) == {"a": "memo", "b": "memo", "c": "memo", "d": "new"}

    summary = json.loads(cluster.run("import", empty.name, "in.csv", "--replace", "--json"))
    assert (summary["overwritten"], summary["unchanged"]) == (2, 2)
    assert empty.document("a").text == "corrected" and marked(empty) == tagged
    assert empty.document("b").attributes == {"privileged": True}
    cluster.run("import", empty.name, "in.csv")


@pytest.mark.parametrize("cell", ["", "No"])
def test_a_cell_that_has_not_changed_takes_no_mark_back(cluster, empty, cell):
    Path("in.csv").write_text(f"id,text,privileged\na,memo,{cell}\nb,memo,{cell}\nc,memo,{cell}\n")
    cluster.run("import", empty.name, "in.csv")
    mark_all(empty)
    empty.write(delete=["c"])
    Path("in.csv").write_text(Path("in.csv").read_text().replace("a,memo", "a,corrected"))
    for flags in [["--replace", "--bring-back", "deleted"], [], ["--replace"]]:
        cluster.run("import", empty.name, "in.csv", *flags)
        assert texts(empty) == {"a": "corrected", "b": "memo", "c": "memo"} and marked(empty) == set("abc")


@pytest.mark.parametrize("cell", ["", "false"])
def test_an_empty_cell_takes_no_mark_back_that_an_earlier_replace_has_kept(cluster, empty, cell):
    Path("in.csv").write_text(f"id,text,privileged\na,memo,{cell}\n")
    cluster.run("import", empty.name, "in.csv")
    mark_all(empty)
    empty.upload([{"id": "a", "text": "corrected"}], replace=True)
    cluster.run("import", empty.name, "in.csv", "--replace", "--override=text")
    assert marked(empty) == {"a"} and texts(empty) == {"a": "memo"}


def test_a_bring_back_undoes_no_patch_unless_it_replaces(cluster, empty):
    empty.write([{"id": "a", "text": "memo", "privileged": False}])
    mark_all(empty)
    empty.write(delete=["a"])
    Path("in.csv").write_text("id,text,privileged\na,memo,\n")
    command = ["import", empty.name, "in.csv", "--bring-back", "deleted"]
    assert "attributes.privileged" in cluster.refuse(*command) and not texts(empty)
    assert "attributes.privileged" in cluster.refuse(*command, "--replace") and not texts(empty)
    cluster.run(*command, "--replace", "--override", "privileged")
    assert empty.document("a").attributes == {}


def test_an_overlay_that_restores_a_mark_is_written_or_named(cluster, empty):
    empty.upload([{"id": "a", "text": "memo"}])
    mark_all(empty)
    empty.upload([{"id": "a", "text": "corrected"}], replace=True)
    empty.write(patch=[{"id": "a", "set": {"privileged": False}}])
    assert upload(empty, {"id": "a", "privileged": True}, replace=True) != "unchanged"
    done = empty.upload([{"id": "a", "text": "third", "privileged": True}], replace=True)
    assert (done.replaced, done.overruled) == (1, {"a": ["attributes.privileged"]})
    Path("in.csv").write_text("id,text,privileged\na,third,true\n")
    flags = ["--replace", "--json", "--rejects=named.jsonl"]
    summary = json.loads(cluster.run("import", empty.name, "in.csv", *flags))
    assert (summary["unchanged"], summary["overruled"]) == (0, 1)
    assert "a keeps a patch's value for attributes.privileged" in Path("named.jsonl").read_text()


def test_a_load_does_not_show_which_attributes_were_patched_in_a_hidden_version(cluster, empty):
    unmarked = json.dumps({"not": {"eq": {"privileged": True}}})
    key = cluster.run("key", "create", empty.name, "--role=write", "--filter", unmarked).strip()
    empty.write([{"id": id, "privileged": True} for id in "ab"])
    empty.write(patch=[{"id": "a", "unset": ["custodian"]}, {"id": "b", "unset": ["date"]}])
    empty.write([{"id": id, "text": "released"} for id in "ab"])
    confined = cluster.client(key=key).collection(empty.name)
    assert len({upload(confined, {"id": id, "custodian": "lay"}, replace=True) for id in "ab"}) == 1


class Model:
    """What loads and patches make of one id. A missing value is `None`."""

    def __init__(self):
        self.values, self.upserts, self.patched, self.is_deleted = {}, [], set(), False

    def load(self, record, replace, bring_back, overrides_text):
        """Returns the verdict."""
        outdated = {it for it in self.patched if any(old.get(it) == record.get(it) for old in self.upserts)}
        news = {name: value for name, value in record.items() if name not in outdated}
        undone = {name for name, value in news.items() if value != self.values.get(name)} & self.patched
        former = {it.get("text") for it in self.upserts} - {None, self.values.get("text")}
        is_taken_back = undone and not replace or record.get("text") in former and not overrides_text
        if is_taken_back and (not self.is_deleted or bring_back) and (replace or self.is_deleted):
            verdict = "different"
        elif not self.is_there():
            verdict = "removed" if self.is_deleted and not bring_back else "inserted"
        elif all(self.upserts[-1].get(name) == value for name, value in news.items()):
            is_overruled = replace and any(self.values.get(name) != value for name, value in record.items())
            verdict = "overruled" if is_overruled else "unchanged"
        else:
            verdict = "replaced" if replace else "different"
        if verdict in ("inserted", "replaced"):
            self.patched -= undone
            self.values, self.is_deleted = self.values | news, False
            self.upserts.append(dict(self.values))
        return verdict

    def patch(self, name, value):
        self.values[name] = value
        self.patched.add(name)

    def is_there(self):
        return bool(self.upserts) and not self.is_deleted


CELLS = {"text": ["memo", "corrected"], "privileged": [None, False, True], "custodian": [None, "lay", "kean"]}


def upload(collection, record, **flags):
    """Returns the verdict."""
    types = {"id": pa.string(), "text": pa.string(), "privileged": pa.bool_(), "custodian": pa.string()}
    table = pa.table({name: pa.array([value], types[name]) for name, value in record.items()})
    try:
        done = collection.upload(table, **flags)
    except tideline.NotAllUploaded:
        return "different"
    return next(
        it for it in ("inserted", "replaced", "unchanged", "removed", "overruled") if getattr(done, it)
    )


@pytest.mark.parametrize("text", [[], ["text"]], ids=["plain", "override text"])
@pytest.mark.parametrize("seed", range(4))
def test_no_mix_of_loads_and_deletes_lets_a_record_that_was_loaded_before_undo_a_patch(empty, seed, text):
    draw = random.Random(seed)
    for id in "abcdef":
        model, loaded = Model(), []
        files = [
            {it: draw.choice(CELLS[it]) for it in draw.sample(list(CELLS), draw.randint(1, 3))}
            for _ in range(4)
        ]
        for step in draw.choices(["load", "patch", "delete"], [6, 3, 1], k=25):
            if step == "load" or not model.is_there():
                record, replace, bring_back = (
                    draw.choice(files),
                    draw.random() < 0.7,
                    draw.choice([[], ["deleted"]]),
                )
                marks = {name: model.values[name] for name in model.patched if record in loaded}
                flags = {"replace": replace, "override": ["privileged", "custodian", *text] * replace}
                verdict = upload(empty, {"id": id} | record, bring_back=bring_back, **flags)
                assert verdict == model.load(record, replace, bring_back, replace and text)
                assert marks.items() <= model.values.items()
                loaded += [record] * (verdict not in ("different", "removed"))
            elif step == "patch":
                name = draw.choice(["privileged", "custodian"])
                value = draw.choice(CELLS[name])
                empty.write(
                    patch=[{"id": id} | ({"unset": [name]} if value is None else {"set": {name: value}})]
                )
                model.patch(name, value)
            else:
                empty.write(delete=[id])
                model.is_deleted = True
            hits = empty.search(filter={"eq": {"_id": id}}, include=["text", "attributes"]).hits
            expected = {"text": ""} | {
                name: value for name, value in model.values.items() if value is not None
            }
            assert [{"text": hit.text} | hit.attributes for hit in hits] == [expected] * model.is_there()


def test_a_replace_from_a_file_of_attributes_keeps_texts_and_vectors(cluster, empty):
    empty.write([{"id": "a", "text": "memo", "vector": [1] + [0] * 7, "privileged": True}])
    Path("in.csv").write_text("id,custodian\na,lay\n")
    save("in.jsonl", [{"id": "a", "date": 7}])
    cluster.run("import", empty.name, "in.csv", "--no-text", "--replace")
    cluster.run("import", empty.name, "in.jsonl", "--replace")
    [hit] = empty.search(vector=[1] * 8, include=["text", "attributes"]).hits
    assert (hit.text, hit.attributes) == ("memo", {"privileged": True, "custodian": "lay", "date": 7})


def test_a_replace_goes_by_the_columns_of_each_file(cluster, empty):
    empty.write([{"id": id, "privileged": True} for id in "ab"])
    Path("a.csv").write_text("id,text,privileged\na,memo,\n")
    Path("b.csv").write_text("id,text\nb,memo\n")
    cluster.run("import", empty.name, "a.csv", "b.csv", "--replace")
    assert marked(empty) == {"b"}


def test_a_resume_keeps_tags_though_the_model_gives_other_vectors(node, endpoint):  # noqa: F811
    notes = node.client().create_collection("notes", model="words", attributes={"privileged": "boolean"})
    tagged = interrupt(node, notes)
    endpoint.spoil = lambda data: [it | {"embedding": [x + 1e-4 for x in it["embedding"]]} for it in data]
    node.run("import", "notes", "in.jsonl", "--batch-size=10")
    assert marked(notes) == tagged and len(texts(notes)) == 60


@pytest.fixture
def mail(cluster):
    for custodian in ("lay", "skilling"):
        Path(custodian, "Inbox").mkdir(parents=True)
        Path(custodian, "Inbox/Price.eml").write_text(MESSAGE)
    return cluster.client().create_collection(uuid.uuid4().hex, attributes={"privileged": "boolean"})


@pytest.mark.parametrize("flags", [[], ["--set=matter=acme"], ["--rejects=rejects.jsonl"]])
def test_a_second_custodians_copy_is_not_taken_for_the_first(cluster, mail, flags):
    cluster.run("import", mail.name, "lay/Inbox", "--create", *flags)
    tagged = mark_all(mail)
    Path("skilling/Inbox/Lunch.eml").write_text(MESSAGE)
    said = cluster.refuse("import", mail.name, "skilling/Inbox", "--batch-size=1", *flags)
    assert "--set custodian=" in said and set(texts(mail)) == tagged
    cluster.run("import", mail.name, "skilling/Inbox", "--create", "--set=custodian=skilling", *flags)
    assert marked(mail) == tagged and len(texts(mail)) == 3


def test_two_custodians_copies_in_one_command_are_not_merged(cluster, mail):
    assert "--set custodian=" in cluster.refuse(
        "import", mail.name, "lay/Inbox", "skilling/Inbox", "--create"
    )
    cluster.run("import", mail.name, "lay", "skilling", "--create")
    assert len(texts(mail)) == 2


@pytest.mark.parametrize("first, again", [([], ["--repeat"]), (["--set=custodian=lay"], [])])
def test_mail_that_is_imported_again_keeps_its_tags(cluster, mail, first, again):
    cluster.run("import", mail.name, "lay/Inbox", "--create", *first)
    tagged = mark_all(mail)
    Path("lay/Inbox/Lunch.eml").write_text(MESSAGE)
    cluster.run("import", mail.name, "lay/Inbox", *first, *again)
    assert marked(mail) == tagged and len(texts(mail)) == 2


def test_a_mailbox_that_has_grown_adds_only_its_new_messages(cluster, mail):
    for count in (2, 3):
        Path("lay/U.S. v. Lay").write_text(
            f"From lay@enron.com Fri Dec  7 13:14:00 2001\n{MESSAGE}\n" * count
        )
        cluster.run("import", mail.name, "lay", "--create", "--set=custodian=lay")
        assert len(texts(mail)) == 1 + count


def test_mail_from_an_older_version_is_not_doubled_and_is_named_if_it_lost_words(cluster, mail):
    envelope = "From lay@enron.com Fri Dec  7 13:14:00 2001\n"
    Path("old").mkdir()
    Path("old/cut.mbox").write_text(f"{envelope}{MESSAGE}From here on, shred.\n\n{envelope}{MESSAGE}")
    Path("old/U.S. v. Lay").write_text(f"{envelope}{MESSAGE}\n{envelope}{MESSAGE}")
    Path("old/one.eml").write_text(envelope + MESSAGE)
    # The ids that version 0.2 gave to what it read in those files.
    held = [
        "M-0a6ce3d0fc0a047c127a3be3",
        "M-3c198f1d3060f74ddcb5b65b",
        "M-df6f489ccbe52bedc97c18b6",
        "M-e7e468825312e34ab4eb9c98",
    ]
    mail.write([{"id": id, "text": MESSAGE, "privileged": True} for id in held])
    said = cluster.refuse("import", mail.name, "old", "--create", "--repeat")
    assert marked(mail) == set(held) and len(texts(mail)) == len(held) + 1
    assert "message old/cut.mbox#1" in said and not texts(mail, text="shred")
    cluster.run("import", mail.name, "old", "--replace")
    assert marked(mail) == set(held) and len(texts(mail)) == len(held) + 1 and texts(mail, text="shred")
