//! Opens a bucket on S3, with settings that suit a backup: it may be large, its link slow and its
//! store busy, and nobody is waiting for any one request.

use std::collections::{BTreeMap, HashMap};
use std::error::Error;
use std::net::IpAddr;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures::StreamExt;
use futures::future::BoxFuture;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{
    BackoffConfig, ClientConfigKey, ClientOptions, GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt,
    PutMode, PutPayload, PutResult, RetryConfig, RetryError, UpdateVersion,
};
use tokio::sync::RwLock;
use tokio::time::Instant;

/// For how long a request is sent again. The other commands wait as long for a busy node.
const RETRY_FOR: Duration = Duration::from_secs(120);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
/// For how long the store may say nothing before a request is sent again.
const SILENCE: Duration = Duration::from_secs(60);
/// A store is silent during an upload, whose progress the kernel's buffers hide. So an upload also gets
/// the time that it would take at this rate.
const SLOWEST_BYTES_PER_SECOND: u64 = 4 << 10;
/// An address that has never answered is probably wrong, and is given up after these few seconds' tries.
const TRIES_BEFORE_AN_ANSWER: u32 = 5;
const NOT_IMPLEMENTED: u16 = 501;

/// The header by which a store tells of a lifecycle rule that is going to delete an object.
#[derive(Clone)]
pub struct Expiry(pub String);

pub type Bucket = PrefixStore<AmazonS3>;

/// Where an archive's files are.
#[derive(Clone)]
pub struct Place {
    pub files: Arc<dyn ObjectStore>,
    /// The same, unless they are in a local folder.
    pub bucket: Option<Arc<Bucket>>,
    pub lister: Option<Arc<Lister>>,
}

/// Lists objects by the start of their names, which takes one request however many others there are.
pub struct Lister {
    bucket: AmazonS3,
    prefix: Path,
}

impl Lister {
    /// The rest of each name that begins like `start`, with the object's length.
    pub async fn after(&self, start: &Path) -> object_store::Result<BTreeMap<String, u64>> {
        let start = Path::from_iter(self.prefix.parts().chain(start.parts())).to_string();
        let (mut found, mut page_token) = (BTreeMap::new(), None);
        loop {
            let options =
                PaginatedListOptions { page_token, delimiter: Some("/".into()), ..Default::default() };
            let page = self.bucket.list_paginated(Some(&start), options).await?;
            let rest =
                |it: ObjectMeta| Some((it.location.as_ref().strip_prefix(&start)?.to_owned(), it.size));
            found.extend(page.result.objects.into_iter().filter_map(rest));
            page_token = page.page_token;
            if page_token.is_none() {
                return Ok(found);
            }
        }
    }
}

/// The objects under one prefix of a bucket.
#[derive(Clone)]
pub struct Prefix {
    pub store: Place,
    /// Where programs up to 0.6.0 put them, if that is elsewhere. They wrote `Müller` as `M%C3%BCller`.
    pub escaped: Option<Place>,
}

/// Opens `bucket/prefix`, as the `AWS_*` environment variables say.
pub fn open(location: &str) -> Result<Prefix> {
    #[allow(deprecated, reason = "ring is the program's one provider, and needs only a C compiler")]
    let provider = rustls::crypto::ring::default_provider();
    // This fails only if a provider is already installed, which is fine.
    _ = provider.install_default();
    let (name, prefix) = location.split_once('/').unwrap_or((location, ""));
    require_private_link()?;
    let bucket = builder().with_bucket_name(name).build()?;
    let under = |prefix: Path| {
        let lister = Some(Arc::new(Lister { bucket: bucket.clone(), prefix: prefix.clone() }));
        let bucket = Arc::new(PrefixStore::new(bucket.clone(), prefix));
        Place { files: bucket.clone(), bucket: Some(bucket), lister }
    };
    let parts: Vec<&str> = prefix.split('/').filter(|part| !part.is_empty()).collect();
    let literal = Path::parse(parts.join("/")).with_context(|| format!("{prefix:?} can't be a prefix"))?;
    let escaped = Some(Path::from(prefix)).filter(|escaped| *escaped != literal);
    Ok(Prefix { store: under(literal), escaped: escaped.map(under) })
}

/// A store that takes longer than this for so many bytes counts as stuck.
pub fn time_to_store(bytes: u64) -> Duration {
    SILENCE + Duration::from_secs(bytes / SLOWEST_BYTES_PER_SECOND)
}

