//! A caller who has signed in with the identity provider, and the choice among their groups' grants.

use std::sync::Arc;

use axum::http::HeaderMap;
use tideline_api::GROUP_HEADER;
use tideline_model::{
    DocId, Document, Error, ErrorCode, GroupGrants, LastVersion, Pacer, Result, SelfAdmissionQuery,
    ValidatedAccessFilter,
};
use tideline_node::Node;
use tideline_state::ClusterState;

use super::clock::now;
use crate::oidc::Token;

#[derive(Clone)]
pub struct Person {
    pub token: Arc<Token>,
    /// The group that the request has chosen to act as, if any.
    pub(super) chosen_group: Option<Arc<str>>,
    pub grants: GroupGrants,
}

impl Person {
    /// Looks up the grants of the token's groups.
    pub(super) fn new(
        token: Arc<Token>,
        chosen_group: Option<Arc<str>>,
        cluster_state: &ClusterState,
    ) -> Result<Self> {
        let now = now();
        token.check_time(now)?;
        let all = token.groups.iter().filter_map(|group| cluster_state.group_grant(group));
        let all = Vec::from_iter(all.filter(|it| !it.grant.has_expired(now)));
        let chosen = all.iter().filter(|it| chosen_group.as_ref().is_none_or(|group| *group == it.group));
        let grants = GroupGrants::new(chosen.cloned().collect());
        let grants = grants.map_err(|error| match chosen_group {
            Some(_) => Error::new(
                error.code,
                format!("{GROUP_HEADER}: you are not in that group, or it has no grant"),
            ),
            None => error,
        })?;
        // Such a pair is refused when it is set, but may be older than that rule, or come from an archive.
        cluster_state.check_hand_overs(&all, grants.all()).map_err(|error| {
            Error::new(
                ErrorCode::Forbidden,
                format!("an admin must settle how two of your groups meet: {error}"),
            )
        })?;
        Ok(Self { token, chosen_group, grants })
    }

    /// The same person, with all the grants that they have in this state.
    pub(super) fn as_of(&self, cluster_state: &ClusterState) -> Result<Self> {
        Self::new(self.token.clone(), self.chosen_group.clone(), cluster_state)
    }

    /// Fails unless the token, and every grant that the request may be running under, still stand.
    pub(super) fn is_valid_in(&self, cluster_state: &ClusterState) -> Result<()> {
        let now = now();
        self.token.check_time(now)?;
        let mut grants = self.grants.all().iter();
        match grants
            .all(|it| !it.grant.has_expired(now) && cluster_state.group_grant(&it.group).as_ref() == Some(it))
        {
            true => Ok(()),
            false => Err(grants_changed()),
        }
    }

    /// The grant that shows the most of these documents: the last versions of `ids`, and the `new` ones. A hidden
    /// document counts for no grant, just like an absent one, so the choice can't give it away. For a change, of
    /// several that show as many, it is one into which the person has not patched any of them.
    pub(super) async fn grant_for(
        &self,
        node: &Node,
        collection: &str,
        ids: &[DocId],
        new: &[&Document],
        is_change: bool,
    ) -> Result<GroupGrants> {
        let cluster_state = node.log.cluster_state();
        let schema = &cluster_state.collection(collection)?.schema;
        let mut counts = Vec::new();
        for each in self.grants.all() {
            let filter =
                each.grant.access_filter_in(schema)?.expect("a grant that hides nothing needs no look-up");
            counts.push((filter.validate(schema)?, 0));
        }
        let pace = &mut Pacer::within(&node.env.memory.room_for_searches());
        for document in new {
            count(&mut counts, document, pace).await?;
        }
        let mut versions = node.searcher.last_versions(&cluster_state, collection, ids)?;
        while let Some(page) = versions.next().await? {
            for document in page.into_iter().filter_map(|(_, version)| as_patched(version)) {
                count(&mut counts, &document, pace).await?;
            }
        }
        let most = counts.iter().map(|&(_, count)| count).max().expect("a person has a grant");
        let best = Vec::from_iter((0..counts.len()).filter(|&place| counts[place].1 == most));
        if is_change && most > 0 && best.len() > 1 {
            for &place in &best {
                let (grant, person) = (self.grants.all()[place].grant.clone(), self.token.name[..].into());
                let query = SelfAdmissionQuery { schema: schema.clone(), grant, person };
                if node.searcher.first_self_admitted(&cluster_state, collection, ids, query).await?.is_none()
                {
                    return Ok(self.grants.only(place));
                }
            }
        }
        Ok(self.grants.only(best[0]))
    }
}

async fn count(
    counts: &mut [(ValidatedAccessFilter<'_>, usize)],
    document: &Document,
    pace: &mut Pacer,
) -> Result<()> {
    for (filter, count) in counts {
        *count += usize::from(filter.allows(document, pace).await?);
    }
    Ok(())
}

fn as_patched(version: LastVersion) -> Option<Document> {
    let LastVersion::Kept(kept) = version else { return None };
    let mut document = kept.upserted;
    for (name, value) in kept.patched.0 {
        document.attributes.remove(&name);
        document.attributes.extend(value.map(|value| (name, value)));
    }
    Some(document)
}

pub(super) fn group_in(headers: &HeaderMap) -> Option<Arc<str>> {
    headers.get(GROUP_HEADER).map(|value| String::from_utf8_lossy(value.as_bytes()).into())
}

pub(super) fn grants_changed() -> Error {
    Error::new(ErrorCode::Overloaded, "what your groups may do changed during the request; send it again")
}
