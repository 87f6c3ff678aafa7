"""Requests to a cluster's nodes, over HTTPS and with its root key."""

import json
import ssl
import urllib.request
from http.client import HTTPException
from pathlib import Path
from typing import Any


class Api:
    def __init__(self, folder: Path) -> None:
        self.key = (folder / "root.key").read_text().strip()
        self.authority = folder / "authority.pem"
        https = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=self.authority))
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), https)

    def environment(self) -> dict[str, str]:
        """The variables with which Tideline's programs reach the same cluster."""
        return {"TIDELINE_KEY": self.key, "TIDELINE_CA": str(self.authority)}

    def request(self, url: str, body: object = None, method: str | None = None, user: str | None = None) -> str | None:
        """The answer's text, or None if there was none or it was an error."""
        data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        headers = {"Authorization": f"Bearer {self.key}", "Content-Type": "application/json"}
        headers |= {"Tideline-User": user} if user else {}
        try:
            with self.opener.open(urllib.request.Request(url, data, headers, method=method), timeout=10) as answer:
                return str(answer.read().decode())
        except (OSError, HTTPException):
            return None

    def ask(self, url: str, body: object = None) -> dict[str, Any]:
        return dict(json.loads(self.request(url, body) or "{}"))
