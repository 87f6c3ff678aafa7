"""What a dishonest producer or the thief of a key might try, and what a careless producer might give away."""

import copy
import json
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from archive_reader import H, compact
from packages import Package
from support import ROOT
from test_disclose import REQUESTS, VECTOR, Firm, all_bytes, assert_verdict, document


@pytest.fixture
def firm(cluster):
    return Firm(cluster).fill()


def export(firm, name, *flags):
    """Returns its receipts."""
    flags = [*firm.harmless, *flags, f"--receipts={name}.receipts.jsonl"]
    firm.cluster.run("export", firm.name, "--scope", "acme", "-o", name, *flags)
    return [json.loads(line) for line in Path(f"{name}.receipts.jsonl").read_text().splitlines()]


@pytest.mark.parametrize("order", [["acmeword price"], ["--sort", "date"]])
def test_an_export_must_have_the_hits_of_its_receipts(firm, order):
    receipts = export(firm, "all.csv", *order, "--page-size", 30)
    package, count = firm.disclose(receipts[::-1]), receipts[0]["count"]
    assert_verdict(package, 0, f"the first {count} hits, of {count} that match", ["--export", "all.csv"])
    export(firm, "less.csv", *order, "--filter", '{"not": {"eq": {"_id": "A007"}}}')
    assert_verdict(package, 1, 'should be "A007"', ["--export", "less.csv"])
    export(firm, "cut.csv", *order, "--limit", 60)
    assert_verdict(package, 1, "row 61 should be", ["--export", "cut.csv"])
    assert_verdict(firm.disclose(receipts[:2]), 0, f"the first 60 hits, of {count}", ["--export", "cut.csv"])
    assert_verdict(firm.disclose(receipts[::2]), 1, "end before row 31", ["--export", "all.csv"])
    assert_verdict(firm.disclose(receipts[1:]), 1, "the first page", ["--export", "all.csv"])


def test_a_text_that_is_planted_among_those_of_a_load_file_is_named(firm):
    export(firm, "hits.dat")
    Path("signers.json").write_text(firm.cluster.run("signers"))
    for name in ("._00000001.txt", "Thumbs.db"):
        Path("hits_TEXT/0001", name).touch()
    assert_verdict("hits.dat", 0)
    assert_verdict(Path("hits.dat").absolute(), 0)
    Path("hits_TEXT/0001/00000099.txt").write_text("\ufeffWe fixed the price")
    assert_verdict("hits.dat", 1, "00000099.txt")


@pytest.mark.parametrize(
    "flags, secrets",
    [
        (["--withhold", "custodian=counsel"], [b"opinionword"]),
        (
            ["--families", "thread", "--withhold-families", "custodian=counsel"],
            [b"opinionword", b"annexword"],
        ),
    ],
)
def test_a_package_withholds_what_its_export_withheld(firm, flags, secrets):
    opinion = document("opinion", "acme", word="opinionword", custodian="counsel", thread="legal")
    firm.write(upsert=[opinion, document("annex", "acme", word="annexword", thread="legal")])
    receipts = export(firm, "hits.csv", "--match", "acmeword", *flags)
    firm.write(delete=["opinion"])
    package = firm.disclose(receipts)
    assert [word for word in secrets if word in all_bytes(package)] == []
    assert_verdict(package, 4, f"with {len(secrets)} withheld", ["--export", "hits.csv"])
    assert_verdict(firm.disclose(receipts, "--include-excluded"), 0)


def test_the_vector_of_a_request_is_among_what_a_receipt_reveals(firm):
    receipts = export(firm, "hits.csv", "--like", "GLOBEX5")
    assert "its vector" in firm.cluster.refuse(*firm.disclosing(receipts)[1])


def guesses(digest):
    """All that someone without a key could look for, once they have guessed what the digest is of."""
    forms = [digest.hex(), H("tideline mask", "", digest).hex()]
    return forms + [H("tideline chain", form).hex()[:32] for form in forms]


def guessed(text, digests):
    return [guess for digest in digests for guess in guesses(digest) if guess in text]


def digests_in(seal):
    """Those of its attributes, and its hash chain."""
    attributes = seal["settings"]["attributes"].items()
    named = [H("tideline setting", seal["collection"], compact(attribute)) for attribute in attributes]
    return [*named, bytes.fromhex(seal["chain"])]


