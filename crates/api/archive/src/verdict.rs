//! The report of a successful verification, worded for a reader who is not an engineer.

use std::fmt::{self, Display, Formatter};

use tideline_api::{Findings, Receipt, Seal};
use tideline_model::RankKey;

/// The result of verifying a receipt against an archive.
pub struct Verdict {
    pub(crate) receipt: Receipt,
    pub(crate) seal: Seal,
    pub(crate) location: String,
    pub(crate) counts: DocumentCounts,
    pub(crate) outcome: VerifiedAnswer,
    pub(crate) keys: KeyTrust,
    /// Whether the receipt came with its hits, whose content was then compared with the archive.
    pub(crate) had_hits: bool,
    /// Whether the archive is an older one, with idempotency keys that no signature covers.
    pub(crate) has_unsigned_keys: bool,
}

/// What is known of the keys that signed the receipt and the archive.
#[derive(Clone, Copy)]
pub(crate) enum KeyTrust {
    Unchecked,
    Listed,
    /// Both are listed, but the archive's is no longer in use, and the list confirms what it sealed.
    RetiredSeal,
    /// Something rests on a retired key, and the list is from a version that could not confirm it.
    Unconfirmed,
    /// The list doesn't show whether the receipt's key had been retired by the receipt's snapshot.
    PerhapsRetired,
}

/// The answer that the receipt was issued for, as recomputed from the archive.
pub(crate) enum VerifiedAnswer {
    Hits(Vec<RankKey>),
    Findings(Findings),
}

impl KeyTrust {
    fn described(self) -> &'static str {
        match self {
            Self::Unchecked => {
                "That the two keys are the cluster's. Whoever makes up a key can make up a receipt and an archive
  that agree with each other."
            }
            Self::Listed => "Both keys are in the list of the cluster's keys that was supplied for this check.",
            Self::RetiredSeal => {
                "Both keys are in the list of the cluster's keys that was supplied for this check, but the archive's
  key is no longer in use. The list confirms that the cluster had these writes and settings."
            }
            Self::Unconfirmed => {
                "Both keys are in the list of the cluster's keys that was supplied for this check, but one is no
  longer in use. Whoever has it could have made up an old archive. A new list or backup rules that out."
            }
            Self::PerhapsRetired => {
                "Both keys are in the list of the cluster's keys that was supplied for this check, but the receipt's
  key may have been retired before this snapshot. A thief of that key could have made up who asked and when,
  and what rests on the receipt alone. A list that the key's own cluster gave out at the time can rule that out."
            }
        }
    }
}

impl Verdict {
    /// What the verdict depends on and could not check, as a sentence that continues "verified only if". It
    /// is `None` if the caller's list of keys vouches for both signatures.
    pub fn condition(&self) -> Option<&'static str> {
        match self.keys {
            KeyTrust::Listed | KeyTrust::RetiredSeal => None,
            KeyTrust::Unchecked => Some(
                "the signing keys are the cluster's, which was NOT CHECKED. Give its list of keys with --signers.",
            ),
            KeyTrust::Unconfirmed => {
                Some("a retired key was not stolen. The list of keys is too old to tell: ask for a new one.")
            }
            KeyTrust::PerhapsRetired => {
                Some("the receipt's key was still in use at its snapshot. This list of keys can't tell.")
            }
        }
    }

    fn headline(&self, f: &mut Formatter<'_>) -> fmt::Result {
        const PURGED: &str = "apart from documents that have since been purged (see 4).";
        match (self.condition(), self.counts.purged) {
            (None, 0) => {
                writeln!(f, "VERIFIED: this search, of these documents, has exactly the result below.")
            }
            (None, _) => writeln!(f, "VERIFIED, {PURGED}"),
            (Some(condition), 0) => writeln!(f, "VERIFIED ONLY IF {condition}"),
            (Some(condition), _) => {
                writeln!(f, "VERIFIED ONLY IF {condition}\nEven then, it is verified {PURGED}")
            }
        }
    }
}

