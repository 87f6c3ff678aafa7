"""The client of a cluster, which creates and opens its collections."""

import os
from collections.abc import Mapping, Sequence
from typing import Any, Literal, Self

from ._transport import Transport, given, path_of
from .collection import AttributeKind, Collection
from .reports import Explanation, TermReport
from .results import Answer, Receipt

DEFAULT_URL = "http://127.0.0.1:7700"


class Client:
    """Talks to one of `urls`, and moves on to the next when that one fails. Threads may share it.

    `urls`, `key`, `user` and `ca` default to TIDELINE_URL, TIDELINE_KEY, TIDELINE_USER and TIDELINE_CA.
    `user` names the person behind a shared key, for the audit log and for fair shares. `ca` is the file of
    the only authority to trust for HTTPS. A node that is silent for `timeout_s` has failed. A request
    that may yet succeed is tried on every node, and then again for `retry_for_s`. With `http2`, which
    needs the extra of that name, all threads share one connection to each node.
    """

    def __init__(
        self,
        urls: str | Sequence[str] | None = None,
        *,
        key: str | None = None,
        user: str | None = None,
        ca: str | os.PathLike[str] | None = None,
        timeout_s: float = 40,
        retry_for_s: float = 120,
        # Gains: a burst opens no new connections; that wasn't measured for this client, and in steady use the
        # load generator gained nothing. Off because a small search takes 3.1 to 3.2 ms of the client's CPU
        # instead of 2.5 to 2.6, and a proxy may not speak it. Turn it on if hundreds of threads search at
        # once over HTTPS. See journal/http2.md.
        http2: bool = False,
    ) -> None:
        urls = os.environ.get("TIDELINE_URL", DEFAULT_URL) if urls is None else urls
        self._transport = Transport(
            urls.split(",") if isinstance(urls, str) else urls,
            os.environ.get("TIDELINE_KEY") if key is None else key,
            os.environ.get("TIDELINE_USER") if user is None else user,
            os.environ.get("TIDELINE_CA") if ca is None else os.fspath(ca),
            timeout_s,
            retry_for_s,
            http2=http2,
        )

    def create_collection(
        self,
        name: str,
        *,
        dimensions: int | None = None,
        metric: Literal["dot", "cosine"] = "cosine",
        shards: int | None = None,
        replicas: int | None = None,
        attributes: Mapping[str, AttributeKind] | None = None,
        cluster_by: str | None = None,
        model: str | None = None,
        token_rule: Literal[1, 2] | None = None,
    ) -> Collection:
        """Also succeeds if the collection exists with these settings. Other settings raise `Conflict`.

        Token rule 2, the default, folds accents, so that `jose` finds José. Rule 1 keeps them.
        """
        schema = given(dimensions=dimensions, metric=metric, attributes=attributes, cluster_by=cluster_by)
        body = schema | given(model=model, token_rule=token_rule, shards=shards, replicas=replicas)
        self._transport.change("PUT", path_of("collections", name), body, repeatable=True)
        return self.collection(name)

    def collection(self, name: str) -> Collection:
        """Opens a collection. This sends no request, so it doesn't check that the collection exists."""
        return Collection(self._transport, name)

    def collections(self) -> list[dict[str, Any]]:
        return list(self._transport.read("GET", path_of("collections"))["collections"])

    def drop_collection(self, name: str) -> None:
        """Never sent twice: the second might drop a new collection of the same name."""
        self._transport.change("DELETE", path_of("collections", name), None, repeatable=False)

    def rerun(self, receipt: Receipt, *, timeout_ms: int | None = None) -> Answer:
        """The answer that came with `receipt`, computed again and checked against it."""
        if "kind" in receipt:
            raise TypeError("this is the receipt of a report, which `rerun_report` takes")
        return Answer.from_json(
            self._rerun(receipt, timeout_ms), self.collection(receipt["collection"]).describe
        )

    def rerun_report(self, receipt: Receipt, *, timeout_ms: int | None = None) -> Explanation | TermReport:
        """The same for the receipt of `Collection.explain` or `Collection.terms`."""
        if "kind" not in receipt:
            raise TypeError("this is the receipt of a search, which `rerun` takes")
        body = self._rerun(receipt, timeout_ms)
        return Explanation.from_json(body) if receipt["kind"] == "explain" else TermReport.from_json(body)

    def _rerun(self, receipt: Receipt, timeout_ms: int | None) -> Any:
        return self._transport.read("POST", path_of("rerun"), given(receipt=receipt, timeout_ms=timeout_ms))

    def cancel(self, request_id: str) -> None:
        """Ends the search of that name with `Incomplete`. Raises `NotFound` if none is running."""
        self._transport.read("DELETE", path_of("searches", request_id))

    def cluster(self) -> dict[str, Any]:
        return dict(self._transport.read("GET", path_of("cluster")))

    def usage(self) -> dict[str, dict[str, Any]]:
        """The traffic, latency, memory and disk of each node that answers, by its name."""
        return dict(self._transport.read("GET", path_of("cluster", "usage"))["nodes"])

    def close(self) -> None:
        self._transport.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
