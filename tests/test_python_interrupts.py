"""The blocking client after Ctrl-C, and beside a node that has gone silent."""

import itertools
import os
import signal
import sys
import threading
import time
from concurrent.futures import Future

import pytest

import tideline
from support import TIMEOUT_S, Proxy


def in_background(work):
    """A hang in it doesn't keep the tests from ending."""
    outcome = Future()

    def run():
        try:
            outcome.set_result(work())
        except BaseException as failure:
            outcome.set_exception(failure)

    threading.Thread(target=run, daemon=True).start()
    return outcome


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning", "ignore:coroutine")
@pytest.mark.parametrize("http2", [False, True])
def test_a_client_works_after_ctrl_c_wherever_that_finds_a_lock_taken(cluster, empty, http2):
    client = cluster.client(http2=http2)
    describe = client.collection(empty.name).describe
    describe()

    def is_interrupted_at(place):
        places = itertools.count()

        def interrupt(_, event, function):
            if (
                event == "c_return"
                and function.__name__ in ("acquire", "__enter__")
                and next(places) == place
            ):
                raise KeyboardInterrupt

        sys.setprofile(interrupt)
        try:
            describe()
        except KeyboardInterrupt:
            # While this thread lives, no other can get its id and so pass for the owner of its locks.
            return in_background(describe).result(TIMEOUT_S)
        finally:
            sys.setprofile(None)

    place = 0
    while in_background(lambda: is_interrupted_at(place)).result(TIMEOUT_S):  # noqa: B023
        place += 1
    client.close()


def test_an_upload_sends_nothing_once_ctrl_c_has_ended_it(cluster, empty):
    tries, has_ended = [], threading.Event()

    def interrupt_and_hang_up(_, request, answer):
        if "abandoned" not in str(request):
            return answer
        tries.append(request)
        if len(tries) > 1:
            return answer
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
        has_ended.wait(TIMEOUT_S)
        return None

    before = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    with Proxy(cluster, interrupt_and_hang_up) as proxy:
        mail = cluster.client(proxy.url).collection(empty.name)
        with pytest.raises(KeyboardInterrupt):
            mail.upload([{"id": "first"}, {"id": "abandoned"}], batch_size=1)
        signal.signal(signal.SIGUSR1, before)
        senders = [it for it in threading.enumerate() if it.name.startswith("tideline_")]
        has_ended.set()
        for sender in senders:
            sender.join(TIMEOUT_S)
    assert senders and len(tries) == 1


def test_http2_fails_over_beside_a_report_with_a_long_deadline(own_cluster):
    own_cluster.client().create_collection("mail").write([{"id": "a", "text": "price"}])
    with own_cluster.client(http2=True, timeout_s=3) as client:
        mail, name = client.collection("mail"), client.cluster()["node"]
        pid = next(node["pid"] for node in own_cluster.nodes if node["name"] == name)
        os.kill(pid, signal.SIGSTOP)
        try:
            report = in_background(lambda: mail.terms(["price"], timeout_ms=2000 * TIMEOUT_S))
            time.sleep(0.5)
            assert len(in_background(lambda: mail.search(text="price")).result(TIMEOUT_S).hits) == 1
        finally:
            os.kill(pid, signal.SIGCONT)
        report.result(TIMEOUT_S)


def test_the_call_after_an_unknown_outcome_goes_to_another_node(cluster, empty):
    paths = []

    def lose(path, *_):
        paths.append(path)

    with Proxy(cluster, lose) as one, Proxy(cluster, lambda *_: None) as other:
        client = cluster.client([one.url, other.url])
        for _ in range(2):
            with pytest.raises(tideline.OutcomeUnknown):
                client.collection(empty.name).release_hold("suit")
    assert len(paths) == 1