impl Display for Verdict {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.headline(f)?;
        self.facts(f)?;
        self.findings(f)?;
        writeln!(f, "\nThe result")?;
        match &self.outcome {
            VerifiedAnswer::Hits(hits) => write_hits(f, hits)?,
            VerifiedAnswer::Findings(findings) => {
                findings.lines().iter().try_for_each(|line| writeln!(f, "  {}", line.escape_debug()))?;
            }
        }
        writeln!(f, "\nChecked by Tideline {}, with no access to the cluster.", env!("CARGO_PKG_VERSION"))
    }
}

fn write_hits(f: &mut Formatter<'_>, hits: &[RankKey]) -> fmt::Result {
    writeln!(f, "  {:>6}  {:<8}  {:<14}  document", "rank", "bits", "score")?;
    for (RankKey { score, id }, rank) in hits.iter().zip(1..) {
        writeln!(
            f,
            "  {rank:>6}  {:08x}  {:<14}  {}",
            score.bits(),
            score.value(),
            id.as_str().escape_debug()
        )?;
    }
    Ok(())
}

impl Verdict {
    fn facts(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { receipt, seal, .. } = self;
        let matches = receipt.count.map(|count| format!(", of {count} that match")).unwrap_or_default();
        let returned = match &self.outcome {
            VerifiedAnswer::Hits(hits) => format!("{} documents{matches}", hits.len()),
            VerifiedAnswer::Findings(Findings::Explain(_)) => {
                "how an expression is read, and its patterns' tokens".to_owned()
            }
            VerifiedAnswer::Findings(Findings::Terms(_)) => {
                "a term report. Counts are hits, with families, and unique".to_owned()
            }
        };
        let facts = [
            ("Collection", receipt.collection.as_str()),
            ("Request", &receipt.request),
            ("Asked by", receipt.asked_by.as_deref().unwrap_or("(the cluster had no API keys)")),
            ("Asked at", &receipt.asked_at),
            ("Returned", &returned),
            ("Result's digest", &receipt.digest),
            ("Snapshot", &receipt.snapshot.to_string()),
            ("Its hash chain", &receipt.chain),
            ("Receipt's key", &receipt.signer),
            ("Archive", &format!("{}, sealed at {}", self.location, seal.sealed_at)),
            ("Archive's key", &seal.signer),
        ];
        writeln!(f, "\nThe search")?;
        facts.iter().try_for_each(|(name, value)| writeln!(f, "  {name:<16} {value}"))
    }

    fn findings(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let DocumentCounts { present, purged, purged_elsewhere } = self.counts;
        let scoring = self.receipt.scoring;
        let same = match self.outcome {
            VerifiedAnswer::Hits(_) => "documents, in the same order, with the same scores",
            VerifiedAnswer::Findings(_) => "figures",
        };
        writeln!(
            f,
            "
What was checked
  1. The receipt is unaltered since it was signed with the receipt's key.
  2. Every write in the archive was hashed again. Up to the snapshot they give the hash chain in the
     receipt, so no document was changed, added or left out after the search.
  3. The search was done again over each of {present} documents in turn, with no index, by version {scoring} of
     the scoring rules. It gave the same {same}."
        )?;
        if purged > 0 {
            writeln!(
                f,
                "  4. The snapshot had {purged} more, whose content was later purged, as the archive records. None is in
     the result. That they did not belong in it, and what they added to the word counts behind any
     text scores, rests on the receipt alone."
            )?;
        }
        if self.had_hits {
            writeln!(
                f,
                "  The text, attributes, vectors and highlights that were saved with the hits are the archive's."
            )?;
        }
        let keys = self.keys.described();
        writeln!(
            f,
            "\nWhat is taken on trust\n  {keys}\n  Who asked and when is the word of the holder of the receipt's key."
        )?;
        if self.has_unsigned_keys {
            writeln!(
                f,
                "  The archive is of an older kind, whose idempotency keys are not signed. No search depends on them."
            )?;
        }
        if purged_elsewhere > 0 {
            writeln!(
                f,
                "  The snapshot had {purged_elsewhere} documents that were later purged, and that the archive places outside the
  search's scope. Their content is gone, so where they were is the archive's word."
            )?;
        }
        Ok(())
    }
}

/// How many of a snapshot's documents are present in the archive, and how many have been purged.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct DocumentCounts {
    pub present: u64,
    pub purged: u64,
    /// Documents that were purged from outside the search's scope.
    pub purged_elsewhere: u64,
}
