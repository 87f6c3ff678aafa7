"""No load brings back unasked what a purge or a later version has taken out of a document."""

import pytest

import tideline
from test_import_changed_mailboxes import ASIDE
from test_import_keeps_tags import texts
from test_import_ordinary_files import Importer, save
from test_import_purged_mail import ACME
from test_import_returning_mail import attempt

SCOPED = [ACME, "--cluster-by=matter", "--kind=matter=keyword"]
BOLT = "--set=matter=bolt"
SECRET = "The café account is secret"
#: As another release, another encoding or a spreadsheet may have read it.
READINGS = [SECRET, "The cafÃ© account  is secret", "The caf? account is secret."]


def volume(text, name="VOL001.csv", other="A price list"):
    return save(name, f"BegBates,Text\nX1,{text}\nX2,{other}\n")


def loaded(cluster):
    into = Importer(cluster)
    into.read(volume(SECRET), None, *SCOPED)
    return cluster.client().collection(into.name)


@pytest.mark.parametrize("reading", READINGS)
@pytest.mark.parametrize("fate", ["kept", "deleted", "moved", "written again"])
@pytest.mark.parametrize("is_purged", [False, True], ids=["redaction", "slip sheet"])
def test_a_volume_undoes_neither_a_redaction_nor_a_clawback(cluster, is_purged, fate, reading):
    cases, scope = loaded(cluster), BOLT if fate == "moved" else ACME
    if is_purged:
        cases.purge(["X1"])
    cases.write([{"id": "X1", "text": "Withheld", "matter": "acme"}])
    if fate == "deleted":
        cases.write(delete=["X1"])
    elif fate == "moved":
        cases.upload([{"id": id, "matter": "bolt"} for id in ["X1", "X2"]], replace=True, move=True)
    elif fate == "written again":
        cases.write([{"id": "X1", "text": "Withheld for privilege", "matter": "acme"}])
    words = ["import", cases.name, volume(reading, other="Mended"), scope, "--replace"]
    said = cluster.refuse(*words, "--bring-back=deleted")
    assert "line 2" in said and ("--bring-back purged" if is_purged else "--override text") in said
    assert not texts(cases, text="secret") and texts(cases)["X2"] == "Mended"
    cluster.run(*words, "--bring-back=deleted", "--bring-back=purged" if is_purged else "--override=text")
    assert texts(cases)["X1"] == reading


@pytest.mark.parametrize("field", ["text", "subject"])
def test_an_earlier_export_of_mail_undoes_no_redaction(cluster, field):
    into = Importer(cluster)
    [(id, first)] = into.read("a.eml", "From: a@x.com\nSubject: secret\n\nThe secret\n").items()
    cases = cluster.client().collection(into.name)
    cluster.run("export", cases.name, "--all-attributes", "-o", "earlier.jsonl")
    cases.upload([{"id": id, field: "Redacted"}], replace=True)
    attempt(cluster, "import", cases.name, "earlier.jsonl", "--replace", ASIDE)
    assert list(texts(cases, filter={"match": "redacted" if field == "text" else "subject:redacted"})) == [id]
    with pytest.raises(tideline.NotAllUploaded, match="redaction"):
        cases.upload([{"id": id, field: first[field]}], replace=True)


def test_new_texts_and_other_matters_need_no_flag_after_a_purge(cluster):
    cases = loaded(cluster)
    cases.purge(["X1"])
    for text in ["A price list of 2001", "A [REDACTED] list of 2001", "", "A list", ""]:
        cases.upload([{"id": "X2", "text": text, "matter": "acme"}], replace=True)
        assert texts(cases)["X2"] == text
    cases.upload(
        [{"id": "X1", "text": "Ours", "matter": "bolt"}], replace=True, move=True, bring_back=["purged"]
    )
    cases.upload([{"id": "X1", "text": "Ours again", "matter": "bolt"}], replace=True)
    assert texts(cases)["X1"] == "Ours again"
