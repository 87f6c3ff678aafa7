"""The open bugs of importing mail."""

from pathlib import Path

import pytest

from test_import_changed_mailboxes import ASIDE, mailbox, reviewed  # noqa: F401
from test_import_keeps_tags import mail, texts  # noqa: F401
from test_import_loses_nothing import ENVELOPE
from test_import_ordinary_files import save
from test_import_removed_mail import LAY

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a known issue: see docs/known-issues.md"
)


@pytest.mark.parametrize("reviewed", ["numbered ids"], indirect=True)
def test_new_mail_brings_no_purged_mail_from_a_mailbox_without_a_trace(cluster, reviewed):  # noqa: F811
    held = reviewed(save("Inbox.mbox", mailbox(b"lunch advice clawback")))
    cluster.run("import", held.name, save("Old.mbox", mailbox(b"golf clawback")), LAY, ASIDE, "--new-mail")
    assert not texts(held, text="clawback")


def test_a_mailbox_that_was_cut_off_mixes_no_messages(cluster, mail):  # noqa: F811
    """These are also the bytes of one message whose subject is "Lunch News From Ken"."""
    second = b"From Ken\nFrom: counsel@firm.com\n\nPrivileged\n"
    Path("in.mbox").write_bytes(ENVELOPE + b"Subject: Lunch News " + second)
    cluster.run("import", mail.name, "in.mbox", "--create", ASIDE)
    assert not [it for it in texts(mail).values() if "lunch" in it.lower() and "Privileged" in it]
