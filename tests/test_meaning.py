"""Search by typed sentences, with a real small model behind an OpenAI-compatible endpoint."""

import importlib.util
import json
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
from safetensors.numpy import load_file
from tokenizers import Tokenizer

import tideline
from support import PROGRAM, Cluster, demo

MAIL = {
    "pollution": "The chemicals from the factory leaked into the creek and killed the trout.",
    "cartel": "We agreed with our competitors that nobody would charge less than ninety dollars.",
    "lunch": "Shall we get sandwiches and soup at noon?",
    "injury": "The worker broke his leg and was taken to the hospital.",
}
QUESTIONS = {"toxic river contamination": "pollution", "a meal to eat": "lunch", "medical accident": "injury"}
#: It is in the sentence by which a node knows a model again.
PROBE = "the signed contract to the bank on Friday"


class Endpoint(ThreadingHTTPServer):
    """Serves WordLlama, whose package holds its weights. A text's embedding is the mean of its tokens'."""

    def __init__(self):
        super().__init__(("127.0.0.1", 0), Handler)
        package = Path(importlib.util.find_spec("wordllama").origin).parent
        [self.weights] = load_file(package / "weights/l2_supercat_256.safetensors").values()
        self.tokenizer = Tokenizer.from_file(str(package / "tokenizers/l2_supercat_tokenizer_config.json"))
        self.url = f"http://127.0.0.1:{self.server_port}/v1/embeddings"
        self.requests, self.probes = [], []
        self.spoil = lambda data: data
        #: It may return a status, headers and a message to answer with.
        self.refusal = self.refusal_of_probes = lambda texts: None

    def embed(self, text):
        return self.weights[self.tokenizer.encode(text, add_special_tokens=False).ids].astype("f4").mean(0)


class Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        is_probe = PROBE in request["input"][0]
        seen = self.server.probes if is_probe else self.server.requests
        seen.append(request | {"authorization": self.headers["Authorization"]})
        if refusal := (self.server.refusal_of_probes if is_probe else self.server.refusal)(request["input"]):
            status, headers, message = refusal
            self.send_response(status)
            for name, value in headers.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(json.dumps({"error": {"message": message}}).encode())
            return
        vectors = [self.server.embed(text).tolist() for text in request["input"]]
        # In reverse, since only `index` says which is whose.
        data = [{"index": index, "embedding": vector} for index, vector in enumerate(vectors)][::-1]
        if (data := self.server.spoil(data)) is not None:
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps({"data": data}).encode())

    def log_message(self, *_):
        pass


@pytest.fixture
def endpoint():
    with Endpoint() as endpoint:
        threading.Thread(target=endpoint.serve_forever, daemon=True).start()
        yield endpoint
        endpoint.shutdown()


@pytest.fixture
def node(tmp_path, endpoint, monkeypatch):
    """One node that knows the model as `words`, and holds `MAIL` in the collection `mail`."""
    monkeypatch.setenv("TIDELINE_EMBEDDINGS", f"words={endpoint.url}")
    with Cluster(tmp_path / "cluster", nodes=1) as node:
        records = [{"id": id, "text": text} for id, text in MAIL.items()] + [{"id": "blank"}]
        Path("in.jsonl").write_text("".join(json.dumps(record) + "\n" for record in records))
        node.run("import", "mail", "in.jsonl", "--create", "--model=words")
        yield node


def test_a_sentence_finds_mail_that_shares_no_word_with_it(node):
    mail = node.client().collection("mail")
    assert (mail.describe()["model"], mail.describe()["dimensions"]) == ("words", 256)
    for question, expected in QUESTIONS.items():
        assert mail.search(sentence=question).hits[0].id == expected
        assert [hit.id for hit in mail.ranking(sentence=question, page_size=1)][0] == expected
        assert (
            json.loads(node.run("search", "mail", "--meaning", question, "--json"))["hits"][0]["id"]
            == expected
        )
    assert mail.search(sentence="a meal to eat", text="trout", k=2, count=True).count == len(MAIL)


def test_a_receipt_holds_the_vector_and_needs_no_model(node, endpoint):
    answer = node.client().collection("mail").search(sentence="medical accident")
    assert "vector" in answer.receipt["request"] and "sentence" not in answer.receipt["request"]
    Path("receipt.json").write_text(json.dumps(answer.receipt))
    endpoint.requests.clear()
    endpoint.probes.clear()
    assert node.client().rerun(answer.receipt).hits == answer.hits
    node.run("backup", "mail", "--archive=archive")
    Path("signers.json").write_text(node.run("signers"))
    node.run("verify", "receipt.json", "--archive=archive", "--signers=signers.json")
    node.client().drop_collection("mail")
    node.run("restore", "mail", "--archive=archive")
    assert endpoint.requests == endpoint.probes == []
    assert node.client().collection("mail").describe()["model"] == "words"


