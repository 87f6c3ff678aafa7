"""A request means what was written, or is refused."""

import json
import uuid

import pytest

import tideline

NO_BOUNDS = dict.fromkeys(["gte", "gt", "lte", "lt"])


@pytest.fixture(scope="module")
def mail(cluster):
    kinds = {"sent": "date", "hot": "boolean", "tags": "keywords"}
    mail = cluster.client().create_collection(uuid.uuid4().hex, attributes=kinds)
    mail.write([{"id": "1", "text": "rebate paid", "sent": "1999-01-01"}, {"id": "2", "sent": "2020-01-01"}])
    return mail


def send(cluster, method, path, body):
    content = body if isinstance(body, str) else json.dumps(body)
    return cluster.http.request(method, f"{cluster.urls[0]}/v1/{path}", content=content)


@pytest.mark.parametrize("bounds", [{}, {"lt": None}, {"gte": "1990-01-01", "lt": None}, NO_BOUNDS])
def test_a_range_that_lacks_a_bound_is_refused_wherever_it_stands(cluster, mail, bounds):
    filter = {"or": [{"not": {"range": {"sent": bounds}}}]}
    for call in [
        lambda: mail.patch(filter, set={"hot": True}),
        lambda: mail.search(filter=filter),
        lambda: mail.search_all([{"filter": filter}]),
        lambda: mail.terms(["rebate"], filter=filter),
        lambda: mail.explain("rebate", within=filter),
        lambda: cluster.client().set_grant("experts", role="read", filter=filter),
    ]:
        with pytest.raises(tideline.InvalidRequest, match=r"\.or\[0\]\.not\.range: "):
            call()


def test_a_range_as_a_receipt_spells_it_can_be_sent_again(mail):
    receipt = mail.search(filter={"range": {"sent": {"lt": "2000-01-01"}}}).receipt
    assert [hit.id for hit in mail.search(filter=json.loads(receipt["request"])["filter"])] == ["1"]


def test_null_lifts_no_guard(cluster, mail):
    for method, path, body, guard in [
        ("POST", f"collections/{mail.name}/write", {"delete": ["1"]}, "if_unchanged_since"),
        ("PUT", "keys/expert", {"role": "read"}, "expires_at"),
        ("PUT", "keys/expert", {"role": "read"}, "scopes"),
        ("PUT", "keys/expert", {"role": "read"}, "filter"),
        ("PUT", "keys/expert", {"role": "read"}, "collections"),
        ("PUT", "grants/experts", {"role": "read"}, "filter"),
        ("PUT", "grants/experts", {"role": "read"}, "collections"),
    ]:
        reply = send(cluster, method, path, body | {guard: None})
        assert reply.status_code == 400 and guard in reply.text


@pytest.mark.parametrize(
    "route, body",
    [
        ("search", '{"k": 1, "k": 2}'),
        ("search", '{"filter": {"range": {"sent": {"lt": "2000-01-01", "lt": "2030-01-01"}}}}'),
        ("search", '{"filter": {"eq": {"hot": true}, "eq": {"hot": false}}}'),
        ("search", '{"filter": {"in": {"tags": ["a", null]}}}'),
        ("search", '{"filter": {"and": null}}'),
        ("search", '{"facets": {"hot": {"top": 1}, "hot": {"top": 2}}}'),
        ("patch", '{"filter": {}, "set": {"hot": true}}'),
        ("patch", '{"filter": null, "set": {"hot": true}}'),
        ("patch", '{"filter": {"or": []}, "set": {"hot": true, "hot": false}}'),
        ("write", '{"upsert": [{"id": "3", "attributes": {"hot": true, "hot": false}}]}'),
        ("write", '{"delete": ["3"], "delete": []}'),
        ("load", '{"documents": [{"id": "3", "id": "4"}]}'),
    ],
)
def test_repeated_keys_and_nulls_are_refused(cluster, mail, route, body):
    assert send(cluster, "POST", f"collections/{mail.name}/{route}", body).status_code == 400


def test_an_unknown_connector_is_refused(cluster, mail):
    with pytest.raises(tideline.InvalidRequest, match="no counterpart"):
        mail.terms(["rebate wi/5 paid"], syntax="dtsearch")
    assert "no counterpart" in cluster.refuse("search", mail.name, "rebate wi/5 paid", "--syntax=dtsearch")
