//! A search with `collapse`. It ranks the pages that [`Collapse`] asks for, and looks up their documents' groups.

use std::collections::BTreeSet;

use tideline_model::{DocId, Filter, Held, Qualifier, RankKey, Ranking, Result, Search, ShardQuery, Value};
use tideline_protocol::{Among, Collapse, PageRequest, Task};

use crate::coordinator::{Coordinator, Winners};
use crate::several::in_groups;

/// A group's name is held with its candidate, among the groups, and in the next filter.
const COPIES: usize = 3;

impl Coordinator<'_> {
    /// Like [`Self::page`], with only the first match for each value of `by`.
    pub async fn collapsed(&self, by: &str, query: ShardQuery) -> Result<Winners> {
        let mut collapse = Collapse::new(query.limit, query.after.clone());
        let (mut count, mut statistics, mut held) = (None, None, self.room.held());
        while let Some(PageRequest { after, limit, among }) = collapse.next() {
            // The first page is among all documents, so its count is the search's.
            let (filter, counts) =
                (self.narrowed(query.filter.clone(), by, among), query.count && count.is_none());
            let page = self.page(ShardQuery { filter, after, limit, count: counts, ..query.clone() }).await?;
            (count, statistics) = (count.or(page.count), page.statistics);
            let ids = page.keys.iter().map(|key| id_of(key, &query.ranking)).collect::<Result<Vec<_>>>()?;
            let (groups, _held) = self.groups_of(by, &ids).await?;
            collapse.take(page.keys.into_iter().zip(groups).collect());
            held.grow_to(COPIES * collapse.bytes())?;
        }
        Ok(Winners { keys: collapse.into_hits(), count, statistics, fused: None })
    }

    /// The first of each group in a whole ranking, at least as far as the search's page reaches.
    pub async fn firsts_of_groups(
        &self,
        by: &str,
        mut rest: &[RankKey],
        search: &Search,
    ) -> Result<Vec<RankKey>> {
        let is_earlier = |key: &RankKey| Some(key) <= search.after.as_ref();
        let (mut firsts, mut seen) = (Vec::new(), BTreeSet::<String>::new());
        let mut length = rest.partition_point(is_earlier) + 2 * search.k as usize;
        while !rest.is_empty() && firsts.len() - firsts.partition_point(is_earlier) < search.k as usize {
            let (keys, later) = rest.split_at(length.min(rest.len()));
            let ids = Vec::from_iter(keys.iter().map(|key| key.id.clone()));
            let (groups, held) = self.groups_of(by, &ids).await?;
            held.into_iter().for_each(|held| self.keep(held));
            for (key, group) in keys.iter().zip(groups) {
                firsts.extend(group.is_none_or(|group| seen.insert(group)).then(|| key.clone()));
            }
            (rest, length) = (later, 4 * length);
        }
        Ok(firsts)
    }

    /// The names of the hits' groups, which are qualified as their ids are.
    async fn groups_of(&self, by: &str, ids: &[DocId]) -> Result<(Vec<Option<String>>, Vec<Held>)> {
        let (mut groups, held) = self.ask_about_hits::<String>(&Task::Groups(by.to_owned()), ids).await?;
        if let Some(layout) = &self.several {
            for (group, id) in groups.iter_mut().zip(ids) {
                *group = group.take().map(|name| Qualifier::of(layout.split(id).0).qualify(&name).into());
            }
        }
        Ok((groups, held))
    }

    fn narrowed(&self, filter: Option<Filter>, by: &str, among: Among) -> Option<Filter> {
        let in_any = |groups: Vec<String>| match self.several {
            Some(_) => in_groups(by, &groups),
            None => Filter::In {
                attribute: by.to_owned(),
                values: groups.into_iter().map(Value::Keyword).collect(),
            },
        };
        let clause = match among {
            Among::AllBut(groups) if groups.is_empty() => return filter,
            Among::AllBut(groups) => Filter::Not(Box::new(in_any(groups))),
            Among::Only(groups) => in_any(groups),
        };
        Some(Filter::And([clause].into_iter().chain(filter).collect()))
    }
}

fn id_of(key: &RankKey, ranking: &Ranking) -> Result<DocId> {
    match ranking {
        Ranking::Sorted(sort) => Ok(sort.parse(key)?.1),
        _ => Ok(key.id.clone()),
    }
}