def test_a_broken_endpoint_is_named_and_gives_no_answer(node, endpoint):
    mail = node.client(retry_for_s=0).collection("mail")
    for spoil, error, complaint in [
        (lambda data: None, tideline.ModelUnavailable, "can't be reached"),
        (lambda data: data * 2, tideline.ModelUnavailable, "one embedding for each text"),
        (lambda data: [{"index": 0, "embedding": [1e30] * 256}], tideline.ModelUnavailable, "out of range"),
        (lambda data: [{"index": 0, "embedding": [1, 2]}], tideline.Conflict, "gives 2 dimensions"),
    ]:
        endpoint.spoil = spoil
        with pytest.raises(error, match=complaint) as refusal:
            mail.search(sentence="anything")
        assert str(endpoint.server_port) not in str(refusal.value)
    assert mail.search(text="trout").hits[0].id == "pollution"


def test_what_a_sentence_cannot_be_used_with(node):
    client = node.client()
    mail = client.collection("mail")
    for options in [{"vector": np.ones(256)}, {"after": mail.search(sentence="x").hits[0]}]:
        with pytest.raises(tideline.InvalidRequest, match="sentence: "):
            mail.search(sentence="x", **options)
    with pytest.raises(tideline.InvalidRequest, match="without a `model`"):
        client.create_collection("plain", dimensions=256).search(sentence="x")
    with pytest.raises(tideline.Conflict, match="no endpoint for model"):
        client.create_collection("other", model="http://elsewhere.example/v1/embeddings")


def test_the_configuration_file_gives_a_key_prefixes_and_a_timeout(tmp_path, endpoint):
    with Cluster(tmp_path / "cluster", nodes=1) as node:
        node.stop(0)
        config = Path(node.nodes[0]["command"][-1])
        config.with_name("model.key").write_text("secret\n")
        table = f"""
            [[embeddings]]
            model = "words"
            url = "{endpoint.url}"
            key_file = "model.key"
            timeout_ms = 2000
            max_characters = 5
            query_prefix = "query: "
        """
        config.write_text(config.read_text() + table)
        node.start(0)
        node.wait_until_ready()
        mail = node.client().create_collection("mail", model="words")
        mail.upload([{"id": "a", "text": "café  lait"}], embed=True)
        earlier = len(endpoint.probes)
        mail.search(sentence="coffee")
        assert len(endpoint.probes) == earlier + 1
        sent = [text for request in endpoint.requests for text in request["input"]]
        assert sent[-3:] == ["café", "lait", "query: coffe"]
        assert {it["authorization"] for it in endpoint.requests + endpoint.probes} == {"Bearer secret"}

        endpoint.refusal = lambda _: (401, {}, f"the key secret is not valid at {endpoint.url}")
        for refusal in [endpoint.refusal_of_probes, endpoint.refusal]:
            endpoint.refusal_of_probes = refusal
            with pytest.raises(tideline.Conflict, match="401 Unauthorized: the key ... is not valid at ...$"):
                mail.search(sentence="coffee")
        endpoint.refusal = endpoint.refusal_of_probes = lambda _: None

        release = threading.Event()
        endpoint.spoil = lambda data: release.wait() and None
        with pytest.raises(tideline.ModelUnavailable, match="within 2s"):
            node.client(retry_for_s=0).collection("mail").search(sentence="coffee")
        release.set()


def test_the_demo_answers_the_sentence_that_it_prints():
    with demo("--documents=2000") as url:
        command = [PROGRAM, "search", "cases", "--meaning", "dumping toxic waste", "--json", "--url", url]
        hits = json.loads(subprocess.run(command, check=True, capture_output=True).stdout)["hits"]
        cases = tideline.Client(url).collection("cases")
        assert {cases.document(hit["id"]).attributes["matter"] for hit in hits} == {"river-pollution"}


def test_a_frame_with_timestamps_and_lists_comes_back_as_it_went(cluster):
    kinds = {"sent": "date", "to": "keywords", "label": "keyword"}
    mail = cluster.client().create_collection("frames", attributes=kinds)
    sent = pd.to_datetime(["2001-12-07 08:14:00-05:00", None]).as_unit("ms")
    label = ["2001-12-07T13:14:00.000Z"] * 2
    frame = pd.DataFrame(
        {"sent": sent, "to": [["a", "b"], None], "label": label}, pd.Index(["1", "2"], name="id")
    )
    mail.upload(frame)
    answer = mail.search(include=["attributes"])
    for hits in [answer, mail.ranking(include=["attributes"]), cluster.client().rerun(answer.receipt)]:
        back = hits.to_pandas()
        assert back["sent"][0] == sent[0] and pd.isna(back["sent"][1]) and str(back["sent"].dt.tz) == "UTC"
        assert (list(back["to"]), list(back["label"])) == ([["a", "b"], None], label)
    assert answer.to_arrow()["sent"].to_pylist() == [sent[0], None]
