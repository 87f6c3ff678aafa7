"""A package shows nothing that its receipts kept back, and no part of a withheld document unasked."""

import json
import os
import pty
import signal
import threading
from functools import partial
from pathlib import Path

import pytest

from support import TIMEOUT_S, Proxy
from test_disclose import VECTOR, Firm, all_bytes, assert_verdict, document
from test_export_safety import collection_of
from test_forgeries import export
from test_waivers import purge, volume

KINDS = {"matter": "keyword", "custodian": "keyword", "family": "keyword", "privileged": "boolean"}
NOT_COUNSEL = {"not": {"eq": {"custodian": "counsel"}}}


@pytest.fixture
def small(cluster):
    """Two families, of which the second begins with a message from counsel, and one loose document."""
    records = [
        {"text": "price list", "custodian": "sales", "family": "a"},
        {"text": "listword", "custodian": "sales", "family": "a"},
        {"text": "price opinionword", "custodian": "counsel", "family": "c"},
        {"text": "annexword", "custodian": "sales", "family": "c"},
        {"text": "lunchword", "custodian": "sales"},
    ]
    cases = collection_of(cluster, KINDS, *(it | {"matter": "acme"} for it in records), cluster_by="matter")
    return Firm(cluster, cases.name)


def words_in(package):
    return [
        word for word in ["list", "opinion", "annex", "lunch"] if f"{word}word".encode() in all_bytes(package)
    ]


def mark(firm, id):
    firm.write(patch=[{"id": id, "set": {"privileged": True}}])


@pytest.mark.parametrize(
    "flags",
    [
        ["--match=price", "--where=custodian!=counsel", "--families=family"],
        ["--match=price", "--filter", json.dumps({"or": [NOT_COUNSEL]})],
        ["--match=price AND NOT opinion*"],
        ["--match=price NOT W/5 opinion*"],
        ["--match=listw* OR (price AND NOT opinion*)", "--families=family"],
    ],
)
def test_a_package_withholds_what_any_negation_kept_back(small, flags):
    receipts = export(small, "hits.csv", *flags)
    package = small.disclose(receipts)
    assert words_in(package) == ["list", "lunch"]
    assert_verdict(package, 4, "with 2 withheld", ["--export", "hits.csv"])
    assert_verdict(small.disclose(receipts, "--include-excluded"), 0)


def test_what_one_alternative_excludes_and_another_finds_is_disclosed(small):
    receipts = export(small, "hits.csv", "--match=opinionword OR (price AND NOT opinionword)")
    assert_verdict(small.disclose(receipts), 0)


def test_the_relatives_of_a_marked_document_are_withheld_unless_they_were_produced(small):
    mark(small, "c")
    assert words_in(small.disclose(export(small, "hits.csv", "--match=list"))) == ["list", "lunch"]
    receipts = export(small, "hits.csv", "--match=annexword", "--withhold=privileged=true")
    assert "relatives that are marked" in small.cluster.refuse(*small.disclosing(receipts, "--accept")[1])
    assert words_in(small.disclose(receipts, "--withhold=privileged=true")) == ["list", "annex", "lunch"]


def test_whole_families_are_still_withheld_after_a_purge(small):
    receipts = export(
        small, "hits.csv", "--match=price", "--families=family", "--withhold-families=custodian=counsel"
    )
    small.cluster.run("purge", small.name, "e", "--yes")
    package = small.disclose(receipts)
    assert words_in(package) == ["list"]
    assert_verdict(package, 4, "with 3 withheld", ["--export", "hits.csv"])


def test_no_package_is_made_if_the_document_that_kept_its_family_out_is_purged(small):
    mark(small, "c")
    receipts = export(
        small,
        "hits.csv",
        "--match=annexword OR list",
        "--families=family",
        "--withhold-families=privileged=true",
    )
    small.cluster.run("purge", small.name, "c", "--yes")
    assert "purged" in small.cluster.refuse(*small.disclosing(receipts, "--accept")[1])


