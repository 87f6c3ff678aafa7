//! Receipts. Every receipt that was ever issued must stay valid, so no version of this format may
//! ever change.
//!
//! The signature covers a digest of the values and not the JSON, so the order of keys and the
//! spacing don't matter. Apart from `request`, which is one string, a receipt has no floats and no
//! integer above 2^53, so it survives a round trip through any JSON library.
//! `docs/reference/receipts.md` describes the digests.

use std::borrow::Cow;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use tideline_model::scope_chain::{ChainMask, ScopeRoot};
use tideline_model::{
    Answer, Details, Digest, Error, Filter, RankKey, Report, ReportResult, Result, Search, Snapshot,
    StatedStatistics, Subject, Syntax, TokenRule,
};
use tideline_signature::{PublicKey, SecretKey};
use utoipa::ToSchema;

use crate::json::object;
use crate::report::ReceiptKind;
use crate::{FilterBody, Findings, HiddenBody, ReportRequest, SearchRequest, parse};

const VERSION: u32 = 1;
/// The version of a receipt whose `chain` is masked. Only it can have a `scope_root`.
const MASKED: u32 = 2;
/// The version of the `match` syntax in which new searches are read.
const SYNTAX: u32 = 2;
/// The same syntax, except that a `like` takes only `*` and `?` themselves for wildcards. A receipt
/// names it only if that makes a difference, so that earlier programs can read all the others.
const SYNTAX_AS_WRITTEN: u32 = 3;

/// `scoring` is so much above the number of the token rule if the statistics count only some of the documents.
const OF_A_PART: u32 = 100;

/// A node's signed statement that this request had this answer at this snapshot.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct Receipt {
    pub version: u32,
    /// Which kind of report the receipt is for. Absent for a search.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub kind: Option<ReceiptKind>,
    /// A search of several collections has `collections` and `chains` in place of this and `chain`.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub collection: String,
    /// Those that a search of several covered, in the order of their bytes.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub collections: Vec<String>,
    /// The `chain` of each of `collections`. They are masked for a key with a filter.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub chains: Vec<String>,
    /// The closed collections that `open_only` left out.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub left_out: Vec<String>,
    /// The request, as a string of JSON. Its filter includes the one that the caller's key forces,
    /// if any.
    pub request: String,
    #[schema(value_type = u64)]
    pub snapshot: Snapshot,
    /// The hash chain of all the collection's writes up to the snapshot. In version 2 it is masked.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub chain: String,
    /// Present if the request had a scope whose hash chains cover the snapshot. With it, the receipt can be checked
    /// against a package of that scope alone.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub scope_root: Option<ScopeRootBody>,
    /// Present if documents that had been hidden from the caller by a later snapshot were left out.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hidden: Option<HiddenBody>,
    /// The version of the scores. It is the number of the collection's token rule, plus 100 if the
    /// statistics count only what the request's `statistics_of` and `hidden` leave.
    pub scoring: u32,
    /// The version of the syntax in which the request's `match` expressions are read. It is absent
    /// for the first version, and for a search without such expressions.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub syntax: Option<u32>,
    /// The statistics that the text was scored with. They are absent if the search had no text, and
    /// in the earliest receipts of keys with a filter.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub statistics: Option<StatisticsBody>,
    /// How many hits were returned.
    pub hits: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub count: Option<u64>,
    /// The digest of the answer: the hits' ids and score bits in order, and any `sort` values and
    /// facets.
    pub digest: String,
    /// The name of the API key that made the request, or `sso:` and the subject of a token. Absent on
    /// a cluster without keys.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub asked_by: Option<String>,
    /// When the request arrived, in RFC 3339 and by the clock of the node that signed.
    pub asked_at: String,
    /// The Ed25519 public key that signed the receipt.
    pub signer: String,
    pub signature: String,
}
object!(Receipt);

