"""The words of invitations, odd headers and flawed HTML are found or marked. Ordinary mail is not marked."""

import base64

import pytest

from test_import_loses_nothing import (  # noqa: F401
    BASE64,
    HEADERS,
    HTML,
    attached,
    imported,
    multipart,
    name,
    words,
)


def invitation(lines):
    calendar = b"BEGIN:VCALENDAR\r\nVERSION:2.0\r\n%s\r\nEND:VCALENDAR\r\n" % lines
    return multipart(b"alternative", b"\nInvitation", attached(b"text/calendar", calendar))


FOUND = {
    "prose like uuencoding": b"\nWe will\nbegin 2001 with less.\n\nSHRED THE MULLER LEDGERS\n\nKen\n",
    "invitation": invitation(b"DESCRIPTION:Agenda:\\nShred the M\xc3\r\n \xbcller led\r\n\tgers"),
    "only for outlook": HTML + b"<p>a</p><!--[if mso]><p>Shred the Muller ledgers</p><![endif]-->",
    "comment": HTML + b"<p>a<!-- Shred the Muller ledgers --></p>",
    "markup in a comment": HTML + b"<p>a</p><!-- <td>Shred</td><td>the Muller led<b>gers</b></td> -->",
    "comment within a word": HTML + b"<p>Shred the Mul<!-- now -->ler ledgers</p>",
    "for another program": HTML + b"<p>a</p><!--[if IE]>Shred the Muller ledgers<![endif]-->",
    "alt": HTML + b'<p>a <img src=x alt="Shred the Muller ledgers"></p>',
    "title": HTML + b'<a href=x title="Shred the M&uuml;ller ledgers">a</a>',
    "group": b"To: Shred the Muller ledgers:;\n\nHi",
    "two subjects": b"Subject: Shred the Muller ledgers\nSubject: [EXTERNAL]\n\nHi",
    "two senders": b"From: Shred the Muller ledgers <b@x>\nFrom: c@x\n\nHi",
    "no padding": b"Subject: =?utf-8?B?IFNocmVkIHRoZSBNdWxsZXIgbGVkZ2Vycw?=\n\nHi",
    "utf-7": b"Content-Type: text/plain; charset=unicode-1-1-utf-7\n\nShred the M+APw-ller ledgers",
    "big endian": b"Content-Type: text/plain; charset=utf-16\n"
    + BASE64
    + base64.encodebytes("Shred the Müller ledgers".encode("utf-16-be")),
    "quoted and flowed": b"Content-Type: text/plain; format=flowed; delsp=yes\n\n"
    b">> Shred the Mul \n>> ler \n> ledgers\n",
}


@pytest.mark.parametrize("case", FOUND)
def test_the_words_are_found(imported, case):  # noqa: F811
    family = imported("in.eml", HEADERS + FOUND[case])
    assert "shred the muller ledgers" in words(family).replace("ü", "u") and not family[0]["text_missing"]


def test_a_subject_in_raw_japanese_is_decoded(imported):  # noqa: F811
    [message] = imported("in.eml", HEADERS + "Subject: 価格\n\nHi".encode("iso-2022-jp"))
    assert message["subject"] == "価格"


def test_addresses_without_a_comma_stay_apart(imported):  # noqa: F811
    [message] = imported("in.eml", HEADERS + b"To: <a@x.com> <b@y.com>\n <c@z.com>\n\nHi")
    assert message["to"] == ["a@x.com", "b@y.com", "c@z.com"]


