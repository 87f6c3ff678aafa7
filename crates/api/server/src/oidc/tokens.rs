//! Checks tokens against one set of the provider's keys, and remembers those that passed.
//!
//! A signature takes as long to check as a tenth of a small search, and a person sends the same token for minutes.
//! The memory belongs to the set of keys, so a token is forgotten along with the key that signed it.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::jwk::{Jwk, PublicKeyUse};
use jsonwebtoken::{Algorithm, DecodingKey, Validation};
use parking_lot::RwLock;
use serde::Deserialize;
use serde_json::{Map, Value};
use tideline_api::Secret;
use tideline_model::{Date, Digest, Error, ErrorCode};

use super::settings::OidcSettings;

/// How far the provider's clock may be ahead of the node's. No token is accepted after its end.
const CLOCK_SKEW_MS: i64 = 30_000;
const MAX_NAME_BYTES: usize = 255;
/// The first of these that a token has is shown as the person's name.
const NAME_CLAIMS: [&str; 3] = ["email", "preferred_username", "name"];
/// The limit on each generation of remembered tokens. That is 16,000 people with ten groups each.
const GENERATION_BYTES: usize = 16 << 20;
const BYTES_PER_TOKEN: usize = 256;
const BYTES_PER_NAME: usize = 32;

/// What a token with a good signature, issuer and audience says.
#[derive(Debug)]
pub struct Token {
    /// `sso:` and the subject. No API key's name has a colon.
    pub name: String,
    pub user: Option<String>,
    pub groups: Box<[String]>,
    begins_ms: i64,
    ends_ms: i64,
}

pub(super) enum Rejection {
    /// The provider may have a newer key that signed it.
    UnknownKey,
    Invalid(&'static str),
}

#[derive(Deserialize)]
struct Claims {
    /// The library would also accept a list that includes our issuer.
    #[serde(rename = "iss")]
    _issuer: String,
    sub: String,
    exp: f64,
    nbf: Option<f64>,
    iat: Option<f64>,
    #[serde(flatten)]
    others: Map<String, Value>,
}

struct SigningKey {
    id: Option<String>,
    algorithm: Option<Algorithm>,
    key: DecodingKey,
}

pub(super) struct TokenChecker {
    keys: Vec<SigningKey>,
    passed: RwLock<Passed>,
}

/// Tokens by their hashes. When the newer generation is full, the older is dropped.
#[derive(Default)]
struct Passed {
    newer: HashMap<Digest, Arc<Token>>,
    older: HashMap<Digest, Arc<Token>>,
    newer_bytes: usize,
}

impl Token {
    pub fn check_time(&self, now: Date) -> Result<(), Error> {
        match now.milliseconds() {
            now if now >= self.ends_ms => Err(Rejection::Invalid("it has expired").into()),
            now if now + CLOCK_SKEW_MS < self.begins_ms => {
                Err(Rejection::Invalid("it is not valid yet").into())
            }
            _ => Ok(()),
        }
    }

    fn of(Claims { sub, exp, nbf, iat, others, .. }: Claims, groups_claim: &str) -> Result<Self, Rejection> {
        // A provider signs its notices of logouts and other events with the same key, for the same audience.
        if !(1..=MAX_NAME_BYTES).contains(&sub.len()) || others.contains_key("events") {
            return Err(Rejection::Invalid("it identifies nobody"));
        }
        let names = NAME_CLAIMS.into_iter().filter_map(|claim| others.get(claim)?.as_str());
        let user = names.map(str::to_owned).find(|name| name.len() <= MAX_NAME_BYTES);
        let begins = nbf.into_iter().chain(iat).fold(0.0, f64::max);
        let [begins_ms, ends_ms] = [begins, exp].map(|seconds| (seconds * 1000.0) as i64);
        let groups = groups_in(&Value::Object(others), groups_claim).into_iter().collect();
        Ok(Self { name: format!("sso:{sub}"), user, groups, begins_ms, ends_ms })
    }

