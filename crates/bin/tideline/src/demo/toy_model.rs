//! Serves the sample case's toy embeddings through the same API as a real model, so that the demo
//! needs no download.

use anyhow::Result;
use axum::routing::post;
use axum::{Json, Router};
use serde::Deserialize;
use serde_json::{Value, json};
use tideline_corpus::litigation;
use tokio::net::TcpListener;

#[derive(Deserialize)]
struct Request {
    input: Vec<String>,
}

/// Starts the server and returns its URL. It runs until the process ends.
pub async fn start() -> Result<String> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let url = format!("http://{}/v1/embeddings", listener.local_addr()?);
    tokio::spawn(axum::serve(listener, Router::new().route("/v1/embeddings", post(embed))).into_future());
    Ok(url)
}

async fn embed(Json(request): Json<Request>) -> Json<Value> {
    let embedding =
        |(index, text): (usize, &String)| json!({"index": index, "embedding": litigation::embed(text)});
    Json(json!({"data": request.input.iter().enumerate().map(embedding).collect::<Vec<_>>()}))
}
