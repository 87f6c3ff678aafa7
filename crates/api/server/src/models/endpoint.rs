//! One call to a model's endpoint, and what its answer means.

use std::borrow::Cow;
use std::error::Error as _;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use reqwest::{StatusCode, Url, header};
use serde::Deserialize;
use serde_json::{Value, json};
use tideline_api::TextRole;
use tideline_model::Document;
use tokio::sync::Semaphore;
use tokio::time::Instant;

/// With this many calls in flight an endpoint is assumed to be stuck, and further calls are refused
/// at once.
const MAX_CALLS: usize = 256;
/// The limit on an endpoint's reply. The largest legal reply is about a third of this.
const MAX_REPLY_BYTES: usize = 16 << 20;
/// How much of an endpoint's complaint is passed on.
const MAX_QUOTED_CHARACTERS: usize = 300;
/// An endpoint that asks for a longer pause is tried again after this time.
const LONGEST_PAUSE: Duration = Duration::from_secs(60 * 60);
/// A load that waits calls again sooner than this after a pause. One that begins later is no part of the same wait.
const LONGEST_GAP: Duration = Duration::from_secs(60);
/// A shorter value in a URL's query, such as a version, is no secret, and would be found in any message.
const SHORTEST_SECRET: usize = 6;
const NO_EMBEDDINGS: &str = "its endpoint did not answer with one embedding for each text";

/// Where one embedding model is served, and how to call it.
pub struct ModelEndpoint {
    pub model: String,
    /// The full URL, which usually ends in `/v1/embeddings`.
    pub url: String,
    pub key: Option<String>,
    pub timeout: Duration,
    /// The model's window. A document's passages are made to fit it.
    pub max_tokens: usize,
    /// No longer text is sent. A query is cut to this length.
    pub max_characters: usize,
    pub query_prefix: String,
    pub document_prefix: String,
}

/// Why a call gave no vectors.
#[derive(Clone)]
pub enum Fault {
    /// The endpoint is down or slow, or its answer is of no use.
    Unavailable(String),
    /// The endpoint takes no such call from this node, for instance because the key or the model's name is wrong.
    Misconfigured(String),
    /// The texts may be too many, too long or unreadable to it. Status 500 or a useless answer may also be chance.
    Refused {
        reason: String,
        may_be_chance: bool,
    },
    Paused(Pause),
}

/// The time for which an endpoint has asked to be left alone, with `Retry-After`.
#[derive(Clone)]
pub struct Pause {
    /// The start of the first of the pauses that have followed each other, with no vectors in between.
    pub since: Instant,
    pub until: Instant,
    pub reason: String,
}

/// An endpoint, and what this node knows of its present state.
pub struct Endpoint {
    pub settings: ModelEndpoint,
    url: Url,
    http: reqwest::Client,
    calls: Semaphore,
    pause: Mutex<Option<Pause>>,
}

#[derive(Deserialize)]
struct Reply {
    data: Vec<Embedding>,
}

#[derive(Deserialize)]
struct Embedding {
    /// Endpoints that are built on Protocol Buffers leave out a 0.
    #[serde(default)]
    index: usize,
    embedding: Vec<f32>,
}

impl Endpoint {
    /// `None` unless the URL is one of HTTP.
    pub fn new(settings: ModelEndpoint, http: reqwest::Client) -> Option<Self> {
        let url = Url::parse(&settings.url).ok().filter(|url| ["http", "https"].contains(&url.scheme()))?;
        Some(Self { settings, url, http, calls: Semaphore::new(MAX_CALLS), pause: Mutex::new(None) })
    }

    /// Returns one vector for each text. During a pause it fails without a call.
    pub async fn call(&self, texts: &[String], role: TextRole) -> Result<Vec<Vec<f32>>, Fault> {
        if let Some(pause) = self.pause.lock().clone().filter(|pause| pause.until > Instant::now()) {
            return Err(Fault::Paused(pause));
        }
        let _call = self
            .calls
            .try_acquire()
            .map_err(|_| Fault::Unavailable("too many calls are waiting for it".into()))?;
        let mut response = self.request(texts, role).send().await.map_err(|it| self.unreached(&it))?;
        let mut bytes = Vec::new();
        while bytes.len() < MAX_REPLY_BYTES
            && let Some(chunk) = response.chunk().await.map_err(|it| self.unreached(&it))?
        {
            bytes.extend_from_slice(&chunk);
        }
        if !response.status().is_success() {
            return Err(self.fault(&response, &bytes));
        }
        self.pause.lock().take_if(|pause| pause.until <= Instant::now());
        // A model in half precision gives NaN for a few texts, which servers write as `null`, `NaN` or a string.
        let unusable = |reason: &str| Fault::Refused { reason: reason.into(), may_be_chance: true };
        let reply = serde_json::from_slice::<Reply>(&bytes).map_err(|_| unusable(NO_EMBEDDINGS))?;
        let vectors = reply.in_order(texts.len()).ok_or_else(|| Fault::Unavailable(NO_EMBEDDINGS.into()))?;
        match vectors.iter().all(|it| !it.is_empty() && Document::can_score(it)) {
            true => Ok(vectors),
            false => Err(unusable("its endpoint gave numbers that are out of range")),
        }
    }

    fn request(&self, texts: &[String], role: TextRole) -> reqwest::RequestBuilder {
        let ModelEndpoint { model, key, timeout, query_prefix, document_prefix, .. } = &self.settings;
        let prefix = match role {
            TextRole::Query => query_prefix,
            TextRole::Document => document_prefix,
        };
        let input = Vec::from_iter(texts.iter().map(|text| format!("{prefix}{text}")));
        let body = json!({"model": model, "input": input, "encoding_format": "float"});
        let request = self.http.post(self.url.clone()).timeout(*timeout).json(&body);
        match key {
            Some(key) => request.bearer_auth(key),
            None => request,
        }
    }

