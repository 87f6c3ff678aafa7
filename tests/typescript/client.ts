// A program as a user of the generated types would write it. It gives no field that the API calls optional.

import createClient from "openapi-fetch";
import type { paths } from "./tideline.js";

// Says which position of the log this client has seen, so that a change which the network holds up undoes no later one.
let position = "0";
async function datedFetch(request: Request, resends = 3): Promise<Response> {
  request.headers.set("tideline-position", position);
  const response = await fetch(request.clone());
  position = response.headers.get("tideline-position") ?? position;
  return response.headers.has("tideline-late") && resends > 0 ? datedFetch(request, resends - 1) : response;
}

export async function run(baseUrl: string, key: string): Promise<unknown> {
  const client = createClient<paths>({ baseUrl, headers: { authorization: `Bearer ${key}` }, fetch: (request) => datedFetch(request) });
  const params = { path: { name: "typescript" } };
  await client.PUT("/v1/collections/{name}", { params, body: { dimensions: 2, attributes: { thread: "keyword", hot: "boolean" } } });
  const passages = [{ start: 0, end: 5, vector: [1, 0] }];
  await client.POST("/v1/collections/{name}/write", { params, body: { upsert: [{ id: "a", text: "Café prices", passages }] } });
  await client.POST("/v1/collections/{name}/load", { params, body: { documents: [{ id: "b", attributes: { thread: "t" } }] } });
  await client.POST("/v1/collections/{name}/patch", { params, body: { filter: { match: "prices" }, set: { hot: true } } });
  const { data, error } = await client.POST("/v1/collections/{name}/search", {
    params,
    body: {
      text: "prices",
      vector: [1, 0],
      fusion: { rrf: {} },
      filter: { and: [{ eq: { hot: true } }, { range: { _written: { gt: 0 } } }, { similar: { vector: [1, 0], gte: 0.5 } }] },
      collapse: { by: "thread" },
      include: ["passage", "excerpt"],
    },
  });
  if (!data) throw new Error(error.error.message);
  const batch = await client.POST("/v1/collections/{name}/searches", { params, body: { searches: [{ count: true }] } });
  const report = await client.POST("/v1/collections/{name}/terms", { params, body: { terms: ["pric*"] } });
  const again = await client.POST("/v1/rerun", { body: { receipt: data.receipt } });
  // @ts-expect-error: the types are not so loose that anything passes.
  await client.POST("/v1/collections/{name}/search", { params, body: { k: "ten" } });
  const [hit] = data.hits;
  return [hit.passage?.text, hit.excerpt?.parts, batch.data?.answers[0].count, report.data?.total.hits, again.response.status];
}