/// What a receipt says of the hash chains of its scope.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct ScopeRootBody {
    pub root: String,
    /// The root covers the scope's whole history up to this snapshot.
    #[schema(value_type = u64)]
    pub as_of: Snapshot,
    /// What is signed in place of `chain` is its digest with this salt. A package leaves the salt out, and has that
    /// digest as the `chain`. That matters for a snapshot from before the collection had a secret to mask it with.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub salt: Option<String>,
}
object!(ScopeRootBody);

/// The statistics that a search's text scores were computed from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct StatisticsBody {
    pub documents: u64,
    pub tokens: u64,
    /// How many documents hold each distinct term of the text, in the byte order of the terms. Earlier
    /// releases gave a key with a filter `null` for a term that it could see in no document.
    pub holding: Vec<Option<u64>>,
}
object!(StatisticsBody);

/// A request to repeat the search or report that a receipt was issued for.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct RerunRequest {
    pub receipt: Receipt,
    #[schema(format = Int64, minimum = 1, maximum = 4_294_967_295u32, default = 30_000)]
    pub timeout_ms: Option<u32>,
}
object!(RerunRequest);

impl Receipt {
    /// The receipt for a search. The caller still has to fill in `asked_by` and sign it.
    pub fn new(collection: &str, request: &SearchRequest, answer: &Answer, asked_at: SystemTime) -> Self {
        let keys = answer.hits.iter().map(|hit| &hit.key);
        Self {
            // Version 0.1 refuses fields that it doesn't know. Leaving this one out where it isn't
            // needed lets that version read such receipts.
            syntax: match &request.filter {
                Some(filter) if filter.has_lookalikes() => Some(SYNTAX_AS_WRITTEN),
                Some(filter) if filter.has_match() => Some(SYNTAX),
                _ => None,
            },
            scoring: u32::from(answer.token_rule)
                + if request.statistics_of.is_some() { OF_A_PART } else { 0 },
            statistics: answer.statistics.clone().map(Into::into),
            hits: answer.hits.len() as u64,
            count: answer.count,
            digest: answer.details.digest_with(digest_of(keys)).to_string(),
            ..Self::of_request(collection, request, answer.snapshot, answer.chain, asked_at)
        }
    }

    /// The receipt for a report. The caller still has to fill in `asked_by` and `digest`, and sign
    /// it.
    pub fn for_report(
        collection: &str,
        request: &ReportRequest,
        result: &ReportResult,
        asked_at: SystemTime,
    ) -> Self {
        Self {
            kind: Some(request.kind()),
            scoring: result.token_rule.into(),
            syntax: Some(if request.filters().any(FilterBody::has_lookalikes) {
                SYNTAX_AS_WRITTEN
            } else {
                SYNTAX
            }),
            ..Self::of_request(collection, request, result.snapshot, result.chain, asked_at)
        }
    }

    fn of_request(
        collection: &str,
        request: &impl Serialize,
        snapshot: Snapshot,
        chain: Digest,
        asked_at: SystemTime,
    ) -> Self {
        Self {
            version: VERSION,
            collection: collection.to_owned(),
            request: serde_json::to_string(request).expect("a request has only strings for keys"),
            snapshot,
            chain: chain.to_string(),
            asked_at: humantime::format_rfc3339_millis(asked_at).to_string(),
            ..Self::default()
        }
    }

    /// Adds a second snapshot to a new receipt.
    pub fn leaving_out(self, hidden: Option<HiddenBody>) -> Self {
        let is_scored = hidden.as_ref().is_some_and(|it| it.scored_as_of.is_some());
        let scoring = if is_scored { OF_A_PART + self.token_rule() } else { self.scoring };
        Self { hidden, scoring, ..self }
    }

    /// The number of the token rule that it was issued under.
    pub fn token_rule(&self) -> u32 {
        self.scoring.checked_sub(OF_A_PART).unwrap_or(self.scoring)
    }

