"""Two groups of which one can patch a document into the other's filter."""

import pytest

import tideline
from providers import StandIn
from support import PROGRAM, Cluster, eventually
from test_sign_on import FIRST_LEVEL, UNMARKED, make_mail, mark, own_firm  # noqa: F401

HOT = {"eq": {"tags": "hot"}}


def tag_and_mark(mail, client):
    client.collection("mail").write(patch=[{"id": "m1-000", "add": {"tags": ["hot"]}}])
    mark(mail, "m1-000")


def test_a_persons_own_tag_does_not_keep_a_privileged_document_readable(own_firm):  # noqa: F811
    cluster, provider = own_firm
    mail, admin = make_mail(cluster), cluster.client()
    admin.set_grant("first", **FIRST_LEVEL)
    with pytest.raises(tideline.Conflict, match='"tags".*receives_from'):
        admin.set_grant("second", role="read", filter=HOT)
    admin.set_grant("second", role="read", filter={"and": [HOT, UNMARKED]})
    ada = cluster.client(key=provider.token("first", "second"))
    tag_and_mark(mail, ada)
    second = ada.as_group("second").collection("mail")
    assert second.search(text="memo").hits == []

    admin.set_grant("second", role="read", filter=HOT, receives_from=["first"])
    assert [hit.id for hit in second.search(text="memo").hits] == ["m1-000"]
    assert [it.get("receives_from") for it in admin.grants() if it["name"] == "second"] == [["first"]]
    with pytest.raises(tideline.Conflict, match="receives_from"):
        admin.set_grant("third", **FIRST_LEVEL)
    answer = cluster.http.put(f"{cluster.urls[0]}/v1/keys/k", json={"role": "read", "receives_from": ["a"]})
    assert answer.status_code == 400


@pytest.mark.parametrize("end", ["revoked", "narrowed", "set twice more"])
@pytest.mark.parametrize("has_tagged", [True, False])
def test_a_tag_from_a_grant_that_has_ended_keeps_no_privileged_document_readable(own_firm, end, has_tagged):  # noqa: F811
    cluster, provider = own_firm
    mail, admin = make_mail(cluster), cluster.client()
    admin.set_grant("first", **FIRST_LEVEL)
    if has_tagged:
        tag_and_mark(mail, cluster.client(key=provider.token("first", "second")))
    if end == "revoked":
        admin.revoke_grant("first")
    for weight in range(1, {"revoked": 1, "narrowed": 2}.get(end, 3)):
        admin.set_grant("first", role="read", filter=UNMARKED, weight=weight)
    if has_tagged:
        with pytest.raises(tideline.Conflict, match='earlier grant.*"tags".*receives_from'):
            admin.set_grant("second", role="read", filter=HOT)
    admin.set_grant("second", role="read", filter=HOT, receives_from=["first"] * has_tagged)


@pytest.mark.parametrize("is_revoked", [True, False])
@pytest.mark.parametrize("has_tagged", [True, False])
def test_a_tag_from_a_groups_own_earlier_grant_keeps_no_privileged_document_readable(
    own_firm,  # noqa: F811
    is_revoked,
    has_tagged,
):
    cluster, provider = own_firm
    mail, admin = make_mail(cluster), cluster.client()
    admin.set_grant("first", **FIRST_LEVEL)
    if has_tagged:
        tag_and_mark(mail, cluster.client(key=provider.token("first")))
    if is_revoked:
        admin.revoke_grant("first")
    if has_tagged:
        with pytest.raises(tideline.Conflict, match='earlier grant.*"tags".*receives_from'):
            admin.set_grant("first", role="read", filter=HOT)
    admin.set_grant("first", role="read", filter=HOT, receives_from=["first"] * has_tagged)


def test_a_group_that_has_written_gets_more_or_fewer_matters_without_a_declaration(own_firm):  # noqa: F811
    cluster, provider = own_firm
    make_mail(cluster)
    for step, matters in enumerate([["m1"], ["m1", "m2"], ["m1"]]):
        cluster.client().set_grant("first", role="write", filter={"in": {"matter": matters}})
        ada = cluster.client(key=provider.token("first")).collection("mail")
        ada.write(patch=[{"id": "m1-000", "add": {"tags": [f"t{step}"]}}])


def test_only_a_pair_that_can_hand_a_document_over_is_refused(own_firm):  # noqa: F811
    admin = own_firm[0].client()
    make_mail(own_firm[0])
    m1, m2, junk = {"eq": {"matter": "m1"}}, {"eq": {"matter": "m2"}}, {"eq": {"tags": "junk"}}
    hot, writer = {"role": "read", "filter": HOT}, {"role": "write"}
    in_m1 = FIRST_LEVEL | {"filter": {"and": [m1, UNMARKED]}}
    safe = [
        (FIRST_LEVEL | {"filter": None}, hot),
        (FIRST_LEVEL | {"may_patch": ["privileged"]}, hot),
        (FIRST_LEVEL | {"scopes": ["m1"]}, hot | {"scopes": ["m2"]}),
        (FIRST_LEVEL | {"collections": ["mail"]}, hot | {"collections": ["other"]}),
        (in_m1, FIRST_LEVEL | {"filter": {"and": [m2, UNMARKED]}}),
        (writer | {"filter": m1}, writer | {"filter": m2}),
    ]
    unsafe = [
        (FIRST_LEVEL, {"role": "read", "filter": {"eq": {"privileged": True}}}),
        (FIRST_LEVEL, {"role": "read", "filter": {"or": [HOT, UNMARKED]}}),
        (FIRST_LEVEL | {"scopes": ["m1", "m2"]}, hot | {"scopes": ["m2"]}),
        (in_m1 | {"may_patch": ["matter"]}, {"role": "read", "filter": m2}),
        (writer | {"filter": junk}, hot),
    ]

    def is_refused(first, second):
        admin.set_grant("a", **first)
        try:
            admin.set_grant("b", **second)
        except tideline.Conflict:
            return True
        admin.revoke_grant("b")
        return False

    for pairs, expected in (safe, False), (unsafe, True):
        assert [(is_refused(a, b), is_refused(b, a)) for a, b in pairs] == [(expected, expected)] * len(pairs)


def test_a_pair_from_before_the_upgrade_waits_for_the_admin(release_0_8, tmp_path, monkeypatch):
    with StandIn() as provider:
        monkeypatch.setenv("TIDELINE_OIDC_ISSUER", provider.url)
        monkeypatch.setenv("TIDELINE_OIDC_AUDIENCES", "tideline")
        with Cluster(tmp_path / "cluster", nodes=1, program=release_0_8) as cluster:
            mail, admin = make_mail(cluster), cluster.client()
            admin.set_grant("first", **FIRST_LEVEL)
            admin.set_grant("second", role="read", filter=HOT)
            ada = cluster.client(key=provider.token("first", "second"))
            tag_and_mark(mail, ada)
            cluster.install(0, PROGRAM)
            cluster.wait_until_ready()
            status = f"{cluster.urls[0]}/v1/cluster"
            eventually("the new version", lambda: cluster.http.get(status).json()["version"] > 6)
            second = ada.as_group("second").collection("mail")
            with pytest.raises(tideline.Forbidden, match="receives_from"):
                second.search()
            assert ada.as_group("first").collection("mail").search().hits
            assert cluster.client(key=provider.token("second", sub="bob")).collection("mail").search().hits
            admin.set_grant("second", role="read", filter=HOT, receives_from=["*"])
            assert second.search().hits
