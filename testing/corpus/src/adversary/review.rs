//! The adversary's searches that sort, sample, count by value or bring in relatives.

use tideline_model::{Facet, Filter, Period, Query, RankKey, Ranking, Score, Search, Sort, Value};

use super::Adversary;

impl Adversary {
    /// Like [`Self::search`], except that a third of the results are a [`Self::review_search`].
    pub fn any_search(&mut self) -> Search {
        let mut search = if self.rng.percent(33) { self.review_search() } else { self.search() };
        if self.sometimes_with_passages(35) {
            self.add_collapse(&mut search);
        }
        search
    }

    /// A search with a sort, facets, `related` or several of those. One shard can't answer it
    /// alone.
    pub fn review_search(&mut self) -> Search {
        let mut search = self.search();
        let features = 1 + self.rng.below(7);
        if features & 1 != 0 {
            self.add_sort(&mut search);
        }
        if features & 2 != 0 && !matches!(search.query, Query::Rrf(_)) {
            search.facets = (0..1 + self.rng.below(3)).map(|_| self.facet()).collect();
        }
        if features & 4 != 0 {
            search.filter = Some(self.related(2));
        }
        // Only the filter is validated, because validating the vector a second time could change a
        // bit of it.
        search.filter = search.filter.map(|it| self.schema.validate_filter(it).expect("it fits the schema"));
        search
    }

    /// A first page with excerpts, whose filter has a `related` and at times names a value of `cluster_by`.
    pub fn review_page(&mut self) -> Search {
        let mut search = Search { after: None, after_sort: None, ..self.review_search() };
        let to = if self.rng.percent(50) { Filter::Exists("custodian".to_owned()) } else { self.filter() };
        let related = if self.rng.percent(70) { Filter::related("family", to) } else { self.related(1) };
        let own = self.scope().map(|it| Filter::In { attribute: it.attribute, values: [it.value].into() });
        let filter = Filter::And(own.into_iter().chain([related]).collect());
        search.filter = Some(self.schema.validate_filter(filter).expect("it fits the schema"));
        search.form.excerpt = true;
        search
    }

    fn add_sort(&mut self, search: &mut Search) {
        let id = self.id();
        let (sort, after_sort) = if self.rng.percent(25) {
            let seed = *self.rng.pick(&["", "7", "Müller"]);
            let digest = Sort::sample_digest(seed, id.as_str()).map(|byte| format!("{byte:02x}"));
            (Sort::Sample(seed.to_owned()), Some(Value::Keyword(digest.concat())))
        } else {
            let name = *self.rng.pick(&["sent", "sent", "family", "matter", "date", "privileged"]);
            let value = self.value(name).filter(|_| self.rng.percent(80));
            (Sort::By { attribute: name.to_owned(), descending: self.rng.percent(50) }, value)
        };
        search.query = Ranking::Sorted(sort).into();
        search.include.passage = false;
        search.after = self.rng.percent(30).then_some(RankKey { score: Score::ZERO, id });
        search.after_sort = after_sort.filter(|_| search.after.is_some());
    }

    fn facet(&mut self) -> (String, Facet) {
        let name = *self.rng.pick(&["sent", "tags", "tags", "family", "matter", "date", "privileged"]);
        let facet = match name {
            "sent" => Facet::Per(*self.rng.pick(&[Period::Year, Period::Month, Period::Day])),
            _ => Facet::Top(*self.rng.pick(&[1, 1, 2, 3, Facet::MAX_TOP])),
        };
        (name.to_owned(), facet)
    }

    pub(super) fn related(&mut self, depth: u32) -> Filter {
        let to = match self.rng.below(if depth == 0 { 3 } else { 4 }) {
            // Only a few documents, so that not every family is found.
            0 | 1 => {
                let values = (0..3).map(|_| Value::Keyword(self.id().to_string())).collect();
                Filter::In { attribute: Filter::ID.to_owned(), values }
            }
            2 => self.filter(),
            _ => Filter::And(vec![self.related(depth - 1), self.comparison()]),
        };
        let related = Filter::related(*self.rng.pick(&["family", "family", "custodian"]), to);
        match self.rng.below(6) {
            0 => Filter::Not(Box::new(related)),
            1 => Filter::And(vec![self.filter(), related]),
            2 => Filter::Or(vec![related, self.filter()]),
            _ => related,
        }
    }
}
