"""What a model is sent of a text, and which text gets its answers."""

import itertools

import numpy as np
import pytest

import tideline
from test_meaning import endpoint, node  # noqa: F401

SENTENCE = "The seller shall deliver the goods and the buyer will pay " * 10 + "for them. "


@pytest.mark.parametrize("lead", [32, 33])
def test_a_text_that_outgrows_the_passages_amid_a_call_harms_no_other(node, endpoint, lead):  # noqa: F811
    """The model refuses 20 of the 4,090 sentences, which are then cut. The limit is 4,096 passages."""
    endpoint.refusal = lambda texts: (
        any("xyzzy" in it and len(it) > 400 for it in texts) and (413, {}, "long")
    )
    contract = (
        SENTENCE * lead + SENTENCE.replace("The seller", "Xyzzy xyzzy", 1) * 20 + SENTENCE * (4070 - lead)
    )
    memo = " ".join(f"Notice {number} says {'that trout swim upstream ' * 30}again." for number in range(40))
    mail = node.client(retry_for_s=0).collection("mail")
    with pytest.raises(tideline.NotAllUploaded, match="over 4096 passages") as refusal:
        mail.upload([{"id": "contract", "text": contract}, {"id": "memo", "text": memo}])
    assert list(refusal.value.ids) == ["contract"]
    passages = mail.document("memo").passages
    assert passages[0].start == 0 and passages[-1].end == len(memo)
    for passage in passages:
        own = endpoint.embed(memo[passage.start : passage.end])
        assert passage.vector == pytest.approx(own / np.linalg.norm(own), abs=1e-5)


def test_every_message_of_a_chat_is_embedded(node, endpoint):  # noqa: F811
    messages = ["We should agree on the bids.\nYou take the north.", "Agreed.", "See you on Friday"]
    text = "\n".join(f"Date: 2001-12-07\nFrom: +1 555 0100\nTo: +1 555 0101\n{it}" for it in messages)
    endpoint.requests.clear()
    node.client().collection("mail").upload([{"id": "chat", "text": text}])
    assert [request["input"] for request in endpoint.requests] == [["\n".join(messages)]]


def test_sent_and_received_are_embedded_unless_they_say_only_when_or_by_which_server(node, endpoint):  # noqa: F811
    headers = [
        "Received: from mx.firm.com by mail.firm.com with ESMTP; Fri, 7 Dec 2001 10:00:00 -0800 (PST)",
        "From: +1 555 0100",
        "Sent: Friday, December 7th, 2001 at 10:00 a.m. Eastern Standard Time",
        "Received: 2001-12-07T15:00:00Z",
        "To: +1 555 0101",
    ]
    chat = ["Sent: fix the bids", "Received: from now on; OK", "Sent: 10:02 SELL IT", "Received: 31.25"]
    endpoint.requests.clear()
    node.client().collection("mail").upload([{"id": "phone", "text": "\n".join(headers + chat)}])
    assert [request["input"] for request in endpoint.requests] == [["\n".join(chat)]]


def test_a_message_of_three_numbers_is_embedded(node, endpoint):  # noqa: F811
    times = [
        "12/7/2001 10:00 AM",
        "07.12.01",
        "07-Dec-2001 23:14:00-08:00",
        "Fri Dec  7 13:14:00 2001",
        "10:02",
    ]
    said = [
        "$1,500,000",
        "1,500,000",
        "1.500.000",
        "713-555-0100",
        "500 at 31.25",
        "$5 today",
        "60:40",
        "5 10 15",
    ]
    text = "\n".join(["From: +1 555 0100", "To: +1 555 0101", *(f"Sent: {it}" for it in times + said)])
    endpoint.requests.clear()
    node.client().collection("mail").upload([{"id": "prices", "text": text}])
    assert [request["input"] for request in endpoint.requests] == [["\n".join(f"Sent: {it}" for it in said)]]


def test_an_upload_that_is_run_again_embeds_the_later_record_of_a_repeated_id(node, endpoint):  # noqa: F811
    records = [{"id": "a", "text": "draft"}, {"id": "a", "text": SENTENCE * 10}]
    mail, calls = node.client(retry_for_s=0).collection("mail"), itertools.count()
    endpoint.refusal = lambda texts: "seller" in texts[0] and next(calls) > 0 and (503, {}, "restarting")
    with pytest.raises(tideline.ModelUnavailable):
        mail.upload(iter(records), batch_size=1)
    endpoint.refusal = lambda texts: None
    assert mail.upload(iter(records), batch_size=1).unchanged == 1
    assert mail.document("a").passages[-1].end == len((SENTENCE * 10).strip())


def test_a_refused_text_of_a_repeated_id_is_named_and_stops_nothing(node, endpoint):  # noqa: F811
    endpoint.refusal = lambda texts: "xyzzy" in texts and (400, {}, "no")
    records = [{"id": "a", "text": "draft"}, {"id": "a", "text": "xyzzy"}, {"id": "b", "text": "later"}]
    mail = node.client().collection("mail")
    with pytest.raises(tideline.NotAllUploaded) as refusal:
        mail.upload(iter(records), batch_size=1)
    assert refusal.value.ids == ["a"] and mail.document("b").vector is not None


def test_the_last_of_three_records_of_an_id_is_embedded(node, endpoint):  # noqa: F811
    mail = node.client().collection("mail")
    assert mail.upload(({"id": "a", "text": SENTENCE * it} for it in [8, 9, 10]), batch_size=1).inserted == 1
    assert mail.document("a").passages[-1].end == len((SENTENCE * 10).strip())
