//! Checks an export against the signed list that came with it.

use std::fmt::{self, Display, Formatter};

use anyhow::{Context, Result, bail, ensure};
use tideline_api::{ProducedDocument, ProductionPage, SignerList};
use tideline_model::scope_chain::sha256;
use tideline_model::{Digest, RankKey, Search};

use crate::verdict::{Verdict, VerifiedAnswer};

/// A signed list whose pages are all there, in order and unaltered.
pub struct Production {
    pages: Vec<ProductionPage>,
    /// What the verdict depends on and could not check, as a sentence that continues "verified only if".
    pub condition: Option<&'static str>,
}

impl Production {
    pub fn read(json: &[u8], trusted: Option<&SignerList>) -> Result<Self> {
        let pages: Vec<ProductionPage> =
            serde_json::Deserializer::from_slice(json).into_iter().collect::<Result<_, _>>()?;
        let (first, mut previous) = (pages.first().context("the list is empty")?, None);
        let mut condition = trusted.is_none().then_some(crate::verdict::KEYS_UNCHECKED);
        for (page, number) in pages.iter().zip(1..) {
            page.check().with_context(|| format!("page {number} of the list"))?;
            let is_of_first = (&page.collection, page.snapshot, &page.scope)
                == (&first.collection, first.snapshot, &first.scope);
            ensure!(
                is_of_first && page.previous.as_ref() == previous,
                "page {number} of the list doesn't follow the one before"
            );
            ensure!(
                page.file.is_some() == (number == pages.len()),
                "the list doesn't end with its last page"
            );
            previous = Some(&page.signature);
            if trusted
                .map(|list| list.check_production(page))
                .transpose()?
                .is_some_and(|signer| signer.retired)
            {
                condition =
                    Some("a retired key was not stolen. A new export of the same snapshot rules that out.");
            }
        }
        Ok(Self { pages, condition })
    }

    pub fn documents(&self) -> impl Iterator<Item = &ProducedDocument> {
        self.pages.iter().flat_map(|page| &page.documents)
    }

    /// Fails unless `text` is the one that the list has for the document.
    pub fn check_text(listed: &ProducedDocument, text: Option<&str>) -> Result<()> {
        let digest = (text.is_some() || listed.text.is_some())
            .then(|| sha256([text.unwrap_or_default().as_bytes()]).to_string());
        ensure!(
            digest == listed.text,
            "the text of {:?} is not the one in the signed list",
            listed.id.as_str()
        );
        Ok(())
    }

    pub fn check_file(&self, sha256: Digest) -> Result<()> {
        let signed = self.pages.last().and_then(|page| page.file.clone());
        ensure!(signed == Some(sha256.to_string()), "the file has been changed since the list was signed");
        Ok(())
    }

    /// Fails unless the documents are the hits of one of the verified searches, from its first page on. Returns a
    /// sentence that says so. A node signs a list of any documents, so only this shows that none was left out.
    pub fn check_hits(&self, verdicts: &[&Verdict]) -> Result<String> {
        let ProductionPage { collection, snapshot, .. } = &self.pages[0];
        let is_ours =
            |it: &&&Verdict| it.receipt.collection == *collection && it.receipt.snapshot == *snapshot;
        let pages =
            Vec::from_iter(verdicts.iter().filter(is_ours).filter_map(|verdict| HitPage::of(verdict)));
        let mut longest = (0, None);
        for first in pages.iter().filter(|page| page.search.after.is_none()) {
            let all = std::iter::successors(Some(first), |page| pages.iter().find(|next| next.follows(page)));
            let hits = Vec::from_iter(all.take(pages.len()).flat_map(|page| page.hits).map(|hit| &hit.id));
            let same = self.documents().zip(&hits).take_while(|(listed, hit)| listed.id == ***hit).count();
            if same == hits.len() && same == self.documents().count() {
                let receipt = &first.verdict.receipt;
                let matches = receipt.count.map_or("an unknown number".to_owned(), |count| count.to_string());
                return Ok(format!(
                    "Its documents are the first {same} hits, of {matches} that match, of this search: {}",
                    receipt.request
                ));
            }
            longest = longest.max((same + 1, hits.get(same).copied()));
        }
        match longest {
            (0, _) => {
                bail!("no verified receipt is for the first page of a search at its snapshot, {snapshot}")
            }
            (row, Some(id)) => bail!("row {row} should be {:?}, by the receipts", id.as_str()),
            (row, None) => bail!("the verified receipts end before row {row}"),
        }
    }
}

/// One page of a search's verified hits.
struct HitPage<'a> {
    verdict: &'a Verdict,
    search: Search,
    hits: &'a [RankKey],
}

impl<'a> HitPage<'a> {
    fn of(verdict: &'a Verdict) -> Option<Self> {
        let VerifiedAnswer::Hits(hits) = &verdict.outcome else { return None };
        Some(Self { verdict, search: verdict.receipt.search().ok()?, hits })
    }

    /// Whether this is the same search, from the last hit of the `earlier` page on.
    fn follows(&self, earlier: &Self) -> bool {
        let [own, other] =
            [self, earlier].map(|Self { search: it, .. }| (&it.query, &it.filter, &it.scope, &it.collapse));
        earlier.hits.last().is_some_and(|last| self.search.after.as_ref() == Some(last)) && own == other
    }
}

/// The verdict, once the export has passed both checks.
impl Display for Production {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let (ProductionPage { collection, snapshot, scope, signed_at, .. }, count) =
            (&self.pages[0], self.documents().count());
        let what =
            if self.documents().any(|document| document.text.is_some()) { "ids and texts" } else { "ids" };
        match self.condition {
            Some(condition) => writeln!(f, "VERIFIED ONLY IF {condition}")?,
            None => {
                writeln!(f, "VERIFIED: the export has exactly the {count} documents of its signed list.")?
            }
        }
        let scope = scope
            .as_ref()
            .map(|scope| format!(", in the scope {}", serde_json::json!(scope)))
            .unwrap_or_default();
        writeln!(
            f,
            "
What was checked
  1. The list is whole, and unaltered since it was signed at {signed_at}.
  2. The export has the list's {count} {what}, in order. The signer read them at snapshot {snapshot} of
     {collection}{scope}.
  3. The export's file is unaltered since then.

What is taken on trust
  Its other columns are the word of whoever exported it. A node signs a list of any documents, so only
  `verify PACKAGE --export FILE` shows that these are the ones which a search found."
        )
    }
}
