//! Finds what a request at an old snapshot must leave out, because it has been hidden from the caller since.

use tideline_api::HiddenBody;
use tideline_model::{Error, ErrorCode, Hiding, LeftOut, Result, Scope, Search, Snapshot};
use tideline_search::{OldSnapshot, Options};

use super::first_page::FirstPage;
use crate::App;
use crate::auth::{Deadline, Grantee};

/// What is hidden by the newest snapshot. Without it, the request's snapshot is checked instead.
type Hidden = Option<(Hiding, LeftOut)>;

/// What the receipt is to say, and what the request is to leave out.
type Outcome = (Option<HiddenBody>, Option<LeftOut>);

/// One request's questions about a collection.
pub(super) struct SecondSnapshot<'a> {
    pub app: &'a App,
    pub caller: &'a Grantee,
    pub collection: &'a str,
    pub deadline: Deadline,
}

impl SecondSnapshot<'_> {
    pub async fn for_search(
        &self,
        search: &Search,
        is_wanted: bool,
        first_page: Option<&FirstPage>,
    ) -> Result<Outcome> {
        let Some(snapshot) = search.snapshot.filter(|_| is_wanted && search.may_leave_out()) else {
            return Ok((None, None));
        };
        let hidden = Box::pin(self.now(snapshot, search.scope.as_ref())).await?;
        Box::pin(self.with_scores(snapshot, search, hidden, first_page)).await
    }

    /// Adds to what is `hidden` [now](Self::now) what the search's scores must not count.
    pub async fn with_scores(
        &self,
        snapshot: Snapshot,
        search: &Search,
        hidden: Hidden,
        first_page: Option<&FirstPage>,
    ) -> Result<Outcome> {
        let Some((mut hiding, mut left_out)) = hidden else { return Ok((None, None)) };
        if let Some(first_page) = first_page {
            let vouched = first_page.as_of(&self.app.node, self.collection, snapshot);
            if vouched.is_none() && search.after.is_some() && !left_out.is_empty() {
                let message = format!(
                    "snapshot {snapshot} shows a document that has since been hidden from this key; send the previous \
                     page's fingerprint, or start again at the newest"
                );
                return Err(Error::new(ErrorCode::Forbidden, message));
            }
            hiding.scored_as_of = vouched.or(Some(hiding.as_of));
            let old = OldSnapshot { collection: self.collection, snapshot, scope: search.scope.as_ref() };
            left_out = self.app.node.searcher.with_uncounted(old, &hiding, left_out, self.options()).await?;
        }
        Ok(((hiding.as_of > snapshot).then(|| hiding.into()), Some(left_out)))
    }

    /// `scope` must be one that the caller may search.
    pub async fn now(&self, snapshot: Snapshot, scope: Option<&Scope>) -> Result<Hidden> {
        let old = OldSnapshot { collection: self.collection, snapshot, scope };
        let mut options = self.options();
        // The receipt will state the filter, and must not name the caller's other matters.
        if let Some(scopes) = options.grant.as_mut().and_then(|grant| grant.scopes.as_mut()) {
            scopes.retain(|own| scope.is_none_or(|scope| scope.value == *own));
        }
        self.app.node.searcher.hidden_now(old, options).await
    }

    /// Like [`Self::now`] where no receipt states the filter, so a document may have moved to any of the caller's scopes.
    pub async fn without_receipt(
        &self,
        snapshot: Snapshot,
        scope: Option<&Scope>,
    ) -> Result<Option<LeftOut>> {
        let old = OldSnapshot { collection: self.collection, snapshot, scope };
        Ok(self.app.node.searcher.hidden_now(old, self.options()).await?.map(|(_, left_out)| left_out))
    }

    /// A rerun leaves out what its receipt did, and for a confined caller also what is hidden now. If anything
    /// is, the second result is what the receipt alone left out.
    pub async fn for_rerun(
        &self,
        snapshot: Snapshot,
        scope: Option<&Scope>,
        hidden: Option<&HiddenBody>,
    ) -> Result<(Option<LeftOut>, Option<LeftOut>)> {
        let old = OldSnapshot { collection: self.collection, snapshot, scope };
        let then = match hidden {
            Some(hidden) => {
                Some(self.app.node.searcher.hidden_then(old, &hidden.hiding()?, self.options()).await?)
            }
            None => None,
        };
        let Some(now) = self.without_receipt(snapshot, scope).await? else {
            return Ok((then, None));
        };
        let then = then.unwrap_or_default();
        let by_receipt = (!now.is_empty()).then(|| then.clone());
        Ok((Some(now.and(then)), by_receipt))
    }

    fn options(&self) -> Options {
        Options { timeout: self.deadline.time_left(), grant: self.caller.confinement(), ..Options::default() }
    }
}
