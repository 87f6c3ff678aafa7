//! Runs `tideline serve` as a child process, and sends it raw HTTP requests.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};

use reqwest::header::HeaderMap;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;
use tideline_client::Client;

use super::{PROGRAM, with_retries};

/// A `tideline serve` process. Dropping it sends SIGKILL.
pub struct Serve {
    child: Child,
    pub url: String,
    pub client: Client,
}

/// A response exactly as it arrived.
pub struct Raw {
    pub status: u16,
    pub headers: HeaderMap,
    /// The body, or null if it is not JSON.
    pub body: Value,
}

impl Raw {
    /// Sends the request without a date, and again with one if the node asks for that.
    pub async fn answer_to(mut request: reqwest::RequestBuilder) -> Self {
        let mut copy = request.try_clone();
        loop {
            let response = request.send().await.unwrap();
            let (status, headers) = (response.status().as_u16(), response.headers().clone());
            let body: Value = response.json().await.unwrap_or_default();
            match copy.take().zip(body["error"]["position"].as_u64()) {
                Some((again, position)) => request = again.header("tideline-position", position),
                None => return Self { status, headers, body },
            }
        }
    }
}

impl Serve {
    /// Starts a process on an empty folder and waits until it is ready. The process comes last in
    /// the result, so that `let (_folder, serve)` drops it before its folder.
    pub async fn in_new_folder() -> (TempDir, Self) {
        let folder = tempfile::tempdir().unwrap();
        let serve = Self::spawn(folder.path(), &[]);
        with_retries(|| serve.client.ready()).await.unwrap();
        (folder, serve)
    }

    /// Returns once the process listens, which is before it is ready.
    pub fn spawn(data: &Path, flags: &[&str]) -> Self {
        Self::spawn_with_log(data, flags, None)
    }

    /// The node logs to `log`, if there is one.
    pub fn spawn_with_log(data: &Path, flags: &[&str], log: Option<File>) -> Self {
        let mut command = Command::new(PROGRAM);
        command.args(["serve", "--listen", "127.0.0.1:0", "--threads", "2", "--data"]).arg(data).args(flags);
        match log {
            Some(log) => command.env("TIDELINE_LOG", "info").stderr(log),
            None => command.env("TIDELINE_LOG", "off"),
        };
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        let banner =
            BufReader::new(child.stdout.as_mut().unwrap()).lines().next().expect("a banner").unwrap();
        let url = banner.split([' ', ',']).find(|word| word.starts_with("http://")).unwrap().to_owned();
        Self { child, client: Client::new(&url).unwrap(), url }
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    pub fn terminate(&self) {
        kill_process(Pid::from_child(&self.child), Signal::TERM).unwrap();
    }

    pub fn wait(mut self) -> ExitStatus {
        self.child.wait().unwrap()
    }

    /// Sends one request. `request` is a method and a path, such as `GET /livez`.
    pub async fn send(&self, request: &str, body: impl Into<reqwest::Body>) -> Raw {
        let (method, path) = request.split_once(' ').unwrap();
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        let request = http.request(method.parse().unwrap(), format!("{}{path}", self.url));
        Raw::answer_to(request.body(body)).await
    }

    /// Sends a request that must succeed, and returns the body of its response.
    pub async fn ok(&self, request: &str, body: Value) -> Value {
        let Raw { status, body, .. } = self.send(request, body.to_string()).await;
        assert_eq!(status, 200, "{request}: {body}");
        body
    }
}

impl Drop for Serve {
    fn drop(&mut self) {
        self.child.kill().unwrap();
        self.child.wait().unwrap();
    }
}