def test_the_list_of_signers_confirms_no_guess_at_an_attribute_or_a_write(own_cluster, cluster):
    firm = Firm(own_cluster).fill()
    Path("receipt.json").write_text(json.dumps(firm.receipts(REQUESTS[:1])[0]))
    own_cluster.run("backup", firm.name, "--archive", "archive")
    digests = digests_in(firm.call("GET", "/seal"))
    firm.write(delete=["GLOBEX3"])
    digests += digests_in(firm.call("GET", "/seal"))
    cluster.run("restore", firm.name, "--archive", "archive")
    for signers in (own_cluster.run("signers", "--rotate"), cluster.run("signers")):
        assert guessed(signers, digests) == []
        Path("signers.json").write_text(signers)
        assert_verdict("receipt.json", 0, "The list confirms", ["--archive", "archive"])
    confined = own_cluster.http.get(f"{own_cluster.urls[0]}/v1/signers", headers=firm.reviewer().headers)
    assert confined.json()["histories"][0]["writes"] and guessed(confined.text, digests) == []


def test_nor_does_it_for_an_archive_from_before_collections_had_secrets(own_cluster):
    fixture = ROOT / "crates/bin/tideline/tests/fixtures/0.6"
    seal = json.loads((fixture / "archive/cases/manifest.json").read_text())["seal"]
    own_cluster.run("restore", "cases", "--archive", fixture / "archive", "--signer", seal["signer"])
    Path("signers.json").write_text(own_cluster.run("signers"))
    assert guessed(Path("signers.json").read_text(), digests_in(seal)) == []
    Path("reply.json").write_text((fixture / "replies.jsonl").read_text().splitlines()[-1])
    assert_verdict("reply.json", 0, "The list confirms", ["--archive", fixture / "archive"])


def test_a_receipt_for_part_of_a_collection_confirms_no_guess_at_a_write_to_another(firm):
    before = firm.call("GET", "/seal")
    firm.write(delete=["GLOBEX3"])
    chains = [bytes.fromhex(seal["chain"]) for seal in (before, firm.call("GET", "/seal"))]
    old_page = {"scope": None, "snapshot": before["last_write"], "skip_hidden": True}
    receipts = firm.receipts() + firm.reviewer().receipts(REQUESTS[:1], **old_page)
    assert "hidden" in receipts[-1] and guessed(json.dumps(receipts), chains) == []
    Path("receipts.jsonl").write_text("\n".join(map(json.dumps, receipts)))
    firm.cluster.run("rerun", "receipts.jsonl")
    firm.cluster.run("backup", firm.name, "--archive", "archive")
    Path("signers.json").write_text(firm.cluster.run("signers"))
    assert_verdict("receipts.jsonl", 0, flags=["--archive", "archive"])


def signed_with_a_stolen_key(package, entry):
    """A copy of the entry whose root covers the whole package. Its key is then listed as retired."""
    key, entry = Ed25519PrivateKey.generate(), copy.deepcopy(entry)
    receipt, root = entry["receipt"], entry["receipt"]["scope_root"]
    receipt["signer"], root["as_of"] = key.public_key().public_bytes_raw().hex(), 2**52
    root["root"] = package.root(entry)
    fields = [str(receipt[it]) for it in ("version", "collection", "request", "snapshot", "chain", "scoring")]
    fields += [
        "",
        str(receipt["hits"]),
        "",
        receipt["digest"],
        "=root",
        receipt["asked_at"],
        receipt["signer"],
    ]
    message = H("tideline receipt", *fields, "scope_root={root} {as_of}".format(**root))
    receipt["signature"] = key.sign(message).hex()
    signers, end = json.loads(Path("signers.json").read_text()), receipt["snapshot"]
    retired = {"node": "n1", "retired": True, "retired_at": end, "in_use_through": end}
    signers["signers"].append({"key": receipt["signer"]} | retired)
    Path("signers.json").write_text(json.dumps(signers))
    return entry


def test_a_retired_key_cannot_vouch_for_a_document_after_the_honest_root(firm):
    package = Package(firm.disclose(firm.receipts([("search", {"vector": VECTOR})])))
    [honest], version = package.manifest["receipts"], package.record("A001")["events"][0]
    package.records.append({"id": (bytes(16), b"planted"), "events": [version | {"number": 2**52}]})
    forged = signed_with_a_stolen_key(package, honest)
    package.manifest |= {"receipts": [honest], "seal": forged}
    assert_verdict(package.write(Path("as the seal")), 1, "its key is retired")
    package.manifest |= {"receipts": [forged], "seal": honest}
    assert_verdict(package.write(Path("as a receipt")), 3, "a retired key was not stolen")