    fn fault(&self, response: &reqwest::Response, body: &[u8]) -> Fault {
        let status = response.status();
        let reason = format!("its endpoint answered {status}{}", self.quote(body));
        let is_busy = status == StatusCode::TOO_MANY_REQUESTS || status.is_server_error();
        if let Some(length) = retry_after(response.headers()).filter(|_| is_busy) {
            return Fault::Paused(self.begin_pause(length, reason));
        }
        match status.as_u16() {
            400 | 413 | 422 | 500 => Fault::Refused { reason, may_be_chance: status.is_server_error() },
            401 | 403 | 404 | 405 => Fault::Misconfigured(reason),
            _ => Fault::Unavailable(reason),
        }
    }

    fn begin_pause(&self, length: Duration, reason: String) -> Pause {
        let length = length.clamp(Duration::from_secs(1), LONGEST_PAUSE);
        tracing::warn!(model = self.settings.model, "{reason}; leaving it alone for {length:?}");
        let now = Instant::now();
        let mut pause = self.pause.lock();
        let earlier = pause.as_ref().filter(|earlier| now < earlier.until + LONGEST_GAP);
        let (since, until) = earlier.map_or((now, now), |earlier| (earlier.since, earlier.until));
        pause.insert(Pause { since, until: until.max(now + length), reason }).clone()
    }

    /// The endpoint's own message, to follow its status. Any key that can search may see it, so the endpoint's
    /// key and address are taken out. A page that is not JSON is a proxy's, which may spell those in any way.
    fn quote(&self, body: &[u8]) -> String {
        let Ok(reply) = serde_json::from_slice::<Value>(body) else { return String::new() };
        let places = ["/error/message", "/error", "/message", "/detail", "/0/error/message"];
        let message = places.iter().find_map(|place| reply.pointer(place)?.as_str());
        let mut message = message.map_or_else(|| reply.to_string(), str::to_owned);
        let Self { url, settings, .. } = self;
        let whole = [Some(url.as_str()), Some(url.authority()), url.query(), settings.key.as_deref()];
        let parts = whole.into_iter().chain([url.host_str(), url.password()]).flatten().map(Cow::from);
        let spelled = url.query().into_iter().flat_map(|query| query.split(['&', '='])).map(Cow::from);
        let values = url.query_pairs().map(|(_, value)| value).chain(spelled);
        for secret in parts.filter(|it| !it.is_empty()).chain(values.filter(|it| it.len() >= SHORTEST_SECRET))
        {
            message = message.replace(&*secret, "...");
        }
        let shown = message.trim().chars().take(MAX_QUOTED_CHARACTERS);
        let shown = String::from_iter(shown.map(|it| if it.is_control() { ' ' } else { it }));
        if shown.is_empty() { shown } else { format!(": {shown}") }
    }

    fn unreached(&self, error: &reqwest::Error) -> Fault {
        let deepest = std::iter::successors(error.source(), |&cause| cause.source()).last();
        Fault::Unavailable(match deepest {
            _ if error.is_timeout() => {
                format!("its endpoint did not answer within {:?}", self.settings.timeout)
            }
            Some(cause) => format!("its endpoint can't be reached: {cause}"),
            None => "its endpoint can't be reached: no reply".into(),
        })
    }
}

/// The header holds a number of seconds or a date.
fn retry_after(headers: &header::HeaderMap) -> Option<Duration> {
    let value = headers.get(header::RETRY_AFTER)?.to_str().ok()?;
    match value.parse() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds).ok(),
        Err(_) => {
            Some(httpdate::parse_http_date(value).ok()?.duration_since(SystemTime::now()).unwrap_or_default())
        }
    }
}

impl Reply {
    /// The vectors in the order of the texts, or `None` unless there is exactly one for each. An
    /// endpoint may answer in any order, and a vector stored with the wrong text would never be
    /// noticed.
    fn in_order(mut self, texts: usize) -> Option<Vec<Vec<f32>>> {
        self.data.sort_by_key(|embedding| embedding.index);
        let is_whole = self.data.iter().map(|embedding| embedding.index).eq(0..texts);
        is_whole.then(|| self.data.into_iter().map(|embedding| embedding.embedding).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn endpoint() -> Endpoint {
        let settings = ModelEndpoint {
            model: "small".into(),
            url: "http://models.example:8080/v1/embeddings?v=1&key=SECRET%2B123".into(),
            key: None,
            timeout: Duration::ZERO,
            max_tokens: 1,
            max_characters: 1,
            query_prefix: String::new(),
            document_prefix: String::new(),
        };
        Endpoint::new(settings, reqwest::Client::new()).unwrap()
    }

    #[test]
    fn a_quote_has_no_part_of_the_address() {
        let quote = |body: &str| endpoint().quote(body.as_bytes());
        assert_eq!(quote("<address>Server at MODELS.example Port 8080</address>"), "");
        let message = r#"{"error": "models.example has no 1 key SECRET+123 or SECRET%2B123"}"#;
        assert_eq!(quote(message), ": ... has no 1 key ... or ...");
    }

    #[tokio::test(start_paused = true)]
    async fn a_pause_that_ended_long_ago_does_not_count_towards_the_next() {
        let endpoint = endpoint();
        let pause = || endpoint.begin_pause(Duration::from_secs(1), String::new()).since;
        let first = pause();
        tokio::time::sleep(Duration::from_secs(5)).await;
        assert_eq!(pause(), first);
        tokio::time::sleep(Duration::from_secs(480)).await;
        assert_eq!(pause(), Instant::now());
    }
}