    pub fn stated_statistics(&self) -> Option<StatedStatistics> {
        let StatisticsBody { documents, tokens, holding } = self.statistics.clone()?;
        Some(StatedStatistics { documents, tokens, holding, are_of_a_part: self.scoring > OF_A_PART })
    }

    /// Turns a new receipt into one of version 2. `last_write` is the collection's.
    pub fn masked(self, mask: ChainMask, last_write: Snapshot, root: Option<ScopeRoot>) -> Self {
        let chain = self.chain.parse().expect("a new receipt has a hash chain");
        let chain = mask.apply(self.snapshot.min(last_write), chain).to_string();
        let scope_root = root.map(|ScopeRoot { root, as_of, salt }| {
            let salt = Some(format!("{:032x}", u128::from_be_bytes(salt.0)));
            ScopeRootBody { root: root.to_string(), as_of, salt }
        });
        Self { version: MASKED, chain, scope_root, ..self }
    }

    /// The receipt as a package holds it, which has the same signature. See [`ScopeRootBody::salt`].
    pub fn without_chain(mut self) -> Self {
        self.chain = self.signed_chain().into_owned();
        self.scope_root.iter_mut().for_each(|root| root.salt = None);
        self
    }

    /// Fails if this is a package's copy of a receipt.
    pub fn require_chain(&self) -> Result<()> {
        let is_whole = self.scope_root.as_ref().is_none_or(|root| root.salt.is_some());
        let copy = || Error::invalid("receipt: it is a package's copy, which only that package can check");
        is_whole.then_some(()).ok_or_else(copy)
    }

