"""Identity providers on loopback: a real one, and a stand-in that signs whatever a test asks for."""

import base64
import fcntl
import hmac
import json
import subprocess
import threading
import time
import uuid
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from cryptography.hazmat.primitives.asymmetric import ec, padding, rsa, utils
from cryptography.hazmat.primitives.hashes import SHA256

from support import ROOT

REAL_PROVIDER = "oidc-provider@9.17.0"


@contextmanager
def real_provider():
    """Gives the provider's URL, and a function that registers the console's."""
    folder = ROOT / "target" / REAL_PROVIDER
    module = folder / "node_modules/oidc-provider/lib/index.js"
    folder.mkdir(parents=True, exist_ok=True)
    with open(folder / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not module.exists():
            install = ["npm", "install", "--silent", "--ignore-scripts", "--no-audit", "--prefix", folder]
            subprocess.run([*install, REAL_PROVIDER], check=True)
    command = ["node", ROOT / "tests/identity_provider.mjs", module]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as child:

        def register(console_url):
            print(console_url, file=child.stdin, flush=True)
            assert "ready\n" in child.stdout

        try:
            yield next(line for line in child.stdout if line.startswith("issuer ")).split()[1], register
        finally:
            child.kill()


def encoded(value):
    if isinstance(value, dict):
        value = json.dumps(value).encode()
    return base64.urlsafe_b64encode(value).rstrip(b"=").decode()


class SigningKey:
    def __init__(self, algorithm="RS256"):
        self.id, self.algorithm = uuid.uuid4().hex, algorithm
        if algorithm == "RS256":
            self._key = rsa.generate_private_key(65537, 2048)
            public = {"kty": "RSA", "e": "AQAB", "n": encoded(self._numbers().n.to_bytes(256))}
        else:
            self._key = ec.generate_private_key(ec.SECP256R1())
            point = {name: encoded(getattr(self._numbers(), name).to_bytes(32)) for name in "xy"}
            public = {"kty": "EC", "crv": "P-256"} | point
        self.published = public | {"kid": self.id}

    def _numbers(self):
        return self._key.public_key().public_numbers()

    def sign(self, claims, **header):
        header = {"alg": self.algorithm, "kid": self.id} | header
        message = f"{encoded(header)}.{encoded(claims)}".encode()
        match header["alg"]:
            case "RS256":
                signature = self._key.sign(message, padding.PKCS1v15(), SHA256())
            case "ES256":
                halves = utils.decode_dss_signature(self._key.sign(message, ec.ECDSA(SHA256())))
                signature = b"".join(half.to_bytes(32) for half in halves)
            case "HS256":
                signature = hmac.digest(self._numbers().n.to_bytes(256), message, "sha256")
            case _:
                signature = b""
        return f"{message.decode()}.{encoded(signature)}"


class StandIn(ThreadingHTTPServer):
    """Publishes `keys`, unless it `is_down`."""

    def __init__(self):
        super().__init__(("127.0.0.1", 0), Publisher)
        self.url, self.keys, self.is_down = f"http://127.0.0.1:{self.server_port}", [SigningKey()], False
        threading.Thread(target=self.serve_forever, args=(0.02,), daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def claims(self, *groups, **changes):
        person = {"sub": "u-17", "email": "ada@firm.example", "groups": groups}
        claims = {"iss": self.url, "aud": "tideline", "exp": int(time.time()) + 3600} | person | changes
        return {name: value for name, value in claims.items() if value is not None}

    def token(self, *groups, **changes):
        return self.keys[0].sign(self.claims(*groups, **changes))


class Publisher(BaseHTTPRequestHandler):
    def do_GET(self):
        provider = self.server
        keys = {"keys": [{"kty": "unheard of"}, *(key.published for key in provider.keys)]}
        metadata = {"issuer": provider.url, "jwks_uri": f"{provider.url}/keys"}
        self.send_response(503 if provider.is_down else 200)
        self.end_headers()
        self.wfile.write(json.dumps(keys if self.path == "/keys" else metadata).encode())

    def log_message(self, *_):
        pass
