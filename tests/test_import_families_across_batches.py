"""A purged attachment stays out although its message went in with an earlier batch of the same command."""

import pytest

from test_import_forms_of_purged_mail import numbers
from test_import_purged_families import KEN, LAYOUTS, first_form, purge, rows, volume


@pytest.mark.parametrize("batch", [1000, 1, 2])
@pytest.mark.parametrize("client", ["import", "upload"])
@pytest.mark.parametrize("purged", ["annex", "price"])
@pytest.mark.parametrize("layout", LAYOUTS)
def test_a_purged_attachment_stays_out_of_a_later_batch_than_its_message(
    cluster, layout, purged, client, batch
):
    cases = first_form(cluster, "mailbox", layout)
    purge(cases, purged)
    all = list(rows("B", layout, [0]))
    if client == "import":
        cluster.run("import", cases.name, volume("in.csv", layout, all), f"--batch-size={batch}", *KEN)
    else:
        names = ["id", layout.lower().replace(" ", "_"), "message_id", "text"]
        cases.add_attributes({names[1]: "keyword"})
        cases.upload(
            ({name: it for name, it in zip(names, row, strict=True) if it} for row in all), batch_size=batch
        )
    assert numbers(cases, purged) == []
