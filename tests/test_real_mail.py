"""What `import` reads in the tutorial's 6,046 messages, beside what Python's `email` and Chromium read."""

import email
import re
import subprocess
import uuid
from collections import defaultdict
from pathlib import Path

from support import ROOT, TIMEOUT_S

FETCH = re.search(r"npm pack .*\ntar .*\n", (ROOT / "docs/tutorial.md").read_text())[0]
#: Returns a page's text. A picture or a field keeps words apart, though it adds none to the text.
RENDER = """html => {
    const page = new DOMParser().parseFromString(html, "text/html");
    page.querySelectorAll("meta, link, script, iframe, frame, object, embed").forEach(it => it.remove());
    page.querySelectorAll("img, input").forEach(it => it.replaceWith(" "));
    document.documentElement.replaceWith(page.documentElement);
    document.querySelectorAll("*").forEach(it => it.style?.setProperty("text-transform", "none"));
    return document.body.innerText;
}"""
#: What a browser takes these names to mean.
CHARSETS = {"iso-8859-1": "cp1252", "gb2312": "gb18030", "ks_c_5601-1987": "cp949", "big5": "big5hkscs"}
#: Each message in which the others read a word that Tideline lacks, with the reason.
DIFFERENCES = {
    "hard-ham-1/00189": "Three uuencoded files become attachments. The others take their code for words.",
    "hard-ham-1/00220": "It is UTF-8 but says Latin-1. The others read its pound sign as two characters.",
    "spam-2/01083": "It is mostly UTF-8 but says Latin-1. The others read its `é` as two characters.",
    "spam-1/00313": "A footer follows its base64, and Python gives up and returns the code.",
    "spam-2/01072": "Python decodes a footer as if it were base64, and gets noise.",
    "spam-2/00556": "Chromium glues two options of a menu into one word.",
    "spam-2/00673": "Python reads the quoted-printable `==3D` as `=3D`.",
}
#: These name no charset that fits. Tideline guesses one and marks them, and the others take Windows-1252.
GUESSED = {
    *(f"spam-1/{it:05}" for it in (72, 136, 243, 245, 263, 320, 323, 324, 481)),
    *(f"spam-2/{it:05}" for it in (228, 246, 706, 708, 824, 827, 828, 924, 1007, 1044, 1045, 1064, 1120)),
}


def words(text):
    return set(re.findall(r"[^\W_]+", text.lower()))


def short(source):
    return source.removeprefix("data/").split(".")[0]


def decoded(part):
    content = part.get_payload(decode=True)
    own = re.search(r"<meta[^>]*charset=[\"']?([\w-]+)", content.decode("latin-1"), re.I)
    named = part.get_content_charset(own[1].lower() if own else "us-ascii")
    for charset in [CHARSETS.get(named, named), "utf-8"]:
        try:
            return content.decode(charset)
        except (LookupError, UnicodeDecodeError):
            pass
    return content.decode("cp1252", "replace")


def shown_words(path, page):
    found = set()
    for part in email.message_from_bytes(path.read_bytes()).walk():
        if part.get_content_maintype() == "text":
            is_html = part.get_content_subtype() == "html"
            found |= words(page.evaluate(RENDER, decoded(part)) if is_html else decoded(part))
    return found


def test_every_word_of_real_mail_is_searchable_or_marked(cluster, browser):
    subprocess.run(["bash", "-e", "-c", FETCH], check=True, timeout=TIMEOUT_S, stdout=subprocess.DEVNULL)
    name = uuid.uuid4().hex
    cluster.run("import", name, "package/data", "--create")
    imported, marked = defaultdict(set), set()
    for hit in cluster.client().collection(name).ranking(include=["text", "attributes"]):
        imported[hit.attributes["source"]] |= words(hit.text)
        # A picture's mark is no excuse for a word that its message has lost.
        if hit.attributes["text_missing"] and hit.text:
            marked.add(hit.attributes["source"])
    assert len(imported) == 6046

    with browser.new_page(java_script_enabled=False, offline=True) as page:
        lost = {it: shown_words(Path("package", it), page) - imported[it] for it in imported}
    differing = {short(it): sorted(missing)[:5] for it, missing in lost.items() if missing}
    assert differing.keys() == DIFFERENCES.keys() | GUESSED, differing
    assert GUESSED <= set(map(short, marked))
