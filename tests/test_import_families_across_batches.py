"""A purged attachment stays out although its message went in with an earlier batch or import."""

import enum
import tracemalloc
from contextlib import suppress

import pytest

import tideline
from known_issues import KNOWN_ISSUE, promise
from support import Proxy
from test_exports_after_changes import attempt
from test_import_forms_of_purged_mail import mailbox, numbers
from test_import_ordinary_files import save
from test_import_purged_families import KEN, LAYOUTS, collection, first_form, form, purge, rows, volume


@pytest.mark.parametrize("batch", [1000, 1, 2])
@pytest.mark.parametrize("client", ["import", "upload"])
@pytest.mark.parametrize("purged", ["annex", "price"])
@pytest.mark.parametrize("layout", LAYOUTS)
def test_a_purged_attachment_stays_out_of_a_later_batch_than_its_message(
    cluster, layout, purged, client, batch
):
    cases = first_form(cluster, "mailbox", layout)
    purge(cases, purged)
    all = list(rows("B", layout, [0]))
    if client == "import":
        cluster.run("import", cases.name, volume("in.csv", layout, all), f"--batch-size={batch}", *KEN)
    else:
        cases.add_attributes({layout.lower().replace(" ", "_"): "keyword"})
        cases.upload(iter(records(layout, all)), batch_size=batch)
    assert numbers(cases, purged) == []


def records(layout, all):
    names = ["id", layout.lower().replace(" ", "_"), "message_id", "text"]
    return [{name: it for name, it in zip(names, row, strict=True) if it} for row in all]


@pytest.mark.parametrize("layout", LAYOUTS)
def test_a_purged_attachment_stays_out_of_a_later_volume_than_its_stored_message(cluster, layout):
    cases = first_form(cluster, "mailbox", layout)
    purge(cases, "annex")
    all = list(rows("B", layout))
    for part in all[::3], [it for it in all if not it[2]]:
        cluster.run("import", cases.name, volume("in.csv", layout, part), *KEN)
    assert numbers(cases, "annex") == [1]


def test_a_family_of_another_matter_has_nothing_but_its_number_in_common(cluster):
    attributes = dict.fromkeys(["matter", "family_id", "message_id"], "keyword")
    cases = cluster.client().create_collection("numbered-anew", attributes=attributes, cluster_by="matter")
    row = {"matter": "a", "family_id": "F1"}
    cases.write(
        [row | {"id": "A1", "message_id": "<m1@x>"}, {"id": "B1", "matter": "b", "message_id": "<m1@x>"}]
    )
    cases.purge(["B1"])
    assert cases.upload([row | {"id": "B2", "matter": "b"}]).inserted == 1


@pytest.mark.parametrize("is_stored", [True, False], ids=["stored message", "purged message"])
@pytest.mark.parametrize("layout", LAYOUTS)
def test_a_purged_attachment_stays_out_of_a_resumed_import(cluster, layout, is_stored):
    cases = first_form(cluster, "mailbox", layout)
    cases.add_attributes({layout.lower().replace(" ", "_"): "keyword"})
    all = list(rows("B", layout, [0]))
    if not is_stored:
        cluster.run("import", cases.name, volume("first.csv", layout, all[:1]), *KEN)
        cases.purge(["B001"])
    purge(cases, "annex")
    with Proxy(
        cluster, lambda _, asked, answer: "invalid_request" if asked.get("dry_run") else answer
    ) as proxy:
        words = [
            "import",
            cases.name,
            volume("in.csv", layout, all),
            "--batch-size=1",
            *KEN,
            "--url",
            proxy.url,
        ]
        assert "staged" in cluster.refuse(*words)
        proxy.meddle = lambda _, asked, answer: answer
        cluster.run(*words)
    assert numbers(cases, "annex") == []


@pytest.mark.parametrize("purged", ["annex", pytest.param("advice OR annex", marks=KNOWN_ISSUE)])
@pytest.mark.parametrize("layout", LAYOUTS)
def test_a_purge_between_two_batches_of_a_family_counts_for_the_second(cluster, layout, purged):
    cases = first_form(cluster, "mailbox", layout)
    cases.add_attributes({layout.lower().replace(" ", "_"): "keyword"})
    message, annex, _ = records(layout, rows("B", layout, [0]))

    def with_a_purge():
        yield from [message, {"id": "C1"}, {"id": "C2"}]
        assert cases.document(message["id"])
        purge(cases, purged)
        yield annex

    cases.upload(with_a_purge(), batch_size=1)
    promise(numbers(cases, "annex") == [])


