"""Builds a request's path so that no proxy can take it for another's.

A proxy may decode a path, merge its slashes, resolve its dots or cut it at a `;`, but not so a query.
"""

import re
from functools import lru_cache
from urllib.parse import quote, urlencode

from .errors import InvalidRequest

PLAIN = re.compile(r"[A-Za-z0-9_-]*")
#: No collection has such a name.
UNSAFE = re.compile(r"\A\.{0,2}\Z|[\x00-\x1f\x7f/\\%;?#]")


@lru_cache
def path_of(*segments: str) -> str:
    for name in filter(UNSAFE.search, segments):
        raise InvalidRequest(f"name: {name!r} is empty, or has what a URL gives a meaning to")
    return "/v1/" + "/".join(map(quote, segments))


def named(parameter: str, *segments: str) -> str:
    """The path that ends in a free-form name. Unless that is plain, it goes into the query's `parameter`."""
    *route, name = segments
    return path_of(*segments) if PLAIN.fullmatch(name) else path_of(*route) + query_of(**{parameter: name})


def query_of(**values: str | int | None) -> str:
    """Leaves out those that are None."""
    return "?" + urlencode({name: it for name, it in values.items() if it is not None}, quote_via=quote)
