//! One search of several collections. It is answered as if one collection held all their documents.
//!
//! It takes the same steps as any search. Its ids are [qualified](Qualifier), and its shards are numbered across the
//! collections, and asked in groups (`layout`). No family or thread reaches from one collection into another (`families`).

mod families;

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tideline_model::{
    Answer, CollectionId, Digest, DocId, Error, ErrorCode, Filter, Qualifier, Result, Schema, Search,
    ShardId, Snapshot, TokenRule, Version,
};
use tideline_protocol::Task;
use tideline_state::{ClusterState, Collection};

use crate::coordinator::{Coordinator, Salvage};
use crate::layout::Layout;
use crate::trace::Trace;
use crate::{Asker, Options, Searched, Searcher};
pub(crate) use families::in_groups;

/// Collections that can all be searched at one snapshot.
#[derive(Clone)]
pub struct Several {
    /// There is at least one, and they are in the order of their names.
    pub collections: Arc<[Arc<Collection>]>,
    pub snapshot: Snapshot,
    /// That of the cluster state which they are from.
    position: Snapshot,
    /// The snapshot had every write when the search began. Whatever has been hidden since was hidden during the search.
    is_newest: bool,
}

/// How a [`Several`] is named to the node that coordinates its search.
#[derive(Serialize, Deserialize)]
pub(crate) struct SeveralIds(Vec<CollectionId>, Snapshot, bool);

impl Several {
    /// Without a snapshot, it chooses one that has every write of `cluster_state`, and is not before `floor`. A refusal names
    /// its collection.
    pub fn new(
        cluster_state: &ClusterState,
        collections: Arc<[Arc<Collection>]>,
        asked: Option<Snapshot>,
        floor: Snapshot,
    ) -> Result<Self> {
        let check = |asked| {
            let check = |it: &Arc<Collection>| {
                cluster_state.snapshot_for(it, asked).map(drop).map_err(|error| error.within(&it.name))
            };
            collections.iter().try_for_each(check)
        };
        check(asked)?;
        let position = cluster_state.position();
        let newest = collections.iter().map(|it| it.last_write).max().expect("there is a collection");
        let least = newest.max(floor);
        // It may be a number that some collection has lost, or that a follower has yet to reach.
        let is_known =
            || collections.iter().all(|it| it.vague_through() < Some(least)) && check(Some(least)).is_ok();
        let snapshot = match asked {
            Some(asked) => asked,
            None if is_known() => least,
            None => {
                let slowest =
                    collections.iter().min_by_key(|it| it.followed_through()).expect("there is a collection");
                let reached = slowest.followed_through().unwrap_or(position);
                if reached < least {
                    return Err(lagging(&slowest.name, reached));
                }
                check(Some(reached)).map(|()| reached)?
            }
        };
        Ok(Self { collections, snapshot, position, is_newest: snapshot >= newest })
    }

    /// See [`Schema::validate_search_of_several`].
    pub fn validate(&self, search: Search) -> Result<Search> {
        let schemas = Vec::from_iter(self.collections.iter().map(|it| (&*it.name, &*it.schema)));
        let added_at = |index: usize, name: &str| self.collections[index].attribute_added_at(name);
        Schema::validate_search_of_several(&schemas, search, self.snapshot, added_at)
    }

    pub(crate) fn ids(&self) -> SeveralIds {
        SeveralIds(self.collections.iter().map(|it| it.id).collect(), self.snapshot, self.is_newest)
    }

    /// `None` if one of the collections has been dropped or closed meanwhile.
    fn of_ids(
        cluster_state: &ClusterState,
        &SeveralIds(ref ids, snapshot, is_newest): &SeveralIds,
    ) -> Option<Self> {
        let collections = ids.iter().map(|&id| cluster_state.collection_by_id(id).ok().cloned());
        let collections = collections.collect::<Option<Arc<[_]>>>().filter(|it| !it.is_empty())?;
        Some(Self { collections, snapshot, position: cluster_state.position(), is_newest })
    }

    pub(crate) fn position(&self) -> Snapshot {
        self.position
    }

    /// The collection of a joined id need not be among these, since a page may follow its closing.
    fn qualified(&self, joined: &DocId) -> DocId {
        let (name, id) = joined.unjoined();
        let found = self.collections.binary_search_by(|it| (*it.name).cmp(name));
        let (index, id) = found.map_or_else(|next| (next, ""), |index| (index, id));
        (*Qualifier::of(index).qualify(id)).into()
    }
}

/// To answer at the follower's snapshot would go back behind what this site has served of the others.
fn lagging(follower: &str, reached: Snapshot) -> Error {
    let message = format!(
        "this site has {follower} only up to snapshot {reached}, and later changes of other collections. Wait for the rest of \
         that backup, or name the collections and that snapshot"
    );
    Error::new(ErrorCode::ShardRejoining, message)
}

fn have_one_token_rule(collections: &[Arc<Collection>]) -> bool {
    collections.iter().all(|it| it.schema.token_rule == collections[0].schema.token_rule)
}

impl Searcher {
    /// Like [`Self::search`] and [`Self::salvage`], for a search that `several` has validated. The ids of its hits are
    /// [joined](DocId::joined). The cluster state of `several` must have come from a read of the log.
    pub async fn search_several(
        &self,
        several: &Several,
        search: Search,
        options: Options,
        salvage: Option<&Salvage>,
    ) -> Result<Answer> {
        if search.has_words() && !have_one_token_rule(&several.collections) {
            self.log.require_version(Version::V8, "a search for words under several token rules").await?;
        }
        self.run(Searched::Several(several), search, options, salvage).await
    }

