"""A change does all that was asked or nothing, although a filter hides some of what it depends on."""

import pytest
from playwright.sync_api import expect

from browsing import settled
from test_console import visit  # noqa: F401
from test_import_again import new_key
from test_sign_on import FIRST_LEVEL, UNMARKED, mark, own_firm, send  # noqa: F401


def make_families(cluster, name):
    kinds = {"family": "keyword", "tags": "keywords", "privileged": "boolean"}
    mail = cluster.client().create_collection(name, attributes=kinds)
    mail.write(
        {"id": f"M{n:02}{part}", "family": f"M{n:02}", "text": "advice"}
        for n in range(40)
        for part in ["", ".1"]
    )
    mark(mail, "M00")
    return mail


def tagged(mail):
    return [hit.id for hit in mail.ranking(filter={"eq": {"tags": "produce"}})]


def test_a_key_that_a_patch_kept_out_for_a_while_overrides_no_patch(cluster, empty):
    empty.add_attributes({"note": "keyword"})
    key = cluster.new_key(empty.name, role="write", filter=UNMARKED)
    empty.write([{"id": "a"}, {"id": "b"}])
    mark(empty, "a")
    empty.write(patch=[{"id": id, "set": {"privileged": False, "note": "counsel's"}} for id in "ab"])
    records = [{"id": id, "attributes": {"note": "vendor's"}} for id in "ab"]
    load = {"documents": records, "replace": True, "override": ["note"]}
    answer = send(cluster, key, f"POST /v1/collections/{empty.name}/load", load).json()
    assert (answer["replaced"], answer["different"]) == (["b"], [{"id": "a", "fields": ["attributes.note"]}])


def test_no_command_pretends_to_withhold_families_for_a_key_with_a_filter(cluster):
    mail = make_families(cluster, "half-hidden")
    flags = [mail.name, "--match=advice", "--families=family", "--withhold-families=privileged=true"]
    key = new_key(cluster, **FIRST_LEVEL)
    assert "can hide a document" in cluster.refuse("search", *flags, key)
    assert "can hide a document" in cluster.refuse("patch", *flags, "--add=tags=produce", key)
    assert tagged(mail) == []
    cluster.run("patch", *flags, "--add=tags=produce")
    assert len(tagged(mail)) == 78


def test_a_patch_chooses_no_other_families_than_the_same_persons_search(own_firm):  # noqa: F811
    cluster, provider = own_firm
    cluster.client().set_grant("reviewers", **FIRST_LEVEL)
    mail = make_families(cluster, "mail")
    words = [
        "patch",
        "mail",
        "--match=advice",
        "--add=tags=produce",
        "--key",
        provider.token("staff", "reviewers"),
    ]
    assert "patch them by id" in cluster.refuse(
        *words, "--families=family", "--withhold-families=privileged=true"
    )
    assert tagged(mail) == []
    assert "patched 79" in cluster.run(*words)
    assert "patched 79" in cluster.run(*words, "--families=family", "--as-group=reviewers")


WITHHOLDING = "&families=family&withhold_families=privileged"


@pytest.mark.parametrize(
    "groups, query, shown, changed",
    [
        (["staff", "reviewers"], WITHHOLDING, 78, 77),
        (["staff", "reviewers"], "", 80, 0),
        (["reviewers"], WITHHOLDING, 79, 0),
    ],
)
def test_tag_all_tags_what_was_meant_or_nothing(visit, own_firm, groups, query, shown, changed):  # noqa: F811
    cluster, provider = own_firm
    cluster.client().set_grant("reviewers", **FIRST_LEVEL)
    mail = make_families(cluster, "mail")
    page = visit(cluster, mail, provider.token(*groups))
    page.goto(f"{cluster.urls[0]}/#search?collection=mail&q=advice{query}")
    expect(page.locator("#count")).to_contain_text(f"{shown} doc")
    settled(page)
    mail.write(delete=["M39.1"])
    page.click("#tag-all")
    page.fill("#tag-value", "produce")
    page.keyboard.press("Enter")
    page.wait_for_selector("#notice:visible, #tag-dialog .error:visible")
    assert len(tagged(mail)) == changed and "M00.1" not in tagged(mail)
