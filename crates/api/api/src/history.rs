//! The JSON of a collection's history, as backups read it and restores send it.
//! Archives store these same shapes, so they must stay readable for ever.

use std::collections::BTreeMap;

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};
use tideline_model::scope_chain::ScopeChains;
use tideline_model::{
    AccessFilter, Change, Digest, DocId, Document, ErasedScope, Error, Filter, PatchGroup, Result, Salt,
    Schema, Snapshot, Syntax, Traces, Write,
};
use tideline_signature::{PublicKey, SecretKey};
use utoipa::ToSchema;

use crate::json::object;
use crate::{
    ArchivedPatches, Attribute, AuthorBody, CollectionSettings, DocumentBody, FilterBody, KeyEndBody,
    SealedKeyEnds, Vector,
};

/// A range of snapshots, including both ends.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SnapshotRange {
    #[schema(value_type = u64)]
    pub first: Snapshot,
    /// The last snapshot of the range. It is `null` if one of the documents still exists, in which
    /// case the range ends just before the purge.
    #[schema(value_type = Option<u64>)]
    pub last: Option<Snapshot>,
}

impl From<(Snapshot, Option<Snapshot>)> for SnapshotRange {
    /// Takes the first snapshot, and the first one after the range.
    fn from((first, end): (Snapshot, Option<Snapshot>)) -> Self {
        Self { first, last: end.map(|end| Snapshot(end.0.saturating_sub(1))) }
    }
}

/// Asks which of some documents have been deleted or replaced since a snapshot.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct VersionsRequest {
    #[schema(value_type = Vec<String>, max_items = 1000)]
    pub ids: Vec<DocId>,
    #[schema(value_type = u64)]
    pub since: Snapshot,
    /// Also asks whether a document that passed this filter has ever been deleted. It may test only attributes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deleted: Option<FilterBody>,
}
object!(VersionsRequest);

impl VersionsRequest {
    pub const MAX_IDS: usize = 1000;

    /// The filter in `deleted`, validated.
    pub fn sought(&self, schema: &Schema) -> Result<Option<Filter>> {
        let Some(body) = self.deleted.clone() else { return Ok(None) };
        let filter = AccessFilter::new(body.into_filter("deleted", Syntax::Tideline)?)
            .map_err(|_| Error::invalid("deleted: must test only attributes, and not be nested so deeply"))?;
        schema.validate_filter(filter.filter().clone()).map(Some)
    }
}

/// When documents were deleted or replaced.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct VersionsResponse {
    /// The newest snapshot that was taken into account.
    #[schema(value_type = u64)]
    pub snapshot: Snapshot,
    /// For each such document, the snapshots that show each of its versions, from the one at `since` on.
    #[schema(value_type = BTreeMap<String, Vec<SnapshotRange>>)]
    pub versions: BTreeMap<DocId, Vec<SnapshotRange>>,
    /// Whether a document that passed the request's `deleted` has been deleted. For a key with a filter or scopes it
    /// is also true, whatever was asked, once any deleted document has been shown to the key and then hidden.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deleted: Option<bool>,
}

