"""Packages of one matter: what they prove, what they keep back, and what they survive."""

import copy
import json
import random
import subprocess
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from packages import EDIT, LEAVE, VERSION, WITHHELD_VERSION, Package, digest_of, plain, version_digest
from support import PROGRAM, Proxy, eventually

ATTRIBUTES = {
    "matter": "keyword",
    "custodian": "keyword",
    "thread": "keyword",
    "date": "date",
    "subject": "text",
    "privileged": "boolean",
    "tags": "keywords",
    "globex_code": "keyword",
    "volume": "keyword",
}
WORDS = "price fixing bid rigging draft memo gas pipeline audit lunch".split()
UNMARKED = {"not": {"eq": {"privileged": True}}}
VECTOR = [1, 0.5, -0.25, 0]
#: The example key of the age format's specification.
SECRET_KEY = "AGE-SECRET-KEY-1GFPYYSJZGFPYYSJZGFPYYSJZGFPYYSJZGFPYYSJZGFPYYSJZGFPQ4EGAEX"
PUBLIC_KEY = "age1zvkyg2lqzraa2lnjvqej32nkuu0ues2s82hzrye869xeexvn73equnujwj"
REQUESTS = [
    ("search", {"text": "price fixing", "k": 20, "count": True, "facets": {"custodian": {"top": 2}}}),
    ("search", {"vector": VECTOR, "k": 15, "filter": {"match": "bid OR gas"}}),
    (
        "search",
        {"text": "audit memo", "vector": VECTOR, "k": 10, "count": True, "fusion": {"rrf": {"window": 25}}},
    ),
    ("search", {"text": "gas", "vector": VECTOR, "k": 10, "fusion": {"sum": {"text": 1, "vector": 2}}}),
    ("search", {"sort": {"by": "date"}, "k": 30, "facets": {"date": {"per": "month"}}}),
    ("search", {"text": "lunch bid", "k": 12, "collapse": {"by": "thread"}}),
    ("terms", {"terms": ["price w/2 fixing", "pipe*"], "families": "thread", "split": {"by": "custodian"}}),
    ("explain", {"match": "p*"}),
]


def document(id, matter, **more):
    dice = random.Random(id + str(more))
    attributes = {
        "matter": matter,
        "custodian": f"{matter}-person{dice.randrange(4)}",
        "thread": f"{matter}-thread{dice.randrange(25)}",
        "date": f"2001-{dice.randrange(1, 13):02}-{dice.randrange(1, 29):02}",
        "subject": dice.choice(WORDS),
    }
    text = " ".join([*dice.choices(WORDS, k=dice.randrange(3, 12)), more.pop("word", f"{matter}word")])
    return {
        "id": id,
        "text": text,
        "vector": [dice.gauss(0, 1) for _ in VECTOR],
        "attributes": attributes | more,
    }