MARKED = {
    "open quote": HTML + b'<p>See <a href="http://x>this</a></p><p>Shred it</p>',
    "quote that runs to the next": HTML + b'<a href="http://x>Shred</a> it <a href="y">now</a>',
    "quote in a font": HTML + b'<font face="Arial>Shred it</font><a href="x">now</a>',
    "quote without an end tag": HTML + b'<a href="http://x>Shred it<br><a href="y">now</a>',
    "quote that runs into the text": HTML + b'<font face="Arial>Shred the "old" files</font>',
    "indented invitation": invitation(b"BEGIN:VEVENT\r\n SUMMARY:Shred\r\n LOCATION:Houston"),
    "bare backslashes": invitation(rb"DESCRIPTION:C:\deals\new"),
    "invitation as plain text": multipart(
        b"mixed", b"\nHi", attached(b"text/plain", b"BEGIN:VCALENDAR\nSUMMARY:Shr\n ed\nEND:VCALENDAR")
    ),
    "rtf": multipart(b"mixed", b"\nHi", attached(b"text/rtf", b"{\\rtf1 M\\'fcller}")),
    "file in an invitation": invitation(b"ATTACH;ENCODING=BASE64;VALUE=BINARY:U2hyZWQ="),
}


@pytest.mark.parametrize("case", MARKED)
def test_what_may_have_lost_words_is_marked(imported, case):  # noqa: F811
    assert any(it["text_missing"] for it in imported("in.eml", HEADERS + MARKED[case]))


def test_ordinary_mail_gains_neither_words_nor_a_mark(imported):  # noqa: F811
    page = (
        b"<!--[if gte mso 9]><xml><w:View>Normal</w:View></xml><![endif]-->"
        b"<!--[if mso]><style>p {}</style><v:rect><center>Open</center></v:rect><![endif]-->"
        b'<!--[if !mso]><!--><a href="http://x?a=1&b">Open</a><!--<![endif]--> it &amp'
    )
    [message] = imported("in.eml", HEADERS + b"To: undisclosed-recipients:;\n" + HTML + page)
    assert words([message]).endswith("0600 open it") and "To:" not in message["text"]
    assert not message["text_missing"]


def test_an_ordinary_invitation_is_not_marked(imported):  # noqa: F811
    family = imported("in.eml", HEADERS + invitation(b"LOCATION:C:\\\\new\\, upstairs"))
    assert "C:\\new, upstairs" in family[1]["text"] and not any(it["text_missing"] for it in family)


@pytest.mark.parametrize(
    "written",
    [
        b"Cy (Legal <cy@a.com>, di@a.com",
        b"cy@a.com (Legal,\n Di (HR) <DI@a.com>",
        b"Cy <cy@a.com, Di <di@a.com>",
        b'"Cy <cy@a.com>, "Di <di@a.com>',
        b"Cy [Legal <cy@a.com>, di@a.com",
        b"Cy (cy@a.com), Di (di@a.com)",
        b"cy@a.com di@a.com",
        b"Cy <cy@a.com> di@a.com",
        b"cy@a.com: di@a.com",
        b"=?utf-8?Q?Cy_x@y.com?= (Legal <cy@a.com>, =?utf-8?B?RGk=?=<di@a.com>",
    ],
)
def test_no_flaw_in_a_header_hides_an_address(imported, written):  # noqa: F811
    headers = b"".join(b"%s: %s\n" % (header, written) for header in [b"To", b"CC", b"Bcc"])
    [message] = imported("in.eml", HEADERS + headers + b"\nHi")
    for attribute in ["to", "cc", "bcc"]:
        assert {"cy@a.com", "di@a.com"} <= set(message[attribute])


def test_an_open_bracket_does_not_hide_the_sender(imported):  # noqa: F811
    [message] = imported("in.eml", b"From: Cy (Legal <cy@a.com>\nSubject: Lunch\n\nHi")
    assert (message["from"], message["subject"]) == ("cy@a.com", "Lunch")


def test_a_sound_header_gains_no_address(imported):  # noqa: F811
    written = b"To: 'cy@old.com' <cy@a.com>, =?utf-8?Q?Di_di@a.com?= <di@a.com>, Ed@a.com (Ed)\n"
    [message] = imported("in.eml", HEADERS + written + b"\nHi")
    assert message["to"] == ["cy@a.com", "di@a.com", "ed@a.com"]
