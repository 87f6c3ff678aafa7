//! Starts a measured node, and sends it requests.

use std::cell::RefCell;
use std::io::{BufRead, BufReader, Read, Write};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::{Duration, Instant};

use reqwest::Client;
use reqwest::header::HeaderValue;
use serde_json::Value;
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};

use crate::measured::{Cost, FOLDER_VARIABLE, PREFIX, ROOT_KEY};

/// Only a node that hangs takes this long.
const PATIENCE: Duration = Duration::from_secs(500);

const POSITION: &str = "tideline-position";

pub struct Driver {
    folder: TempDir,
    process: Process,
    runtime: Runtime,
    client: Client,
    /// The last `Tideline-Position` that it has got, which dates its requests.
    position: RefCell<HeaderValue>,
}

struct Process {
    child: Child,
    output: BufReader<ChildStdout>,
    url: String,
}

impl Process {
    fn start(folder: &TempDir) -> Self {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command
            .args(["--exact", "measured::node", "--ignored", "--nocapture"])
            .env(FOLDER_VARIABLE, folder.path());
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let output = BufReader::new(child.stdout.take().unwrap());
        let mut process = Self { child, output, url: String::new() };
        process.url = process.next_line();
        process
    }

    fn next_line(&mut self) -> String {
        let mut lines = self.output.by_ref().lines().map(Result::unwrap);
        lines.find_map(|line| Some(line.strip_prefix(PREFIX)?.to_owned())).expect("the node has ended")
    }

    fn kill(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.process.kill();
    }
}

impl Driver {
    pub fn start() -> Self {
        let (folder, runtime) =
            (TempDir::new().unwrap(), Builder::new_current_thread().enable_all().build().unwrap());
        let client =
            Client::builder().no_proxy().pool_max_idle_per_host(0).timeout(PATIENCE).build().unwrap();
        let position = RefCell::new(HeaderValue::from(0));
        let driver = Self { process: Process::start(&folder), folder, runtime, client, position };
        driver.wait_until_ready();
        driver
    }

    /// Kills the node, and returns what it takes to get ready again.
    pub fn restart(&mut self) -> Cost {
        self.process.kill();
        self.process = Process::start(&self.folder);
        self.wait_until_ready();
        self.cost()
    }

    /// What the node has done since the last call.
    pub fn cost(&mut self) -> Cost {
        writeln!(self.process.child.stdin.as_mut().unwrap()).unwrap();
        serde_json::from_str(&self.process.next_line()).unwrap()
    }

    /// A route is a method and a path. One that doesn't begin with a slash is beneath the collections.
    pub fn send(&self, key: &str, route: &str, body: &Value) -> (u16, Vec<u8>) {
        let position = self.position.borrow().clone();
        self.runtime.block_on(self.exchange(key, route, body, Some(position)))
    }

    async fn exchange(
        &self,
        key: &str,
        route: &str,
        body: &Value,
        position: Option<HeaderValue>,
    ) -> (u16, Vec<u8>) {
        let (method, path) = route.split_once(' ').unwrap();
        let parent = if path.starts_with('/') { "" } else { "/v1/collections/" };
        let request =
            self.client.request(method.parse().unwrap(), format!("{}{parent}{path}", self.process.url));
        let request = if body.is_null() { request } else { request.json(body) };
        let request =
            position.into_iter().fold(request.bearer_auth(key), |request, it| request.header(POSITION, it));
        let response = request.send().await.unwrap();
        response.headers().get(POSITION).inspect(|&it| _ = self.position.replace(it.clone()));
        (response.status().as_u16(), response.bytes().await.unwrap().into())
    }

    pub fn must(&self, route: &str, body: Value) -> Value {
        parse_success(route, self.send(ROOT_KEY, route, &body))
    }

    /// Sends several at a time, since most of a write is waiting for the disk. They are undated, so none is late.
    pub fn must_all(&self, requests: impl IntoIterator<Item = (String, Value)>) {
        let send = async |(route, body): (String, Value)| {
            parse_success(&route, self.exchange(ROOT_KEY, &route, &body, None).await);
        };
        let all = futures::stream::iter(requests);
        self.runtime.block_on(futures::StreamExt::for_each_concurrent(all, 16, send));
    }

    /// Waits until all writes are saved, and no merge or erasure is running or due.
    pub fn settle(&self) {
        const BUSY: [&str; 3] = [
            "tideline_longest_write_queue",
            "tideline_memory_reserved_bytes{purpose=\"maintenance\"}",
            "tideline_memory_reserved_bytes{purpose=\"retention\"}",
        ];
        let mut quiet_looks = 0;
        wait_for("the node to settle", || {
            let metrics = String::from_utf8(self.send(ROOT_KEY, "GET /metrics", &Value::Null).1).unwrap();
            let is_quiet = BUSY.iter().all(|name| metrics.contains(&format!("\n{name} 0\n")));
            quiet_looks = if is_quiet { quiet_looks + 1 } else { 0 };
            quiet_looks == 3
        });
    }

    pub fn wait_until_erased(&self, collection: &str) {
        let is_erased = || self.must(&format!("GET {collection}"), Value::Null)["erasing"][0].is_null();
        wait_for("the erasure", is_erased);
    }

    fn wait_until_ready(&self) {
        wait_for("the node", || self.send(ROOT_KEY, "GET /readyz", &Value::Null).0 == 200);
    }
}

fn parse_success(route: &str, (status, body): (u16, Vec<u8>)) -> Value {
    assert!(status < 300, "{route}: {status} {}", String::from_utf8_lossy(&body));
    serde_json::from_slice(&body).unwrap()
}

fn wait_for(what: &str, mut is_done: impl FnMut() -> bool) {
    let began = Instant::now();
    while !is_done() {
        assert!(began.elapsed() < PATIENCE, "waited in vain for {what}");
        std::thread::sleep(Duration::from_millis(100));
    }
}
