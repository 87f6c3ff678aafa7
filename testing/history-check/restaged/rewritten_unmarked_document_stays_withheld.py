"""A package withholds a document that was deleted with a mark and then written again without one, and its whole family.

The export has the new version, and nothing in the matter is marked. The package lacks it all the same, so the other side's `verify`
can't reach a full verdict. No patch can reach the deleted version's mark.

Cause: `States::removed` in crates/api/verify/src/package/policy.rs (c73532cb) notes the family of every version that was ever deleted
with a mark, and `Screen::is_relative` then counts the id's own new version as a relative.

The control replaces the marked document by the same upsert, without the delete.
"""

import subprocess
from pathlib import Path

from stage import CONTROL, PROGRAM, run


def case(stage):
    stage.must(
        "",
        {
            "attributes": {"matter": "keyword", "family": "keyword", "privileged": "boolean"},
            "cluster_by": "matter",
        },
        "PUT",
    )
    document = lambda id, text, family: {
        "id": id,
        "text": text,
        "attributes": {"matter": "acme", "family": family},
    }
    stage.must(
        "/write",
        {
            "upsert": [
                document("a", "price list", "a"),
                document("c", "draftword", "c"),
                document("d", "annexword", "c"),
            ]
        },
    )
    stage.must("/write", {"patch": [{"id": "c", "set": {"privileged": True}}]})
    if not CONTROL:
        stage.must("/write", {"delete": ["c"]})
    stage.must("/write", {"upsert": [document("c", "cleanword", "c")]})
    stage.command("export", "cases", "--scope=acme", "-o", "all.csv", "--released=c")
    assert "cleanword" in Path("all.csv").read_text()
    stage.command("export", "cases", "--scope=acme", "--match=list", "-o", "hits.csv")
    said = stage.command("disclose", "hits.csv.receipts.jsonl", "-o", "package", "--accept", "--released=c")
    content = b"".join(path.read_bytes() for path in Path("package").rglob("*") if path.is_file())
    assert b"price list" in content
    Path("signers.json").write_text(stage.command("signers"))
    verdict = subprocess.run(
        [PROGRAM, "verify", "package", "--signers", "signers.json"], capture_output=True
    ).returncode
    lacking = [word for word in ("cleanword", "annexword") if word.encode() not in content]
    return lacking, f"the package lacks {lacking}, verify exits with {verdict}; {said}"


run(case)