class Firm:
    """A collection with the matters acme and globex."""

    def __init__(self, cluster, name=None, headers=None):
        self.cluster, self.name, self.headers = cluster, name or uuid.uuid4().hex, headers
        #: Flags which say that the coding from `fill` is no mark of privilege.
        self.harmless = []

    def reviewer(self, **grant):
        """The same collection, as a key sees it that has a filter."""
        grant = {"role": "read", "collections": [self.name], "filter": UNMARKED} | grant
        made = self.cluster.http.put(f"{self.cluster.urls[0]}/v1/keys/{uuid.uuid4().hex}", json=grant)
        return Firm(self.cluster, self.name, {"Authorization": f"Bearer {made.json()['secret']}"})

    def call(self, method, path="", body=None, node=0):
        url = f"{self.cluster.urls[node]}/v1/collections/{self.name}{path}"
        response = self.cluster.http.request(method, url, json=body, headers=self.headers)
        assert response.is_success, response.text
        return response.json()

    def write(self, **changes):
        return self.call("POST", "/write", changes)["snapshot"]

    def fill(self, has_passages=True):
        self.call("PUT", "", {"dimensions": 4, "attributes": ATTRIBUTES, "cluster_by": "matter", "shards": 3})
        ours = [document(f"A{n:03}", "acme") for n in range(60)]
        ours += [document(f"advice{n}", "acme", word="counselword") for n in range(10)]
        others = [document(f"GLOBEX{n}", "globex", globex_code="x", volume="y") for n in range(40)]
        self.write(upsert=[*ours, *others, document("moved-in", "globex"), {"id": "loose", "text": "price"}])
        self.write(upsert=[document(id, "acme", word="goneword") for id in ("deleted", "moved-out", "A000")])
        passages = [{"start": 0, "end": 5, "vector": VECTOR}, {"start": 6, "end": 9, "vector": [0, 0, 0, 1]}]
        parted = {"id": "parted", "text": "price gas", "passages": passages, "attributes": {"matter": "acme"}}
        moves = [document("moved-in", "acme"), document("moved-out", "globex"), document("A000", "acme")]
        self.write(upsert=moves + [parted] * has_passages, delete=["deleted", "GLOBEX1", "never"])
        self.write(
            patch=[{"id": id, "add": {"tags": ["smokinggun"]}} for id in ("A001", "advice1", "GLOBEX2")]
        )
        self.harmless = ["--not-privileged=tags", "--not-privileged=globex_code"]
        return self

    def mark_advice(self):
        self.write(patch=[{"id": f"advice{n}", "set": {"privileged": True}} for n in range(10)])

    def receipts(self, requests=REQUESTS, **more):
        return [
            self.call("POST", f"/{route}", body | {"scope": "acme"} | more)["receipt"]
            for route, body in requests
        ]

    def disclosing(self, receipts, *flags):
        output = Path(uuid.uuid4().hex)
        Path("receipts.jsonl").write_text("\n".join(map(json.dumps, receipts)))
        return output, ("disclose", "receipts.jsonl", "-o", output, *self.harmless, *flags)

    def disclose(self, receipts, *flags):
        output, words = self.disclosing(receipts, "--accept", *flags)
        self.cluster.run(*words)
        Path("signers.json").write_text(self.cluster.run("signers"))
        return output


def verify(path, *flags):
    """With no cluster in the environment."""
    done = subprocess.run(
        [PROGRAM, "verify", path, "--signers", "signers.json", *flags], capture_output=True, text=True
    )
    return done.returncode, done.stdout + done.stderr


def assert_verdict(path, code, words="", flags=()):
    found, said = verify(path, *flags)
    assert found == code and words in said, said


def all_bytes(package):
    return b"".join(map(plain, package.iterdir()))


@pytest.fixture
def firm(cluster):
    return Firm(cluster).fill()


def test_the_places_of_attributes_hint_at_no_withheld_name(firm):
    added = [f"note{number:02}" for number in range(16)]
    firm.call("PATCH", "", {"attributes": dict.fromkeys(added, "keyword")})
    firm.write(upsert=[document("A002", "acme", **dict.fromkeys(added, "x"))])
    firm.harmless += [f"--not-privileged={name}" for name in added]
    package = Package(firm.disclose(firm.receipts(), f"--with-attributes={','.join(added)}"))
    assert sorted(added, key=package.place) != added


def test_a_package_without_withheld_documents_proves_every_kind_of_receipt(firm):
    early = firm.receipts()
    firm.call("PATCH", "", {"attributes": {"author": "keyword"}})
    firm.write(upsert=[document("A002", "acme", author="kim")], delete=["A003"])
    package = firm.disclose(early + firm.receipts() + firm.receipts(snapshot=early[0]["snapshot"]))
    code, said = verify(package)
    assert (code, said.count("VERIFIED: this search")) == (0, 3 * len(REQUESTS)), said
    read = Package(package)
    assert all(
        read.root(entry) == entry["receipt"]["scope_root"]["root"] for entry in read.manifest["receipts"]
    )
    assert subprocess.run([PROGRAM, "verify", package], capture_output=True).returncode == 3


def test_documents_that_are_marked_even_after_the_search_are_withheld_and_the_verdict_says_so(firm):
    receipts = firm.receipts()
    firm.mark_advice()
    output, words = firm.disclosing(receipts)
    refusal = firm.cluster.refuse(*words)
    assert all(
        part in refusal for part in ("statistics", 'withheld hits: "advice', "facets", "key that asked")
    )
    assert not output.exists() and not list(Path().glob("*.partial"))
    code, said = verify(firm.disclose(receipts, "--accept-contents"))
    assert (code, said.count("8\nVERIFIED OVER 62 DISCLOSED DOCUMENTS, with 10 withheld")) == (4, 8), said
    assert_verdict(firm.disclose(receipts, "--include-privileged"), 0)
    package = firm.disclose(receipts, "--accept-contents", "--withhold", "tags=smokinggun")
    assert_verdict(package, 4, "with 11 withheld")


