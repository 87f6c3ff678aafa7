"""The Python client, against running clusters."""

import json
import multiprocessing
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import httpx
import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import tideline
from support import ROOT, SCHEMA, TIMEOUT_S, Proxy, corpus
from tideline.errors import BY_CODE

VECTOR = np.arange(8.0)


def test_pip_installs_it_with_its_types():
    shutil.copytree(ROOT / "python", "source")
    offline = ["--no-deps", "--no-index", "--no-build-isolation"]
    subprocess.run([sys.executable, "-m", "pip", "install", *offline, "-t", ".", "./source"], check=True)
    subprocess.run([sys.executable, "-c", "import tideline; tideline.Client"], check=True)
    assert os.path.exists("tideline/py.typed")


def test_the_examples_in_its_page_run(cluster, monkeypatch):
    for name, value in cluster.env.items():
        monkeypatch.setenv(name, value)
    exec(
        "\n".join(re.findall(r"```python\n(.*?)```", (ROOT / "docs/guides/python.md").read_text(), re.S)), {}
    )


def test_threads_share_one_connection_of_http2(cluster, cases):
    client = cluster.client(cluster.urls[:1], http2=True, retry_for_s=0)
    seen = set()

    async def note(response):
        seen.add((response.http_version, response.extensions["network_stream"]))

    client._inner._transport.io._http._http.event_hooks["response"].append(note)
    shared = client.collection(cases.name)
    with ThreadPoolExecutor(16) as pool:
        answers = list(pool.map(lambda k: shared.search(k=k), [1, 2, 3, 4] * 100))
    assert [len(answer.hits) for answer in answers] == [1, 2, 3, 4] * 100
    assert [version for version, _ in seen] == ["HTTP/2"]
    client.close()


def test_threads_that_share_a_client_never_use_one_pool_of_connections_at_once(cluster, cases, monkeypatch):
    send, in_use, used, all_are_sending = httpx.HTTPTransport.handle_request, [], set(), threading.Event()

    def watched(pool, request):
        in_use.append(pool)
        used.add(pool)
        if len(in_use) == 4:
            all_are_sending.set()
        assert all_are_sending.wait(TIMEOUT_S) and in_use.count(pool) == 1
        response = send(pool, request)
        in_use.remove(pool)
        return response

    with cluster.client() as client, ThreadPoolExecutor(4) as threads:
        shared = client.collection(cases.name)
        monkeypatch.setattr(httpx.HTTPTransport, "handle_request", watched)
        answers = list(threads.map(lambda k: shared.search(k=k), [1, 2, 3, 4] * 10))
    assert [len(answer.hits) for answer in answers] == [1, 2, 3, 4] * 10
    assert len(used) == 4


def test_each_error_code_of_the_program_has_an_exception():
    source = (ROOT / "crates/core/model/src/error.rs").read_text()
    codes = re.findall(r"\w+", re.search(r"enum ErrorCode \{(.*?)\}", source, re.S)[1])
    retryable = re.search(r"fn is_retryable.*?\)\n", source, re.S)[0]
    for name in codes:
        kind = BY_CODE[re.sub("(?<=.)([A-Z])", r"_\1", name).lower()]
        assert kind is getattr(tideline, name) and kind.retryable == (name in retryable)


@pytest.mark.parametrize("shape", [list, lambda rows: pd.DataFrame(rows, dtype=object), pa.Table.from_pylist])
def test_what_is_uploaded_comes_back_bit_for_bit(cluster, tmp_path, shape):
    records, vectors = corpus(250)
    records, vectors = records[::-1], vectors[::-1]
    collection = cluster.client().create_collection(tmp_path.name, metric="dot", **SCHEMA)
    collection.upload(shape(records), vectors, batch_size=100)
    listing = collection.ranking(include=["text", "attributes", "vector"], page_size=60)
    hits = list(listing)[::-1]
    assert [{"id": hit.id, "text": hit.text, **hit.attributes} for hit in hits] == records
    assert np.array_equal([hit.vector for hit in hits], vectors)
    assert listing.to_pandas()["date"][1] == 2**53 + 1
    assert listing.to_arrow()["date"].to_pylist()[:2] == [None, 2**53 + 1]


