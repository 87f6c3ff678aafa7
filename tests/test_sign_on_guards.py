"""Odd tokens, a provider that hangs, people without a grant, and what confined callers are not told."""

import threading

from providers import Publisher, SigningKey
from support import TIMEOUT_S
from test_sign_on import FIRST_LEVEL, firm, make_mail, mark, own_firm, send  # noqa: F401


def test_a_token_whose_issuer_is_a_list_gets_a_401(firm):  # noqa: F811
    cluster, provider = firm
    token = provider.token("staff", iss=["https://other.example", provider.url])
    assert send(cluster, token).status_code == 401


def test_a_new_key_under_an_old_id_is_fetched_for_its_first_token(own_firm):  # noqa: F811
    cluster, provider = own_firm
    old, key = provider.token("staff"), SigningKey()
    assert send(cluster, old).status_code == 200
    key.id = key.published["kid"] = provider.keys[0].id
    provider.keys = [key]
    assert [send(cluster, token).status_code for token in [provider.token("staff"), old]] == [200, 401]


def test_a_fetch_that_hangs_keeps_no_new_key_out(own_firm, monkeypatch):  # noqa: F811
    cluster, provider = own_firm
    assert send(cluster, provider.token("staff")).status_code == 200
    hangs, is_over = threading.Event(), threading.Event()
    monkeypatch.setattr(Publisher, "do_GET", hang_once(provider, hangs, is_over))
    provider.keys = [SigningKey()]
    try:
        send(cluster, provider.token("staff"))
        assert hangs.wait(TIMEOUT_S)
        assert send(cluster, provider.token("staff")).status_code == 200
    finally:
        is_over.set()


def hang_once(provider, hangs, is_over):
    publish = Publisher.do_GET

    def get(handler):
        if handler.server is not provider or hangs.is_set():
            return publish(handler)
        hangs.set()
        is_over.wait(TIMEOUT_S)

    return get


def test_a_person_without_a_grant_cannot_fill_the_audit_log(own_firm):  # noqa: F811
    cluster, provider = own_firm
    tokens = [provider.token(sub="flood")] * 150 + [provider.token(sub="quiet")]
    assert {send(cluster, token).status_code for token in tokens} == {403}
    log = "".join(file.read_text() for file in cluster.folder.rglob("audit-*.jsonl"))
    assert (log.count("sso:flood"), log.count("sso:quiet")) == (100, 1)


def test_a_scoped_key_is_not_told_when_another_matter_is_purged(own_cluster):
    mail = make_mail(own_cluster)
    key = own_cluster.new_key("m1", role="read", scopes=["m1"])
    own_cluster.stop(2)
    mail.write([{"id": "earlier", "matter": "m1"}])
    purge = send(own_cluster, own_cluster.key, "POST /v1/collections/mail/purge", {"ids": ["m2-000"]})
    assert purge.status_code == 200
    mail.write([{"id": "later", "matter": "m1"}])
    whole, confined = (
        send(own_cluster, it, "GET /v1/collections/mail").json() for it in [own_cluster.key, key]
    )
    assert whole["erasing"] and whole["last_purge"] < whole["snapshot"]
    assert (confined["erasing"], confined["last_purge"]) == ([], whole["snapshot"])