/// The status of the store's last answer to a request that has failed.
pub fn status(error: &object_store::Error) -> Option<u16> {
    let mut causes = std::iter::successors(Some(error as &dyn Error), |&cause| cause.source());
    Some(causes.find_map(|cause| cause.downcast_ref::<RetryError>())?.status()?.as_u16())
}

/// Whether the store lacks what a request needs, or the user has said that it does.
pub fn is_not_implemented(error: &object_store::Error) -> bool {
    matches!(error, object_store::Error::NotImplemented { .. }) || status(error) == Some(NOT_IMPLEMENTED)
}

/// Reads a file, or a range of it. The time for the library's retries runs from the first try, and one slow download can
/// use it all up. So a download that breaks off after it has got somewhere goes on from there.
pub async fn download(
    store: &dyn ObjectStore,
    file: &Path,
    range: Option<Range<u64>>,
) -> object_store::Result<Bytes> {
    let (mut options, mut bytes) = (GetOptions::new().with_range(range), Vec::new());
    loop {
        let answer = store.get_opts(file, options).await?;
        let (range, version, had) = (answer.range.clone(), answer.meta.e_tag.clone(), bytes.len());
        let mut chunks = answer.into_stream();
        let error = loop {
            match chunks.next().await {
                Some(Ok(chunk)) => bytes.extend_from_slice(&chunk),
                Some(Err(error)) => break error,
                None => return Ok(bytes.into()),
            }
        };
        let rest = range.start + (bytes.len() - had) as u64..range.end;
        if rest.is_empty() {
            return Ok(bytes.into());
        }
        if rest.start == range.start {
            return Err(error);
        }
        options = GetOptions::new().with_range(Some(rest)).with_if_match(version);
    }
}

/// The uploads of one process to one archive.
#[derive(Default)]
pub struct Uploads {
    /// Whoever holds it for writing has the link alone.
    link: RwLock<()>,
    /// Whether an upload has run out of time. All later ones then go one at a time.
    is_link_slow: AtomicBool,
}

impl Uploads {
    pub async fn put(
        &self,
        store: &dyn ObjectStore,
        file: &Path,
        bytes: PutPayload,
    ) -> object_store::Result<()> {
        self.put_in_mode(store, file, bytes, PutMode::Overwrite).await.map(drop)
    }

    /// A store may finish an upload long after its sender has died. So this first makes an empty file, and uploads on the
    /// condition that it is still there. Whoever deletes it thereby cancels the upload, and this then returns `false`.
    pub async fn put_cancellably(
        &self,
        store: &dyn ObjectStore,
        file: &Path,
        bytes: PutPayload,
    ) -> object_store::Result<bool> {
        use object_store::Error::{AlreadyExists, NotFound, Precondition};
        let in_two_steps = async {
            // Without its own condition, a late try of the first step could empty the finished file.
            let empty = match self.put_in_mode(store, file, PutPayload::new(), PutMode::Create).await {
                Err(AlreadyExists { .. }) => {
                    store.head(file).await.map(|it| UpdateVersion { e_tag: it.e_tag, version: it.version })?
                }
                made => made?.into(),
            };
            self.put_in_mode(store, file, bytes.clone(), PutMode::Update(empty)).await
        };
        match in_two_steps.await {
            Err(Precondition { .. } | NotFound { .. }) => match store.head(file).await.map(|it| it.size) {
                Err(NotFound { .. }) => return Ok(false),
                // The store has refused a condition that holds.
                Ok(0) => {}
                // It has taken a try whose answer was lost, or has a blocker.
                found => return found.map(|size| size == bytes.content_length() as u64),
            },
            Err(error) if is_not_implemented(&error) => {}
            put => return put.map(|_| true),
        }
        self.put(store, file, bytes).await.map(|()| true)
    }

    pub async fn put_in_mode(
        &self,
        store: &dyn ObjectStore,
        file: &Path,
        bytes: PutPayload,
        mode: PutMode,
    ) -> object_store::Result<PutResult> {
        self.send(&bytes, |bytes| store.put_opts(file, bytes, mode.clone().into())).await
    }

    /// The time for the library's retries runs from the first try, and one slow upload can use it all up.
    /// So a put gets a second round, unless its key or its bucket is wrong. That also covers a body which was
    /// damaged or came too slowly, to which Amazon answers 400.
    pub async fn send<T, F>(
        &self,
        bytes: &PutPayload,
        put: impl Fn(PutPayload) -> F,
    ) -> object_store::Result<T>
    where
        F: Future<Output = object_store::Result<T>>,
    {
        match self.one_round(bytes.clone(), &put).await {
            Err(error) if !matches!(status(&error), Some(401..=404 | 412 | NOT_IMPLEMENTED)) => {
                self.one_round(bytes.clone(), &put).await
            }
            put => put,
        }
    }

