"""After `new_model`, no vector of the model before passes for a new one."""

import numpy as np
import pytest

from test_changed_model import change
from test_meaning import MAIL, endpoint, node  # noqa: F401


def embed_anew(mail):
    """As the guide says."""
    mail.upload(({"id": hit.id} for hit in mail.ranking()), replace=True, reembed=True, new_model=True)


@pytest.mark.parametrize("replace", [False, True])
@pytest.mark.parametrize("is_changed", [False, True], ids=["control", "new model"])
def test_a_deleted_document_comes_back_without_the_old_models_vector(node, endpoint, is_changed, replace):  # noqa: F811
    mail = node.client().collection("mail")
    mail.write(delete=["lunch"])
    if is_changed:
        change(endpoint)
    embed_anew(mail)
    mail.upload([{"id": "lunch", "text": MAIL["lunch"]}], replace=replace, bring_back=["deleted"])
    best = mail.search(sentence=MAIL["lunch"]).hits[0]
    assert best.id == "lunch" and np.isclose(best.score, 1, atol=0.02)