/// A node's signed statement of a collection's settings and hash chain at one moment. An archive's
/// manifest holds one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct Seal {
    /// It is 2, or absent in the seals of 0.6.0 and earlier.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub version: Option<u32>,
    pub collection: String,
    pub settings: CollectionSettings,
    #[schema(value_type = u64)]
    pub created: Snapshot,
    #[schema(value_type = u64)]
    pub last_write: Snapshot,
    /// The cluster's newest snapshot when the seal was made.
    #[schema(value_type = u64)]
    pub through: Snapshot,
    /// The first and last of each range of snapshots whose writes the collection lacks, because it
    /// was dropped and then made again or restored.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<Vec<u64>>)]
    pub lost: Vec<(Snapshot, Snapshot)>,
    /// Up to this number the history was restored from a seal without a version, which may not have listed all
    /// that was lost.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub vague_through: Option<Snapshot>,
    /// Whether the collection splits by itself. It is left out unless the request has the header `Prefer: sizing`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub automatic: bool,
    /// The first snapshot that has each attribute, of those that were added under cluster version 8 or later.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, u64>)]
    pub added_at: BTreeMap<String, Snapshot>,
    /// From this snapshot up to `through`, the cluster dropped, restored, closed and opened no collection.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub names_changed_at: Option<Snapshot>,
    /// For the collections before and after it by name: how many bytes the names begin with alike, and the position that created
    /// it. A second site thus knows whether it has all that fit a pattern. Only a key for all collections gets them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<Vec<u64>>)]
    pub neighbours: Vec<(usize, Snapshot)>,
    /// The numbers by which a node knows the embedding model that the vectors came from.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub model_sketch: Vec<u32>,
    /// The hash chain of all the collection's writes.
    pub chain: String,
    pub holds: Vec<String>,
    /// The scope of each of those holds that covers only one.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub hold_scopes: BTreeMap<String, Attribute>,
    /// Every public key whose receipts are valid for this collection.
    pub signers: Vec<String>,
    /// When the seal was made, in RFC 3339.
    pub sealed_at: String,
    pub signer: String,
    pub signature: String,
    /// How far each of `signers` may have signed for the collection.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ends: Option<BTreeMap<String, KeyEndBody>>,
    /// The digest of the list of an archive's files, once they have been written.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub files: Option<String>,
    /// The digest of `scope_chains`, if the collection has a secret.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scopes: Option<String>,
    /// That secret and its scopes' hash chains, if any, in base64. The signature stays valid without this, but a
    /// restore needs it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scope_chains: Option<String>,
    /// What a seal without a version has in place of `ends`, with a signature of its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key_ends: Option<SealedKeyEnds>,
    /// In a seal of 0.6.0, the signature over `shards`, `replicas` and `key_ends`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cover: Option<String>,
}
object!(Seal);

/// A request to sign a seal again, together with the files that a backup has written for it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct SealFiles {
    pub seal: Seal,
    /// The digest of the list of files.
    pub files: String,
}
object!(SealFiles);

/// One write, with its documents as they are stored. Under `cosine`, their vectors are already
/// scaled.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", default, deny_unknown_fields)]
pub struct ArchivedWrite {
    #[schema(value_type = u64)]
    pub number: Snapshot,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub author: Option<AuthorBody>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub upsert: Vec<DocumentBody>,
    /// The salt of each upsert, in base64. Writes from before release 0.9.0 have none.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub salts: Vec<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub delete: Vec<DocId>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub purge: Vec<DocId>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub erased: Vec<Erased>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub patch: Vec<ArchivedPatches>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub erased_patch: Vec<Erased>,
}
object!(ArchivedWrite);

/// What remains of an upsert or a patch that a later write purged.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct Erased {
    #[schema(value_type = String)]
    pub id: DocId,
    /// The digest of the content that was erased.
    pub content: String,
    /// For an upsert, a list with its value of `cluster_by`, or an empty list if it had none. The
    /// field is left out if that value was not recorded.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(max_items = 1)]
    pub scopes: Option<Vec<Attribute>>,
    /// What it added to its scope's hash chains, in base64. It is left out if the collection had none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub traces: Option<String>,
}
object!(Erased);

impl Erased {
    fn new(id: DocId, content: Digest, scope: ErasedScope, traces: &Traces) -> Self {
        let scopes = match scope {
            ErasedScope::Unknown => None,
            ErasedScope::Known(value) => Some(value.into_iter().map(Attribute::from).collect()),
        };
        let traces = (!traces.is_empty()).then(|| BASE64_STANDARD.encode(traces.as_bytes()));
        Self { id, content: content.to_string(), scopes, traces }
    }

    fn traces(&self) -> Result<Traces> {
        let bytes = BASE64_STANDARD.decode(self.traces.as_deref().unwrap_or_default());
        Ok(bytes.map_err(|_| Error::invalid("traces: must be base64"))?.into())
    }

