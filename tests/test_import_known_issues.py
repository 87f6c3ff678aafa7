"""The open bugs of importing mail."""

from pathlib import Path

import pytest

from test_import_again import SECOND, new_key
from test_import_changed_mailboxes import ASIDE, mailbox, reviewed  # noqa: F401
from test_import_joined_mailboxes import UNMARKED_JOINTS, cases  # noqa: F401
from test_import_keeps_tags import mail, texts  # noqa: F401
from test_import_loses_nothing import ENVELOPE
from test_import_ordinary_files import save
from test_import_removed_mail import LAY, UNMARKED

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a known issue: see docs/known-issues.md"
)

#: The file's name, and the two mailboxes that it was put together from.
CUT_OFF = {
    "headers": ("in.mbox", b"Cc: lunch@x.com\nX-Note: ", b"From root\n" + SECOND),
    "footer": ("1.txt", *UNMARKED_JOINTS["footer"]),
}


@pytest.mark.parametrize("joint", CUT_OFF)
def test_a_mailbox_that_was_cut_off_mixes_no_messages(cluster, cases, joint):  # noqa: F811
    name, *mailboxes = CUT_OFF[joint]
    Path("box", name).write_bytes(ENVELOPE + b"".join(mailboxes))
    cluster.run("import", cases.name, "box", "--create", ASIDE)
    assert not [it for it in texts(cases).values() if "lunch" in it.lower() and "Privileged" in it]


@pytest.mark.parametrize(
    "reviewed, is_filtered", [("numbered ids", False), ("own ids", True)], indirect=["reviewed"]
)
def test_new_mail_brings_no_purged_mail_from_a_mailbox_without_a_trace(cluster, reviewed, is_filtered):  # noqa: F811
    held = reviewed(save("Inbox.mbox", mailbox(b"lunch advice clawback")))
    flags = [LAY, ASIDE, "--new-mail", *[new_key(cluster, filter=UNMARKED)] * is_filtered]
    cluster.run("import", held.name, save("Old.mbox", mailbox(b"golf clawback")), *flags)
    assert not texts(held, text="clawback")