    fn bytes(&self) -> usize {
        let names = self.groups.iter().chain(&self.user).chain([&self.name]);
        BYTES_PER_TOKEN + names.map(|name| BYTES_PER_NAME + name.len()).sum::<usize>()
    }
}

/// `claim` is a name, or a JSON pointer. Some providers give a single group as a bare string.
fn groups_in(claims: &Value, claim: &str) -> BTreeSet<String> {
    let Some(found) = claims.get(claim).or_else(|| claims.pointer(claim)) else { return BTreeSet::new() };
    let members = found.as_array().map_or(std::slice::from_ref(found), Vec::as_slice);
    members.iter().filter_map(Value::as_str).map(str::to_owned).collect()
}

impl SigningKey {
    /// It is `None` for a key that is meant for something else, or of a kind that we don't know.
    fn of(published: &Value) -> Option<Self> {
        let jwk = Jwk::deserialize(published).ok()?;
        let algorithm = published.get("alg").map(Algorithm::deserialize).transpose().ok()?;
        let key = DecodingKey::from_jwk(&jwk).ok()?;
        let signs = jwk.common.public_key_use.is_none_or(|usage| usage == PublicKeyUse::Signature);
        signs.then_some(Self { id: jwk.common.key_id, algorithm, key })
    }
}

impl TokenChecker {
    pub fn new(published_keys: &[Value]) -> Self {
        Self { keys: published_keys.iter().filter_map(SigningKey::of).collect(), passed: RwLock::default() }
    }

    /// Checks all but the token's time. `hash` is that of `secret`.
    pub fn check(
        &self,
        secret: &Secret,
        hash: Digest,
        settings: &OidcSettings,
    ) -> Result<Arc<Token>, Rejection> {
        if let Some(known) = self.passed.read().get(hash) {
            return Ok(known);
        }
        let token = Arc::new(Token::of(self.verify(secret.expose(), settings)?, &settings.groups_claim)?);
        self.passed.write().insert(hash, token.clone());
        Ok(token)
    }

    fn verify(&self, token: &str, settings: &OidcSettings) -> Result<Claims, Rejection> {
        let header =
            jsonwebtoken::decode_header(token).map_err(|_| Rejection::Invalid("its header is malformed"))?;
        let mut validation = Validation { validate_exp: false, ..Validation::new(header.alg) };
        validation.set_required_spec_claims(&["iss", "aud", "sub", "exp"]);
        validation.set_issuer(&[&settings.issuer]);
        validation.set_audience(&Vec::from_iter(settings.audiences.iter().chain(&settings.client_id)));
        let is_named = |key: &&SigningKey| header.kid.is_none() || header.kid == key.id;
        for key in
            self.keys.iter().filter(is_named).filter(|key| key.algorithm.is_none_or(|it| it == header.alg))
        {
            return Err(Rejection::Invalid(
                match jsonwebtoken::decode(token, &key.key, &validation).map_err(|it| it.into_kind()) {
                    Ok(verified) => return Ok(verified.claims),
                    Err(ErrorKind::InvalidSignature | ErrorKind::InvalidAlgorithm) => continue,
                    Err(ErrorKind::InvalidIssuer) => "it is from another issuer",
                    Err(ErrorKind::InvalidAudience) => "it is for another audience",
                    Err(_) => "a claim is missing or malformed",
                },
            ));
        }
        // Even if the id is known, since some providers give a new key the id of the old one.
        Err(Rejection::UnknownKey)
    }
}

impl Passed {
    fn get(&self, hash: Digest) -> Option<Arc<Token>> {
        self.newer.get(&hash).or_else(|| self.older.get(&hash)).cloned()
    }

    fn insert(&mut self, hash: Digest, token: Arc<Token>) {
        if self.newer_bytes >= GENERATION_BYTES {
            *self = Self { older: std::mem::take(&mut self.newer), ..Self::default() };
        }
        self.newer_bytes += token.bytes();
        self.newer.insert(hash, token);
    }
}

impl From<Rejection> for Error {
    fn from(rejection: Rejection) -> Self {
        let why = match rejection {
            Rejection::UnknownKey => {
                "it is signed by no key that this node has got from the identity provider"
            }
            Rejection::Invalid(why) => why,
        };
        Error::new(ErrorCode::Unauthorized, format!("this token is refused: {why}"))
    }
}