def test_a_package_holds_nothing_of_another_matter_and_nothing_that_is_withheld(firm):
    firm.mark_advice()
    receipts = firm.receipts([("search", {"text": "acmeword", "k": 100})])
    found = all_bytes(firm.disclose(receipts))
    assert b"acmeword" in found and b"moved-in" in found
    secrets = [
        "globex",
        "loose",
        "volume",
        "advice",
        "counselword",
        "goneword",
        "deleted",
        "moved-out",
        "smokinggun",
    ]
    secrets += ["tags", "privileged", receipts[0]["chain"], receipts[0]["scope_root"]["salt"]]
    assert [word for word in secrets if word.encode() in found.lower()] == []


def test_a_receipt_that_uses_a_withheld_attribute_is_undecided_until_that_is_disclosed(firm):
    firm.mark_advice()
    receipts = firm.receipts([("search", {"filter": {"eq": {"tags": "smokinggun"}}, "count": True})])
    firm.write(patch=[{"id": "A004", "add": {"tags": ["afterthought"]}}])
    assert_verdict(firm.disclose(receipts), 1, "undecided")
    package = firm.disclose(receipts, "--with-attributes", "tags")
    assert_verdict(package, 4, "advice1  (withheld")
    assert b"afterthought" not in all_bytes(package)


def test_what_was_hidden_from_a_reviewer_between_two_pages_is_withheld(firm):
    reviewer = firm.reviewer(scopes=["acme"])
    request = [("search", {"text": "acmeword", "k": 100, "count": True})]
    [first] = reviewer.receipts(request)

    def again(*flags):
        [later] = reviewer.receipts(request, snapshot=first["snapshot"], skip_hidden=True)
        assert "hidden" in later
        package = firm.disclose([first, later], "--with-attributes", "privileged", *flags)
        return first["count"] - later["count"], *verify(package)

    firm.write(delete=["A002"], upsert=[document("A003", "acme", word="newword")])
    assert again()[:2] == (0, 0)
    firm.write(upsert=[document("A004", "globex")], patch=[{"id": "A005", "set": {"privileged": True}}])
    left_out, code, said = again("--include-privileged", "--include-excluded")
    assert (left_out, code) == (2, 4) and "OVER 70 DISCLOSED DOCUMENTS, with 2 withheld" in said, said


def withhold_version(event):
    event |= {"form": WITHHELD_VERSION, "digest": version_digest(event)}


def forgeries(honest):
    """Each a package that differs from the honest one in one way."""

    def forged():
        package = copy.deepcopy(honest)
        return package, package.record("A001")

    for place, record in enumerate(honest.records):
        for index in range(len(record["events"]) if place % 16 == 0 or len(record["events"]) > 1 else 0):
            package, _ = forged()
            del package.records[place]["events"][index]
            package.records = [record for record in package.records if record["events"]]
            yield "an event is left out", package
    for what, field, data in [("text", 0, b"price"), ("attribute", 2 + honest.place("custodian"), b"")]:
        package, record = forged()
        fields = record["events"][0]["fields"]
        fields[field] = (fields[field][0], data)
        yield f"its {what} is changed", package
    package, record = forged()
    fields, place = record["events"][0]["fields"], 2 + honest.place("custodian")
    fields[place] = digest_of(fields[place])
    yield "one value is withheld silently", package
    package, record = forged()
    record["events"][0]["number"] -= 1
    yield "a write is moved", package
    package, record = forged()
    package.records.append(record | {"id": (bytes(16), b"invented")})
    yield "a document is added", package
    package, record = forged()
    package.records.append({"id": (bytes(16), b"later"), "events": [record["events"][0] | {"number": 2**52}]})
    yield "a document is added after all that the root covers", package
    package, record = forged()
    package.records.append({"id": digest_of(record["id"]), "events": [record["events"].pop()]})
    yield "a patch is put into a record of its own", package
    package, record = forged()
    record["events"].append(
        {"number": record["events"][-1]["number"], "form": EDIT} | {"field": (bytes(16), b"u")}
    )
    record["events"][-1]["place"] = honest.place("thread")
    yield "a patch is added in a chain that the root lacks", package
    for setting, value in [("metric", "dot"), ("since", 2**52), ("model", "other")]:
        package, _ = forged()
        package.manifest["settings"][setting] = value
        yield f"its {setting} is changed", package
    package, _ = forged()
    first, second = (
        package.manifest["attributes"][honest.place(it)]["disclosed"] for it in ("custodian", "thread")
    )
    first["name"], second["name"] = second["name"], first["name"]
    yield "two attributes swap their names", package
    package, _ = forged()
    package.manifest["receipts"][0]["withheld"]["hits"][0]["id"] = "A001"
    yield "a disclosed hit is called withheld", package