def test_an_unrelated_purge_does_not_stop_the_package_of_a_fused_search(cluster):
    firm = Firm(cluster).fill()
    firm.mark_advice()
    firm.write(upsert=[{"id": "private", "text": "a diagnosis", "attributes": {"matter": "acme"}}])
    receipts = firm.receipts([("search", {"text": "price", "vector": VECTOR})])
    cluster.run("purge", firm.name, "private", "--yes")
    assert_verdict(firm.disclose(receipts), 4, "with 11 withheld")


OPINION = document("opinion", "acme", word="opinionword", custodian="counsel", privileged=True)


@pytest.mark.parametrize(
    "route, request_, what",
    [
        ("search", {"vector": OPINION["vector"]}, 'the vector of the withheld "opinion"'),
        ("search", {"filter": {"similar": {"vector": OPINION["vector"], "gte": 0.5}}}, "the vector of the"),
        ("search", {"sort": {"by": "custodian", "descending": True}}, "withheld hits are sorted"),
        ("search", {"facets": {"custodian": {"top": 9}}}, 'only withheld documents have: ["counsel"]'),
        ("search", {"text": OPINION["text"]}, 'text of the withheld "opinion"'),
        ("explain", {"match": "opi*"}, "words or values that only withheld documents have"),
    ],
)
def test_accept_alone_hands_over_no_part_of_a_withheld_document(cluster, route, request_, what):
    firm = Firm(cluster).fill()
    firm.write(upsert=[OPINION])
    output, words = firm.disclosing(firm.receipts([(route, request_)]), "--accept")
    assert what in cluster.refuse(*words) and not output.exists()
    assert what in cluster.run(*words, "--accept-contents")


def test_accept_is_enough_for_the_vectors_and_values_of_disclosed_documents(cluster):
    firm = Firm(cluster).fill()
    firm.mark_advice()
    request = {"vector": document("A001", "acme")["vector"], "facets": {"custodian": {"top": 9}}}
    cluster.run(*firm.disclosing(firm.receipts([("search", request)]), "--accept")[1])


def test_the_receipt_that_confirms_a_retired_key_is_among_what_a_package_reveals(own_cluster):
    firm = Firm(own_cluster).fill()
    receipts = firm.receipts([("search", {"text": "price"})])
    own_cluster.run("signers", "--rotate")
    said = own_cluster.refuse(*firm.disclosing(receipts)[1])
    assert "in the scope up to now, and the name of your key" in said


def test_the_attachments_of_a_purged_message_are_withheld(small):
    mark(small, "c")
    receipts = export(small, "hits.csv", "--match=list")
    small.cluster.run("purge", small.name, "c", "--yes")
    assert words_in(small.disclose(receipts)) == ["list", "lunch"]


@pytest.mark.parametrize("is_marked, is_purged", [(True, True), (True, False), (False, False)])
def test_a_family_stays_withheld_if_its_marked_member_went_before_the_search(small, is_marked, is_purged):
    if is_marked:
        mark(small, "c")
    if is_purged:
        small.cluster.run("purge", small.name, "c", "--yes")
    else:
        small.write(delete=["c"])
    package = small.disclose(export(small, "hits.csv", "--match=list"))
    assert words_in(package) == (["list", "lunch"] if is_marked else ["list", "annex", "lunch"])
    assert_verdict(package, 4 if is_marked else 0)
    receipts = export(small, "annex.csv", "--match=annex*", "--released=c")
    if is_marked:
        assert "such as c" in small.cluster.refuse(*small.disclosing(receipts, "--accept")[1])
    assert "annex" in words_in(small.disclose(receipts, *["--released=c"] * is_marked))


@pytest.mark.parametrize("id", ["c", "c.0001"])
def test_an_earlier_purge_withholds_its_family_unless_privilege_is_included(small, id):
    sheet = {"id": id, "attributes": {"matter": "acme", "family": "c"}}
    small.write(upsert=[sheet])
    small.cluster.run("purge", small.name, id, "--yes")
    for file in ["purged.csv", "written-again.csv"]:
        receipts = export(small, file, "--match=list")
        package, command = small.disclosing(receipts, "--accept")
        assert "relatives of purged documents" in small.cluster.run(*command)
        assert words_in(package) == ["list", "lunch"]
        assert_verdict(small.disclose(receipts, "--include-privileged"), 0)
        small.write(upsert=[sheet])