    fn into_upsert(self) -> Result<Change> {
        let traces = self.traces()?;
        let scope = match self.scopes {
            None => ErasedScope::Unknown,
            Some(mut values) if values.len() <= 1 => ErasedScope::Known(values.pop().map(Into::into)),
            Some(_) => return Err(Error::invalid("scopes: a version is in one scope at most")),
        };
        Ok(Change::Erased { id: self.id, content: self.content.parse()?, scope, traces })
    }
}

/// One page of a collection's writes, oldest first.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct HistoryBody {
    pub writes: Vec<ArchivedWrite>,
    /// The page is complete up to this snapshot. Pass it as `after` to get the next page.
    #[schema(value_type = u64)]
    pub through: Snapshot,
    /// If this is present, the page holds only a piece of the next write after `through`, up to this id. Pass it
    /// as `after_id` to get the next piece.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub through_id: Option<DocId>,
    /// The numbers of earlier writes whose content was erased by the purges on this page. Any copy
    /// of those writes is out of date.
    #[schema(value_type = Vec<u64>)]
    pub purged: Vec<Snapshot>,
}

impl HistoryBody {
    /// With this value in the header `Prefer`, a client says that it can put the pieces of a write together.
    pub const IN_PIECES: &str = "pieces";

    /// Adds the page that follows this one, which must end in the middle of a write.
    pub fn add_piece(&mut self, next: Self) {
        for piece in next.writes {
            let Some(write) = self.writes.last_mut().filter(|write| write.number == piece.number) else {
                self.writes.push(piece);
                continue;
            };
            let ArchivedWrite {
                number: _,
                author: _,
                upsert,
                salts,
                delete,
                purge,
                erased,
                patch,
                erased_patch,
            } = piece;
            write.upsert.extend(upsert);
            write.salts.extend(salts);
            write.delete.extend(delete);
            write.purge.extend(purge);
            write.erased.extend(erased);
            write.patch.extend(patch);
            write.erased_patch.extend(erased_patch);
        }
        self.purged.extend(next.purged);
        (self.through, self.through_id) = (next.through, next.through_id);
    }
}

/// One page of the idempotency keys that a collection's writes of the last day had.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct IdempotencyKeys {
    /// The numbers with which the keys may have been hashed.
    pub salts: Vec<u64>,
    /// The keys in the order of their hashes. There are none after the last page.
    pub keys: Vec<ArchivedKey>,
}
object!(IdempotencyKeys);

/// What is needed to recognise a write that is sent again.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct ArchivedKey {
    /// The key's hash. Pass a page's last as `after` to get the next page.
    pub hash: String,
    /// A digest of the write.
    pub digest: String,
    #[schema(value_type = u64)]
    pub number: Snapshot,
    /// When the key may be forgotten, in seconds since 1970.
    pub ends_at: u64,
    /// The first 16 digits of the collection's hash chain after the write. It is absent if the key was
    /// used before cluster version 5.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub chain: Option<String>,
    /// The answer of a load, in base64. It can be read only together with that load's request.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub answer: Option<String>,
}
object!(ArchivedKey);

impl ArchivedKey {
    pub const CHAIN_DIGITS: usize = 16;
    /// The `digest` of a key whose write a restored history may or may not hold. No write has this digest,
    /// so each with that key is refused.
    pub const IN_DOUBT: &str = "ffffffffffffffffffffffffffffffff";
}

/// A request to create a collection that will be filled from an archive.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct BeginRestore {
    pub seal: Seal,
    /// The number of shards. By default it is the seal's, and a collection that was `automatic` stays so.
    pub shards: Option<u32>,
    /// It has the same default as for a new collection.
    pub replicas: Option<u32>,
}
object!(BeginRestore);

/// The next writes of an archive that is being restored.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct RestoreRequest {
    pub writes: Vec<ArchivedWrite>,
    /// The hash chain after the last of these writes.
    pub chain: String,
}
object!(RestoreRequest);

