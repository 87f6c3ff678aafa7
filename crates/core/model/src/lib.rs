//! The types that all other crates share: documents, queries, filters, scores, the order of
//! results, and errors. Good places to start are [`Document`], [`Search`] and [`RankKey`].
//!
//! Nothing here does IO. Nodes store and exchange these types in their serde forms, so the
//! serialized names of fields and variants must not change; see `docs/explanation/formats.md`. The
//! JSON that clients see is defined separately, in `tideline-api`.

pub mod analyzer;
mod author;
mod counts;
mod date;
mod digest;
mod document;
mod erasure;
mod error;
mod excerpt;
mod excerpt_query;
mod expression;
mod facet;
mod filter;
mod from_version_7;
mod gist;
mod grant;
mod group_grants;
mod hand_over;
mod held;
mod hiding;
mod highlight;
mod ids;
mod kin;
mod last_version;
mod late;
mod like;
mod mail;
mod nesting;
pub mod objections;
mod passage;
mod past;
mod patch;
mod place;
mod protection;
mod qualifier;
mod query;
mod rank;
mod recent;
mod report;
mod revisions;
mod schema;
mod scope;
pub mod scope_chain;
pub mod score;
mod self_admission;
mod shard_query;
mod sort;
mod statistics;
mod steps;
mod superseded;
mod tally;
mod tie;
mod validate;
mod value;
mod vector_score;
mod version;
pub mod vocabulary;
mod wildcards;

pub use analyzer::TokenRule;
pub use author::Author;
pub use counts::{ByShortHash, Counts, CountsSummary, partition_point};
pub use date::Date;
pub use digest::Digest;
pub use document::{Change, Document, HistoryPage, PatchGroup, Presence, Write};
pub use erasure::Tracing;
pub use error::{Error, ErrorCode, Late, Result};
pub use excerpt::{Excerpt, Marks};
pub use excerpt_query::ExcerptQuery;
pub use expression::{Match, Pattern, Position, Sieve, Signature, Syntax, TokenTest, looks_like_expression};
pub use facet::{Bucket, Details, Facet, Period};
pub use filter::{Filter, Related, Similar, Written};
pub use from_version_7::DeletedQuery;
pub use gist::Gist;
pub use grant::{AccessFilter, AccessRole, Grant, ValidatedAccessFilter};
pub use group_grants::{GroupGrant, GroupGrants};
pub use held::{Held, Reserved, Room};
pub use hiding::{Hiding, LeftOut};
pub use highlight::{Highlighter, highlights, highlights_in_steps};
pub use ids::{CollectionId, CollectionUid, DocId, Lineage, NodeId, ShardId, Snapshot};
pub use kin::Kin;
pub use last_version::{EarlierVersion, KeptVersion, LastVersion, Past, Patches, Standing};
pub use late::{Dated, Lives, LivesQuery, Sent};
pub use like::Like;
pub use mail::{
    ADDITIONS, Clue, Envelope, MailId, MailMessage, MailObjection, MailSummary, PurgedMail, PurgedMailQuery,
    READING_GAP, Remainder, is_message_id, names_custodian,
};
pub use passage::{BestPassage, Passage};
pub use past::PastQuery;
pub use patch::{Edit, Operation, Patch, Salt};
pub use place::{HistoryTag, Place};
pub use protection::{Decision, Protections, Reach};
pub use qualifier::Qualifier;
pub use query::{
    Answer, CutoffChange, Hit, HitForm, Include, PatchByFilter, Profile, Query, QueryTerm, Ranking,
    RankingKind, Rrf, Search, TextQuery, Weights,
};
pub use rank::{RankKey, Score};
pub use recent::Recent;
pub use report::{
    Expandable, Expansion, FamilySet, Figures, GroupCounts, Partition, Report, ReportResult, SegmentFamilies,
    ShardTerms, Split, Subject, TermCounts, TermReport, TermShare, TermTable,
};
pub use revisions::{Revision, RevisionCollector, RevisionKind, RevisionQuery, Revisions};
pub use schema::{AttributeKind, Metric, Schema};
pub use scope::{ErasedScope, Scope, ScopeMember, Shared, Traces};
pub use self_admission::{SelfAdmission, SelfAdmissionQuery};
pub use shard_query::{Advisor, NoAdvice, ShardHits, ShardQuery};
pub use sort::{Sort, SortKey};
pub use statistics::{StatedStatistics, Statistics};
pub use steps::{Pacer, Steps, run_steps};
pub use superseded::Superseded;
pub use tally::{Matching, Tally, TallyColumn, TallyQuery, TallySelection, TallySource};
pub use tie::Tie;
pub use value::Value;
pub use version::{Version, VersionRange};