    fn signed_chain(&self) -> Cow<'_, str> {
        match self.scope_root.as_ref().and_then(|root| root.salt.as_deref()) {
            Some(salt) => Digest::of_fields([salt, &self.chain].map(str::as_bytes)).to_string().into(),
            None => Cow::Borrowed(&self.chain),
        }
    }

    pub fn signed(mut self, key: &SecretKey) -> Self {
        self.signer = key.public().to_string();
        self.signature = key.sign(self.message());
        self
    }

    /// Verifies the signature, and returns the key that made it. The caller must decide whether to
    /// trust that key.
    pub fn check(&self) -> Result<PublicKey> {
        let signer = tideline_signature::check(self.message(), &self.signer, &self.signature);
        let signer = signer.map_err(|error| error.within("receipt"))?;
        let is_known = self.version == MASKED || self.version == VERSION && self.scope_root.is_none();
        match (is_known && self.has_one_form(), TokenRule::try_from(self.token_rule()), self.syntax) {
            (true, Ok(_), None | Some(SYNTAX | SYNTAX_AS_WRITTEN)) => Ok(signer),
            _ => Err(Error::invalid("receipt: it is from a later version of Tideline")),
        }
    }

    /// The receipt's search, at the receipt's snapshot. It is not validated yet.
    pub fn search(&self) -> Result<Search> {
        if self.kind.is_some() {
            return Err(Error::invalid("receipt: it is for a report, not a search"));
        }
        let syntax = if self.syntax.is_some() { Syntax::Tideline } else { Syntax::Tideline1 };
        let request = parse::<SearchRequest>(self.request.as_bytes()).and_then(|it| it.into_parts_as(syntax));
        let (mut search, _) = request.map_err(|error| error.within("receipt.request"))?;
        self.keep_meaning_of(&mut search.filter);
        Ok(Search { snapshot: Some(self.snapshot), ..search })
    }

    /// The receipt's request, and the report that it asks for at the receipt's snapshot. The report
    /// is not validated yet.
    pub fn report(&self) -> Result<(ReportRequest, Report)> {
        let kind = self.kind.ok_or_else(|| Error::invalid("receipt: it is for a search, not a report"))?;
        let in_request = |error: Error| error.within("receipt.request");
        let request = ReportRequest::parse(kind, self.request.as_bytes()).map_err(in_request)?;
        let mut report = request.recorded_report().map_err(in_request)?;
        self.keep_meaning_of(&mut report.within);
        if let Subject::Terms(terms) = &mut report.subject {
            self.keep_meaning_of(&mut terms.filter);
        }
        Ok((request, Report { snapshot: Some(self.snapshot), ..report }))
    }

    fn keep_meaning_of(&self, filter: &mut Option<Filter>) {
        if self.syntax != Some(SYNTAX_AS_WRITTEN) {
            filter.iter_mut().for_each(Filter::read_lookalikes_as_wildcards);
        }
    }

    /// Fails unless the receipt was issued under the rule of this collection. Two collections with
    /// the same writes have the same chain, whatever their rules.
    pub fn check_token_rule(&self, of_collection: TokenRule) -> Result<()> {
        let [own, other] = [self.token_rule(), of_collection.into()];
        let why =
            format!("receipt: it was issued under token rule {own}, but the collection has rule {other}");
        if own == other { Ok(()) } else { Err(Error::invalid(why)) }
    }

    pub fn is_for_findings(&self, findings: &Findings) -> bool {
        findings.digest().to_string() == self.digest
    }

    /// Whether the receipt was issued for exactly these hits, this count and these details.
    pub fn is_for<'a>(
        &self,
        hits: impl Iterator<Item = &'a RankKey>,
        count: Option<u64>,
        details: &Details,
    ) -> bool {
        details.digest_with(digest_of(hits)).to_string() == self.digest && count == self.count
    }

    pub fn is_for_answer(&self, answer: &Answer) -> bool {
        self.is_for(answer.hits.iter().map(|hit| &hit.key), answer.count, &answer.details)
    }

    fn message(&self) -> Digest {
        let sums = self.statistics.as_ref().map(|sums| {
            let numbers = [Some(sums.documents), Some(sums.tokens)].into_iter().chain(sums.holding.clone());
            let spelled = numbers.map(|number| number.map_or("null".to_owned(), |number| number.to_string()));
            spelled.collect::<Vec<_>>().join(" ")
        });
        let optional = |value: Option<String>| value.map(|value| format!("={value}")).unwrap_or_default();
        let fields: [&str; 14] = [
            "tideline receipt",
            &self.version.to_string(),
            &self.collection,
            &self.request,
            &self.snapshot.to_string(),
            &self.signed_chain(),
            &self.scoring.to_string(),
            &optional(sums),
            &self.hits.to_string(),
            &optional(self.count.map(|count| count.to_string())),
            &self.digest,
            &optional(self.asked_by.clone()),
            &self.asked_at,
            &self.signer,
        ];
        // These fields were added later. They come last, and only when present, so that older
        // signatures stay valid.
        let syntax = self.syntax.map(|syntax| format!("syntax={syntax}"));
        let root = self.scope_root.as_ref().map(|it| format!("scope_root={} {}", it.root, it.as_of));
        let hidden = self.hidden.as_ref().map(HiddenBody::signed_field);
        let kind = self.kind.map(|kind| format!("kind={}", kind.name()));
        let collections = self.signed_collections();
        Digest::of_fields(
            fields
                .into_iter()
                .chain(syntax.as_deref())
                .chain(kind.as_deref())
                .chain(hidden.as_deref())
                .chain(root.as_deref())
                .chain(collections.as_deref())
                .map(str::as_bytes),
        )
    }
}

/// The digest of a list of hits.
fn digest_of<'a>(hits: impl Iterator<Item = &'a RankKey>) -> Digest {
    Digest::of_each(hits, |RankKey { score, id }, bytes| {
        bytes.extend_from_slice(&score.bits().to_le_bytes());
        bytes.extend_from_slice(&(id.as_str().len() as u32).to_le_bytes());
        bytes.extend_from_slice(id.as_str().as_bytes());
    })
}

impl From<StatedStatistics> for StatisticsBody {
    fn from(StatedStatistics { documents, tokens, holding, .. }: StatedStatistics) -> Self {
        Self { documents, tokens, holding }
    }
}
