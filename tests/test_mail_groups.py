"""The threads and the digests by which imported mail can be collapsed."""

import json
from email.message import EmailMessage
from itertools import groupby
from pathlib import Path


def save(name, subject, body="Hello", attachment=None, **headers):
    message = EmailMessage()
    for header, value in (
        {"From": f"{name}@x", "Message-ID": f"<{name}@x>", "Subject": subject} | headers
    ).items():
        message[header] = value
    message.set_content(body)
    if attachment:
        message.add_attachment(attachment, "application", "pdf", filename=f"{name}.pdf")
    Path(f"{name}.eml").write_bytes(bytes(message))


def groups(cluster, name, by, is_attachment=False):
    ranking = (
        cluster.client()
        .collection(name)
        .ranking(sort={"by": by}, filter={"eq": {"is_attachment": is_attachment}}, attributes=["source"])
    )
    runs = groupby(ranking, lambda hit: hit.sort or hit.id)
    return sorted("".join(sorted(hit.attributes["source"][0] for hit in run)) for _, run in runs)


def test_a_subject_makes_no_thread(cluster):
    subjects = [
        "Budget 2002",
        "RE: budget  2002",
        "Fwd: Re: Budget 2002",
        "Lunch",
        "Lunch",
        "",
        "Re:",
        "Caps",
    ]
    for name, subject in zip("abcdefgh", subjects, strict=True):
        save(name, subject)
    save("i", "Re: Caps, changed", References="<h@x>")
    cluster.run("import", "threaded", *Path().glob("*.eml"), "--create")
    assert groups(cluster, "threaded", "thread") == [*"abcdefg", "hi"]
    said = cluster.run("export", "threaded", "--collapse=thread", "--page-size=2", "-o", "out.jsonl")
    assert "Exported 8 of 9" in said and len(Path("out.jsonl").read_text().splitlines()) == 8


def test_copies_share_a_digest_and_blank_bodies_do_not(cluster):
    save("a", "One", "Hold the price.\n", b"%PDF one")
    save("b", "Two", "Hold  the\r\nprice.", b"%PDF two")
    save("c", "One", "Hold the price!", b"%PDF one")
    save("d", "Yes", "")
    save("e", "No", " ")
    cluster.run("import", "copies", *Path().glob("*.eml"), "--create")
    assert groups(cluster, "copies", "body_digest") == ["ab", "c", "d", "e"]
    assert groups(cluster, "copies", "body_digest", is_attachment=True) == ["ac", "b"]


def test_mail_that_is_there_with_other_groups_counts_as_unchanged(cluster):
    save("a", "Budget")
    cluster.run("import", "regrouped", "a.eml", "--create", "--ignore=body_digest")
    save("b", "Re: Budget", References="<a@x>")
    command = ["import", "regrouped", "a.eml", "b.eml", "--repeat", "--json"]
    assert json.loads(cluster.run(*command))["unchanged"] == 1
    assert json.loads(cluster.run(*command, "--create"))["unchanged"] == 2
    cluster.run(*command, "--replace")
    assert groups(cluster, "regrouped", "thread") == groups(cluster, "regrouped", "body_digest") == ["ab"]