    async fn one_round<T, F>(
        &self,
        bytes: PutPayload,
        put: impl Fn(PutPayload) -> F,
    ) -> object_store::Result<T>
    where
        F: Future<Output = object_store::Result<T>>,
    {
        let _turn = match self.is_link_slow.load(Relaxed) {
            true => (Some(self.link.write().await), None),
            false => (None, Some(self.link.read().await)),
        };
        let late_at = Instant::now() + time_to_store(bytes.content_length() as u64);
        let put = put(bytes).await;
        // A store that answers with a refusal is busy, and may stay so for each upload in turn.
        let is_cut_off = put.as_ref().is_err_and(|error| matches!(status(error), None | Some(400)));
        self.is_link_slow.fetch_or(is_cut_off && Instant::now() >= late_at, Relaxed);
        put
    }
}

/// The store's address, if that is without TLS.
fn plain_endpoint() -> Option<String> {
    use AmazonS3ConfigKey::{Endpoint, S3Endpoint};
    let given = AmazonS3Builder::from_env();
    let endpoint = given.get_config_value(&S3Endpoint).or_else(|| given.get_config_value(&Endpoint));
    endpoint.filter(|url| url.to_ascii_lowercase().starts_with("http://"))
}

/// Fails if documents would leave the machine in plain, unless the user has decided that.
fn require_private_link() -> Result<()> {
    let is_decided =
        environment().any(|(key, _)| key == AmazonS3ConfigKey::Client(ClientConfigKey::AllowHttp));
    match plain_endpoint().filter(|url| !is_decided && !is_local(url)) {
        Some(url) => bail!(
            "{url} has no TLS, so others could read the documents: use https, or set AWS_ALLOW_HTTP=true"
        ),
        None => Ok(()),
    }
}

fn is_local(url: &str) -> bool {
    let url = store_http::Url::parse(url).ok();
    let host = url.as_ref().and_then(|url| url.host_str()).unwrap_or_default();
    host == "localhost" || host.trim_matches(['[', ']']).parse().is_ok_and(|it: IpAddr| it.is_loopback())
}

/// The library's builder, with our defaults beneath the environment's settings.
fn builder() -> AmazonS3Builder {
    use AmazonS3ConfigKey::{Checksum, Client};
    let is_plain = plain_endpoint().is_some();
    // Each pause is drawn at random, up to `base` times the last. With the default of 2 they hardly grow.
    let backoff = BackoffConfig { max_backoff: LONGEST_PAUSE, base: 4.0, ..BackoffConfig::default() };
    let builder = AmazonS3Builder::new()
        .with_client_options(ClientOptions::new().with_timeout_disabled().with_read_timeout(SILENCE))
        .with_retry(RetryConfig { backoff, max_retries: 1000, retry_timeout: RETRY_FOR })
        .with_http_connector(Connector);
    // A bucket with Object Lock takes no put without a checksum.
    let defaults =
        [(Checksum, "sha256".to_owned()), (Client(ClientConfigKey::AllowHttp), is_plain.to_string())];
    let settings: HashMap<_, _> = defaults.into_iter().chain(environment()).collect();
    let settings = settings.into_iter().filter(|(key, value)| *key != Checksum || value != "none");
    settings.fold(builder, |builder, (key, value)| builder.with_config(key, value))
}

fn environment() -> impl Iterator<Item = (AmazonS3ConfigKey, String)> {
    std::env::vars_os().filter_map(|(name, value)| {
        let name = name.to_str().filter(|name| name.starts_with("AWS_"))?;
        Some((name.to_ascii_lowercase().parse().ok()?, value.into_string().ok()?))
    })
}

#[derive(Debug)]
struct Connector;

/// Sends requests to one address, and tells the library which failures are worth another try.
#[derive(Debug)]
struct Link {
    downloads: HttpClient,
    /// It has no read timeout, which would run during the whole upload.
    uploads: HttpClient,
    has_answered: AtomicBool,
    failures: AtomicU32,
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let downloads = ReqwestConnector::default().connect(options)?;
        let uploads = client_for_uploads(options)
            .map_err(|error| object_store::Error::Generic { store: "S3", source: error.into() })?;
        Ok(HttpClient::new(Link::new(downloads, HttpClient::new(uploads))))
    }
}

