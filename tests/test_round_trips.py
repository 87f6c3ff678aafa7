"""Random records come back the same from every format, whether another program wrote it or `export` did."""

import csv
import email.message
import email.policy
import json
import mailbox
import random
import uuid

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from test_import_ordinary_files import jsonl, save
from test_load_files import dat, documents
from test_salvage import contents

KINDS = {
    "label": "keyword",
    "tags": "keywords",
    "subject": "text",
    "pages": "integer",
    "hot": "boolean",
    "date_sent": "date",
}
WORDS = ["price", "Müller", "価格", "взятка", "🙂", "id", "text", "007", "N/A", "a@b.example"]
SIGNS = [*" ,;|\t\n\"'=+-@^\\", '""', "From ", "notes/a.txt", "Bob <Bob@x.com>"]
SEEDS = pytest.mark.parametrize("seed", range(4))


def wild(chance):
    return "".join(chance.choices(WORDS + SIGNS, k=chance.randint(1, 6)))


def tidy(chance):
    """A cell with nothing at its ends that an import takes off."""
    return f"a{wild(chance)}z"


def records(seed, string):
    chance = random.Random(seed)
    for number in range(80):
        attributes = {
            "label": string(chance),
            "tags": sorted(set(chance.choices(WORDS[:5], k=2))),
            "subject": string(chance),
            "pages": chance.randint(-(2**63), 2**63 - 1) >> chance.randrange(64),
            "hot": chance.random() < 0.5,
            "date_sent": f"{chance.randint(1970, 2030)}-12-07T{chance.choice(['00:00', '13:14'])}:00.000Z",
        }
        kept = {name: value for name, value in attributes.items() if chance.random() < 0.8}
        yield {"id": f"{string(chance)}#{number}", "text": string(chance), **kept}


def table(records):
    names = ["id", *KINDS, "text"]
    rows = ([record.get(name, "") for name in names] for record in records)
    return [names, *([";".join(it) if isinstance(it, list) else str(it) for it in row] for row in rows)]


def write(file, records):
    if file.endswith(".jsonl"):
        save(file, jsonl(*records))
    elif file.endswith(".parquet"):
        pq.write_table(pa.Table.from_struct_array(pa.array(records)), file)
    elif file.endswith(".dat"):
        save(file, dat(*([cell.replace("\n", "®") for cell in row] for row in table(records))))
    else:
        separator, encoding = {"csv": (",", "utf-8"), "tsv": ("\t", "utf-16"), "psv": ("|", "utf-8-sig")}[
            file[-3:]
        ]
        with open(file, "w", newline="", encoding=encoding) as output:
            csv.writer(output, delimiter=separator).writerows(table(records))


def create(cluster, **settings):
    return cluster.client().create_collection(uuid.uuid4().hex, **settings)


@SEEDS
@pytest.mark.parametrize("file", ["in.jsonl", "in.parquet", "in.dat", "in.csv", "in.tsv", "in.psv"])
def test_records_are_read_as_they_were_written(cluster, file, seed):
    given, cases = list(records(seed, tidy)), create(cluster, attributes=KINDS)
    write(file, given)
    cluster.run("import", cases.name, file, "--texts=inline", *['--quote="'] * file.endswith("sv"))
    assert documents(cluster, cases.name) == {record.pop("id"): record for record in given}


@SEEDS
@pytest.mark.parametrize("file", ["out.jsonl", "out.parquet", "out.dat", "out.csv"])
def test_an_export_imports_as_the_same_documents(cluster, file, seed):
    kinds = KINDS | {"to": "keywords", "score": "keyword", "Time Sent": "keyword"}
    cases, copy, chance = (
        create(cluster, attributes=kinds),
        create(cluster, attributes=kinds),
        random.Random(seed),
    )
    for record in (given := list(records(seed, wild))):
        record |= {"to": [wild(chance), wild(chance)], "score": wild(chance), "Time Sent": "19:14"}
    cases.write(given)
    cluster.run("export", cases.name, "--all-attributes", "-o", file)
    cluster.run("import", copy.name, file, "--create")
    assert documents(cluster, copy.name) == documents(cluster, cases.name)


@pytest.mark.parametrize("file", ["out.jsonl", "out.parquet"])
def test_exported_vectors_keep_their_bits(cluster, file):
    cases, copy, chance = create(cluster, dimensions=3), create(cluster, dimensions=3), random.Random(0)
    cases.write([{"id": str(id), "vector": [chance.gauss(0, 1) for _ in range(3)]} for id in range(500)])
    cluster.run("export", cases.name, "--with-vectors", "-o", file)
    cluster.run("import", copy.name, file)
    assert [bits for _, bits in contents(copy)] == [bits for _, bits in contents(cases)]
    assert json.loads(cluster.run("import", cases.name, file, "--json"))["unchanged"] == 500


@SEEDS
@pytest.mark.parametrize("kind, path", [(mailbox.mbox, "in.mbox"), (mailbox.Maildir, "Maildir")])
def test_mail_is_read_as_it_was_written(cluster, kind, path, seed):
    chance, box, given, cases = random.Random(seed), kind(path), {}, create(cluster)
    for number in range(40):
        subject, name = (" ".join(chance.choices(WORDS, k=chance.randint(1, 20))) for _ in range(2))
        body, attached = ("\n".join(tidy(chance) for _ in range(5)) + "\nFrom now on\n" for _ in range(2))
        message = email.message.EmailMessage(email.policy.default.clone(utf8=chance.random() < 0.5))
        message["From"], message["Message-ID"], message["Subject"] = "ann@x.com", f"<{number}@x>", subject
        form = {
            "charset": chance.choice(["utf-8", "gb18030"]),
            "cte": chance.choice(["base64", "quoted-printable"]),
        }
        message.set_content(body, **form)
        message.add_attachment(attached, filename=name, **form)
        message.set_boundary(f"b{chance.randrange(3)}")
        box.add(message.as_bytes())
        given[f"{number}@x"] = (subject.replace(" ", ""), body, name, attached)
    box.close()
    cluster.run("import", cases.name, path, "--create")
    found = list(documents(cluster, cases.name).values())
    assert given == {
        it["message_id"]: (
            it["subject"].replace(" ", ""),
            it["text"].split("\n\n", 1)[1],
            part["file_name"],
            part["text"],
        )
        for it, part in zip(found[::2], found[1::2], strict=True)
    }
