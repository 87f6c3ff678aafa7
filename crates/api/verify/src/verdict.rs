//! The report of a successful verification, worded for a reader who is not an engineer.

use std::collections::BTreeSet;
use std::fmt::{self, Display, Formatter};

use tideline_api::{Findings, Receipt};
use tideline_model::{DocId, RankKey};

use crate::passes::DocumentCounts;
use crate::trust::KeyTrust;

pub(crate) const KEYS_UNCHECKED: &str =
    "the signing keys are the cluster's, which was NOT CHECKED. Give its list of keys with --signers.";

/// The error for a receipt that could be neither confirmed nor refuted. The text says why.
#[derive(Debug)]
pub struct Undecided(pub String);

impl Display for Undecided {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "undecided: {}", self.0)
    }
}

impl std::error::Error for Undecided {}

/// The result of verifying a receipt against an archive or a package.
pub struct Verdict {
    pub(crate) receipt: Receipt,
    pub(crate) evidence: Evidence,
    pub(crate) location: String,
    pub(crate) counts: DocumentCounts,
    pub(crate) outcome: VerifiedAnswer,
    pub(crate) keys: KeyTrust,
}

/// What a receipt was checked against.
pub(crate) enum Evidence {
    Archive {
        sealed_at: String,
        signer: String,
        /// Whether the receipt came with its hits, whose content was then compared with the archive.
        had_hits: bool,
        /// Whether the archive is an older one, with idempotency keys that no signature covers.
        has_unsigned_keys: bool,
    },
    Package {
        withheld_hits: BTreeSet<DocId>,
        /// The figures that the disclosed documents give by themselves, if those differ from the receipt's.
        own_figures: Vec<String>,
    },
}

/// The answer that the receipt was issued for, as it was recomputed.
pub(crate) enum VerifiedAnswer {
    Hits(Vec<RankKey>),
    Findings(Findings),
}

impl Verdict {
    /// What the verdict depends on and could not check, as a sentence that continues "verified only if". It
    /// is `None` if the caller's list of keys vouches for both signatures.
    pub fn condition(&self) -> Option<&'static str> {
        match self.keys {
            KeyTrust::Listed | KeyTrust::RetiredSeal => None,
            KeyTrust::Unchecked => Some(KEYS_UNCHECKED),
            KeyTrust::Unconfirmed if matches!(self.evidence, Evidence::Package { .. }) => Some(
                "a retired key was not stolen. No key in use has signed this package: ask for a new one.",
            ),
            KeyTrust::Unconfirmed => {
                Some("a retired key was not stolen. The list of keys is too old to tell: ask for a new one.")
            }
            KeyTrust::PerhapsRetired => {
                Some("the receipt's key was still in use at its snapshot. This list of keys can't tell.")
            }
        }
    }

    /// If a package withholds some of the snapshot's documents, this says so, in words that continue "verified".
    pub fn reservation(&self) -> Option<String> {
        let DocumentCounts { present, missing, .. } = self.counts;
        (missing > 0 && matches!(self.evidence, Evidence::Package { .. })).then(|| {
            format!(
                "OVER {present} DISCLOSED DOCUMENTS, with {missing} withheld. What those did to the result, and to the \
                 statistics behind its scores, rests on the receipt."
            )
        })
    }

    fn headline(&self, f: &mut Formatter<'_>) -> fmt::Result {
        if let Some(reservation) = self.reservation() {
            let condition =
                self.condition().map(|it| format!("VERIFIED ONLY IF {it}\nEven then, it is only "));
            return writeln!(f, "{}VERIFIED {reservation}", condition.unwrap_or_default());
        }
        const PURGED: &str = "apart from documents that have since been purged (see 4).";
        match (self.condition(), self.counts.missing) {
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
        let withheld_hits = match &self.evidence {
            &Evidence::Archive { had_hits, has_unsigned_keys, .. } => {
                self.findings_in_archive(f, had_hits, has_unsigned_keys)?;
                &BTreeSet::new()
            }
            Evidence::Package { withheld_hits, own_figures } => {
                self.findings_in_package(f, own_figures)?;
                withheld_hits
            }
        };
        writeln!(f, "\nThe result")?;
        match &self.outcome {
            VerifiedAnswer::Hits(hits) => write_hits(f, hits, withheld_hits, self.receipt.is_of_several())?,
            VerifiedAnswer::Findings(findings) => {
                findings.lines().iter().try_for_each(|line| writeln!(f, "  {}", line.escape_debug()))?;
            }
        }
        writeln!(f, "\nChecked by Tideline {}, with no access to the cluster.", env!("CARGO_PKG_VERSION"))
    }
}

