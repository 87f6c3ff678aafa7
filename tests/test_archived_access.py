"""What has been revoked stays so, and no filter arrives before the marks that it must heed."""

import threading
from pathlib import Path

import pytest

from archive_reader import newest_record
from support import eventually
from test_archives import Case
from test_closing import relay
from test_disclose import PUBLIC_KEY, SECRET_KEY
from test_second_site import ALL, sites  # noqa: F401

TRUST, WITH_ACCESS = ["--signers", "signers.json"], [*ALL, "--with-access"]
WALL = {"role": "read", "filter": {"not": {"eq": {"privileged": True}}}}


def status(cluster, key, route="/v1/whoami"):
    return cluster.http.get(cluster.urls[0] + route, headers={"Authorization": f"Bearer {key}"}).status_code


def set_grant(cluster, group, grant):
    url = f"{cluster.urls[0]}/v1/grants/{group}"
    (cluster.http.put(url, json=grant) if grant else cluster.http.delete(url)).raise_for_status()


def grants(cluster):
    found = cluster.http.get(f"{cluster.urls[0]}/v1/grants").json()["grants"]
    return {it["name"]: "walled" if it.get("filter") else it["role"] for it in found}


@pytest.mark.parametrize("is_encrypted", [False, True])
def test_a_cluster_replaces_only_the_keys_that_it_has_taken(sites, is_encrypted):  # noqa: F811
    Path("key").write_text(SECRET_KEY)
    _, key = Case(sites.first), sites.first.new_key("ada", role="read")
    sites.first.run("backup", *WITH_ACCESS, *["--recipient", PUBLIC_KEY] * is_encrypted)
    assert "left out" in sites.second.run("backup", *ALL)
    assert "--take-over" in sites.second.refuse("backup", *WITH_ACCESS)
    sites.second.run("restore", *WITH_ACCESS, *TRUST, "--identity", "key")
    assert status(sites.second, key) == 200
    assert "keys and grants: saved" in sites.second.run("backup", *ALL)
    sites.first.refuse("backup", *ALL)


def test_a_revoked_keys_name_stays_taken_after_a_restore(sites):  # noqa: F811
    Case(sites.first)
    sites.first.new_key("loader", role="write")
    sites.first.run("key", "revoke", "loader")
    sites.first.run("backup", *WITH_ACCESS)
    sites.second.run("restore", *WITH_ACCESS, *TRUST)
    assert (
        sites.second.http.put(f"{sites.second.urls[0]}/v1/keys/loader", json={"role": "admin"}).status_code
        == 409
    )


@pytest.mark.parametrize("taker", ["promotion", "follower", "restore", "own restore"])
def test_a_copy_undoes_no_later_change_of_a_grant(sites, taker):  # noqa: F811
    one, other = Case(sites.first), Case(sites.first)
    for group in ("revoked", "narrowed", "changed"):
        set_grant(sites.first, group, {"role": "read"})
    with sites.following("--with-access"):
        sites.back_up(one, other, flags=WITH_ACCESS)
        eventually("the grants", lambda: len(grants(sites.second)) == 3)
    cluster, changed = (sites.first, "read") if taker == "own restore" else (sites.second, "write")
    if taker != "own restore":
        sites.second.run("collection", "promote", one.name)
        set_grant(sites.first, "changed", {"role": "write"})
        sites.first.spawn("backup", *ALL).communicate()
    set_grant(cluster, "revoked", None)
    set_grant(cluster, "narrowed", WALL)
    if taker == "promotion":
        cluster.run("collection", "promote", other.name)
    elif taker == "follower":
        with sites.following("--with-access"):
            eventually("the change", lambda: grants(cluster)["changed"] == "write")
    else:
        assert "keys and grants: as of" in cluster.spawn("restore", *WITH_ACCESS, *TRUST).communicate()[0]
    assert grants(cluster) == {"narrowed": "walled", "changed": changed}


def test_a_filter_reaches_a_second_site_only_after_the_marks_from_before_it(sites):  # noqa: F811
    case, seen = Case(sites.first, attributes={"privileged": "boolean"}), set()
    case.write("memo")
    with sites.following("--with-access"):
        sites.back_up(case, flags=WITH_ACCESS)
    case.ok("POST", "/write", {"patch": [{"id": "memo", "set": {"privileged": True}}]})
    key, memo = sites.first.new_key("expert", **WALL), f"/v1/collections/{case.name}/documents/memo"
    set_grant(sites.first, "experts", WALL)
    sites.first.run("backup", *ALL)

    def look(*_):
        has_grant, is_marked = (
            bool(grants(sites.second)),
            "privileged" in sites.copy(case).ok("GET", "/documents/memo").get("attributes", {}),
        )
        seen.update([status(sites.second, key, memo), "early" if has_grant and not is_marked else 401])

    with relay(sites.second, look) as url, sites.following("--with-access", "--url", url):
        eventually("the key", lambda: 404 in seen and grants(sites.second))
    assert seen == {401, 404}


def test_a_revocation_and_a_drop_wait_for_no_backup_and_a_new_filter_does(sites):  # noqa: F811
    slow, dropped = Case(sites.first, attributes={"privileged": "boolean"}), Case(sites.first)
    old, is_held, is_over = sites.first.new_key("old", role="read"), threading.Event(), threading.Event()

    def hold_up(path, _):
        if path.endswith("/backup/page"):
            is_held.set()
            is_over.wait()

    with sites.following("--with-access"), relay(sites.first, lambda *_: None, before=hold_up) as url:
        sites.back_up(slow, dropped, flags=WITH_ACCESS)
        eventually("the key", lambda: status(sites.second, old) == 200)
        slow.write("memo")
        backup = sites.first.spawn("backup", *ALL, "--url", url)
        try:
            eventually("the backup", is_held.is_set)
            new = sites.first.new_key("new", **WALL)
            sites.first.run("key", "revoke", "old")
            dropped.ok("DELETE", "")
            eventually("the revocation", lambda: status(sites.second, old) == 401)
            eventually("the drop", lambda: sites.copy(dropped).found() == "not_found")
        finally:
            is_over.set()
            backup.communicate()
        assert (backup.returncode, status(sites.second, new)) == (0, 401)
        sites.back_up(slow)
        eventually("the new key", lambda: status(sites.second, new) == 200)


@pytest.mark.parametrize("flags", [[], ["--recipient", PUBLIC_KEY]])
def test_a_check_names_damaged_keys_and_grants(sites, flags):  # noqa: F811
    Case(sites.first)
    sites.first.run("backup", *WITH_ACCESS, *flags)
    sites.first.run("check-archive", *ALL)
    record = newest_record(Path("archive"), ".access")
    record.write_bytes(record.read_bytes()[:-20])
    assert record.name in sites.first.refuse("check-archive", *ALL)
    sites.first.run("backup", *ALL)
    sites.first.run("check-archive", *ALL)