def test_a_package_that_lacks_or_alters_anything_fails(firm):
    firm.mark_advice()
    honest = Package(firm.disclose(firm.receipts(REQUESTS[:1], k=70), "--with-attributes", "tags"))
    forms = {event["form"] for record in honest.records for event in record["events"]}
    assert forms == {WITHHELD_VERSION, VERSION, LEAVE, EDIT}
    assert_verdict(honest.write(Path("copy")), 4, "with 10 withheld")
    for number, (what, package) in enumerate(forgeries(honest)):
        code, said = verify(package.write(Path(f"forged{number}")))
        assert code == 1 and "NOT VERIFIED" in said and "undecided" not in said, f"{what}: {said}"


def test_a_document_that_is_replaced_by_its_digest_counts_as_withheld(firm):
    package = Package(firm.disclose(firm.receipts([("search", {"text": "counselword"})])))
    withhold_version(package.record("A005")["events"][0])
    assert_verdict(package.write(Path("less")), 4, "with 1 withheld")
    withhold_version(package.record("advice0")["events"][0])
    assert_verdict(package.write(Path("without a hit")), 1, "another answer")


def test_an_encrypted_package_needs_its_key_and_a_damaged_file_is_named(firm):
    package = firm.disclose(firm.receipts(REQUESTS[:1]), "--recipient", PUBLIC_KEY)
    assert {path.suffix for path in package.iterdir()} == {".age"} and b"acme" not in all_bytes(package)
    assert_verdict(package, 1, "--identity")
    Path("key.txt").write_text(SECRET_KEY)
    assert_verdict(package, 0, flags=["--identity", "key.txt"])
    file = package / "records-000002.zst.age"
    file.write_bytes(file.read_bytes()[:-1])
    assert_verdict(package, 1, "records-000002.zst", ["--identity", "key.txt"])


def test_receipts_without_one_scope_are_refused(firm):
    whole = firm.call("POST", "/search", {"text": "price"})["receipt"]
    assert "scope_root" not in whole and whole["version"] == 1
    assert "has no scope" in firm.cluster.refuse(*firm.disclosing([whole])[1])
    both = firm.receipts(REQUESTS[:1]) + firm.receipts(REQUESTS[:1], scope="globex")
    assert "another collection or scope" in firm.cluster.refuse(*firm.disclosing(both)[1])


def test_the_chains_stay_true_while_many_clients_move_the_same_documents(firm):
    def work(client):
        dice = random.Random(client)
        for round in range(25):
            first, second = (f"hot{n}" for n in dice.sample(range(4), 2))
            body = {
                "upsert": [document(first, dice.choice(["acme", "globex"]))],
                "delete": [second] * (round % 2),
            }
            firm.call("POST", "/write", body, node=client % 3)
            if round == 3 * client:
                firm.call("PATCH", "", {"attributes": {f"added{client}": "integer"}})
        return firm.receipts(REQUESTS[:1])[0]

    with ThreadPoolExecutor(8) as pool:
        assert_verdict(firm.disclose(list(pool.map(work, range(8)))), 0)


