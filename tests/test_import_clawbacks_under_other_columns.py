"""A load undoes no clawback or redaction of a subject or a file's name, however its column is spelt."""

import pytest

from test_exports_after_changes import attempt
from test_import_ordinary_files import Importer


@pytest.mark.parametrize(
    "column", ["Subject", "File Name", "Email Subject", "EmailSubject", "FileName", "Title", "Email From"]
)
@pytest.mark.parametrize("is_purged", [False, True], ids=["redaction", "slip sheet"])
def test_a_volume_without_its_texts_brings_no_subject_back(cluster, column, is_purged):
    into = Importer(cluster)
    into.read("VOL001.csv", f"BegBates,{column},Text\nX1,secret,The advice\nX2,list,A list\n")
    cases = cluster.client().collection(into.name)
    [name] = cases.describe()["attributes"]
    if is_purged:
        cases.purge(["X1"])
    cases.write([{"id": "X1", "text": "Withheld", name: "Withheld"}])
    attempt(cluster, "import", cases.name, "VOL001.csv", "--replace", "--no-text", "--ignore=Text")
    assert cases.document("X1").attributes == {name: "Withheld"}