/// The library's client has the kernel end a connection that has had no room to send for 30 seconds, and has no option
/// against that. It happens to some of the uploads that share a slow link, and each would then begin anew.
fn client_for_uploads(options: &ClientOptions) -> Result<store_http::Client> {
    use ClientConfigKey::*;
    let option = |key| options.get_config_value(&key);
    let is_on =
        |key| option(key).is_some_and(|it| ["1", "true", "on", "yes", "y"].contains(&&*it.to_lowercase()));
    let mut client = store_http::Client::builder()
        .tcp_user_timeout(None)
        .user_agent(option(UserAgent).unwrap_or_else(|| "tideline".into()))
        .https_only(!is_on(AllowHttp))
        .danger_accept_invalid_certs(is_on(AllowInvalidCertificates));
    client = if is_on(Http2Only) { client.http2_prior_knowledge() } else { client.http1_only() };
    if let Some(limit) = option(Timeout) {
        client = client.timeout(humantime::parse_duration(&limit)?);
    }
    if let Some(limit) = option(ConnectTimeout) {
        client = client.connect_timeout(humantime::parse_duration(&limit)?);
    }
    let Some(proxy) = option(ProxyUrl) else { return Ok(client.build()?) };
    let excluded = option(ProxyExcludes).and_then(|hosts| store_http::NoProxy::from_string(&hosts));
    let authority = option(ProxyCaCertificate).map(|pem| store_http::Certificate::from_pem(pem.as_bytes()));
    Ok(client
        .proxy(store_http::Proxy::all(proxy)?.no_proxy(excluded))
        .tls_certs_merge(authority.transpose()?)
        .build()?)
}

impl Link {
    fn new(downloads: HttpClient, uploads: HttpClient) -> Self {
        Self { downloads, uploads, has_answered: AtomicBool::new(false), failures: AtomicU32::new(0) }
    }

    async fn send(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let bytes @ 1.. = request.body().content_length() as u64 else {
            return self.downloads.execute(request).await;
        };
        let sent = tokio::time::timeout(time_to_store(bytes), self.uploads.execute(request)).await;
        sent.map_err(|elapsed| HttpError::new(HttpErrorKind::Timeout, elapsed))?
    }

    async fn exchange(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let error = match self.send(request).await {
            Err(error) if error.kind() != HttpErrorKind::InvalidRequest => error,
            outcome => return outcome.inspect(|_| self.has_answered.store(true, Relaxed)).map(with_expiry),
        };
        let tries = self.failures.fetch_add(1, Relaxed) + 1;
        let is_hopeless = !self.has_answered.load(Relaxed) && tries >= TRIES_BEFORE_AN_ANSWER;
        // The library repeats any request after an error of the kind `Request`, and none after `Unknown`. Each
        // of ours may be repeated, since a record is read back if its put seems to have failed.
        let kind = if is_hopeless { HttpErrorKind::Unknown } else { HttpErrorKind::Request };
        Err(HttpError::new(kind, std::io::Error::other(anyhow::Error::new(error).root_cause().to_string())))
    }
}

fn with_expiry(mut response: HttpResponse) -> HttpResponse {
    if let Some(header) = response.headers().get("x-amz-expiration") {
        let expiry = Expiry(String::from_utf8_lossy(header.as_bytes()).into_owned());
        response.extensions_mut().insert(expiry);
    }
    response
}