def test_records_that_wait_for_their_messages_take_little_memory(cluster):
    cases = first_form(cluster, "volume", "Family ID")
    purge(cases, "advice")

    def numbered():
        yield from (
            {"id": f"B{n}", "family_id": f"F{n}", "text": f"{n}{' ' * 100_000}"} for n in range(1, 501)
        )
        held.append(tracemalloc.get_traced_memory()[0])
        tracemalloc.stop()

    held = []
    tracemalloc.start()
    assert cases.upload(numbered()).inserted == 500 and held[0] < 20 << 20
    assert cases.document("B77").text.startswith("77 ")


@pytest.mark.parametrize("second", [*LAYOUTS, "mailbox"])
@pytest.mark.parametrize("first", LAYOUTS)
def test_a_purged_file_of_an_attached_archive_stays_out(cluster, first, second):
    cases = first_form(cluster, "volume", first)
    purge(cases, "price")
    is_mail = second == "mailbox"
    file = (
        mailbox("ken.mbox", [form(0, "plain", 1, 1, 1)])
        if is_mail
        else volume("in.csv", second, rows("B", second))
    )
    cluster.run("import", cases.name, file, *KEN)
    assert numbers(cases, "price") == [1] * (not is_mail)


@pytest.mark.parametrize("kind", [list, iter])
def test_the_file_of_an_attached_purged_message_stays_out_if_it_comes_first(cluster, kind):
    cases = first_form(cluster, "volume", "BegAttach")
    purge(cases, "advice OR annex OR price")
    all = [
        ["B001", "B001", "<cover@x>", "see below"],
        ["B003", "B001", "", "annex n0"],
        ["B002", "B001", "<m0@x>", "advice n0"],
    ]
    cases.upload(kind(records("BegAttach", all)), batch_size=2)
    assert numbers(cases, "advice OR annex") == [] and cases.document("B001")


@KNOWN_ISSUE
def test_a_purged_attachment_stays_out_if_its_message_is_set_aside(cluster):
    cases = first_form(cluster, "volume", "BegAttach")
    purge(cases, "advice OR annex OR price")
    all = [[*row[:3], save(f"TEXT/{row[0]}.txt", row[3])] for row in rows("B", "BegAttach", [0])]
    all[0][3] = "TEXT/gone.txt"
    cluster.run("import", cases.name, volume("VOL002.csv", "BegAttach", all), *KEN)
    promise(numbers(cases, "annex") == [])


@pytest.mark.parametrize("purged", ["annex", "annex OR price"])
def test_a_purged_attachment_stays_out_of_its_family_under_new_bates_numbers(cluster, purged):
    def produced(prefix):
        top = f"{prefix}001"
        lines = [f"{top},F1,,<m0@x>,advice", f"{prefix}002,F1,{top},,annex", f"{prefix}003,F1,{top},,price"]
        return save(f"{prefix}.csv", "\n".join(["BegBates,Family ID,ParentID,Message ID,Text", *lines, ""]))

    cases = collection(cluster, produced("A"))
    purge(cases, purged)
    attempt(cluster, "import", cases.name, produced("B"), *KEN)
    assert not cases.search(filter={"match": "annex"}).hits


@pytest.mark.parametrize("is_purged", [True, False], ids=["purged", "slip sheet"])
def test_a_message_whose_own_cell_is_empty_keeps_a_purged_attachment_out_of_a_second_upload(
    cluster, is_purged
):
    cases = first_form(cluster, "volume", "BegAttach")
    purge(cases, "annex")
    all = [["B001", "", "<m0@x>", "advice n0"], ["B002", "B001", "", "annex n0"]]
    all += [[f"C{n}", "", "", "other"] for n in range(1, 9)]
    cases.upload(records("BegAttach", all), batch_size=2)
    if is_purged:
        cases.purge(["B001"])
    else:
        cases.write([{"id": "B001", "text": "Withheld"}])
    with suppress(tideline.NotAllUploaded):
        cases.upload(records("BegAttach", all), batch_size=2)
    assert numbers(cases, "annex") == []


def test_a_record_that_waits_may_have_a_value_of_a_local_class(cluster):
    class Kind(enum.StrEnum):
        MEMO = "memo"

    cases = first_form(cluster, "volume", "BegAttach")
    purge(cases, "annex")
    cases.upload([{"id": "B002", "begattach": "B001", "text": "x", "custodian": Kind.MEMO}])
    assert cases.document("B002").attributes["custodian"] == "memo"
