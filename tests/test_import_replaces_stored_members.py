"""A row that is kept out as purged mail keeps no stored member of its family from being replaced."""

import pytest

from test_import_keeps_tags import texts
from test_import_purged_families import KEN, first_form, purge, rows, volume


@pytest.mark.parametrize("client", ["import", "upload"])
@pytest.mark.parametrize("batch", [1000, 2], ids=["control", "two batches"])
def test_a_redaction_reaches_the_sibling_of_a_purged_attachment(cluster, client, batch):
    cases = first_form(cluster, "volume", "BegAttach")
    message, annex, sibling = rows("B", "BegAttach", [0])
    cluster.run("import", cases.name, volume("in.csv", "BegAttach", [message, sibling]), *KEN)
    purge(cases, "annex")
    all = [message, annex, [*sibling[:3], "REDACTED"]]
    if client == "import":
        flags = [f"--batch-size={batch}", "--replace", *KEN]
        cluster.run("import", cases.name, volume("in.csv", "BegAttach", all), *flags)
    else:
        names = ["id", "begattach", "message_id", "text"]
        records = ({name: it for name, it in zip(names, row, strict=True) if it} for row in all)
        cases.upload(records, batch_size=batch, replace=True)
    assert texts(cases)["B003"] == "REDACTED"