def test_a_split_keeps_every_document(empty):
    empty.write([{"id": str(number), "text": "kept"} for number in range(50)])
    shards = 3 * empty.describe()["shards"]
    empty.split(shards)
    while empty.describe()["splitting"]:
        assert empty.search(text="kept", count=True).count == 50
    empty.cancel_split()
    assert (empty.describe()["shards"], empty.search(text="kept", count=True).count) == (shards, 50)
    with pytest.raises(tideline.Conflict, match="multiple"):
        empty.split(shards + 1)


def test_gaps_in_a_frame_are_absent_attributes(empty):
    flags = pd.array([True, None], "boolean")
    empty.upload(pd.DataFrame({"id": [1, 2], "date": [7, None], "privileged": flags, "text": ["a", None]}))
    assert empty.document("1").attributes == {"date": 7, "privileged": True}
    assert empty.document("2").attributes == {}
    assert empty.search(filter={"in": {"date": np.array([7])}}, count=True).count == 1
    assert len(empty.search(text="nothing").to_pandas()) == len(empty.search(text="nothing").to_arrow()) == 0


def test_a_named_index_is_uploaded_like_a_column(empty):
    frame = pd.DataFrame({"id": ["a"], "privileged": [True], "custodian": ["lay"]})
    for index in ["privileged", ["custodian", "id"]]:
        empty.upload(frame.set_index(index))
        assert empty.document("a").attributes == {"privileged": True, "custodian": "lay"}
    with pytest.raises(tideline.InvalidRequest, match="row"):
        empty.upload(frame.rename_axis("row"))


def test_an_index_that_differs_from_the_column_of_its_name_is_refused(empty):
    frame = pd.DataFrame({"id": ["a", "b"], "privileged": [False, None], "date": [1, 2]})
    for values in [True, None], [False, False], [None, None]:
        level = pd.Index(values, name="privileged")
        for index in level, [frame["id"], level], [frame["privileged"], level]:
            with pytest.raises(ValueError, match="index 'privileged' differs"):
                empty.upload(frame.set_index(index, drop=False))
    assert empty.ranking().count == 0
    for index in "id", "privileged", ["id", "privileged"], pd.Index([1.0, 2.0], name="date"):
        for table in frame, frame.convert_dtypes(), frame.astype({"id": "category"}):
            empty.upload(table.set_index(index, drop=False))
    assert empty.document("a").attributes == {"privileged": False, "date": 1}


def test_a_named_index_that_arrow_has_only_as_a_range_is_refused(empty):
    frame = pd.DataFrame({"id": ["a", "b"]}, pd.RangeIndex(1, 3, name="date"))
    with pytest.raises(ValueError, match="index 'date'"):
        empty.upload(pa.Table.from_pandas(frame))
    empty.upload(pa.Table.from_pandas(frame.rename_axis(None)))
    empty.upload(pa.Table.from_pandas(frame, preserve_index=True), replace=True)
    assert empty.document("b").attributes == {"date": 2}


def test_two_columns_with_one_name_are_refused(empty):
    names = ["id", "privileged", "privileged"]
    for table in pa.table([["a"], [True], [None]], names), pd.DataFrame([["a", True, None]], columns=names):
        with pytest.raises(ValueError, match="two columns are named 'privileged'"):
            empty.upload(table)


def test_a_matrix_of_the_wrong_length_is_refused_before_any_write(empty):
    records, vectors = corpus(20)
    with pytest.raises(ValueError, match="20 documents, but 19 vectors"):
        empty.upload(records, vectors[1:], batch_size=5)
    assert empty.ranking().count == 0


@pytest.mark.parametrize("id", ["..", ".", "a/b?c#d%2F", "ü 漢"])
def test_any_id_can_be_read_at_any_snapshot(empty, id):
    first = empty.write([{"id": id, "text": "one"}])
    empty.write(delete=[id])
    assert empty.document(id, snapshot=first).text == "one"
    with pytest.raises(tideline.NotFound, match="no document"):
        empty.document(id)


@pytest.mark.parametrize(
    "query",
    [
        {},
        {"text": "price"},
        {"vector": VECTOR},
        {"text": "price", "vector": VECTOR, "fusion": {"sum": {"text": 1, "vector": 2}}},
    ],
)
def test_a_ranking_in_pages_is_the_ranking_in_one(cases, query):
    assert list(cases.ranking(page_size=700, **query)) == cases.search(k=100_000, **query).hits


def test_an_rrf_ranking_goes_on_past_its_window(cases):
    ranking = cases.ranking(text="price", vector=VECTOR, fusion={"rrf": {}})
    sides = cases.search(text="price", k=1000).hits + cases.search(vector=VECTOR, k=1000).hits
    assert sorted(hit.id for hit in ranking) == sorted({hit.id for hit in sides})
    assert ranking.count > 1000