impl Seal {
    /// From this version on, one signature covers all of a seal, and through `files` all of its archive.
    pub const VERSION: u32 = 2;
    /// The value of the header `Prefer` by which a reader says that it knows the field `automatic`.
    pub const WITH_SIZING: &str = "sizing";

    pub fn signed(mut self, key: &SecretKey) -> Self {
        self.signer = key.public().to_string();
        self.signature = key.sign(self.message());
        self
    }

    /// Verifies the signature, and returns the key that made it.
    pub fn check(&self) -> Result<PublicKey> {
        let has_foreign_fields = match self.version {
            None => {
                !self.hold_scopes.is_empty()
                    || self.ends.is_some()
                    || self.scopes.is_some()
                    || self.files.is_some()
                    || self.vague_through.is_some()
                    || self.automatic
                    || !self.added_at.is_empty()
                    || self.names_changed_at.is_some()
                    || !self.neighbours.is_empty()
                    || !self.model_sketch.is_empty()
            }
            Some(Self::VERSION) => self.key_ends.is_some() || self.cover.is_some(),
            Some(_) => return Err(Error::invalid("seal: it is from a later version of Tideline")),
        };
        if has_foreign_fields {
            return Err(Error::invalid("seal: it has been altered, for it has a field of another version"));
        }
        let signer = tideline_signature::check(self.message(), &self.signer, &self.signature);
        let signer = signer.map_err(|error| error.within("seal"))?;
        self.key_ends.iter().try_for_each(SealedKeyEnds::check)?;
        self.scope_chains.iter().try_for_each(|_| self.check_scope_chains())?;
        Ok(signer)
    }

    pub fn with_scope_chains(self, chains: Option<&ScopeChains>) -> Self {
        let scope_chains = chains.map(|chains| BASE64_STANDARD.encode(chains.to_bytes()));
        Self {
            scopes: scope_chains.as_ref().map(|text| Digest::of(text.as_bytes()).to_string()),
            scope_chains,
            ..self
        }
    }

    /// Decodes `scope_chains`. It fails if the seal signs some, and doesn't hold them.
    pub fn decode_scope_chains(&self) -> Result<Option<ScopeChains>> {
        self.check_scope_chains()?;
        let decode =
            |text: &String| ScopeChains::from_bytes(&BASE64_STANDARD.decode(text).unwrap_or_default());
        self.scope_chains.as_ref().map(decode).transpose()
    }

    fn check_scope_chains(&self) -> Result<()> {
        let digest = self.scope_chains.as_ref().map(|text| Digest::of(text.as_bytes()).to_string());
        let unsigned = || Error::invalid("seal: its scope_chains are missing, or not those that it signs");
        (digest == self.scopes).then_some(()).ok_or_else(unsigned)
    }

    /// How far each key may have signed, if the seal says so. `key_ends` that were made for another seal
    /// don't count.
    pub fn ends_of_keys(&self) -> Option<&BTreeMap<String, KeyEndBody>> {
        let is_own = |it: &&SealedKeyEnds| it.seal == self.signature && it.signer == self.signer;
        self.ends.as_ref().or_else(|| Some(&self.key_ends.as_ref().filter(is_own)?.ends))
    }

    /// The digest that is signed.
    fn message(&self) -> Digest {
        let Some(version) = self.version else { return self.first_message() };
        let values = (version, self.settings.shards, self.settings.replicas, &self.ends, &self.files);
        let mut values = serde_json::to_vec(&values).expect("plain data");
        values.extend(self.scopes.iter().flat_map(|digest| format!("scopes={digest}").into_bytes()));
        values
            .extend(self.vague_through.iter().flat_map(|last| format!("vague_through={last}").into_bytes()));
        if self.automatic {
            values.extend(b"automatic");
        }
        if !self.hold_scopes.is_empty() {
            values.extend(serde_json::to_vec(&self.hold_scopes).expect("plain data"));
        }
        if !self.added_at.is_empty() || self.names_changed_at.is_some() {
            values.extend(serde_json::to_vec(&(&self.added_at, self.names_changed_at)).expect("plain data"));
        }
        if !self.neighbours.is_empty() {
            values.extend(serde_json::to_vec(&("neighbours", &self.neighbours)).expect("plain data"));
        }
        if !self.model_sketch.is_empty() {
            values.extend(serde_json::to_vec(&self.model_sketch).expect("plain data"));
        }
        Digest::of_fields([&b"tideline whole seal"[..], &self.first_message().0, &values])
    }