def test_an_earlier_purge_withholds_the_family_that_it_was_in_whatever_its_id(small):
    def after_purging(id, family):
        small.write(upsert=[{"id": id, "attributes": {"matter": "acme", "family": family}}])
        small.cluster.run("purge", small.name, id, "--yes")
        return words_in(small.disclose(export(small, f"{id}.csv", "--match=list")))

    message = "M-3f9a1c0b7d2e4a6188c01e5b"
    assert after_purging(message, message) == ["list", "opinion", "annex", "lunch"]
    assert after_purging("ABC-3", "c") == ["list", "lunch"]


@pytest.mark.parametrize("is_purged_first", [False, True])
def test_no_package_is_made_past_a_purge_that_left_no_trace_of_its_family(cluster, is_purged_first):
    cases = volume(cluster, "volume")
    firm = Firm(cluster, cases.name)
    if is_purged_first:
        purge(cases, "a")
    receipts = export(firm, "hits.csv", "--match=list", "--families=volume", "--unrelated=a")
    if not is_purged_first:
        purge(cases, "a")
    package, command = firm.disclosing(receipts, "--accept")
    assert "--unrelated 'a'" in cluster.refuse(*command) and not package.exists()
    cluster.run(*command, "--unrelated=a")


def test_a_withheld_value_of_a_deleted_document_withholds_its_family(small):
    small.write(delete=["c"], patch=[{"id": "e", "set": {"custodian": "counsel"}}])
    receipts = export(small, "hits.csv", "--match=list")
    assert words_in(small.disclose(receipts, "--withhold=custodian=counsel")) == ["list"]


@pytest.mark.parametrize("words", [{}, {"text": "price"}])
def test_accept_alone_hands_over_no_vector_of_a_purged_document(cluster, words):
    firm = Firm(cluster).fill()
    firm.write(upsert=[OPINION])
    receipts = firm.receipts([("search", {"vector": OPINION["vector"], "filter": NOT_COUNSEL} | words)])
    cluster.run("purge", firm.name, "opinion", "--yes")
    assert "that of a purged document" in cluster.refuse(*firm.disclosing(receipts, "--accept")[1])


def test_a_fused_search_without_a_filter_hands_over_no_vector_of_a_purged_document(cluster):
    firm = Firm(cluster).fill()
    request = [("search", {"vector": OPINION["vector"], "text": "price"})]
    for later, cause in [([], "purged"), ([OPINION | {"vector": None}], "that of a purged document")]:
        for version in [OPINION, *later]:
            firm.write(upsert=[version | {"text": "advice"}])
        receipts = firm.receipts(request)
        cluster.run("purge", firm.name, "opinion", "--yes")
        assert cause in cluster.refuse(*firm.disclosing(receipts, "--accept")[1])


ADVICE = "Counsel advises that the pricing scheme is unlawful and must end at once"


def searched_and_purged(cluster, text, words, is_deleted=False):
    """The command that discloses a search for the words, after which a document with the text was purged."""
    records = [{"text": "price list"}, {"text": text, "privileged": True}]
    kinds = {"matter": "keyword", "privileged": "boolean"}
    cases = collection_of(cluster, kinds, *(it | {"matter": "acme"} for it in records), cluster_by="matter")
    firm = Firm(cluster, cases.name)
    if is_deleted:
        firm.write(delete=["b"])
    receipts = firm.receipts([("search", {"text": words, "filter": {"not": {"eq": {"_id": "b"}}}})])
    cluster.run("purge", cases.name, "b", "--yes")
    return firm.disclosing(receipts, "--accept")


