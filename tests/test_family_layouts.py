"""A mark or a purge reaches a family however a load file writes it, and reaches no other."""

import pytest

from support import Cluster
from test_export_safety import refusal
from test_exports_after_changes import handed_over
from test_import_ordinary_files import Importer, save
from test_sign_on import mark
from test_waivers import purge
from tideline import Collection

WITHHOLD = "--withhold-families=privileged=true"


def loaded(cluster: Cluster, column: str, cells: dict[str, str]) -> Collection:
    """The first document is the message, the second its annex, and the last is a stranger."""
    texts = ["advice", *["annex"] * (len(cells) - 2), "list"]
    rows = [f"{id},{cell},{text}\n" for (id, cell), text in zip(cells.items(), texts, strict=True)]
    name = Importer(cluster).name
    cluster.run("import", name, save("volume.csv", f"BegBates,{column},Text\n" + "".join(rows)), "--create")
    cases = cluster.client().collection(name)
    cases.add_attributes({"privileged": "boolean"})
    return cases


@pytest.mark.parametrize("marked", [0, 1], ids=["the parent", "the attachment"])
@pytest.mark.parametrize("ids", [["X1", "X2", "X3"], ["1", "2", "3"]], ids=["bates", "numbers"])
@pytest.mark.parametrize("column, flags", [("BegAttach", []), ("ParentID", ["--families=parentid"])])
def test_a_parent_with_an_empty_cell_is_in_the_family_of_its_id(
    cluster: Cluster, column: str, flags: list[str], ids: list[str], marked: int
) -> None:
    cases = loaded(cluster, column, dict(zip(ids, ["", ids[0], ""], strict=True)))
    mark(cases, ids[marked])
    assert list(handed_over(cluster, cases, WITHHOLD, *flags)) == [ids[2]]
    assert list(handed_over(cluster, cases, "--withhold=privileged=true", *flags)) == [
        ids[1 - marked],
        ids[2],
    ]
    if not flags:
        assert "relatives that are marked" in refusal(cluster, cases, "--where=privileged!=true")


def test_a_parent_that_has_a_parent_keeps_its_own_attachments_back(cluster: Cluster) -> None:
    cases = loaded(cluster, "ParentID", {"X1": "", "X2": "X1", "X3": "X2", "X4": ""})
    mark(cases, "X2")
    assert list(handed_over(cluster, cases, WITHHOLD, "--families=parentid")) == ["X4"]


@pytest.mark.parametrize("marked, free", [("1", ["3"]), ("3", ["1", "2"])])
def test_a_loose_file_is_not_in_the_family_that_merely_has_its_number(
    cluster: Cluster, marked: str, free: list[str]
) -> None:
    cases = loaded(cluster, "Family ID", {"1": "3", "2": "3", "3": ""})
    mark(cases, marked)
    assert list(handed_over(cluster, cases, WITHHOLD)) == free


@pytest.mark.parametrize(
    "column, last",
    [
        ("BegAttach", "X3;X4"),
        *(
            (it, "X3")
            for it in ["Bates Beg Attach", "BegAtt", "Control Number Beg Attach", "Attachment Range"]
        ),
    ],
)
def test_no_spelling_of_a_column_turns_the_check_off(cluster: Cluster, column: str, last: str) -> None:
    cases = loaded(cluster, column, {"X1": "F1", "X2": "F1", "X3": last})
    mark(cases, "X1")
    assert "relatives that are marked" in refusal(cluster, cases, "--match=annex")
    purge(cases, "X1")
    assert "--released 'X1'" in refusal(cluster, cases, "--match=annex")
    assert list(handed_over(cluster, cases, "--match=list")) == ["X3"]


def test_a_new_numbering_frees_no_family_and_ties_no_strangers(cluster: Cluster) -> None:
    cases = loaded(cluster, "BegAttach", {"X1": "F1", "X2": "F1", "X3": "F2", "X4": "F3", "X5": "F4"})
    purge(cases, "X1")
    shifted = {"X2": "F2", "X3": "F3", "X4": "F4", "X5": "F5"}
    cases.upload([{"id": id, "begattach": it} for id, it in shifted.items()], replace=True)
    assert "--released 'X1'" in refusal(cluster, cases, "--where=begattach=F2")
    mark(cases, "X4")
    assert list(handed_over(cluster, cases, "--match=list")) == ["X5"]
    purge(cases, "X4")
    assert list(handed_over(cluster, cases, "--match=list")) == ["X5"]