    /// For the node to which the search is delegated. It gives `None` if it can't find the collections.
    pub(crate) async fn answer_named(
        &self,
        trace: &Trace,
        ids: &SeveralIds,
        search: Search,
        asker: &Asker,
    ) -> Result<Option<Answer>> {
        let Some(several) = Several::of_ids(&*self.log.read_index().await?, ids) else { return Ok(None) };
        self.answer_several(trace, &several, search, asker, None).await.map(Some)
    }

    pub(crate) async fn answer_several(
        &self,
        trace: &Trace,
        several: &Several,
        mut search: Search,
        asker: &Asker,
        salvage: Option<&Salvage>,
    ) -> Result<Answer> {
        *trace.position.lock() = several.position;
        let mut coordinator = Coordinator::new(self, trace, several.collections[0].clone(), several.snapshot);
        coordinator.lay_out(Layout::new(several.collections.clone(), several.snapshot));
        coordinator.access_filter = asker.grant.as_ref().and_then(|grant| grant.access_filter.as_ref());
        (coordinator.salvage, coordinator.is_rerun) = (salvage, asker.is_rerun);
        coordinator.check_each(several, search.filter.as_ref()).await?;
        let chains = loop {
            match coordinator.refuse_hidden_then_find_chains(several.is_newest).await {
                Ok(chains) => break chains,
                Err(failure) => coordinator.follow_split(failure).await?,
            }
        };
        coordinator.known_chain = Some(Digest::default());
        search.after.iter_mut().for_each(|after| after.id = several.qualified(&after.id));
        let mut answer = Box::pin(coordinator.answer_validated(search)).await?;
        for hit in &mut answer.hits {
            let (index, id) = coordinator.layout().split(&hit.key.id);
            hit.key.id = DocId::joined(&several.collections[index].name, id);
        }
        Ok(Answer { chains, ..answer })
    }
}

impl Coordinator<'_> {
    fn layout(&self) -> &Layout {
        self.several.as_deref().expect("the search is of several collections")
    }

    /// That of the collection which has this id.
    pub fn token_rule_of(&self, id: &DocId) -> TokenRule {
        let own = self.several.as_ref().map(|layout| &layout.collections[layout.split(id).0]);
        own.unwrap_or(&self.collection).schema.token_rule
    }

    pub fn has_one_token_rule(&self) -> bool {
        self.several.as_ref().is_none_or(|layout| have_one_token_rule(&layout.collections))
    }

    pub fn lay_out(&mut self, layout: Layout) {
        self.several = Some(layout.into());
        self.trace.profile().shards = self.shard_count();
        self.trace.abandoned.lock().clear();
        self.trace.layout.lock().clone_from(&self.several);
    }

    /// Refuses the numbers that a search of any one collection would take for those of another history.
    async fn check_each(&self, several: &Several, filter: Option<&Filter>) -> Result<()> {
        let filter = filter.filter(|it| it.clauses().any(|clause| matches!(clause, Filter::Written(_))));
        for collection in several.collections.iter().filter(|it| filter.is_some() || it.origin.is_some()) {
            // Its shards are numbered in its own way, so the search's trace must not hear of them.
            let trace = Trace::default();
            let mut alone = Coordinator::new(self.searcher, &trace, collection.clone(), self.snapshot);
            alone.is_rerun = self.is_rerun;
            let checked =
                alone.require_known_snapshot().await.and_then(|()| alone.require_own_bounds(filter));
            checked.map_err(|error| Error::new(error.code, error.message).within(&collection.name))?;
        }
        Ok(())
    }

    /// Does [`Self::check_snapshot`] and [`Self::chain`] for each collection.
    async fn refuse_hidden_then_find_chains(&self, was_newest: bool) -> Result<Vec<Digest>> {
        let layout = self.layout();
        let written = Vec::from_iter(
            (0..layout.collections.len()).filter(|&it| layout.collections[it].last_write > self.snapshot),
        );
        let mut chains = Vec::from_iter(layout.collections.iter().map(|it| it.chain));
        let Some(newest) = written.iter().map(|&it| layout.collections[it].last_write).max() else {
            return Ok(chains);
        };
        let shards =
            || written.iter().flat_map(|&index| layout.shards_of(index)).map(|shard| (shard, Vec::new()));
        if let Some(access_filter) = self.access_filter.filter(|_| !was_newest) {
            let mut now = self.at_newest();
            now.snapshot = newest;
            let task =
                Task::HidesAnyOf(self.snapshot, access_filter.validated_filter(&self.collection.schema)?);
            if let Some((shard, _)) = now.gather::<bool>(&task, shards()).await?.into_iter().find(|it| it.1) {
                return Err(self.hidden_since().within(&layout.collections[layout.index_of(shard)].name));
            }
        }
        let links = self.gather::<Option<(Snapshot, Digest)>>(&Task::Chain, shards()).await?;
        for index in written {
            chains[index] =
                layout.shards_of(index).filter_map(|shard| links[&shard]).max().unwrap_or_default().1;
        }
        Ok(chains)
    }

    /// A group fails if each of its nodes fails for any one of its shards. So this has them asked one by one from now on,
    /// and returns whether that is new. It also shows which of them can't answer.
    pub fn dissolve_groups(&mut self, failure: &Error) -> bool {
        use ErrorCode::{CorruptData, Incomplete, ShardRejoining, ShardUnavailable};
        let is_lost = matches!(failure.code, ShardUnavailable | ShardRejoining | Incomplete | CorruptData);
        let is_group = |layout: &&Arc<Layout>| failure.shards.iter().any(|&it: &ShardId| layout.is_group(it));
        let Some(layout) = self.several.as_ref().filter(|_| is_lost).filter(is_group) else { return false };
        self.lay_out(Layout::without_groups(layout.collections.clone()));
        true
    }
}