impl HttpService for Link {
    fn call<'a: 'b, 'b>(&'a self, request: HttpRequest) -> BoxFuture<'b, Result<HttpResponse, HttpError>> {
        Box::pin(self.exchange(request))
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use super::*;

    /// A store that answers after this time.
    #[derive(Debug)]
    struct Slow(Duration);

    impl HttpService for Slow {
        fn call<'a: 'b, 'b>(&'a self, _: HttpRequest) -> BoxFuture<'b, Result<HttpResponse, HttpError>> {
            Box::pin(async {
                tokio::time::sleep(self.0).await;
                Ok(HttpResponse::new(String::new().into()))
            })
        }
    }

    /// A store that answers 503 until this moment.
    #[derive(Clone, Debug)]
    struct Busy(Instant);

    impl HttpService for Busy {
        fn call<'a: 'b, 'b>(&'a self, _: HttpRequest) -> BoxFuture<'b, Result<HttpResponse, HttpError>> {
            let mut answer = HttpResponse::new(String::new().into());
            *answer.status_mut() = if Instant::now() < self.0 { 503 } else { 404 }.try_into().unwrap();
            Box::pin(async { Ok(answer) })
        }
    }

    impl HttpConnector for Busy {
        fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
            Ok(HttpClient::new(self.clone()))
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_outlasts_a_store_that_is_busy_for_over_a_minute() {
        let store = builder().with_http_connector(Busy(Instant::now() + Duration::from_secs(100)));
        let store = store.with_endpoint("http://127.0.0.1:1").with_bucket_name("evidence");
        let store = store.with_access_key_id("dummy").with_secret_access_key("dummy").build().unwrap();
        assert_eq!(status(&store.get(&"absent".into()).await.unwrap_err()), Some(404));
    }

    #[tokio::test(start_paused = true)]
    async fn an_upload_gets_time_by_its_size_and_is_then_worth_another_try() {
        let store = HttpClient::new(Slow(Duration::from_secs(20 * 60)));
        let link = Link::new(store.clone(), store);
        let upload = |bytes| link.exchange(HttpRequest::new(vec![0; bytes].into()));
        upload(8 << 20).await.unwrap();
        assert_eq!(upload(8 << 10).await.unwrap_err().kind(), HttpErrorKind::Request);
    }

    /// A link that carries 9 KB a second, in equal shares for the requests that hold a clone.
    #[derive(Clone, Debug, Default)]
    #[expect(clippy::redundant_allocation, reason = "the inner count is that of the requests alone")]
    struct Shared(Arc<Arc<()>>);

    impl HttpService for Shared {
        fn call<'a: 'b, 'b>(
            &'a self,
            request: HttpRequest,
        ) -> BoxFuture<'b, Result<HttpResponse, HttpError>> {
            let (share, mut left) = (Arc::clone(&*self.0), request.body().content_length());
            Box::pin(async move {
                while left > 0 {
                    tokio::time::sleep(Duration::from_secs(1)).await;
                    left = left.saturating_sub(9000 / (Arc::strong_count(&share) - 1));
                }
                let mut answer = HttpResponse::new(String::new().into());
                answer.headers_mut().insert("etag", "1".try_into().unwrap());
                Ok(answer)
            })
        }
    }

    impl HttpConnector for Shared {
        fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
            Ok(HttpClient::new(Link::new(HttpClient::new(self.clone()), HttpClient::new(self.clone()))))
        }
    }

    /// A store whose library has no time left for retries of its own.
    fn without_retries(builder: AmazonS3Builder, endpoint: &str) -> impl ObjectStore + use<> {
        let builder = builder.with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
        let builder = builder.with_endpoint(endpoint).with_allow_http(true).with_bucket_name("evidence");
        builder.with_access_key_id("dummy").with_secret_access_key("dummy").build().unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn uploads_that_are_too_slow_side_by_side_go_one_at_a_time() {
        let store = without_retries(builder().with_http_connector(Shared::default()), "http://127.0.0.1:1");
        let (uploads, file) = (Uploads::default(), Path::from("run"));
        let puts = (0..8).map(|_| uploads.put(&store, &file, vec![0; 1 << 20].into()));
        futures::future::try_join_all(puts).await.unwrap();
    }

    #[test]
    fn only_this_machine_counts_as_local() {
        assert!(
            ["http://127.0.0.1:9000", "HTTP://LocalHost", "http://[::1]:9000/"].into_iter().all(is_local)
        );
        let others =
            ["http://minio:9000", "http://127.0.0.1.example", "http://localhost@store.example", "http://"];
        assert!(!others.into_iter().any(is_local));
    }

    /// Serves the digits, and hangs up after every third.
    fn serve_in_threes(listener: &TcpListener) {
        for mut stream in listener.incoming().map(Result::unwrap) {
            let lines =
                BufReader::new(&stream).lines().map(Result::unwrap).take_while(|line| !line.is_empty());
            let range = lines.filter_map(|line| Some(line.strip_prefix("range: bytes=")?.to_owned())).last();
            let (first, last) = range.as_deref().unwrap_or("0-9").split_once('-').unwrap();
            let body = &"0123456789"[first.parse().unwrap()..=last.parse().unwrap()];
            let (status, length) = (if range.is_some() { 206 } else { 200 }, body.len());
            let head =
                format!("content-length: {length}\r\ncontent-range: bytes {first}-{last}/10\r\netag: 1");
            write!(stream, "HTTP/1.1 {status} OK\r\nconnection: close\r\n{head}\r\n\r\n{body:.3}").unwrap();
        }
    }

    #[tokio::test]
    async fn a_download_that_breaks_off_goes_on_from_there() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        // This installs the provider of cryptography.
        open("evidence").unwrap();
        let store = without_retries(builder(), &format!("http://{}", listener.local_addr().unwrap()));
        std::thread::spawn(move || serve_in_threes(&listener));
        assert_eq!(download(&store, &"run".into(), None).await.unwrap(), "0123456789");
        assert_eq!(download(&store, &"run".into(), Some(1..9)).await.unwrap(), "12345678");
    }
}