    /// The digest of the fields that a seal without a version signs.
    fn first_message(&self) -> Digest {
        let CollectionSettings { dimensions, metric, attributes, cluster_by, model, token_rule, .. } =
            &self.settings;
        let Self {
            collection, created, last_write, through, chain, holds, signers, sealed_at, signer, ..
        } = self;
        let schema = (dimensions, metric, attributes, cluster_by);
        let values =
            (collection, schema, created, last_write, through, chain, holds, signers, sealed_at, signer);
        let values = match self.lost.is_empty() {
            true => serde_json::to_vec(&values),
            false => serde_json::to_vec(&(values, &self.lost)),
        };
        let mut values = values.expect("plain data");
        // The rule follows the JSON, where no other value can end up. As a field it could pass for a model.
        values.extend(
            token_rule.iter().flat_map(|&rule| format!("token_rule={}", u32::from(rule)).into_bytes()),
        );
        // The model is a separate, optional field, so that seals without one have the same digest
        // as before models existed.
        Digest::of_fields(
            [&b"tideline seal"[..], &values].into_iter().chain(model.as_deref().map(str::as_bytes)),
        )
    }
}

impl From<(Snapshot, Write)> for ArchivedWrite {
    fn from((number, mut write): (Snapshot, Write)) -> Self {
        let mut archived = Self { number, author: write.author.take().map(Into::into), ..Self::default() };
        archived.patch =
            PatchGroup::extract(&mut write.changes).into_iter().map(ArchivedPatches::new).collect();
        for change in write.changes {
            match change {
                Change::Upsert(document) => {
                    archived.salts.extend(document.salt.map(|salt| BASE64_STANDARD.encode(salt.0)));
                    archived.upsert.push(DocumentBody::new(document, Vector::Packed));
                }
                Change::Delete(id) => archived.delete.push(id),
                Change::Purge(id) => archived.purge.push(id),
                Change::Erased { id, content, scope, traces } => {
                    archived.erased.push(Erased::new(id, content, scope, &traces))
                }
                Change::Patch(_) => unreachable!("the patches were taken out"),
                Change::ErasedPatch { id, content, traces } => {
                    archived.erased_patch.push(Erased::new(id, content, ErasedScope::Unknown, &traces))
                }
            }
        }
        archived
    }
}

impl ArchivedWrite {
    pub fn into_parts(self) -> Result<(Snapshot, Write)> {
        let read = |salt: &String| Some(Salt(BASE64_STANDARD.decode(salt).ok()?.try_into().ok()?));
        let salts = self.salts.iter().map(read).collect::<Option<Vec<_>>>();
        let salts = salts.filter(|salts| salts.is_empty() || salts.len() == self.upsert.len());
        let mut salts = salts
            .ok_or_else(|| Error::invalid("salts: must be 16 bytes for each upsert, in base64"))?
            .into_iter();
        let upsert = |body: DocumentBody| Change::Upsert(Document { salt: salts.next(), ..body.into() });
        let mut changes: Vec<Change> = self.upsert.into_iter().map(upsert).collect();
        changes.extend(self.delete.into_iter().map(Change::Delete));
        changes.extend(self.purge.into_iter().map(Change::Purge));
        for erased in self.erased {
            changes.push(erased.into_upsert()?);
        }
        for alike in self.patch {
            changes.extend(alike.into_group()?.into_changes());
        }
        for erased in self.erased_patch {
            let (content, traces) = (erased.content.parse()?, erased.traces()?);
            changes.push(Change::ErasedPatch { id: erased.id, content, traces });
        }
        let author = self.author.map(AuthorBody::into_author).transpose()?;
        Ok((self.number, Write { changes, author }))
    }
}