@pytest.mark.parametrize(
    "text, words, is_deleted",
    [
        (ADVICE, ADVICE, False),
        (ADVICE, ADVICE, True),
        (ADVICE, ADVICE[3:-2], False),
        ("Shred the list", "Shred the list", False),
        ("Shred the list today", "Shred the list today", True),
    ],
)
def test_a_package_has_no_text_of_a_purged_document_unasked(cluster, text, words, is_deleted):
    package, command = searched_and_purged(cluster, text, words, is_deleted)
    assert "may be text of a purged document" in cluster.refuse(*command) and not package.exists()
    cluster.run(*command, "--accept-contents")


@pytest.mark.parametrize(
    "words",
    ["unlawful", "scheme pricing", "who has agreed with whom that the pricing of gas must rise in May"],
)
def test_after_a_purge_any_words_that_no_remaining_document_has_stop_a_package(cluster, words):
    assert "may be text of a purged" in cluster.refuse(*searched_and_purged(cluster, ADVICE, words)[1])


@pytest.mark.parametrize("text", ["Shred the list", "price: 99", "hunter2", "list price"])
def test_a_package_has_no_three_words_that_were_a_deleted_and_purged_document(cluster, text):
    command = searched_and_purged(cluster, text, text, is_deleted=True)[1]
    assert "may be text of a purged document" in cluster.refuse(*command)


@pytest.mark.parametrize("words", ["price", "price list"])
def test_words_that_a_package_shows_anyway_pass_beside_a_deleted_and_purged_document(cluster, words):
    cluster.run(*searched_and_purged(cluster, ADVICE, words, is_deleted=True)[1])


@pytest.mark.parametrize("search", [{"text": ADVICE}, {"vector": OPINION["vector"]}])
def test_a_search_that_is_repeated_after_the_purge_hands_over_nothing_unasked(cluster, search):
    firm = Firm(cluster).fill()
    firm.write(upsert=[OPINION | {"text": ADVICE}])
    cluster.run("purge", firm.name, "opinion", "--yes")
    command = firm.disclosing(firm.receipts([("search", search)]), "--accept")[1]
    assert "of a purged document" in cluster.refuse(*command)


def test_a_collapsed_search_hands_over_no_vector_of_a_purged_document(cluster):
    """Its nearest neighbours are in its own thread, so no hit's score counts its rank."""
    rows = [("first", "price price", [1, 0], "t"), ("opinion", "advice", [0.28, 0.96], "t")]
    rows += [(f"reply{n}", "reply", [0.3 + n / 100, 0.96], "t") for n in range(12)]
    rows += [(f"other{n}", "price list" + " x" * n, [1, -1 - n], f"o{n}") for n in range(12)]
    kinds = {"matter": "keyword", "thread": "keyword"}
    cases = collection_of(cluster, kinds, {"matter": "acme"}, cluster_by="matter", dimensions=2)
    cases.write(
        [dict(zip(["id", "text", "vector", "thread"], row, strict=True), matter="acme") for row in rows]
    )
    firm, search = Firm(cluster, cases.name), {"text": "price", "vector": [0.28, 0.96], "k": 10}
    receipts = firm.receipts([("search", search)], collapse={"by": "thread"}, fusion={"rrf": {"window": 10}})
    cluster.run("purge", firm.name, "opinion", "--yes")
    assert "that of a purged document" in cluster.refuse(*firm.disclosing(receipts, "--accept")[1])


@pytest.mark.parametrize("stop", [signal.SIGINT, signal.SIGTERM, signal.SIGHUP])
def test_an_interrupted_disclosure_leaves_no_documents_behind(cluster, stop):
    firm, has_written, has_ended = Firm(cluster).fill(), threading.Event(), threading.Event()
    firm.mark_advice()

    def stall(_, __, answer):
        if list(Path().glob("*.partial/*")):
            has_written.set()
            has_ended.wait(TIMEOUT_S)
        return answer

    command = firm.disclosing(firm.receipts([("search", {"text": "price"})]))[1]
    # Any other signal finds it under `nohup`.
    hangup = partial(
        signal.signal, signal.SIGHUP, signal.SIG_DFL if stop == signal.SIGHUP else signal.SIG_IGN
    )
    with (
        Proxy(cluster, stall) as proxy,
        cluster.spawn(*command, "--url", proxy.url, preexec_fn=hangup) as child,
    ):
        assert has_written.wait(TIMEOUT_S)
        ignored = Path(f"/proc/{child.pid}/status").read_text().partition("SigIgn:")[2].split()[0]
        child.send_signal(stop)
        errors = child.communicate(timeout=TIMEOUT_S)[1]
        has_ended.set()
    assert [it.name for it in Path().iterdir()] == ["receipts.jsonl"]
    assert child.returncode == 1 and "nothing was written" in errors
    assert int(ignored, 16) & 1 == (stop != signal.SIGHUP)