def test_a_ranking_keeps_its_snapshot_while_documents_go(empty):
    records, _ = corpus(30)
    empty.upload(records)
    ranking = empty.ranking(page_size=7)
    empty.write(delete=[record["id"] for record in records])
    assert [hit.id for hit in ranking] == [record["id"] for record in records]


def test_a_ranking_that_comes_short_raises(cluster, cases):
    def cut(path, request, answer):
        return answer | {"hits": []} if "after" in request else answer

    with Proxy(cluster, cut) as proxy, pytest.raises(tideline.Incomplete, match="hold 100 hits"):
        list(cluster.client(proxy.url).collection("cases").ranking(page_size=100))


def test_a_receipt_reruns_unless_it_is_altered(cluster, empty):
    empty.upload(*corpus(50))
    answer = empty.search(text="price", vector=VECTOR)
    empty.write(delete=[answer.hits[0].id])
    assert cluster.client().rerun(json.loads(json.dumps(answer.receipt))).hits == answer.hits
    with pytest.raises(tideline.InvalidRequest):
        cluster.client().rerun(answer.receipt | {"hits": 1})


def test_keys_and_certificates_are_checked(cluster, cases, monkeypatch):
    with pytest.raises(tideline.Unauthorized):
        cluster.client(key="wrong").collections()
    monkeypatch.delenv("TIDELINE_CA", raising=False)
    with pytest.raises(tideline.NotSent, match="CERTIFICATE_VERIFY_FAILED"):
        cluster.client(ca=None).collections()


def test_a_write_whose_answers_are_lost_takes_effect_once(cluster, empty):
    snapshots = []

    def lose_two(path, request, answer):
        snapshots.append(answer["snapshot"])
        return answer if len(snapshots) > 2 else None

    with Proxy(cluster, lose_two) as proxy:
        snapshot = cluster.client(proxy.url).collection(empty.name).write([{"id": "a"}])
    assert snapshots == [snapshot] * 3 and empty.describe()["snapshot"] == snapshot


def test_a_write_once_in_doubt_stays_in_doubt(cluster, empty):
    answers = iter([None, "forbidden"])
    with Proxy(cluster, lambda *_: next(answers)) as proxy, pytest.raises(tideline.OutcomeUnknown) as doubt:
        cluster.client(proxy.url).collection(empty.name).write([{"id": "a"}])
    landed = empty.describe()["snapshot"]
    assert empty.write([{"id": "a"}], idempotency_key=doubt.value.idempotency_key) == landed


def test_drops_and_cancelled_searches_are_not_sent_again(cluster, empty):
    answers = iter(["incomplete", None])
    with Proxy(cluster, lambda *_: next(answers)) as proxy:
        with pytest.raises(tideline.Incomplete):
            cluster.client(proxy.url).collection(empty.name).search(request_id="mine")
        with pytest.raises(tideline.OutcomeUnknown, match="no answer"):
            cluster.client(proxy.url).drop_collection(empty.name)


@pytest.mark.parametrize("fault", [signal.SIGSTOP, signal.SIGKILL])
def test_it_fails_over(own_cluster, fault):
    client = own_cluster.client(timeout_s=2)
    cases = client.create_collection("cases", **SCHEMA)
    in_use = next(node for node in own_cluster.nodes if node["name"] == client.cluster()["node"])
    os.kill(in_use["pid"], fault)
    try:
        cases.upload(*corpus(30), batch_size=10)
        assert len(list(cases.ranking())) == 30
    finally:
        if fault == signal.SIGSTOP:
            os.kill(in_use["pid"], signal.SIGCONT)


@pytest.mark.parametrize("http2", [False, True])
def test_forked_processes_get_their_own_answers(cluster, empty, http2):
    empty.write([{"id": str(number)} for number in range(4)])
    shared = cluster.client(http2=http2, retry_for_s=0).collection(empty.name)

    def read(name):
        assert all(shared.document(name).id == name for _ in range(100))

    read("0")
    fork = multiprocessing.get_context("fork")
    children = [fork.Process(target=read, args=(str(number),), daemon=True) for number in range(4)]
    for child in children:
        child.start()
    for child in children:
        child.join(TIMEOUT_S)
    assert [child.exitcode for child in children] == [0] * 4
    read("0")
