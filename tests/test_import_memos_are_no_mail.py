"""An attached memo may begin like a message, but its sender and length don't make it purged mail."""

import pytest

from test_import_forms_of_purged_mail import mailbox, multipart
from test_import_keeps_tags import texts
from test_import_purged_families import KEN, collection, purge


@pytest.mark.parametrize(
    "head", ["Salary", "From: Payroll\nSent: Monday\nSubject: Salary"], ids=["control", "memo"]
)
def test_a_purged_memo_keeps_no_other_of_its_length_out(cluster, head):
    def letter(number, says):
        headers = f"From: a{number}@x.com\nMessage-ID: <m{number}@x>\nDate: 0{number} Dec 2001 13:14 +0000\n"
        attached = (
            f"Content-Type: text/plain; name=a.txt\nContent-Disposition: attachment\n\n{head}\n\n{says}"
        )
        return multipart(headers, "b", "\nFYI", attached)

    cases = collection(cluster, mailbox("lay.mbox", [letter(1, "Ann gets 50000")]))
    purge(cases, "Ann")
    cluster.run("import", cases.name, mailbox("ken.mbox", [letter(2, "Bob owes 73000")]), *KEN)
    assert texts(cases, text="Bob"), open("rejects.jsonl").read()
