"""What a model is sent of a text, and which text gets its answers."""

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