def test_a_command_whose_terminal_has_closed_dumps_no_core(cluster):
    window, terminal = pty.openpty()
    os.close(window)
    with open(terminal), cluster.spawn("disclose", "absent.json", "-o", "package", stderr=terminal) as child:
        assert child.wait(TIMEOUT_S) == 1


@pytest.mark.parametrize("text, is_deleted", [("Shred the list!", False), ("hunter2", True), ("💰🔥", True)])
def test_a_short_purged_text_is_kept_back_although_other_documents_have_its_words(cluster, text, is_deleted):
    records = [{"text": "the list, not a shred"}]
    records += [{"text": it, "privileged": True} for it in [text, "he wrote hunter2"]]
    kinds = {"matter": "keyword", "privileged": "boolean"}
    cases = collection_of(cluster, kinds, *(it | {"matter": "acme"} for it in records), cluster_by="matter")
    firm = Firm(cluster, cases.name)
    cases.write([records[1] | {"id": "b", "matter": "acme"}])
    if is_deleted:
        firm.write(delete=["b"])
    receipts = firm.receipts([("search", {"text": text, "filter": {"not": {"eq": {"privileged": True}}}})])
    cluster.run("purge", firm.name, "b", "--yes")
    assert "may be text of a purged document" in cluster.refuse(*firm.disclosing(receipts, "--accept")[1])


def test_a_slip_sheet_does_not_free_the_family_of_a_deleted_document(small):
    mark(small, "c")
    small.write(delete=["c"])
    small.write(upsert=[{"id": "c", "attributes": {"matter": "acme", "family": "c"}}])
    assert words_in(small.disclose(export(small, "hits.csv", "--match=list"))) == ["list", "lunch"]


def test_a_slip_sheet_says_nothing_of_the_family_of_a_purged_document(small):
    small.cluster.run("purge", small.name, "d", "--yes")
    small.write(upsert=[{"id": "d", "attributes": {"matter": "acme", "family": "d"}}])
    assert words_in(small.disclose(export(small, "hits.csv", "--match=list"))) == ["list", "lunch"]


def test_a_family_that_was_purged_whole_stops_nothing(small):
    small.cluster.run("purge", small.name, "c", "d", "--yes")
    assert_verdict(small.disclose(export(small, "hits.csv", "--match=list")), 0)


def test_an_exports_receipts_have_no_vector_of_a_withheld_example_unasked(cluster):
    records = {"vector": [1, 0], "privileged": True}, {"vector": [0, 1]}
    cases = collection_of(cluster, {"privileged": "boolean"}, *records, dimensions=2)
    cluster.refuse("export", cases.name, "--like=a", "--withhold=privileged=true", "-o", "out.csv")


def test_an_attachment_that_was_purged_and_written_again_goes_with_its_purged_message(small):
    message = "M-3f9a1c0b7d2e4a6188c01e5b"
    attributes = {"matter": "acme", "family": message}
    attachment = {"id": f"{message}.0001", "text": "redactedword", "attributes": attributes}
    small.write(upsert=[{"id": message, "attributes": attributes}, attachment])
    small.cluster.run("purge", small.name, message, attachment["id"], "--yes")
    small.write(upsert=[attachment])
    assert b"redactedword" not in all_bytes(small.disclose(export(small, "hits.csv", "--match=list")))
