"""Behind a real nginx, a request acts on the name that was given, and a success answers that request."""

import json
import socket
import subprocess
import uuid
from types import SimpleNamespace

import pytest
from playwright.sync_api import expect

import tideline
from browsing import search, shown
from support import TIMEOUT_S, eventually, reserved_port
from test_console import visit  # noqa: F401
from test_python_async import run

NAMES = [
    "/counsel",
    "counsel",
    "a/b",
    "a//b/",
    ".",
    "..",
    "../x",
    "x/../counsel",
    "a%2Fb",
    "100%",
    "a+b",
    "a b",
]
NAMES += ["a;b", "a?b=c&d", "a#b", "a\\b", "Müller v. 東京"]
REDIRECTS = [301, 302, 303, 307, 308]
CONFIGURATION = """
daemon off; master_process off; pid nginx.pid;
events {{}}
http {{
    access_log off;
    client_body_temp_path body; proxy_temp_path proxy;
    fastcgi_temp_path f; uwsgi_temp_path u; scgi_temp_path s;
    server {{
        listen 127.0.0.1:{port};
        location /tideline/ {{ proxy_pass {node}/; }}
        location /reading/ {{ proxy_method GET; proxy_pass {node}/; }}
        location /moving/ {{ proxy_pass {node}/; }}
        location /moving/here/ {{ proxy_pass {node}/; }}
        location ~ ^/moving(/v1/collections)$ {{ return 307 /moving/here$1; }}
        {redirects}
    }}
}}
"""


@pytest.fixture(scope="module")
def nginx(cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("nginx")
    redirects = "".join(f"location ~ ^/{it}(/.*)$ {{ return {it} /tideline$1; }}" for it in REDIRECTS)
    with reserved_port() as port, socket.socket() as probe:
        (folder / "conf").write_text(
            CONFIGURATION.format(port=port, node=cluster.urls[0], redirects=redirects)
        )
        child = subprocess.Popen(["nginx", "-p", folder, "-c", "conf", "-e", "stderr"])
        try:
            eventually("nginx", lambda: probe.connect_ex(("127.0.0.1", port)) == 0)
            yield f"http://127.0.0.1:{port}"
        finally:
            child.terminate()
            child.wait(TIMEOUT_S)


@pytest.fixture(params=["command", "blocking", "asynchronous"])
def admin(request, cluster, nginx):
    """Makes a change through nginx, given as a command and as a call of the Python client."""

    def act(words, call, prefix="tideline"):
        url = f"{nginx}/{prefix}"
        if request.param == "blocking":
            call(cluster.client([url]))
        elif request.param == "asynchronous":
            run(cluster, call, url)
        else:
            child = cluster.spawn(*words, "--url", url)
            if (errors := child.communicate(timeout=TIMEOUT_S)[1]) and child.returncode:
                raise tideline.Error(errors)
            assert child.returncode == 0

    return act


@pytest.fixture(scope="module")
def documents(cluster):
    documents = cluster.client().create_collection(uuid.uuid4().hex)
    documents.write({"id": name, "text": f"memo number{place}"} for place, name in enumerate(NAMES))
    return documents


def test_a_grant_goes_to_its_own_group(cluster, admin):
    def groups():
        return [it["name"] for it in cluster.client().grants() if it["name"] in NAMES]

    for name in NAMES:
        admin(["grant", "set", name, "--role=read"], lambda it, name=name: it.set_grant(name, role="read"))
        assert groups() == [name]
        admin(["grant", "revoke", name], lambda it, name=name: it.revoke_grant(name))
        assert groups() == []


def test_a_hold_has_its_own_label(admin, empty):
    for label in NAMES:
        words = ["hold", empty.name, label]
        admin(words, lambda it, label=label: it.collection(empty.name).place_hold(label))
        assert empty.describe()["holds"] == [label]
        admin([*words, "--release"], lambda it, label=label: it.collection(empty.name).release_hold(label))
        assert empty.describe()["holds"] == []


def test_a_document_and_its_history_are_those_of_the_id(cluster, nginx, documents):
    url = f"{nginx}/tideline"
    behind = cluster.client([url]).collection(documents.name)
    for id in NAMES:
        wanted = documents.document(id)
        assert wanted.id == id and behind.document(id) == wanted
        assert run(cluster, lambda it, id=id: it.collection(documents.name).document(id), url) == wanted
        assert len(behind.history(id)) == 1
        assert cluster.run("history", documents.name, id, "--url", url)


def test_a_cancellation_names_its_own_search(cluster, nginx):
    for name in NAMES:
        with pytest.raises(tideline.NotFound) as refusal:
            cluster.client([f"{nginx}/tideline"]).cancel(name)
        assert str(refusal.value).endswith(json.dumps(name, ensure_ascii=False)[1:])


def test_a_name_that_no_collection_can_have_drops_no_other(admin, empty):
    for name in [f"x/../{empty.name}", f"/{empty.name}", f"{empty.name}/x/..", f"{empty.name};x", "..", ""]:
        with pytest.raises(tideline.Error, match="name: "):
            admin(["collection", "drop", name, "--yes"], lambda it, name=name: it.drop_collection(name))
    assert empty.describe()


def test_a_name_that_no_key_can_have_revokes_no_other(cluster, nginx):
    name = uuid.uuid4().hex
    secret = cluster.new_key(name, role="read")
    assert "name: " in cluster.refuse("key", "revoke", f"/{name}", "--url", f"{nginx}/tideline")
    assert cluster.client(key=secret).whoami()["name"] == name


@pytest.mark.parametrize("status", REDIRECTS)
def test_a_redirect_is_refused_at_once(admin, empty, status):
    with pytest.raises(tideline.Error, match=f"redirects .*{status}"):
        admin(["collection", "drop", empty.name, "--yes"], lambda it: it.drop_collection(empty.name), status)
    assert empty.describe()


def test_the_answer_to_a_read_is_not_taken_for_a_drop(admin, empty):
    with pytest.raises(tideline.Error):
        admin(
            ["collection", "drop", empty.name, "--yes"], lambda it: it.drop_collection(empty.name), "reading"
        )


def test_a_name_given_twice_or_not_at_all_changes_nothing(cluster, empty):
    for query in ["", "?label=", "?label=a&label=b", "?labels=a", "?label=%FF"]:
        reply = cluster.http.put(f"{cluster.urls[0]}/v1/collections/{empty.name}/holds{query}")
        assert reply.status_code in (400, 404)
    assert empty.describe()["holds"] == []


def test_the_console_opens_any_id(visit, cluster, nginx, documents):  # noqa: F811
    page = visit(SimpleNamespace(urls=[f"{nginx}/tideline/"], key=cluster.key), documents)
    for place, id in enumerate(NAMES):
        search(page, words=f"number{place}")
        assert shown(page) == [id]
        with page.expect_response("**/documents?*") as opened:
            page.click(".hit")
        assert opened.value.json()["id"] == id
        page.keyboard.press("Escape")


def test_the_console_follows_no_redirect(visit, cluster, nginx):  # noqa: F811
    page = visit(SimpleNamespace(urls=[f"{nginx}/moving/"], key=cluster.key))
    expect(page.locator("body")).to_contain_text("redirects")
