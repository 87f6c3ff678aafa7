"""A package of an earlier search is made although its matter has grown since."""

from pathlib import Path

import pytest

from test_disclose import all_bytes
from test_import_ordinary_files import Importer, save


@pytest.mark.parametrize("later", [None, "b", "a"], ids=["control", "another matter", "its matter"])
@pytest.mark.parametrize("column", ["Custodian", "BegAttach", "ParentID"])
def test_a_package_is_made_after_a_later_volume(cluster, column, later):
    into, head = Importer(cluster), f"BegBates,{column},Text,Matter\n"
    into.read("VOL001.csv", f"{head}X1,X1,advice,a\nX2,X1,annex,a\n", "--cluster-by=matter")
    cluster.run("export", into.name, "--scope=a", "--match=advice", "-o", "hits.csv")
    if later:
        into.read("VOL002.csv", f"{head}Y1,Y1,lunch,{later}\n")
    cluster.run("disclose", "hits.csv.receipts.jsonl", "-o", "package", "--accept")
    assert b"lunch" not in all_bytes(Path("package"))
    cluster.run("verify", "package", "--signers", save("signers.json", cluster.run("signers")))