fn write_hits(
    f: &mut Formatter<'_>,
    hits: &[RankKey],
    withheld: &BTreeSet<DocId>,
    are_joined: bool,
) -> fmt::Result {
    writeln!(f, "  {:>6}  {:<8}  {:<14}  document", "rank", "bits", "score")?;
    for (RankKey { score, id }, rank) in hits.iter().zip(1..) {
        let (collection, own) = id.unjoined();
        let shown = if are_joined { format!("{collection}/{own}") } else { id.to_string() };
        writeln!(
            f,
            "  {rank:>6}  {:08x}  {:<14}  {}{}",
            score.bits(),
            score.value(),
            shown.escape_debug(),
            if withheld.contains(id) { "  (withheld: not checked)" } else { "" }
        )?;
    }
    Ok(())
}

impl Verdict {
    fn facts(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let receipt = &self.receipt;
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
        let (mut names, mut chains) = (receipt.collection.clone(), receipt.chain.clone());
        if receipt.is_of_several() {
            (names, chains) = (receipt.collections.join(", "), receipt.chains.join(", "));
        }
        if !receipt.left_out.is_empty() {
            names += &format!(". NOT SEARCHED, because they were closed: {}", receipt.left_out.join(", "));
        }
        let facts = [
            ("Collection", names.as_str()),
            ("Request", &receipt.request),
            ("Asked by", receipt.asked_by.as_deref().unwrap_or("(the cluster had no API keys)")),
            ("Asked at", &receipt.asked_at),
            ("Returned", &returned),
            ("Result's digest", &receipt.digest),
            ("Snapshot", &receipt.snapshot.to_string()),
        ];
        let key = ("Receipt's key", receipt.signer.clone());
        let more = match &self.evidence {
            Evidence::Archive { sealed_at, signer, .. } => vec![
                ("Its hash chain", chains),
                key,
                ("Archive", format!("{}, sealed at {sealed_at}", self.location)),
                ("Archive's key", signer.clone()),
            ],
            Evidence::Package { .. } => {
                let root = receipt.scope_root.iter().map(|it| ("Its scope's root", it.root.clone()));
                root.chain([key, ("Package", self.location.clone())]).collect()
            }
        };
        let mut facts = facts.into_iter().chain(more.iter().map(|(name, value)| (*name, value.as_str())));
        writeln!(f, "\nThe search")?;
        facts.try_for_each(|(name, value)| writeln!(f, "  {name:<16} {value}"))
    }

    fn sameness(&self) -> &'static str {
        match self.outcome {
            VerifiedAnswer::Hits(_) => "documents, in the same order, with the same scores",
            VerifiedAnswer::Findings(_) => "figures",
        }
    }

    fn findings_in_package(&self, f: &mut Formatter<'_>, own_figures: &[String]) -> fmt::Result {
        let DocumentCounts { present, missing, missing_hits, .. } = self.counts;
        let (scoring, same) = (self.receipt.scoring, self.sameness());
        let proviso = if missing > 0 { ", apart from 4" } else { "" };
        writeln!(
            f,
            "
What was checked
  1. The receipt is unaltered since it was signed with the receipt's key.
  2. Everything in the package was hashed again. That gives the root of the scope's hash chains in the
     receipt, so no document of the scope was changed, added or left out after the search.
  3. The search was done again over each of {present} documents in turn, with no index, by version {scoring} of
     the scoring rules. It gave the same {same}{proviso}."
        )?;
        if missing > 0 {
            writeln!(
                f,
                "  4. The scope had {missing} more, which are withheld or were purged. The package has only their digests.
     Hits among them: {missing_hits}. Their scores, that no others belong in the result, and what they added to
     any counts and to the statistics behind text scores, rest on the receipt alone."
            )?;
        }
        if !own_figures.is_empty() {
            writeln!(f, "\nWhat the disclosed documents give by themselves")?;
            own_figures.iter().try_for_each(|line| writeln!(f, "  {}", line.escape_debug()))?;
        }
        self.trust(f, self.keys.described_for_package())?;
        if let Some(hidden) = &self.receipt.hidden {
            writeln!(
                f,
                "  That no disclosed document had been hidden from whoever asked by snapshot {}.",
                hidden.as_of
            )?;
        }
        writeln!(f, "  That whatever is withheld was rightly withheld.")
    }

    fn trust(&self, f: &mut Formatter<'_>, keys: &str) -> fmt::Result {
        writeln!(
            f,
            "\nWhat is taken on trust\n  {keys}\n  Who asked and when is the word of the holder of the receipt's key."
        )
    }

    fn findings_in_archive(
        &self,
        f: &mut Formatter<'_>,
        had_hits: bool,
        has_unsigned_keys: bool,
    ) -> fmt::Result {
        let DocumentCounts { present, missing: purged, missing_elsewhere: purged_elsewhere, .. } =
            self.counts;
        let (scoring, same) = (self.receipt.scoring, self.sameness());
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
        if had_hits {
            writeln!(
                f,
                "  The text, attributes, vectors and highlights that were saved with the hits are the archive's."
            )?;
        }
        self.trust(f, self.keys.described())?;
        if has_unsigned_keys {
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
