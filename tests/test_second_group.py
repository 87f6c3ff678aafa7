"""A second group takes nothing away from a person."""

import itertools
import re

from support import Cluster
from test_sign_on import UNMARKED, make_mail, own_firm, send  # noqa: F401

GRANTS = {
    "admins": {"role": "admin"},
    "mail-admins": {"role": "admin", "collections": ["mail", "gone", "idle"]},
    "other-admins": {"role": "admin", "collections": ["other"]},
    "readers": {"role": "read"},
    "writers": {"role": "write", "collections": ["mail"]},
    "a-m1": {"role": "read", "scopes": ["m1"]},
    "m2": {"role": "read", "scopes": ["m2"]},
    "unmarked": {"role": "read", "filter": UNMARKED},
}
BODIES = {
    "search": {"scope": "m2", "text": "memo"},
    "searches": {"searches": [{"scope": "m2", "text": "memo"}]},
    "terms": {"scope": "m2", "terms": ["memo"]},
    "versions": {"ids": ["m1-001", "m2-001"], "since": 0},
}
#: These differ from one request to the next, or name the caller's grant.
UNSTEADY = {"receipt", "took_ms", "first_page", "erasing", "ends_at"}


def facts(value, path=()):
    """Each leaf with its path, in which a list's entries have no places. A null is no fact."""
    if isinstance(value, dict):
        return {it for key in value.keys() - UNSTEADY for it in facts(value[key], (*path, key))}
    if isinstance(value, list):
        return {it for entry in value for it in facts(entry, path)}
    return set() if value is None else {(path, value)}


def reads(cluster):
    """The routes that read collections, keys or grants, for an open and a closed matter."""
    paths = send(cluster, "none", "GET /openapi.json").json()["paths"]
    for (path, methods), name in itertools.product(paths.items(), ["mail", "idle"]):
        last = path.rpartition("/")[2]
        filled = re.sub("[{}]", "", path.replace("{name}", name).replace("{id}", "m2-000"))
        if "get" in methods and re.match("/v1/(collections|backup|keys|grants)", path) and last != "seal":
            yield f"GET {filled}", None
        if "post" in methods and last in BODIES and "{name}" in path:
            yield f"POST {filled}", BODIES[last]


def test_on_every_route_two_groups_show_no_less_than_either(own_firm):  # noqa: F811
    cluster, provider = own_firm
    mail = make_mail(cluster)
    mail.write(delete=["m1-001", "m2-001"])
    mail.place_hold("kept")
    for name in ["gone", "idle"]:
        make_mail(cluster, name=name)
    cluster.run("collection", "drop", "gone", "--yes")
    cluster.run("collection", "close", "idle", "--archive", "archive")
    cluster.run("hold", "idle", "late")
    for group, grant in GRANTS.items():
        cluster.client().set_grant(group, **grant)
    requests = dict(reads(cluster))

    def shown_to(*groups):
        token = provider.token(*groups)
        answers = {request: send(cluster, token, request, body) for request, body in requests.items()}
        return {request: facts(it.json()) if it.status_code == 200 else it for request, it in answers.items()}

    alone = {group: shown_to(group) for group in GRANTS}
    for pair in itertools.combinations(GRANTS, 2):
        for (request, both), group in itertools.product(shown_to(*pair).items(), pair):
            if not isinstance(one := alone[group][request], set):
                continue
            if isinstance(both, set):
                # A confined caller is shown a later snapshot in place of the last purge's.
                assert {it for it in one - both if "last_purge" not in it[0]} == set(), (pair, request)
            else:
                assert "choose the group to act as" in both.text, (pair, request)


def test_the_backup_of_an_admin_who_is_also_a_reader_records_drops_and_holds(own_firm, tmp_path):  # noqa: F811
    cluster, provider = own_firm
    cluster.client().set_grant("admins", role="admin")
    for name in ["gone", "idle"]:
        make_mail(cluster, name=name)
    cluster.env["TIDELINE_KEY"] = provider.token("admins", "staff")
    cluster.run("backup", "--archive", "archive")
    cluster.run("collection", "close", "idle", "--archive", "archive")
    cluster.run("hold", "idle", "late")
    cluster.run("collection", "drop", "gone", "--yes")
    cluster.run("backup", "--archive", "archive")
    with Cluster(tmp_path / "new", nodes=1) as new:
        new.run("restore", "--archive", "archive")
        listed = send(new, new.key, "GET /v1/collections").json()["collections"]
        assert [(it["name"], it["holds"]) for it in listed] == [("idle", ["late"])]
    cluster.run("collection", "open", "idle")
