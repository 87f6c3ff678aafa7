//! Checks an export against the signed list that came with it.

use std::fmt::{self, Display, Formatter};

use anyhow::{Context, Result, ensure};
use tideline_api::{ProducedDocument, ProductionPage, SignerList};
use tideline_model::Digest;
use tideline_model::scope_chain::sha256;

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
  Its other columns are the word of whoever exported it. That these are all the documents which the
  search found is for the export's receipts to show."
        )
    }
}
