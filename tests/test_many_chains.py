"""A scope's receipts can go into a package although its collection has many scopes and patched attributes."""

from support import PROGRAM, Cluster, eventually
from test_archives import Case
from test_disclose import REQUESTS, Firm, assert_verdict, document

CODES = {f"code{number}": "boolean" for number in range(240)}


def crowded(cluster):
    """The firm's matters take more than 131,072 chains, and acme is the last to be coded."""
    firm = Firm(cluster).fill()
    firm.call("PATCH", "", {"attributes": CODES})
    firm.harmless += [f"--not-privileged={name}" for name in CODES]
    coding = {"set": dict.fromkeys(CODES, True)}
    for first in range(0, 543, 181):
        ids = [f"other{number}" for number in range(first, first + 181)]
        firm.write(upsert=[{"id": id, "attributes": {"matter": id}} for id in ids])
        firm.call("POST", "/patch", {"filter": {"in": {"_id": ids}}, **coding})
    firm.write(patch=[{"id": "A004", **coding}])
    return firm


def has_root(firm, scope):
    return "scope_root" in firm.call("POST", "/search", {"scope": scope})["receipt"]


def test_a_matter_keeps_its_root_however_many_attributes_are_patched_and_through_a_restore(tmp_path):
    with Cluster(tmp_path / "lone", nodes=1) as cluster:
        firm = crowded(cluster)
        assert has_root(firm, "acme")
        receipts = firm.receipts(REQUESTS[:1])
        cluster.run("backup", "--archive", "archive")
        firm.call("DELETE")
        cluster.run("restore", "--archive", "archive")
        assert_verdict(firm.disclose(receipts + firm.receipts(REQUESTS[:1])), 0, "VERIFIED")


def test_a_matter_that_release_0_8_gave_up_gets_its_root_again(tmp_path, release_0_8):
    with Cluster(tmp_path / "lone", nodes=1, program=release_0_8) as cluster:
        firm = crowded(cluster)
        firm.call("POST", "/purge", {"ids": ["A005"]})
        firm.write(upsert=[document("A006", "acme", word="corrected")], delete=["A007"])
        assert not has_root(firm, "acme") and not has_root(firm, "unborn")
        cluster.install(0, PROGRAM)
        cluster.wait_until_ready()
        firm.write(patch=[{"id": "A008", "add": {"tags": ["hot"]}}])
        eventually("the mending", lambda: has_root(firm, "unborn"))
        firm.write(patch=[{"id": "A009", "add": {"tags": ["hot"]}}])
        assert_verdict(firm.disclose(firm.receipts(REQUESTS[:1])), 0, "VERIFIED")


def test_the_last_of_140_000_scopes_has_a_root_in_its_receipts(tmp_path):
    with Cluster(tmp_path / "lone", nodes=1) as cluster:
        case = Case(cluster, shards=1, attributes={"matter": "keyword"}, cluster_by="matter")
        for first in range(0, 140_000, 10_000):
            names = map(str, range(first, first + 10_000))
            cluster.client().collection(case.name).write(
                [{"id": it, "attributes": {"matter": it}} for it in names]
            )
        assert "scope_root" in case.ok("POST", "/search", {"scope": "139999"})["receipt"]
