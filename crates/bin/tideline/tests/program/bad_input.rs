//! Checks that bad input gets a 4xx that names the problem, changes nothing, and leaves the process
//! running.

use serde_json::{Value, json};

use crate::support::{Raw, Serve};

const SEARCH: &str = "POST /v1/collections/cases/search";
const WRITE: &str = "POST /v1/collections/cases/write";
const MAX_BODY_BYTES: usize = 64 << 20;

struct Case {
    request: &'static str,
    status: u16,
    naming: &'static str,
    body: Vec<u8>,
}

fn listed_cases() -> Vec<Case> {
    let paragraphs = include_str!("bad_input.txt").split("\n\n").skip(1);
    let cases = paragraphs.flat_map(|paragraph| {
        let (request, rows) = paragraph.split_once('\n').unwrap();
        rows.lines().map(move |row| {
            let cells: Vec<&str> = row.splitn(3, '|').map(str::trim).collect();
            let body = cells[2].replace("\\n", "\n").into();
            Case { request, status: cells[0].parse().unwrap(), naming: cells[1], body }
        })
    });
    cases.collect()
}

/// The cases that are too long for `bad_input.txt`, or that are not valid text.
fn generated_cases() -> Vec<Case> {
    let case = |request, status, naming, body: String| Case { request, status, naming, body: body.into() };
    let deep = |open: &str, close: &str, levels| format!("{}{}", open.repeat(levels), close.repeat(levels));
    let nots =
        |levels| format!(r#"{{"filter":{}{{"and":[]}}{}}}"#, r#"{"not":"#.repeat(levels), "}".repeat(levels));
    let matching = |expression: String| json!({"filter": {"match": expression}}).to_string();
    vec![
        case(SEARCH, 400, "depth of nesting", nots(100)),
        case(SEARCH, 400, "recursion limit", nots(1_000_000)),
        case(SEARCH, 400, "vector[0]", format!(r#"{{"vector":{}}}"#, deep("[", "]", 1_000_000))),
        case(SEARCH, 400, "filter.match", matching(deep("(", ")", 100_000))),
        case(SEARCH, 400, "filter.match", matching("NOT ".repeat(100_000) + "a")),
        case(SEARCH, 400, "filter.match", matching("a W/1 ".repeat(100_000) + "a")),
        case(SEARCH, 400, "text: the number of tokens", json!({"text": "a ".repeat(40_000)}).to_string()),
        case(SEARCH, 400, "vector: a vector has at most", json!({"vector": vec![1; 9000]}).to_string()),
        case(WRITE, 400, "upsert[0].id", json!({"upsert": [{"id": "é".repeat(129)}]}).to_string()),
        case(WRITE, 413, "64 MiB", " ".repeat(MAX_BODY_BYTES + 1)),
        Case {
            request: SEARCH,
            status: 400,
            naming: "text: invalid unicode",
            body: b"{\"text\": \"\xff\"}".into(),
        },
    ]
}

fn is_refused_properly(case: &Case, Raw { status, body, .. }: &Raw) -> bool {
    let codes = [(400, "invalid_request"), (404, "not_found"), (409, "conflict"), (413, "too_large")];
    let code = codes.iter().find(|(status, _)| *status == case.status).unwrap().1;
    let message = body["error"]["message"].as_str().unwrap_or_default();
    let shape = json!({"error": {"code": code, "message": message, "retryable": false}});
    *status == case.status && *body == shape && message.contains(case.naming)
}

async fn state(serve: &Serve) -> [Value; 2] {
    let mut listing = serve.ok(SEARCH, json!({"include": ["text"]})).await;
    // The receipt must stay the same too, except for its time and therefore its signature.
    listing["receipt"]["asked_at"] = Value::Null;
    listing["receipt"]["signature"] = Value::Null;
    [serve.ok("GET /v1/collections", json!({})).await, listing]
}

#[tokio::test]
async fn every_bad_request_is_refused_by_name_and_changes_nothing() {
    let (_folder, serve) = Serve::in_new_folder().await;
    let settings = json!({"dimensions": 2, "attributes": {"matter": "keyword", "date": "integer"}});
    serve.ok("PUT /v1/collections/cases", settings).await;
    serve.ok(WRITE, json!({"upsert": [{"id": "kept", "text": "bid", "vector": [1, 0]}]})).await;
    let before = state(&serve).await;

    let mut wrong = Vec::new();
    for case in listed_cases().into_iter().chain(generated_cases()) {
        let raw = serve.send(case.request, case.body.clone()).await;
        if !is_refused_properly(&case, &raw) {
            wrong.push(format!(
                "wanted {} naming {}, got {} {}",
                case.status, case.naming, raw.status, raw.body
            ));
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
    assert_eq!(state(&serve).await, before);
}

#[tokio::test]
async fn a_body_of_exactly_the_limit_is_taken() {
    let (_folder, serve) = Serve::in_new_folder().await;
    serve.ok("PUT /v1/collections/cases", json!({})).await;
    let head = r#"{"upsert": [{"id": "huge", "text": ""#;
    let tail = r#"end"}]}"#;
    let body = [head, &" ".repeat(MAX_BODY_BYTES - head.len() - tail.len()), tail].concat();
    assert_eq!(serve.send(WRITE, body).await.status, 200);
    let answer = serve.ok(SEARCH, json!({"text": "end", "include": ["highlights"]})).await;
    assert_eq!(answer["hits"][0]["highlights"][0]["text"], "end");
}