def test_the_chains_survive_a_purge_a_split_a_rotation_and_a_restore(own_cluster, cluster):
    firm = Firm(own_cluster).fill()
    requests = [("search", {"text": "acmeword price", "k": 5})]
    receipts = firm.receipts(requests)
    firm.call("POST", "/purge", {"ids": ["advice1", "deleted", "moved-out"]})
    eventually("the erasure", lambda: not firm.call("GET").get("erasing"))
    firm.call("PUT", "/shards", {"shards": 6})
    firm.write(upsert=[document("A007", "globex")])
    eventually("the split", lambda: firm.call("GET")["shards"] == 6)
    firm.write(delete=["A008", "advice1"])
    receipts += firm.receipts(requests)
    own_cluster.run("signers", "--rotate")
    assert_verdict(
        firm.disclose(receipts, "--accept-contents"), 4, "a key that is has signed the same history"
    )
    own_cluster.run("backup", firm.name, "--archive", "archive")
    cluster.run("restore", firm.name, "--archive", "archive", "--shards", 2)
    restored = Firm(cluster, firm.name)
    restored.harmless = firm.harmless
    restored.write(delete=["A009"], patch=[{"id": "A010", "add": {"tags": ["late"]}}])
    code, said = verify(restored.disclose(receipts + restored.receipts(requests), "--accept-contents"))
    assert (code, said.count("with 1 withheld"), said.count("VERIFIED: this search")) == (4, 2, 2), said


def test_a_package_is_made_although_two_splits_end_meanwhile(cluster):
    firm = Firm(cluster).fill()
    receipts = firm.receipts(REQUESTS[:1])

    def split(path, _, answer):
        if path.endswith("/seal") and (shards := 2 * answer["settings"]["shards"]) <= 12:
            cluster.run("collection", "split", firm.name, shards)
        return answer

    with Proxy(cluster, split) as proxy:
        assert_verdict(firm.disclose(receipts, "--include-privileged", "--url", proxy.url), 0)
    assert firm.call("GET")["shards"] == 12


def test_the_list_of_signers_confirms_an_old_backup_without_listing_every_write(own_cluster):
    firm = Firm(own_cluster).fill()
    Path("receipt.json").write_text(json.dumps(firm.receipts(REQUESTS[:1])[0]))
    firm.mark_advice()
    own_cluster.run("backup", firm.name, "--archive", "archive")
    with ThreadPoolExecutor(32) as pool:
        list(pool.map(lambda n: firm.write(delete=[f"none{n}"]), range(1300)))
    Path("signers.json").write_text(own_cluster.run("signers", "--rotate"))
    signers = json.loads(Path("signers.json").read_text())
    [history] = signers["histories"]
    assert len(history["writes"]) <= 1025
    assert_verdict("receipt.json", 0, "The list confirms", ["--archive", "archive"])
    del history["writes"][0]
    Path("signers.json").write_text(json.dumps(signers))
    assert_verdict("receipt.json", 1, "no record of a backup", ["--archive", "archive"])


@pytest.mark.parametrize("name", ["hits.dat", "hits.csv", "hits.jsonl", "hits.parquet"])
def test_an_export_is_checked_against_its_signed_list(firm, name):
    odd = [{"id": "=odd\r\nid þ", "text": "\ufeff'=1 price\r\n"}, {"id": "no text"}]
    firm.write(upsert=[*odd, *({"id": f"many{n}", "text": f"text{n}"} for n in range(1100))])
    changes = ["--accept-changes"] if name == "hits.dat" else []
    firm.cluster.run("export", firm.name, *firm.harmless, *changes, "-o", name)
    Path("signers.json").write_text(firm.cluster.run("signers"))
    assert_verdict(name, 0, "exactly the 1215 documents")
    signed = Path(f"{name}.signed.jsonl")
    pages = signed.read_text().splitlines()
    for altered in (pages[:1], pages[1:], [pages[0].replace("A001", "A00l"), pages[1]]):
        signed.write_text("\n".join(altered))
        assert_verdict(name, 1, "NOT VERIFIED")
    signed.write_text("\n".join(pages))
    if name != "hits.parquet":
        texts = [path for path in Path().glob("hits_TEXT/*/*") if b"text77" in path.read_bytes()] or [
            Path(name)
        ]
        texts[0].write_bytes(texts[0].read_bytes().replace(b"text77", b"text78"))
        assert_verdict(name, 1, 'the text of "many77')


def test_an_export_without_texts_has_no_digests_of_them_and_its_other_columns_are_covered(firm):
    firm.cluster.run("export", firm.name, "--scope", "acme", "--no-text", *firm.harmless, "-o", "log.csv")
    Path("signers.json").write_text(firm.cluster.run("signers"))
    assert {it["text"] for it in json.loads(Path("log.csv.signed.jsonl").read_text())["documents"]} == {None}
    assert_verdict("log.csv", 0)
    Path("log.csv").write_bytes(Path("log.csv").read_bytes().replace(b"person1", b"person2"))
    assert_verdict("log.csv", 1, "the file has been changed")
