// A real OpenID Connect provider on loopback. It prints its URL, and then reads the console's from its input.
// Anyone may sign in with any password. The login "ada+m1+m2" is Ada, in the groups "m1" and "m2".

import { generateKeyPairSync } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import { createInterface } from "node:readline";

const { default: Provider } = await import(process.argv[2]);
const server = createServer().listen(0, "127.0.0.1");
await once(server, "listening");
const issuer = `http://127.0.0.1:${server.address().port}`;
let serve = (_, response) => response.writeHead(503).end();
server.on("request", (request, response) => serve(request, response));
process.stdout.write(`issuer ${issuer}\n`);

const [consoleUrl] = await once(createInterface(process.stdin), "line");
const key = generateKeyPairSync("rsa", { modulusLength: 2048 }).privateKey.export({ format: "jwk" });
const client = { client_id: "console", token_endpoint_auth_method: "none", grant_types: ["authorization_code", "refresh_token"] };
const provider = new Provider(issuer, {
  clients: [{ ...client, redirect_uris: [consoleUrl] }],
  jwks: { keys: [key] },
  cookies: { keys: ["only for tests"] },
  claims: { email: ["email"], profile: ["groups"] },
  conformIdTokenClaims: false,
  pkce: { required: () => true },
  issueRefreshToken: () => true,
  clientBasedCORS: (_, origin) => origin === new URL(consoleUrl).origin,
  findAccount: (_, login) => {
    const [name, ...groups] = login.split("+");
    return { accountId: login, claims: () => ({ sub: login, email: `${name}@firm.example`, groups }) };
  },
});
serve = provider.callback();
process.stdout.write("ready\n");
