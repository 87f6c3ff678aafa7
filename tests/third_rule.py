"""Token rule 3, written from docs/reference/scores.md alone.

Python's tables may be older than Unicode 16.0 and have no scripts, so it is right for the characters that
they know, and tells scripts by names.
"""

import re
import unicodedata
from itertools import groupby

from support import ROOT

UNSPACED = re.compile(
    r"(HALFWIDTH )?(CJK|IDEOGRAPHIC|HIRAGANA|KATAKANA|BOPOMOFO|HANGUL|THAI|LAO|KHMER|MYANMAR)\b"
)
BROKEN = re.compile("[\xad¬]([ \t\xa0\n-\r\x85\u2028\u2029]+)")
IGNORED = re.compile(
    "[\u034f\u115f\u1160\u17b4\u17b5\u180b-\u180f\u2065\u3164\ufe00-\ufe0f\uffa0\ufff0-\ufff8\U000e0000-\U000e0fff"
    "\ufffe¨¯¸ˆˇ˘˙˚˛˜˝\ufc5e-\ufc63\ufe70-\ufe7f]"
)
APOSTROPHE = re.compile("[\u02b9-\u02bf\u02c8\u02ca\u02cb\u02ee\ua78b\ua78c]")
ACCENTS = "\u0300-\u036f\u1ab0-\u1aff\u1dc0-\u1dff\ufe20-\ufe2f\u20d0-\u20f0"
HEBREW_AND_ARABIC = "\u0591-\u05c7\ufb1e\u0610-\u061a\u064b-\u065f\u0670\u06d6-\u06ed\u08ca-\u08ff"
DROPPED_MARK = re.compile(f"[{ACCENTS}{HEBREW_AND_ARABIC}\u093c\u09bc\u0a3c\u0abc\u0b3c\u0c3c\u0cbc]")


def read_table():
    lines = (ROOT / "crates/core/model/src/analyzer/foldings.txt").read_text().splitlines()
    for line in lines:
        if line and not line.startswith("#"):
            variants, plain = ([chr(int(it, 16)) for it in side.split()] for side in line.split(">"))
            yield from ((variant, "".join(plain)) for variant in variants)


PLAIN = dict(read_table())


def kind(character):
    return unicodedata.category(character)[0]


def as_it_looks(character):
    normal = unicodedata.normalize("NFKC", character)
    if unicodedata.category(character) == "Cf" or IGNORED.match(character):
        return ""
    if character in "゛゜":
        return normal[1]
    if APOSTROPHE.search(normal):
        return APOSTROPHE.sub(" ", normal)
    if kind(character) != "S" or unicodedata.decomposition(character).startswith("<super>"):
        return character
    if any(kind(it) in "LN" for it in normal):
        return normal if len(normal) == 1 else f" {normal} "
    return PLAIN.get(character, character)


def is_alone(character):
    is_letter = kind(character) == "L" or unicodedata.category(character) == "Nl"
    is_unspaced = is_letter and UNSPACED.match(unicodedata.name(character, ""))
    return bool(is_unspaced) or unicodedata.category(character) == "No"


def clusters(text):
    found = []
    for character in text:
        is_attached = kind(unicodedata.normalize("NFKD", character)[0]) == "M"
        if found and is_attached and (found[-1].isalnum() or not found[-1].isascii()):
            found[-1] += character
        else:
            found.append(character)
    return found


def spaced(cluster):
    """The cluster after steps 2 to 4, with spaces where tokens end."""
    if kind(cluster[0]) not in "LN":
        return " "
    normal = unicodedata.normalize("NFKD", unicodedata.normalize("NFD", cluster).casefold()).casefold()
    result = ""
    for is_mark, run in groupby(unicodedata.normalize("NFKC", normal), lambda it: kind(it) == "M"):
        for character in run:
            if is_mark:
                result = result.removesuffix("\0") + character + "\0" * result.endswith("\0")
            else:
                result += (
                    f" {character}\0"
                    if is_alone(character)
                    else character
                    if kind(character) in "LN"
                    else " "
                )
    return (f" {result} " if is_alone(cluster[0]) else result).replace("\0", " ")


def folded(token):
    result = ""
    for character in unicodedata.normalize("NFD", token):
        is_dropped = kind(character) == "M" and (not result or DROPPED_MARK.match(character))
        base = next((it for it in reversed(result) if it == "\u0306" or kind(it) != "M"), "")
        if (base, character) == ("и", "\u0306") or not (is_dropped or character == "\u0640"):
            result += str(int(character)) if character.isdecimal() else PLAIN.get(character, character)
    return unicodedata.normalize("NFC", result)


def tokens(text):
    def joined(found):
        has_line_end = found[1].strip(" \t\xa0")
        return "" if has_line_end and len(found[1].encode()) <= 256 else found[0]

    looks = "".join(map(as_it_looks, BROKEN.sub(joined, text)))
    return list(filter(None, map(folded, "".join(map(spaced, clusters(looks))).split(" "))))
